# The per-record path, from a profile of the whole cluster

Four changes make the map 23% and the reduce 9% cheaper, with the same bytes. A cluster gained 5% and 7% in two pairs of runs, and lost 3% in a third.
**The target of 3.9 million records per CPU-second is missed.**

## Profile

`peak.json` was scaled to four CPUs of an Intel Xeon VM: 3 workers, one coordinator, one ledger node, 200 partitions, 18 million keys and 4.2 million records/s.
A partition and a frame have their full size. Other work kept the remaining CPUs at a load average of 70 to 150. async-profiler sampled every node for 20 s, with kernel stacks.
The roofline is that of the [preliminary study](preliminary-roofline-study.md), from another processor.

| Step, before the changes | ns per record | Roofline |
|---|---|---|
| Event loops of the workers: `send` 18, `recv` 7, copies, allocation and checksums 14, validation 6, the rest 35 | 80 | 94 with the next row |
| Block log | 17 | |
| Column codec in map, reduce and images: encoding 31, decoding 24 | 55 | 126 for this and the next four rows |
| Map: scatter to partitions and join their pages | 22 | |
| Reduce: read and write rows | 25 | |
| Reduce: probe the index | 16 | |
| Other work of the compute threads; no method takes over 3.1 | 55 | |
| Ledger and checkpoint log | 23 | 110 |
| Coordinator | 14 | |
| JIT compilers of five JVMs, 30 to 50 s after their start | 41 | |
| Garbage collection and other threads | 10 | |
| **Total** | **358** | **330** |

The target is 256 ns. Everything outside the compute threads takes 185, so they would have to go from 173 to 71.
No method takes more than 6% of the total, and the ledger's merges take 7 ns. The full `peak.json` has more JVMs and messages per record.

## Method

As for [the engine's loops](engine-loops.md), the variants ran in one JVM, in separate class loaders, and alternated batch by batch.
The map had 1,000 partitions and ranges of 300,000 records. The reduce had 60 partitions of 90,000 keys, with 21,000 records each.
A figure is the median ratio of CPU times over 21 to 61 batches. Equal code differed by up to 4%.

## What stayed

Each row compares one change with the code before it.

| Change | Map | Reduce |
|---|---|---|
| Length classes: decode 16 values without a bounds clamp, encode two per store, and validate by counting bits; plain columns decode two values per load | 0.95 | 0.97 |
| Plain columns encode two values per store; a cheaper table per column | 0.98, 0.95 | 0.99, 0.96 |
| The mapper stores a row's cells together (within the noise) | 0.96 | |
| It loads new pages before it writes them, and a partition's pages before it reads them | 0.89, 0.87, 0.85 | |
| The changelog's differences replace the saved values | | 0.94, 0.97 |
| Probe 1,024 keys per group (within the noise) | | 0.98, 0.99 |
| The same, and a first round without the list of pending probes | | 0.98, 0.96 |

The scatter cost about one L3 latency per cache line, which suggests that the misses of stores do not overlap. Those of loads do.
Alone, a column of volumes takes 3.3 ns per value to encode instead of 4.2, 1.8 to decode instead of 3.4, and 0.4 to validate instead of 1.0.

| Together, one run each | Map | Reduce | Image |
|---|---|---|---|
| `usage-totals` | 0.77 | 0.91 | 0.92 |
| `period-totals` | 0.92 | 0.90 | 1.02 |
| Zipf 1.3, random ids, varied and aged values | 0.78 | 1.00 | 0.99 |
| String keys and a per-record function | 0.80 | 0.99 | 0.88 |
| Ranges of 20,000 records | 1.00 | 1.01 | 0.89 |
| Ranges of 2,000 records, three runs | **1.13, 1.12, 1.12** | 1.01, 1.01, 1.00 | 0.93, 0.94, 0.89 |

A small range prefetched pages that it never filled. Without those loads its map takes **1.05**, or about 10 µs more per thousand records, and a full range 0.77.
That correction came after the cluster's runs, and the same run timed the unchanged reduce at 0.90 and 1.01.

The scaled cluster alternated between the builds, for 22 measured seconds each. All totals were exact, at a visible p99 of 1.3 s.

| Build | Million records per CPU-second | Cores of the coordinator, whose code is the same |
|---|---|---|
| Before | 2.77, 2.75, 2.69 | 0.101, 0.106, 0.100 |
| After | 2.90, 2.94, 2.61 | 0.101, 0.096, 0.109 |

The old and the new codec agreed on 300,000 random columns and 900,000 damaged ones, including the error messages. The simulator's trace hashes were equal on the 39 seeds that were compared.

## What failed

None of these was committed.

| Attempt | Result |
|---|---|
| Encode pairs in every column | Values of about 28 bits took 7.2 ns instead of 4.1, because two often exceed a store. Pairs are now used up to a mean of 23 bits. |
| Encode in two passes, because the loop spills registers | 3.1 to 3.6 ns per value against 2.8 |
| Find a column's bounds with one rarely taken branch | 2.1 to 2.4 ns per key against 1.8 |
| Find the width by a vectorizable OR | Map 0.98 and 1.00, reduce 1.02 and 1.04 |
| Load each row's own cell before the scatter; pages of 16 rows | Map 1.04; 1.05 |
| Prefetch table rows in groups before reading them; before writing them | Reduce 1.02; 1.04 to 1.06 |
| Write table rows in descending order | Reduce 1.02 |
| A filter of the keys whose probe passes an equal tag | Reduce 1.01 to 1.04. By calculation a third of the batches copy their rows twice for such a key, but the filter cost as much. |
| Look up keys without copying their column | Reduce 1.08 and 1.00 |

## What is left

- Reading a partition's rows waits for main memory, and Java 17 has no prefetch instruction.
- The encoder takes about 75 instructions for two values. A vector codec needs an incubating API, and a cheaper layout needs a new format.
- The event loops' copies were not changed. Removing all of them would gain 4%.
