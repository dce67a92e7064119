# The commit is the state's changelog, and a lost partition is read from the ledger

Commits name rows by slot and carry all of the state, so recovery scans no old input and checkpoints are rare. A lost machine's states are loaded in 0.45 s, but only because
its successor keeps them warm. **The byte targets are missed:** six machines write 56 bytes a record and send 41, against 48 and 38, and 32 of the 56 are blocks.

## Problem

A lost worker made all others scan up to 30 s of input: 14 s at 5 million records/s on six machines. On the realistic feed we wrote 81 bytes a record and sent 66 without a hot copy,
a third of it for checkpoints. A changed row took 15 bytes once its totals were 15 days old, in every copy.

## Designs

A byte model gave these figures for 2 million records/s on six machines, with aged totals and a hot copy. It assumed 9 bytes for a record in a block.

| Design | disk | network | recovery, CPU-s | Outcome |
|---|---|---|---|---|
| Lineage with release 0.1's encodings | 115 | 94 | 2.3, growing with the rate | Kept for other sinks, and as the last resort. |
| Lineage with length classes, slots and differences | 66 | 51 | 2.8, growing | |
| A changelog to two other workers, beside the ledger | 63 | 52 | 1.8 | Not built: two more copies of every row. |
| Increments every 5 s | 66 | 51 | 2.0, growing | Not built. |
| **The reducer beside the holder; recovery from the ledger** | 53 | 42 | 1.8 | Chosen. |
| A standby reducer | 53 | 46 | 0 | Exists as a setting. It doubles the shuffle. |
| The reducer and the ledger as each other's standby | 47 | 34 | 1.5 | Not built; see below. |

Three cheaper steps toward the chosen design lost on paper. Rebuilding from keyed totals loses the rows' order, which decides what a sweep evicts, and serves only jobs without private fields.
Replaying keyed rows from a checkpoint sends up to 1.5 GB for a sixth of 90 million keys. A changelog beside the keyed rows saves no bytes.

**The mutual standby was compared only by counting.** From the measured parts below, it would store the changelog twice as now, but replace three checkpoints and two images by three images:
4 bytes a record less on disk and 3 less between machines, and one copy of the state less in memory. It needs the ledger to keep every table in memory, a worker to serve as a ledger's source,
and failover rules that were not model-checked. After a loss, both roles would be rebuilt before publication resumes; the chosen design rebuilds one.

## The stream

A step of the changelog updates, appends and removes rows of the state's table, so the copy is exact by construction for every operator. A column holds differences if that makes it narrower.
The ledger stores the bytes as they come, and replays them only to merge or to answer. Differences never heal an error, so about every 1,400th commit of a partition of 90,000 keys has a digest of the whole state.

| Reader | Problem | Choice |
|---|---|---|
| Lookup | The total is a sum over batches, and removals move rows. | Follow the key's slot forward, with a Bloom filter of slots per commit. A table in memory would take 3.6 GB per copy. |
| A batch's rows | They need the whole table as of that batch. | Commits include keyed rows while anyone follows. Other batches are derived from an older image. Cached tables would take 3 GB for each position of a reader. |
| Data of release 0.1 | It has no slots. | The first new batch starts with an image, the same in every attempt. A reseed would have lost the row history. |

## Recovery time

Six machines with TLS and 90 million keys; one is lost with its worker and its ledger node. Single runs.

| Step | Machines and rate | Loss until all 167 states are loaded | Stall |
|---|---|---|---|
| Lineage | 8 cores, 4 million/s | | 3.6 s |
| Fetch, spread over all workers (`86c2010`) | the same | 3.8 and 5.0 s | 4.8 and 6.0 s |
| Fetch on the hot copy's machine (`74453f3c`) | 8 cores, 7 million/s | 4.8 s | 6.0 s |
| The same, with faster replay (`8c1544ec`) | 4 cores, 2 million/s, `kill -9`; the second loss of that run | 5.2 s | |
| **Warm states** (`8a8a8112`) | 4 cores, 2 million/s, `kill -9` | **0.45 s** | **1.4 s** |

**The first three steps were slower than lineage.** The model had assumed links of 200 MB/s and 1.8 CPU-seconds. One link carried 100 MB/s, and on one machine the work took 6 CPU-seconds:
21 ms per partition to replay and encode, a third of it cache misses; 1.2 s for TLS, partly on the worker's busy event loop; and 1.6 s to load and collect garbage.
A warm state moves all that out of the stall, for a second copy of the state in the workers' heaps. It is asked for every eighth batch, through the request that also serves a recovery.

On one 8-core machine with 8 workers and one ledger node, nothing is warm. Two kills of a worker stalled for 2.6 and 1.7 s with lineage, and for 1.9 and 1.7 s now.
A restart of all nodes took 33.5 s with lineage, and 39.5, 33.9 and 32.2 s with three later builds: there, twelve cold JVMs saturate the cores.
**On 32 cores it takes 6.6 s, against 5.2 s with release 0.1** (one run each, at `66c09e67`). The cause was not profiled.

## Bytes

One 8-core machine ran the reference workload for 120 s, after a sweep at 2 million records/s. One run a row, all exact.

| Build | disk | network | cores |
|---|---|---|---|
| Before (`cc34fc8`) | 69.6 | 53.7 | 2.87 |
| Slots and differences; checkpoints every 2 minutes (`8c1544ec`) | 52.2 | 41.4 | 2.79 |
| Checkpoints every 5 minutes (`186684ba`); the target is 45 | 47.3 | 38.3 | 2.82 |

With new totals, slots and differences alone took the disk from 68.8 to 64.1 bytes and the network from 52.2 to 48.7, in the runs with readers below. Other changes landed between these builds.

Six 4-core machines with TLS, 40,000 sites and one shard each ran the realistic feed at 2 million records/s. The figures are the nodes' counters over 289 s, about one round of full checkpoints.

| Part | disk | between machines |
|---|---|---|
| Blocks | 32.1 | with the shuffle, about 28.6 |
| Checkpoints | 5.8 | about 3.9 |
| The ledger and its hot copy: changelog, images and manifests | 16.3 | 7.0 |
| Coordinators | 1.6 | 1.2 |
| **Total** | **56.4** | **40.8** |

A changed row takes about 5.5 bytes in each copy. Running partitions beside their holder keeps five sixths of one copy, about 4.6 bytes, off the links; that figure is calculated.

## Rare checkpoints

A round takes up to 5 minutes. That alone would have put 300 plans, 78 MB, into every metadata snapshot, and made a restart replay up to 120 cuts; a snapshot now refers to plans that are already stored.
The cost is that a shard which loses its only copy replays up to 5 minutes of input instead of 30 s. A limit of 2 minutes for a single ledger node wrote 8.3 bytes a record, and was removed.

One run emptied the only ledger node's disk after 335 s, on one 8-core machine. The totals were exact, and the output stalled for 20.7 s, against 8.9 s before. That is not the worst case:
the run's eight workers shared 24 GB of free disk, and had already gone back to frequent checkpoints. It wrote 100 bytes a record and stalled for 2 to 3.6 s before the fault.
The probable cause is disk pressure, since five minutes of blocks take about 20 GB; that was not confirmed.

## Costs

The same machine with 1,000 lookups a second and continuous scans of 90 million keys:

| Build | lookup p99, ms | ledger cores |
|---|---|---|
| Keyed rows | 175 | 2.03 |
| The changelog | 2,291 | 2.87 |
| A lookup decodes only its own values, and a replay prefetches its rows | 290 | 2.47 |
| Compiled by C2 | 222 | 2.52 |

**Readers are slower than with keyed rows.** In `FileSinkBenchmark 60 800 600`, on a busy machine, those two changes took a lookup from 331 to 138 µs and a merge from 55 to 44 ns a row.
At 20 million records/s on six machines, merges took 2.7 cores before them.
In a profile of one of six machines at 2 million records/s, warm states took about 0.02 cores.

## What went wrong

- The worker timeout was shortened along with the replay. A saturated cluster then recovered from pauses of 2.5 s, mapped its backlog again, and lost a quarter of its goodput. It is as before.
- The changelog's package fell under the rule that leaves protocol code to the C1 compiler.
- A changelog that does not fit makes the shard reseed itself, which hid planted bugs from every invariant. The simulator now counts such reads.

## Not done

Checkpoints still hold keys. Every shard and copy stores each manifest, 1.6 bytes a record with six shards. Replaying many batches page by page might save a fifth of a merge.
