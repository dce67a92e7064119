# New sessions exhausted the workers' heaps without a fault

**Found by** an independent, model-run test of the clients and connectors.

**How it showed.** With `session-totals`, 6 partitions and two heaps of 400 MiB, both workers exited at about 800,000 sessions, far below the limits on state.

**Cause.** Heap dumps showed 110 MB of state beside about 170 MB of one reduce task's buffers. A task copies each row that its batch touches, to record the changes and the output.
Its columns grow by doubling, G1 rounds each large one up to whole regions, and the buffers stay allocated for the next task. No limit on a batch counted them.

**Fix.** A worker reports the size of the rows that each partition's latest batch touched, and how many tasks it runs at once. From feature level 5, the leader sizes a batch so that the rows of the concurrent tasks take at most 1/64 of the heap.
Updated rows count like new ones, since they are copied too.

**Failed attempt.** With 1/24 of the heap, a worker exited at 1.2 million sessions. The buffers of the map and reduce tasks did not fit beside a state near its limit.

**Tests.** `regressions/new_sessions_exhaust_worker_heap.py` failed before. Two cases of `LeaderReduceLimitsTest` and one of `ExecutorCommitTest` were run only with the fix.
With the fix, one run updated 1.2 million sessions without an exit, and one of 2 million new sessions ended at `partition_too_large`. `known-bugs/windows_exhaust_worker_heaps.py` still fails.

**Cost.** Two fields in a worker's report, from feature level 5. Batches are smaller with few partitions, wide rows and small heaps. By the formula, 1,000 partitions, 8 threads, 2 GiB and rows of 48 bytes allow over 80 million records per batch.

**Limits.** The size counts 8 bytes per field, and not the text of strings. Like the other limits, it follows the latest batch, so a [sudden rise](bug-sudden-expansion.md) of the rows per record can pass it.
