# Batches of 100 ms: the tail was the ledger's index image

The median batch was already fast enough; the p99 came from a busy machine and from an index rewrite that stopped commits for 130 ms.

## The problem

The only run of `short-batches.json` had a visible p99 of 496 ms against a target of 250, at a load average of 60 to 150.
The same code gave 261 ms at a load of 35. A record waits about 17 ms for its acknowledgement, up to 100 for the cut, and 5 for the
reader, which leaves about 120 ms for the batch.

## Where a batch's time goes

Milliseconds from the start of the cut, from the leader's timelines, on an otherwise idle 8-core virtual machine. All runs were exact.

| until | before: median | p99 | maximum | after `41e096b`: median | p99 | maximum |
|---|---|---|---|---|---|---|
| planned (poll with runs, Raft, sequence index) | 7 | 31 | 50 | 8 | 26 | 34 |
| mapped and shuffled | 14 | 61 | 103 | 17 | 54 | 85 |
| reduced | 26 | 75 | 128 | 26 | 71 | 100 |
| 1,000 partitions committed | 40 | 149 | 239 | 41 | 101 | 112 |
| published (intent in Raft, two ledger syncs) | 49 | 157 | 265 | 50 | 113 | 130 |
| **visible, from the send** | 135 | 262 | 395 | 125 | 231 | 295 |

The first run had 2,000 sites and the second 10,000, whose smaller frames are acknowledged sooner (p99 94 against 77 ms), so only the
stage rows isolate the change. Both limited the ledger's history to 1 GB.

No stage dominates the median. But every 4 to 14 s a batch that was reduced after 25 ms was committed after 150. The file sink
keeps a reference to every unmerged commit, up to a million with short batches, and it encoded them all under the write lock
whenever the index log had grown enough.

## Options

| option | outcome |
|---|---|
| Rewrite the index less often | Not built: the same pause, and a longer replay at each start. |
| **Capture the references under the lock; encode and write on the compaction thread** | Chosen. The image goes to the snapshot log, and the index log then restarts with a reference to it and the changes made meanwhile. |
| Log the publish intent while the batch computes | Not built. The whole last stage is 9 ms, of which Raft is a part. A restarted shard refuses reads below the intent, so it would refuse them while a batch is stuck. |

## Final runs

`bin/tally bench benchmarks/workloads/short-batches.json`, default settings, in the order run on each machine. All were exact.

| machine | commit | cut to published: median, p99, ms | visible p50, p99, ms | cores |
|---|---|---|---|---|
| 32 cores at load 151 to 50 | `25de9d7` | 72, 192 | 153, **283** | 3.67 |
| 32 cores at load 25 to 9 | `25de9d7` | 48, 80 | 120, 182 | 3.42 |
| 8 cores shared with the feed, 10,000 sites | `9cdc8d7` | 73, 137 | 148, 230 | 3.30 |
| the same | `9cdc8d7` | 1,364, 3,127 | 1,662, **4,695** (invalid: the feed was 1.8 s late) | 3.89 |
| the same | `9cdc8d7` | 90, 156 | 161, **257** | 3.58 |

The target holds with a wide margin when the machine has idle cores, and is marginal when it has none. In the invalid run every
stage and the feed were slow at once, and that machine's speed varied twofold in those minutes; the cause was not established.
