# The leader's decisions are functions of its state

Event handlers write `ClusterState`. A policy maps that state, the metadata and the time to commands, and `CommandExecutor` carries them out.

## The problem

The leader was one package: 29 classes in release 0.1, and 59 once the fixes of 0.2 were in. Nine of them wrote `WorkerView`, which was also the
outbox, and each had the clock, the network and the log. Its own module's tests covered none of its lines in 0.1, and 5% of task execution. Several formulas
each defined a calm cluster, and the straggler timeout came from the dashboard's data.

## Options

| Option | Result |
|---|---|
| Subpackages only | Not kept: every shared field had to become public, and no decision became testable. |
| One function for the whole leader | Not built: placement must see the attempts that the cleanup before it has stopped, so it would copy the state or repeat the executor. |
| One policy per job, with its commands executed before the next runs | Chosen (`b093036`). Within one run, `AttemptPlacer` counts its own earlier choices. |

Work with requests in flight stays in handlers with private state: fences, the comparison of resends, the search for poison records, polls, allocation,
admission and health. Each calls pure classes for its rules. `ArchitectureTest` keeps clocks, I/O and writes of the state out of the policies, and cycles out of the packages.

## What replaced the formulas

| Before | Now |
|---|---|
| `mayResume`, `isRecentlyLive` and their grace periods | `FailureDetector.Liveness`: live, suspected, failed, lost |
| The straggler timeout in `Timelines` | `FailureDetector.computeTaskTimeoutMillis` |
| `massFailure` | a load at which the budget suspends `PROMPT_REover 90%RY`; only suspected workers count, and no longer those that have failed |
| `SiteBalancer`'s `stable`, the speculation interval and the replay grace | events that suspend one kind of work in `BackgroundBudget` |
| `isStable`, `Rebalancer.SETTLE_MILLIS` | `BackgroundBudget.isSettled` |
| `isSteady` | `PendingWork.needsFullReports`, which is still a list of conditions |
| A null, a flag and a batch of -1 in `PartitionAttempt` | four phases, and one task that owns the state (`cc34fc8`) |

The scenarios ran in the simulator, with 8 workers, 32 partitions and a CPU cost of 0.5 ms per mapped record. Each cell is the median and the maximum of 15 seeds.
The last column also has the recovery from the ledger's state, and the change below.

| Longest stall in ms | Before | Policies | Later |
|---|---:|---:|---:|
| No fault | 300 / 460 | 300 / 460 | 340 / 500 |
| One worker killed | 420 / 500 | 420 / 480 | 340 / 480 |
| One worker paused for 2 s | 720 / 820 | 740 / 880 | 360 / 460 |
| Three workers paused for 2 s | 2,020 / 2,080 | 2,000 / 2,060 | 2,020 / 2,080 |
| Six workers paused for 2 s | 2,000 / 2,020 | 2,000 / 2,020 | 2,020 / 2,040 |
| The leader killed | 300 / 460 | 300 / 460 | 340 / 460 |
| One worker's reduce tasks 1,000 times slower for 15 s | 9,220 / 17,220 | 10,700 / 18,320 | 900 / 4,580 |

The policies changed neither the median number of replacement attempts (4, 4, 0 and 0 for the four worker faults) nor the median time to full replication.
Records mapped per planned record went from 1.53 to 1.50 for the kill, and from 1.69 to 1.75 for one pause.

## A slow CPU held everyone

The last row was a surprise. Speculation replaced the slow worker's reducers within a second, but it stayed a mapper. A mapper with queued tasks got ten timeouts
under load, and the stall itself counted as load. Health does not see this worker: its disk and links are fine.

| Longest stall in ms | Slow reduce tasks | Slow map tasks |
|---|---:|---:|
| Ten timeouts under load, three otherwise | 8,220 / 25,660 | 10,520 / 27,580 |
| Three timeouts if the next replica is idle; no new task for the slow mapper until it is idle | 1,840 / 4,600 | 1,880 / 8,340 |
| The same with one timeout (chosen, `2cce8bb`) | 960 / 1,060 | 2,440 / 3,980 |

It has not been measured on real machines. Reporting the wait for a compute thread as a third kind of health was not built, because a hot key would look the same.

## The leader's CPU

`bin/simulate leader-capacity` with 10,000 sites, in cores of the main loop, on a busy machine:

| | Before | After |
|---|---|---|
| 300 workers, one killed; the commit before the policies, and the policies | 0.18, 0.23, 0.22 | 0.19, 0.24, 0.25 |
| 1,000 workers; release 0.1, and 0.2 | 0.16, 0.16 | 0.34, 0.27 |
| The same after removing four scans per round | 0.15, 0.14, 0.12 | 0.24, 0.20, 0.20 |
| The same with warm states, planned once per round | 0.17, 0.15 | 0.24, 0.26 |

The scans were the search for each partition's lightest home worker, the replica lists of repair, the job samples at every shard status, and health at five times the
rate of reports. The leader still needs about 1.5 times the CPU of 0.1 there, and the median time from allocation to publication is 0.41 to 0.52 s against 0.36 to 0.51 s.

## Tests

Each policy has a table of situations and their exact commands. The handlers run as one real coordinator among fake workers and ledger nodes, and task execution as
four real executors under a scripted leader and ledger. Line coverage by these tests alone is 96% for `coordinator.leader` and 95% for `worker.execution`.
