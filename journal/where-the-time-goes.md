# Where the time goes with 300 workers

A batch of 2 million records takes 226 ms, over five times the estimated limit of 40 ms. The workers mostly wait, for a core or for each other's map output, and no worker is consistently last.

## The run

`workers-300.json` ran once at e73c25bd, without its faults and for 110 s after the warm-up: 300 workers, 40,000 sites, 90 million subscribers and 2 million records/s. Its totals were exact.
The workload is at full size, but **all nodes shared one 32-core virtual machine**, because no cluster of machines was available. So each "machine" below is a worker process, and the network is loopback.
The nodes took 7.6 cores and the feed 1.3. The sampler and unrelated tests took about 11 more, and 12 were idle on average.

A temporary line in `StageTimer` logged each worker's times for 49 consecutive batches. The other times are from the report of `tally bench`.

## The table

Times are medians in milliseconds. A worker's phases count from the first worker's launch of the batch.

| Phase | Half done | 90% done | Last done | Tail | Limit |
|---|---|---|---|---|---|
| A worker has the launch | 9 | 22 | 33 | 11 | |
| It has all map output for its partitions | 60 | 81 | 99 | 18 | |
| It has reduced them | 79 | 95 | 107 | 12 | 33 |
| The same, in the worst of the 49 batches for each column | 147 | 190 | 215 | | |

| At the leader, from the allocation | Planned | Mapped | Reduced | Committed | Published | Limit |
|---|---|---|---|---|---|---|
| A batch | 68 | 161 | 174 | 214 | 226 | 40 |

| A single record | Typical | Slowest 1% | Limit |
|---|---|---|---|
| Acknowledged | 131 | 255 | About 2: a round trip and a sync. [Frames are committed at intervals](group-commit.md) to save syncs. |
| Visible | 845 | 1,411 | 540 and 1,030: the wait for the next cut at one batch per second, and 40 |

**The limit** adds up the [measured primitives](preliminary-roofline-study.md) for 2 million records, and divides by 32 cores. Partitioning and updating take 126 ns per record, or 0.25 CPU-s, and a shuffle round among 300 JVMs takes 0.8 CPU-s: 33 ms.
The ledger adds an estimated 110 ns per record: 7 ms. It leaves out the syncs of the plan and the commit.

## Up to the 90%

For 19 randomly chosen workers, `/proc` gave each thread's state, CPU time and time in the run queue every 10 ms. The shares are of the time from the first launch until 90% of the workers had reduced, rounded outward to whole samples.

| Thread | On a core | Waiting for a core |
|---|---|---|
| Map and reduce tasks: computing | 3.6% | 23% |
| Event loop: sending, receiving and the protocol. Over the whole run, 27% of its CPU time is in the kernel. | 3.0% | 29% |
| JIT compiler | 1.4% | 10% |
| Block log: disk | 0.2% | 2.5% |

In 43% of the samples a worker had a runnable thread, and in 0.2% it had none but one that waited for the disk. In the other 57% all of its threads slept.
What they slept on was not sampled. By the phases, a worker spends about 11 ms before its launch, 50 ms until its map output is complete, and 17 ms reducing.

## Why the last were last

The last 30 workers of a batch got their launch as early as the others (11 ms), and reduced as fast (18 against 17 ms). They waited longer for map output: 68 against 49 ms.
They change from batch to batch: 294 of the 300 were among them at least once, and none in more than 14 of the 49 batches. So the cause is waiting for others, not a slow worker, more work or a fault.

## What stands in the way

All 300 workers become runnable at the same moment on 32 cores, and their threads wait about eight times as long as they run. Separate machines would not have that queue, so this run cannot show their bottleneck.
Outside the workers, the plan takes 68 ms, and the commit and the publication 52 ms. Those were not broken down. Nothing was changed for speed.
