# A backlog that waited for memory kept partitions from moving

**Found by** an independent, model-run test of the core.

**How it showed.** A worker restarted while an outage's backlog drained. The state then stayed divided 155, 131 and 0 MiB, and 3.4 million acknowledged records waited at `state_memory_full` for good. Workers that were added at that alarm got no partitions either.

**Cause.** `BackgroundBudget` suspends partition moves under overload, and a backlog counts as load even if [its planning has stopped](bug-outage-backlog-exceeds-state-limit.md). Only a move could end that stop.

**Fix.** `PartitionMovePolicy` balances under any load while the state is at a limit.

**Test.** The row "backlog that waits for state memory" of `PartitionMovePolicyTest` fails without the fix. On real processes, both cases now bill every record.

**What remains.** The backlog resumes as soon as a step fits, so the first workers stay near 60% of their heaps until the moves have finished. With heaps of 220 MiB, all three runs raised `job_error` for a while, and in two, workers ran out of heap and had to be started again (`regressions/added_workers_exhaust_heaps.py`).
