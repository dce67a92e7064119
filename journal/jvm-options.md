# JVM options: less compilation, and a heap that neither balloons nor shrinks

Twelve JVMs that each compile the same libraries and grow their own heap cost more than the record path; four groups of options cut 0.46 cores and 8 GB.

## The problem

The first profile of the Tuvara workload showed 0.45 cores in the JIT compilers a minute into the run, and 59 GB resident
for about 4 GB of state. On an 8-core machine the compilers alone kept the CPUs saturated through the first 30 s.

## Compilation

CPU-seconds of all C2 threads in the first 85 s, 12 JVMs, on saturated 8-core machines, one run each in two rounds:

| options | round 1 | round 2 |
|---|---|---|
| default | not run | 97 |
| default, compiler threads at nice 15 | 141 | not run |
| less inlining (`FreqInlineSize=100`, `InlineSmallCode=500`, `MaxInlineLevel=6`) | 65 | 57 |
| C2 excluded for per-message packages (compiler directives) | 46 | 25 |
| both | 20 | 15 |
| C1 only | 0 | not run |

Lowering the compilers' priority saved nothing. These machines stayed saturated in every variant, so they rank compile
cost but say nothing about steady-state speed; that was a wrong choice of test bed, and it cost three rounds.

Chosen: the directives, with milder inlining limits (150, 1000, 9). The list excludes known per-message packages rather
than allowing known hot ones, so a user's job gets C2. Alternating `c80e551` (before) and `7ad8811` (directives, inlining
limits, fixed young generation, no concurrent refinement) on an idle 32-core machine, 40 s at 2 million records/s:

| | before | after |
|---|---|---|
| total cores | 4.60, 3.30, 2.94 | 2.96, 2.76, 2.85 |
| of which C2 threads | 0.57, 0.57, 0.50 | 0.11, 0.09, 0.10 |
| workers' event loops | 1.79, 1.34, 1.21 | 1.43, 1.34, 1.36 |
| peak RSS, GB | 26.7, 19.5, 18.5 | 11.0, 10.7, 11.0 |

The compiler options account for the C2 row and the young generation for the RSS row. The event loops got about 0.1 cores
slower, and the next profile showed why: protobuf's lite runtime encodes by interpreting a table, which C1 does badly
(0.128 cores to encode and 0.037 to parse, nearly all in reports). `2241d96` switched to the generated code of the full
runtime. That commit also selects Reno for site sockets; the two were not measured apart.

Once [most polls were brief](worker-polls.md), `5c50bec` went back to the lite runtime for the sake of
[lean workers](many-workers-on-one-machine.md), and `fe9f5f0` let C2 compile its table interpreter and the per-frame socket code.
Four clusters side by side at 2 million records/s, one run, cores of the workers' event loops and of all compilers:

| variant | event loops | compilers |
|---|---|---|
| lite, C1 | 1.416 | 0.198 |
| full runtime, C1 | 1.374 | 0.210 |
| **lite, C2 for the table interpreter and the frame path** | 1.346 | 0.234 |

The gain is 0.07 cores for good, against 0.04 while the compilers are still busy.

## Heap

- **G1's default sizing** grew the young generation to gigabytes per worker. Fresh pages are slow on a virtual machine, so
  growth costs CPU as well as memory. The young generation is now fixed at 256 MB (96 MB on a coordinator).
- **`GCTimeRatio=1`** stops G1 from growing the old generation to shorten its share of time. At 21 million records/s the
  cluster's peak RSS was 38 to 46 GB without it and 23 to 26 GB with it (different machines).
- **Pauses at peak are page faults, not copying.** The collector's log showed pauses of 80 to 300 ms with 0.01 s of user
  time and the rest in the kernel, always while the heap was growing; pauses into memory already touched took 6 to 25 ms.
  `MaxHeapFreeRatio=100` keeps the heap from returning memory that it will fault in again.
- **`AlwaysPreTouch` with a large initial heap** would remove the remaining pauses after a step in load, but a demo cluster
  would then occupy 20 GB. It is left to `jvm_options`.
- **Serial GC** was tried once, in an overloaded run that showed nothing. It was not pursued, because its full collection of
  a 1–2 GB heap would exceed the worker timeout. Lean workers, whose heaps are small, do use it.

## A young generation that may grow

A fixed young generation reuses its own pages, so every fresh page is first touched by a promotion, inside a pause, at 0.5 to
1.8 s per GB on this virtual machine. With `GCTimeRatio=1` the heap grows only for live data, so the young generation may now take the
free part of it, from 256 MB to 1 GB. Allocation then touches fresh pages first. Two pairs of runs at 21 million records/s, both slowed by the disk:

| young generation | collections | longest pause | largest heap |
|---|---|---|---|
| fixed | 447, 545 | 164, 123 ms | 3.0, 3.0 GB |
| growing | 405, 384 | 55, 45 ms | 2.6, 2.6 GB |

Resident memory on the reference workload stayed at 10 GB. A fixed 512 MB with large survivor spaces, meant to let blocks die
young, raised the median pause from 12 to 31 ms, in one run on a contended host.

## Column loops are not inlined

The compilation log showed `reduceBatch` and `updateState` as the costliest tasks, at 0.2 to 0.3 s each: they held a copy of every loop
below them. The directives now keep those loops out of line, and leave the methods that run once per partition to C1. From 26 to 48 s of the
reference workload the workers' compilers took 0.169 cores instead of 0.214, in one pair of runs. A reduce alone became 10%
faster, but the compute threads of a cluster did not (0.466 against 0.453 cores).

Four clusters at once on one machine ranked two other ideas, roughly. Compilers took 0.266 cores with neither, 0.283 with C2 thresholds
raised to 60,000 and 100,000, and 0.323 against 0.254 with `CompileThresholdScaling=0.2` on top of the new directives. Neither was kept.
