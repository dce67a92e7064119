# The ledger keeps no key in memory

Commits go to a log and are merged lazily into one snapshot per partition; lookups skip records with Bloom filters that are built on first use.

## The problem

The ledger gets 2 million changed rows a second over 90 million keys, and its CPU counts in the system's budget: about 100 ns a row.
It must also serve every read as of one batch, restart in seconds, and keep 8 GB of row history.

The hardware study puts an eager in-memory table at 66 to 101 ns a row before any disk write, with 3.6 GB to snapshot and to load again at every start.
It would also need undo records for reads as of an older batch. That design was not built.
The row history already holds every update, so the totals are only an index over it. A snapshot plus the commits up to batch *b* is the version at *b*,
and a slow scan only has to hold back the merge.

Bulk records go to logs that are never scanned; a small index log refers to them. That costs a second sync per group of commits and makes a start independent of the history's size.

## Merging

`FileSinkBenchmark 20 900 RATIO`: partitions of 90,000 keys with 2,000 changed per batch. A partition is merged when its deltas reach RATIO percent of its snapshot.
Figures are thread CPU time, the range of three alternating runs, on a machine with a load average of 38 to 46, so they are pessimistic. Writing cost 26 to 33 ns a row throughout.

| merge | ratio | ns per changed row | full scan, ns per key | lookup, µs |
|---|---|---|---|---|
| The engine's `KeyedTable`, whole rows (7e3ee44) | 200 | 106-124 | 96-146 | 650-990 |
| The same | 400 | 88-92 | 147-210 | 940-1,270 |
| A set of keys only, with Bloom filters (673cb41) | 200 | 82-90 | 81-167 | 69-95 |
| The same | 400 | 55-69 | 95-149 | 41-61 |
| The same, with slots prefetched 256 at a time | 200 | 59 | 59-69 | 56-67 |
| **The same** | **400** | **42-46** | 83-104 | 54-65 |

The first guess was 40 ns a row for the first line, on the theory that one partition's table fits in the cache. It does not fit in L2, and in a cluster it was worse:
a profile of the 2 million/s run showed 0.60 cores in merging, partly page faults from a fresh 4 MB table per merge.

- Rows are offered newest first, so a merge only needs to know whether it has seen a key. Winners go straight to the output chunk.
- For a key of one long, the hash is a bijection, so the set stores hashes and never compares a key. Composite and string keys still use `KeyedTable`, for the keys alone.
  Two independent 64-bit hashes would avoid that, but a bill should not rest on the absence of a collision.
- Removing the branch on "new or seen" was not enough: the probe loop's own branch still serialized the cache misses, and was a third of the profile. A separate pass that only loads the slots fixed it.
- A ratio above 400 gains nothing at the reference rate, because the 8 GB history forces a merge about every 260 batches anyway.

Thresholds are spread over 0.7 to 1.3 times the ratio, since partitions grow in step and would all fall due together.

## Lookups

Without an in-memory table, a lookup read the whole partition: about 1 ms, or a core at 1,000 lookups a second. A Bloom filter per record cuts that to about two records.
Building filters at commit time would charge every row even when nobody reads, so the first lookup that reads a record builds its filter.
They take 1.6 bytes per unmerged row, at most about 8 bytes a key. The cost is that the first lookup in a partition after a merge or a restart still reads all of it.

## Restart

The first version verified every live record at the start, at 44 to 82 ns a key: 4 to 7 s for 90 million keys, of the 10 s allowed for a whole cluster.
It now verifies the unpublished commits and 16 MB (256 MB until [rolling-restart.md](rolling-restart.md)), and the rest in the background; `kill -9` to the first answer took 1.5 s. Every read and merge checks what it uses, so late discovery costs only a reseed.

## Damage and failures

No attempt is made to salvage a damaged store: it erases its index and comes back empty, a case that the leader must handle anyway.
Nothing restarts a node in a local cluster, so the shard does this in process, with a new start nonce. The same path serves a failed sync and a lost database connection.
It is safe after a failed sync because each opening writes the index to a new file, and the index refers only to records whose sync succeeded.

With two shards and 50,000 records a second, a wiped, rolled-back or corrupted shard stalled the ledger for 4.3 to 5.3 s, the second of downtime and the JVM start included.

## In a cluster

The Tuvara workload, with other jobs on the machine: 1.18 cores with the first merge (60 s after warm-up, under a profiler), 0.29 with the last (100 s after warm-up).
In a 40 s profile with few merges due, writing took 0.05 cores, the audit trail 0.014, and the HTTP and main threads 0.08, mostly for a reader that polls the status every 10 ms.
With one shard, that request is now answered on the HTTP thread.

## Resident memory

Holding no keys did not make the process small. Under 1,000 lookups a second and repeated scans, its resident size passed 4 GB and later 7 GB, while the heap had 1.2 GB in use:
G1 had grown it to 20 GB in response to frequent young collections, although the young generation has a fixed size.
`-XX:GCTimeRatio=1` stops that. In `FileSinkBenchmark 60 400 400` the heap ended at 544 MB instead of 1,584 MB, with the same 41 ns a row for merging (one run each).

## Lookups over HTTP, first attempt

`ledger-reads.json` at a quarter of its size (22.5 million keys, 250 partitions, 500,000 records and 1,000 lookups a second), one run each, at a load average of 46 to 49 on 32 cores:

| | lookup p99 | ledger cores | peak resident size |
|---|---|---|---|
| With scans, pages of 16,384 rows | 1,114 ms | 1.6 | 2.4 GB |
| With scans, pages of 4,096 rows, and one hop less per lookup | 1,706 ms | 1.1 | 1.6 GB |
| No scans, 15 s measured | 252 ms | 1.2 | |

The limit is 50 ms. Totals stayed exact and the visible p99 stayed at 1.15 s. The guess that large pages block the one HTTP thread was not confirmed.
The sink needs 60 µs of the roughly 1 ms that a lookup costs here. Still to examine: the six or so thread hand-offs per lookup on an overloaded machine, where the load's four sequential
connections fall behind once a lookup takes 4 ms; compilation in so short a run; and filters rebuilt after merges.
[wide-workloads.md](wide-workloads.md) continues this.

## Toward 0.15 cores: missed

The system's budget left the ledger 0.15 cores at the Tuvara load. A profile from 80 s to 250 s of a run showed 0.27. The second profile is of seconds 340 to 620,
about one whole merge cycle with the row history full, on another machine (8 cores, 4 workers).

| threads | before | after | change |
|---|---|---|---|
| HTTP | 0.061 | 0.003 | The checker uses the long poll, which the API already had. This saves nothing for a reader that polls every 10 ms. |
| write | 0.058 | 0.049 | A column's base and width prove most commits valid without decoding (0.017 to below 0.001). The move to protobuf's lite runtime added about 0.01. |
| merge | 0.081, in less than a whole cycle | 0.076 | Only keys and winning rows are decoded, and the ratio is 600. |
| audit | 0.018 | 0.009 | Streams are found in a primitive table, not a `HashMap`. |
| main loop, manifests as JSON, JVM | 0.052 | 0.035 | |
| **total** | **0.27** | **0.17** | |

Process CPU time over seconds 330 to 630 was **0.19** cores in that run and **0.23** in a second, in which the feed also needed 30% more CPU than in the first. The files took 9.4 GB and the process 0.84 GB.
A run of 120 s has few merges after its warm-up, so it shows about 0.07 cores less than the steady state.

While the history still grows, every write takes fresh pages, which are slow on a virtual machine: seconds 186 to 386 of an earlier run took 0.26 cores, 0.05 of them in that. At 8 million records/s
with the keys of `peak.json` the shard took 0.41 cores, and its busiest thread 0.15.

The set of seen keys is about 40% of a merge, so three other sets were built. `FileSinkBenchmark 20 1200 RATIO`, three alternating runs on an otherwise idle 8-core machine:

| merge | ratio | ns per changed row |
|---|---|---|
| Whole rows decoded, as above | 400 | 30, 31, 39 |
| Only keys and winning rows decoded (`b6ce436`) | 400 | 27, 30, 31 |
| A denser table, probed in branch-free rounds (`f250b0f`) | 400 | 37, 43, 44 |
| A denser table, with a read-only pass over first slots (`e19a05c`) | 400 | 33, 34, 41 |
| The same | 600 | 26, 26, 31 |
| The same with 32-bit slots, for keys near each other (`91310f3`) | 400 | 26, 28, 30 |

The guess was that a table of 1.4 MB instead of 2 MB would stay in the cache and win. It lost, presumably to its longer probe sequences. The 32-bit table won that back, for dense ids only, and was not worth a second implementation.
The first set stays, with a ratio of 600: the earlier claim that nothing is gained above 400 was wrong, because the history holds about 300 batches and a ratio of 400 merged after 180.
A scan reads a third more rows on average. Decoding only keys also took a lookup from 40 µs to 28 µs.

Not built: partitioning a merge's keys by hash so that each set fits the cache, which holds all of a partition's deltas in memory; and taking snapshots from the workers' checkpoints, which would make the ledger trust its writers.
