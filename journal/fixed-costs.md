# Fixed costs are diffuse, and the kernel sets the floor

Three groups of changes save 2 to 3% of the CPU each. **The targets are missed:** 0.65 times the CPU of 0.3.0, 40 disk bytes per record, and an idle cluster at 0.2 cores.

## Method

The machine had 32 Xeon cores at a load average of 90 to 170. Four reserved CPUs did not hold the reference rate, so runs at different times cannot be compared.
Variants therefore ran **at the same time** on the same CPUs. A thread that a variant did not affect then differed by about 1%, and at most 5%.
Threads' CPU is from `schedstat`, and methods' from async-profiler with kernel stacks. Each figure is one run, and the runs checked manifests, not totals.

| set-up | scaled from | nodes and load | measured |
|---|---|---|---|
| half | `tuvara-realistic.json` | 8 workers, 40,000 sites, 1 million records/s, 20 million keys | seconds 30 to 70 |
| quarter | the same | 8 workers, 18,000 sites, 500,000 records/s, 10 million keys | 30 to 80 |
| three | the same | 3 workers, 375 partitions, 15,000 sites, 300,000 records/s, 6 million keys | 30 to 90 |
| short | `short-batches.json` | like three, with batches of 100 ms | 30 to 90 |
| idle | `idle.json` | 8 workers, 40,000 sites, 24 million keys | 36 to 61 |
| lean | `workers-300.json` | 40 workers with the load and blocks of 300 | 60 to 90 |

## The profile before the changes

| cores | half | idle | lean |
|---|---|---|---|
| workers' `send` | 0.36 | 0.01 | 0.09 |
| workers' `recv` and `epoll` | 0.10 | 0.01 | 0.05 |
| the rest of their event loops | 0.42 | 0.14 | 0.44 |
| map, reduce and images | 0.42 | 0.04 | 0.17 |
| block and checkpoint logs | 0.07 | 0.02 | 0.05 |
| JIT compilers of all nodes | 0.56 | 0.19 | 0.21 |
| the other threads | 0.43 | 0.22 | 0.27 |
| **total** | **2.36** | **0.63** | **1.28** |

Compilation ends, so these short runs overstate it; the half run also logged its compilations. The lean run has the first change below.
Outside the kernel and the record path, no method of the product stands out. An idle worker's loop wakes about 90 times a second, for about 200 µs.

## The roofline

- **Sockets.** A frame takes one `recv` and one `send`, and up to 128 frames share an `epoll_wait`. Over half of a `send` is loopback running the site's TCP code.
  A C program that only reads and acknowledges the reference's frames took 0.58 cores in an earlier study. That is over 40% of the target, before a record is stored.
- **Disk bytes.** Three copies of the blocks take 35 bytes per record, and the ledger's commits about 7. Forty bytes are out of reach even without checkpoints. They need parity or another block encoding, and either is a new stored format.
  Padding takes about 0.3 bytes by calculation, and a worker already syncs its three blocks together.

## What was kept

| change | set-up | before, cores | after |
|---|---|---|---|
| The snapshot scrub reads consecutive records at once, and no longer parses the mount table for each. Each retained plan is a record. | short, snapshot threads | 0.014 | 0.002 |
| A group of commits takes one write, and a shard sums its next batch once instead of at every fence. | short, the ledger's write thread | 0.073 | 0.059 |
| A worker visits its attempts in a list, and in fewer passes. | short, workers' loops | 0.397 | 0.390 |
| The leader checks a checkpoint's branch without a stream. | short, coordinators' loops | 0.193 | 0.187 |
| **These four** | short | **1.307** | **1.264** |
| **C2 inlines no builders, streams or rare branches,** and may compile `StreamTimes`. | quarter | **1.340** | **1.300** |
| **C1 compiles after 40 calls instead of 200.** The warm-up takes the same CPU. | three | **0.733** | **0.709** |

The third and fourth rows are near the noise. The ledger's write calls fell from 400 to 33 a second in the set-up three.

## Against 0.3.0

| set-up three | 0.3.0 | 0.4 before these changes | after |
|---|---|---|---|
| cores | 0.721 | 0.751 | 0.731 |
| disk bytes per record | 64 | 72 | 72 |

The last build also has unrelated changes. These changes only recover most of what 0.4 had added. With so small a state, a round of checkpoints takes about 30 s,
and [whole images](one-image.md) write 8.1 MB/s where increments wrote 6.0. The full workloads, and 300 workers, were not run for this entry.

## What failed or was not built

| option | result |
|---|---|
| C2 thresholds of 100,000 and 500,000 calls | The guess was that rarely called code never repays its compilation. Compilers saved 0.03 of 0.72 cores, but such code stays in the profiling tier. The first raised the total by 6%, or by 0% with the earlier C1; the second by 14% with it. |
| `CompileThresholdScaling=0.25` | 5% less CPU, for 23% more during the warm-up, on which a restart depends. |
| The same for per-message packages only, at 0.1 | 5% less for 6% more; with wider packages, 3% for 12%. At 0.25 beside the earlier C1, 1.4% for 7%; with wider packages, 6% in all for 11%. |
| C1 alone | An idle cluster takes 0.45 cores instead of 0.70, nearly all from the compilers. That bounds the idle cost once compilation has ended. The record path needs C2. |
| Blocks of 75 ms instead of 60 | Under 1% less CPU, and an acknowledgement p99 of 86 ms instead of 71. |
| Direct I/O in the ledger | Not built. Its writes took 0.02 of 3.6 cores at 2 million records/s, and standbys, warm states and lookups read those files from the page cache. The effect at the peak rate was not measured. |
| Rarer images of an idle cluster | Not built. They take about 0.04 cores, and every unreleased batch lengthens a rebuild of the ledger. |
| Polls that back off | Not built. The remaining polls are the failure detector, and idle site sockets already wake the loop. |
| No commit for an untouched partition | Not built. Each commit extends the partition's hash chain, so this changes the stored format. |
