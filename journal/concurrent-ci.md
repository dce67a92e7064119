# CI builds once, and runs its phases concurrently

CI runs in two stages of concurrent phases after one build. It was timed only on a saturated machine, where it took 25 minutes; the estimate for 32 idle cores is 12 minutes.

## The problem

`.ci/run` took 27 minutes on 32 cores. Four phases ran in sequence, mostly with four processes. Every module's tests waited for Error Prone and for the tests of its dependencies,
so the simulator started last.

## Options

| Option | Decision |
|---|---|
| Lint in the build that the tests wait for | Rejected: lint took 126 s on eight cores, and tests need none of its output. It compiles into `target/lint`, beside them. |
| One checkout per phase | Rejected: each repeats the build. |
| `mvn surefire:test` per module | Not tried: Maven 3.8 resolves a sibling module only if the same run has a compile phase for it, or after `mvn install`. |
| A profile that skips every step that writes classes | Chosen. A run over the simulator's modules with one short test takes 4 s. The unit tests still follow the module graph, which ends before the simulator does. |
| All phases at once | Not tried: the simulator used more than 3,800 CPU-seconds, and the tests of real processes have timeouts. It runs at the lowest priority beside the unit tests, and before the process tests. |
| Shell background jobs | Rejected: they ignore SIGINT, and so do their descendants. `xargs` starts the phases. |

With fewer than 16 cores or 36 GB of free memory, the phases run one at a time. The release check still builds its own clone, because that build is what it checks.

## Complete runs

At `dba0b4f9`, a fresh clone took 828 s beside other tests, and 777 s in CI.

The first run was at `18ac1273`, with an empty Maven repository, on 32 cores that other builds and tests shared. About 100 threads were runnable for most of it.

| Phase | Seconds |
|---|---|
| Build | 66 |
| Release check, from the start | 314 |
| Stage 1: unit tests; lint; simulation | 339; 359; 680 |
| Stage 2: scripts; integration tests | 277; 769 |
| Total | 1,516 |

No test timed out. One simulator seed violated an invariant, and the cluster refused the job of one script.

Two phases explain the total. The simulator's low priority left it 7.6 cores on average in its first 508 s. `ForkIT` alone took 722 s; it and `KafkaIT` (394 s) have since been split.
All integration classes added up to 4,199 s, or 525 s for each of eight forks. Eight classes that took 1,434 s in this run took 765 s one at a time under less load, none more than 177 s, so they were not split.

The estimate adds the build, 359 s for stage 1, and 525 s scaled by that ratio, which is 280 s.
