# The engine's loops

In a profile of a cluster on a scaled `peak.json`, map and reduce took 45% of the CPU time outside the JIT compiler. A prototype for one job, with the Vector API and without rejects, digests or a merged changelog, had taken 47 ns per record against 110.

## Method

`EngineBenchmark` had been timing plan version 1 without a changelog. It now times what a worker runs. The figures are nanoseconds per record on a shared Intel Xeon VM at load averages of 50 to 130, with the nodes' compiler options: 10 million keys in 125 partitions, Zipf 0.8, batches of 1.3 million records, medians of 19 batches. Separate JVMs differed by 10% on equal code, so the variants ran in one JVM, in separate class loaders, alternating batch by batch. Equal code still differed by about 5%.

## What stayed

Each row compares one change with the code before it, once per run.

| change | stage | before | after |
|---|---|---|---|
| Scatter rows into pages per partition instead of sorting; store no ranks until a record is dropped | map | 85, 84 | 75, 75 |
| Resolve a function's fields by comparisons that the compiler hoists | map | 75, 75 | 64, 62 |
| Three sums in one pass over the rows (within the noise) | reduce | 156, 160 | 156, 154 |
| Save the changelog's values four columns at a time | reduce | 161, 162 | 151, 150 |
| Apply a whole batch to a sorted, dense copy of its rows | reduce | 145 | 118 |
| A length class's mask from a table (within the noise) | reduce | 118, 130, 121 | 111, 126, 120 |
| Reuse the changelog's buffer; compute ranks only for rejects | reduce | 126, 120 | 125, 110 |
| Copy slices by column (within the noise) | `period-totals` reduce | 339 | 346 |
| Hash nothing for a join with an empty table | `period-totals` reduce | 346 | 317 |

The sorted copy replaces five passes over scattered rows (prefetch, compare, save, add, gather) by one ascending read and one ascending write. It serves built-in aggregates without strings, expiry, a predicate on keys, a `flatMap` or sliding windows, for up to 65,536 rows per partition and batch. `period-totals` joins a string, so it still updates in place.

## Together

| workload | map | reduce |
|---|---|---|
| `usage-totals`, two runs | 68, 79 to 55, 56 | 147, 147 to 109, 106 |
| `period-totals`, two runs; the first without the last two changes | 106, 83 to 102, 88 | 488, 395 to 455, 317 |
| per-record functions | 165 to 147 | 360 to 361 |
| the same with string keys | 361 to 327 | 572 to 541 |
| Zipf 1.3 | 87 to 60 | 72 to 57 |
| 12,000 one-record frames per batch | 325 to 284 | 505 to 501 |

The last four rows are one run each, without the last two changes. The gain is a factor of 1.35, against the prototype's 2.3. Of the remaining reduce time, the codec takes 28%, reading and writing rows 24% and the index 16%.

A cluster of three workers on four CPUs ran the same keys at 2 million records/s, alternating with `dba0b4f9`. It did 1.45, 1.41 and 1.53 million records per CPU-second against 1.35, 1.46 and 1.31, all with exact totals. The ranges overlap, the runs measured only 12 s, and the newer builds had other changes too. The full `peak.json` and Flink were not run, and this gain is far from four times Flink's efficiency.

## What failed

| attempt | result |
|---|---|
| Compare tags and keys inside the prefetch loops | reduce 156, 154 to 161, 162; removed by b09c4890 |
| Load the whole index sequentially before a dense batch | reduce 140, 140 to 138, 147; removed by 57414e40 |
| Clear new pages before the scatter | map 56, 59 to 56, 60; removed by the same commit |
| Compare a bucket of four tags without a branch, in scalar code | reduce 142 to 145 |
| Rows aligned to 32 bytes, by `ObjectAlignmentInBytes` and padding | reduce 151, 154 to 156, 156. The guess was a third fewer cache misses. |
| Pages of 128 rows instead of 32 | map 69, 63 to 67, 58, for four times the minimum memory per partition |
| Tables of masks in the decoder | reduce 125, 110 to 118, 112 |
| A shuffle without length classes | map 60 to 47 and reduce 143 to 137, but 10.4 bytes per record instead of 8.2. Links limit clusters of several machines, so the bytes won. |

Pruning input columns was not tried. The plan's limits need the event time, and a function does not declare what it reads.

## The whole cluster against 0.3.0

`peak.json` at 10 million records/s for 50 s, with the nodes on 16 CPUs of an otherwise idle machine. `50d2f604` also has the one image format. The runs alternated, and all were exact.

| Commit | Million records per CPU-second | Disk bytes per record | Visible p99, s |
|---|---|---|---|
| `1f996ecd` | 1.92, 1.80, 2.01 | 38.1, 37.9, 38.0 | 1.42, 2.85, 1.33 |
| `50d2f604` | 2.26, 1.62, 2.02 | 38.4, 38.5, 38.4 | 1.59, 1.88, 1.37 |

The host was contended in the second pair, and the old build's feed was 451 ms late there. These runs establish no gain in CPU time.
