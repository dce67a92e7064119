# The state table

Rows are dense, in insertion order, behind a tagged index of ints, and are looked up 256 at a time; this beat rows stored in the hash slots on memory, on checkpoints and slightly on speed.

## Problem

A subscriber's row is 32 bytes, and the budget is 48 at any key count. 90 million rows in 1,000 partitions never fit a cache, so each update is a memory access. The same table has to serve composite and string keys, eviction, and the ledger.

## Options

`TableBenchmark 400`: 400 partitions of 90,000 rows, 2,000 uniform updates per visit, thread CPU time, three runs of 21 rounds. The 32-core VM had a load average of about 42, so sibling hardware threads and the memory bus were busy.

| layout | lookups | median ns per update | best round | bytes per row |
|---|---|---|---|---|
| dense rows + index (chosen) | groups of 256 | 77, 68, 70 | 54 | 38; at most 48 |
| dense rows + index | one by one | 232, 207, 219 | 192 | |
| rows in the slots, 75% full | groups of 250 | 88, 78, 82 | 69 | 43 |
| rows in the slots, 75% full | one by one | 94, 83, 87 | 74 | 43 |

I expected the inline layout to win, because it has one cache miss where the dense one has two in sequence. It lost. At 75% load a probe often crosses into more cache lines of 32-byte slots, while the dense layout probes 4-byte slots, of which a partition has only 512 KiB. Grouping gains little for inline rows, presumably because the processor already overlaps independent single misses. For the dense layout it is essential: 3×. (Its one-by-one figure also includes the per-call setup of `findRow`.)

The other reasons were known beforehand:

- To stay under 48 bytes, inline rows must be between 67% and about 85% full, so the table would grow in steps of 1.25× and move every row each time. The dense layout rebuilds only its index, at a doubling, and rows grow by pages of 4,096 (the last page by an eighth of the table). A test checks the 48 bytes at every size up to 300,000.
- Dense order does not depend on the hash or the capacity. A checkpoint is a sequential copy, equal states give equal images, and an eviction sweep can keep a cursor that a replay repeats.
- Loading rows in hash order into a growing linear-probing table is quadratic. Insertion order avoids that.

The inline variant stays in `TableBenchmark`.

## Tuning, each step by itself

`EngineBenchmark` on 250 full-size partitions, all versions running at the same time, medians of three runs, load average about 35:

| version | map | reduce | checkpoint write |
|---|---|---|---|
| first version, `d1aa8d0` | 45, 43, 44 | 118, 121, 119 | 24, 24, 25 |
| + packing a word at a time, `312b773` | 37, 35, 36 | 111, 109, 116 | 17, 17, 17 |
| + branch-free tag probing and key verification | 36, 35, 34 | 163, 103, 106 | 16, 18, 15 |
| + unrolled gather, one multiplication per cell in the output hash, `deb6814` | 37, 37, 36 | 103, 104, 107 | 14, 15, 17 |

The last step is within the noise. I first timed with the wall clock, and the same code varied from 104 to 440 ns with the machine's load, so the benchmark now reads thread CPU time.

I had aimed at 45 ns for a reduce. The lookup alone costs about 70 here, close to the 66–77 of the preliminary study, so that aim was below this machine's limit for one random row per record. Without transparent huge pages a reduce took 105 ns against 89 to 104 with them, so they are not the missing factor. Strided ids cost the same as others (99), and three keys with half of the records make it faster (65).

At full size (90 million keys) on three otherwise idle 8-core VMs, `usage-totals` took 25, 50 and 73 ns per record to map, 75, 132 and 171 to reduce, and per key 10, 22 and 15 to write a checkpoint and 20, 40 and 27 to read one. The spread is presumably the VMs' neighbours.

## Bugs found

- Replaced strings were reclaimed only between batches. One hot key that rewrote a 60 kB string would have passed the heap's 2 GiB within a batch. Found by reading; `reclaimsReplacedStringsWithinOneBatch` covers it.
- String keys paid a third, serial cache miss for their bytes and two allocations per access. Prefetching the bytes with the group, and one allocation fewer, took a reduce from 456 to 332 ns (`8f91380`, one run each).

## A second attempt at the cost per record

The aim was 0.33 cores for the compute threads on the reference workload. It was missed: they took 0.42 to 0.48 on an idle machine,
from 26 to 48 s of a run. Half is spent on table rows and slots that are not in the cache. A C loop on this machine needs 14 to 24 ns
for one random row in the same layout, and 9 to 15 with a prefetch instruction, which Java 17 lacks.

Separate processes differed by 30% from noise alone. So the versions ran in one JVM, each in its own class loader, batch by batch in turn, on 250
full-size partitions. Medians in ns per record, each beside the reference of the same run:

| change | reduce | reference | kept |
|---|---|---|---|
| load rows in a loop that does nothing else, then compare keys (`6a2fe36`) | 78, 92 | 91, 102 | yes |
| the same with a loop for each end of the row | 87 | 91 | no |
| + compare four slots at once with `min`, no rounds | 92 | 78 | no |
| + add three sums in one pass, and prefetch the fourth slot (`1e3808c`) | 100 | 92 | no |
| only the last two, on the first row's code | 101 | 92 | no |

| change to the codec | map | reference | kept |
|---|---|---|---|
| bounds without branches | 34.5 | 30.4 | no |
| packing without branches | 38.8 | 30.4 | no |

I expected the slot comparison to win, since it has a third of the instructions. Its time went to the next cache line, which it reads
even when the first slot matches.

One compute thread per worker instead of four took 0.39 against 0.42 cores, and 0.41 against 0.47, with the same latency:
32 threads that start together slow each other. It is not the default, because recovery, peaks and HTTP parsing need the threads,
and admitting them only after a wait would delay all three, for 2% of the cluster's CPU.
