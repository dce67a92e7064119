# Ten times the brief in three data centres

## Questions that one machine cannot answer

One machine has one disk, which limits it to about 14 million records/s, and too little memory for a billion keys beside their checker.

1. What limits twelve machines of 8 cores, in three centres 10 ms apart, between 20 and 40 million records/s with 90 million keys?
2. What limits them with a billion keys, and are the totals exact?
3. How long does billing stall when the leader's centre is lost, and when it returns?

The smallest cluster for these is the targets' own: twelve servers, eight feed machines of 4 cores for 40,000 TLS sites, and one checker of 32 GB.

## Runs

Each row is one run, with default settings, TLS, 12 workers, 6 ledger nodes beside workers, and 24 GB of disk per machine. Other tenants took up to 3.6 of a machine's cores, and more in the later runs, so the pairs are no comparison of speed.
The traffic has Zipf 0.5 for subscribers and 0.75 for sites. Each rate lasted 15 to 60 s, after a sweep of all keys.

| Run | Keys | Result |
|---|---|---|
| 1, before the changes below | 90 million | Exact over 4.16 billion records. p99 1.7 s at 20 million/s. It carried 28.9 of 30 and 37.2 of 40 million/s, with a p99 of 36 and 30 s. Four shard moves without a fault. The leader's centre cut off: stall 2.3 s. Its return: 2.4 s, by a needless election |
| 2, before | 1 billion | Exact over 3.93 billion records; the feed lagged 265 ms, so the report is marked invalid. p99 2.8 s at 10 million/s. It carried 17.3 of 20 million/s. **Then it collapsed:** the disks filled, and the rate fell to about 1 million/s. A centre cut off: stall 10.1 s. Its return: 11.9 s |
| 3, after | 90 million | **No gain:** input was throttled from the step to 30 million/s on. Four shard moves, two of them at the start. Stopped before its check |
| 4, after | 1 billion | It carried 18.8 of 20 million/s, and then 10 million/s without one centre. No disk alarm. The reader's count stopped for 5 to 15 s once without a fault, and **for about 20 s after the centre's return.** Stopped before its check, so there is no p99 or exact stall |

## Changes

**Checkpoints fed on themselves.** The leader requested a partition's checkpoint again if its copies had not appeared within 3 s, and up to 32 times as fast on a full log.
In run 2 one worker took 14,772 checkpoints and dropped 13,083 offers, while the unreleased batches grew to 338.
An attempt now reports its checkpoint until the replicas have it, and the leader waits for the worker of the oldest partition. In run 4 that worker took 506 and dropped none, with at most 125 unreleased batches.
A longer timeout would only have moved the threshold.

The other three changes have no measurement of their own:

- A coordinator that was cut off ignores reports against the leader for 3 s after its return, while its neighbours reconnect. Run 4 had no election then, but neither had run 2.
- Under load, a primary counts as trailing only after 500 ms. Without the condition on load, `SlowReplicasTest`'s primary that is 400 ms late would have stayed.
- The gain of load shares falls with the state per worker. The sampled worker still reached the maximum of 1.4 in run 4.

## Wrong guess

The reader's count stood still for 10 s after a centre was cut off in run 1, which suggested empty batches. The batches were full. The checker's 10 s timeout for a manifest is the likely cause.

## A returning centre

The first guess for run 4's stall of 20 s was that shard moves and partition moves feed each other. The status samples showed a longer chain.
Within 10 s of the return, the leader started 320 moves of 64 MB each, beside the repair. That made one worker's link look slow, and the leader evacuated it:
it stopped 111 running attempts at once, and publication waited 15 s for their replacements to load. The loads then degraded the next worker.

- An evacuated attempt now runs until its replacement has loaded.
- One round moves at most 256 MiB to a worker, and no round starts while a worker has 32 MiB left to load.
- A move loads at a low priority. If its source fails or is held up, it is replaced by a load at the priority of publication.

These were measured only together, and with [the fix for heavy sites](heavy-sites.md), which has run 5. Run 6 had a billion keys, and was exact over 4.08 billion records:

| Phase | Seconds | Million records/s | Visible p99, s | Longest stall, s |
|---|---|---|---|---|
| every key is created | 100 | 10 | 3.0 | 2.1 |
| the 20 s after that | 20 | 10 | 2.9 | 1.7 |
| steady, on 17.5 cores and with 66 disk bytes per record | 60 | 20 | 1.72 | below 1.5 |
| the leader's centre is cut off | 30 | 10 | 5.9 | 5.7 |
| it is still absent | 20 | 10 | 2.3 | 1.8 |
| it returns | 30 | 10 | 1.85 | below 1.5 |
| shards and partitions move back | 60 | 10 | 2.0 | 1.7 |

The cluster first reported full replication 80 s after the return. No shard moved before the fault, and 12 partitions did. Whether the 20 million/s hold for 5 minutes was not measured.

## The next limits

- **A lost centre's states** are 21 GB, and its loss stalls billing for 5.7 s, against a target of 5.
- **A growing worker is suspected** after 300 ms of silence: seven times in run 2, and four before the fault in run 4. Garbage collection is the suspect; no pause was logged.
- **Some input still waits** for up to 74 s in [five minutes at 40 million records/s](heavy-sites.md#five-minutes-at-40-million-recordss).
- **Shards move without a fault** at 40 million records/s: six times in run 5.
