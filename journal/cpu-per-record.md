# CPU per record after the correctness work

Longer blocks and eight small changes pay for the correctness work, length classes and link probes. The reference workload takes 0.95 to 1.02 times the CPU of 0.1, so **the target of 0.8 is missed.**

## Method

Virtual machines of 8 cores ran 8 workers, 3 coordinators, a shard and the feed. The reference workload's sweep at 3 million records/s overloads them,
so it ran at 2 million. A *short* run measured 45 s with 68 million keys, and a *full* run 120 s with 90 million. Threads' CPU came from `/proc`, and
functions' from async-profiler, with kernel stacks.

A host's speed changed by up to 30% between runs. Changes of 1% are therefore given as the profile's samples for the changed function, in one pair of runs
unless more are listed. The feed's CPU shows the host's speed.

## What the correctness work had added

| full runs, cores | 0.1 | with the fixes, direct I/O, length classes and 60 ms blocks |
|---|---|---|
| workers' event loops | 1.31 | 1.22 |
| compute threads | 0.44 | 0.63: length classes 0.14, frame index 0.03, comparing resends 0.01 |
| block and checkpoint logs | 0.34 | 0.14 |
| ledger's writes and merges | 0.22 | 0.27 |
| coordinators' event loops | 0.10 | 0.13: stream times 0.012 |
| history marks | | 0.02 |
| JIT compilers | 0.14 | 0.17 |
| all threads | 2.71 | 2.78 |

The fixes cost about 0.14 cores, or 5%, and length classes as much again. Before direct I/O, retained blocks also took the block log from 0.19 to 0.5
cores, because no file was recycled and fresh pages of the page cache are slow on a virtual machine. Smaller deltas reach `ledger_compaction_min_bytes`
later, which moves the first merges from the sweep into the measured time.

## Longer blocks

| interval, short runs | cores | block log | feed | whole machine | TCP segments/s | acknowledgement p99, ms |
|---|---|---|---|---|---|---|
| 30 ms | 2.77, 3.02, 3.15 | 0.16, 0.17, 0.20 | 1.38, 1.51, 1.52 | 4.14, 4.60, 4.75 | 128,000 to 136,000 | 67, 1,401, 176 |
| **60 ms** | 2.49, 2.61, 2.65 | 0.09, 0.10, 0.10 | 1.39, 1.40, 1.53 | 3.92, 4.18, 4.23 | 157,000 | 82, 93, 90 |
| 75 ms | 2.41, 2.46, 2.87 | 0.08, 0.08, 0.10 | 1.36, 1.39, 1.60 | 3.78, 3.96, 4.47 | 163,000 | 97, 98, 120 |

Each cell has one run on each of three machines. In two other runs at 60 ms a worker ran out of heap, before admission was added; so did 0.1 in a full run. 75 ms leaves no margin below the limit of 100 ms, and
60 ms shares every sync with a neighbour at 30 ms.

**Part of the gain moves to the sites.** An answer that takes over 40 ms misses Linux's delayed acknowledgement, so two thirds of the frames get an empty
segment as well. With one-record frames, the cluster and its feed together gained nothing. No way to lengthen that timer was found.

The interval is long only above 500 frames/s. A connection is synchronous if three rounds of frames in a row have the same size and arrive within 75 ms of an answer. The test of the size was added because
4% of resends kept every worker at 30 ms, presumably through the eight gateways that send them. It did not cure that: with 8 workers the median acknowledgement is still 23 ms, against 40 with few resends. One such
connection or HTTP request restores 30 ms at once. Sockets are still read only before each commit; polls every 25 ms would separate a read from its answer.

## Changes to the code

| change | before, cores | after | kept |
|---|---|---|---|
| Length classes: a table by leading zeros, and classes packed eight at a time | 0.111; 0.175 at 5 million/s | 0.072; 0.123 | yes |
| A partition's first merge sizes its key set from the deltas (short runs, which overweight it) | 0.084 | 0.037 | yes |
| More per-message code left to C1, and less inlining in protobuf's parser | C2: 0.146, 0.151 | 0.108, 0.132 | yes |
| `-XX:-UsePerfData` | VM threads: 0.017 | 0.006 | yes |
| The frame index resolves a block's streams in one batched lookup | 0.029 | 0.010 | yes |
| A connection remembers its stream's entry of `OpeningLimiter` | 0.022 | 0.006 | yes |
| A connection's first queued message needs no deque | 0.023 | 0.018 | yes |
| History marks overwrite two slots of a file instead of replacing it | 0.021 | 0.011 | yes |
| Large payloads are sent beside their protobuf header (`ba434dd`) | 0.046; 0.061 at 5 million/s | 0.046; 0.043 | no |

Without the copy, the socket's buffer takes the cache misses instead, and a payload must stay unchanged for longer.

## What failed

- **Splitting the length-class loop in two, and loading each value one iteration early,** gained nothing. The guesses were register spills and loads that wait for stores. The same
  loop takes 2.4 ns a value in C, and a whole column 3.6 now, after 4.2 to 4.7. One store for two values was 20% faster again, but needs widths of at most 28 bits, which old totals exceed.
- **Lower compile thresholds for per-message packages,** so that they leave the profiling tier sooner. Factors of 0.05 and 0.2 overloaded all three runs, two of them on a machine that was marginal anyway.
  With 0.1 and fewer packages, the event loops gained 0.03 to 0.05 cores and C2 took as much more.
- **C1 alone** did not speed up the workers' event loops, and doubled the compute threads. Coordinators took 0.15 cores instead of 0.21 with few streams, mostly for compiling; planning at high rates would pay for that.

## What is left

| part | cores | why it stays |
|---|---|---|
| `send` of an acknowledgement | 0.5 | Two thirds is loopback running the site's TCP code. `io_uring` would replace system call entries, descriptor lookups and `epoll`: at most 0.09 cores, less its own cost. |
| copies and checksums on the event loops | 0.05 | The map's copy for rejects and the one before `encodeSections` take 0.003 each. |
| page cache of the ledger's files | 0.13 | Lookups and merges read these files. |
| length classes in sections | 0.03 | Useless on one host, but the plan would have to name the layout. |
| the idle cluster | 0.76; 0.66 in 0.1 | A quarter is compilation, which ends. By estimate, polls of the sites' sockets take about 0.07 cores, checkpoints of unchanged partitions 0.14, and link probes 0.08. Netty does not expose the second epoll set, which could otherwise wake the first. |

## Result

Full runs alternated with 0.1 on four machines, and all were exact. This build also has admission and link probes.

| machine | cores: now; 0.1 | with the feed | acknowledgement p99, ms | visible p99, ms |
|---|---|---|---|---|
| A | 2.47; 2.56, 2.61 | 4.03; 3.93, 4.04 | 88; 53, 53 | 1,330; 1,281, 1,282 |
| B | 2.51; 2.46 | 4.12; 3.77 | 86; 50 | 1,348; 1,290 |
| C | 2.68; 3.14, 3.03 | 4.26; 5.01, 4.63 | 92; 2,197, 1,765 | 1,403; 3,795, 4,791 |
| D, overloaded | 3.55; 4.23, 3.72 | 5.74; 6.74, 5.96 | 13,327; 11,383, 4,767 | 15,759; 38,591, 13,847 |

Only A and B held the rate with both builds. There the ratio is 0.95 to 1.02, and the whole machine used up to 9% more.

Other workloads, in short runs that were reduced to fit 8 cores. The earlier runs of each row are from builds without the last changes.

| workload | cores now | 0.1 | acknowledgement p99, ms: now; 0.1 |
|---|---|---|---|
| heavy senders | 2.35, 2.15, 2.29 | 2.69, 2.53 | 48 to 56; 55 to 58 |
| HTTP | 3.08, 2.80, 2.49 | 2.84, 2.89, 2.57 | 58 to 82; 71 to 86 |
| 1,000-record frames at 5 million records/s, 4 workers | 2.41, 3.19 | 2.55, 3.28 | 86, 130; 59, 183 |
| 50,000 one-record frames/s | 1.91, 2.03, **2.38** | 1.95, 2.01, 2.24 | 75 to 87; 40 to 46 |
| 10 records/s from 40,000 sites | **0.79, 0.76** | 0.66 | 20 to 21; 24 |

At 100,000 one-record frames/s, which nearly saturate these machines, an early build took 3.33 cores against 3.24, with an acknowledgement p99 of 4.3 s against 158 ms. It was not repeated.
