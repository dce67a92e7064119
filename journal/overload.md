# Overload levels off

Past CPU saturation the cluster spent its time on input that it discarded and on tasks that it repeated; a read window and timeouts that follow progress raised the rate on 2 CPUs from 1.5 to 6.8 million visible records/s.

## The problem

Eight workers on 3 CPUs, offered 8 million records/s, acknowledged 0.34 million/s and published nothing for 33 s. The
counters showed 44 suspicions, 2,694 partition recoveries, 9,958 resent blocks and 1,749 dropped messages.

The first guess was that the adaptive worker timeout ([failure-detection.md](failure-detection.md)) was still too short.
But the workers were silent for 1.2 to 1.8 s, and the code showed why. One pass of the event loop could read 256 KiB from each
of 128 sites, 32 MiB in all, and only 1 MiB from each peer. Input therefore outran its own replication until the
64 MiB memory bound. From there on, the receiver read, checked and *discarded* frames, and sites sent them again.

## Changes

1. **A read window** (`1a05d3e`). While 8 MiB are unacknowledged, readable site connections wait in a FIFO queue. Their
   input stays in the kernel and costs nothing. Suspending a connection after its first frame, which the receiver could
   already do, is no bound: 5,000 connections each get one read first. A hello waits too, so a site that times out does
   not resend to a second receiver that is just as busy.
2. **Timeouts that add no work** (`f440924`), not measured apart:
   - A map is retried after a time without *arrivals*, not a time since its launch. A sudden large batch used to be
     mapped twice, the second time from disk.
   - The worker timeout is at least 400 ns times the worker's share of the latest batch: 100 ms at 2 million records/s,
     which changes nothing, and 1.05 s at 21 million/s. Collection pauses and the price of a needless recovery both grow
     with that share.
   - While more than 3 million records per worker are planned and unpublished, there is no speculation and no
     balancing move, and repair waits longer for a late copy.

Each step by itself: 4 CPUs of a busy machine, a step to 8 million records/s for 20 s, one run each.

| version | acknowledged/s | visible/s during the load | longest stall | map retries | recoveries |
|---|---|---|---|---|---|
| read window, with a profiler attached | 4.95M | 1.1M | 13.5 s | 406 | 776 |
| + timeouts | 7.50M | 4.8M | 4.2 s | 55 | 375 |

The window alone restored ingest and so made the rest worse off: batches became large, and retries took over.

## Result

`bin/tally bench benchmarks/workloads/overload.json --node-cpus 0-1 --feed-cpus 16-31` offers 12 million records/s for 25 s. An idle
machine, data on tmpfs so that only the CPU limits, one run each, both exact. The second row includes unrelated changes.

| | acknowledged/s | visible/s, from 25 to 45 s | longest stall | all visible at | map retries | recoveries | dropped messages | duplicate records |
|---|---|---|---|---|---|---|---|---|
| `8a30ded` | 3.95M | 1.5M | 10.2 s | 91 s | 475 | 125 | 1,436 | 9.3M |
| after | 7.02M | 6.8M | 3.0 s | 63 s | 0 | 0 | 0 | 0.9M |

On 4 CPUs the same workload is no overload any more: 12 million/s at 3.5 million per CPU-second.

`BenchIT.absorbsOverloadWithoutDiscardingWork` checks the window by counters. On its workload the old code deferred 1,239
frames at the memory bound and stored 6.6 million duplicates; the new code neither.

## What remains

- A simulator scenario that delivers 10 slices a second to each worker still had 42 to 174 map retries in 15 batches, against 128
  to 279 with the old rule. A batch's last slice can queue behind later batches, which looks like silence. Counting every arrival
  as progress would delay the retry of a lost slice under steady traffic, so it was left, and the scenario was not kept.
- Commits that wait more than a second are sent again: 15,319 duplicate writes in the run above.
- When the *disk* saturates, ingest gets more of it than the ledger does. Batches then took up to 15 s to commit, with stalls of 5 to
  8 s ([peak-throughput.md](peak-throughput.md)). A site that waits 10 s for its hello to be read is disconnected and tries again.
