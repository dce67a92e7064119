# Admission control turned itself off, and overload exhausted a small heap

Independent, model-run tests under load found three faults. In sustained overload, the input limit lapsed and acknowledged records waited 20 s. After one checksum conflict, input was never limited.
And workers with 256 MiB of heap ran out of it, with exit code 70 instead of 3.

Only the age of a planned batch counted as late, but with a small window the backlog waits unplanned. Any alarm about the job counted as a stall. The default sizes of the block cache and the input buffers ignored the heap.

The cluster is now also late when allocations have been capped for `max_backlog_millis` and the backlog takes longer than that. In the simulator the backlog then settles at 2 s, although single records waited up to 6.5 s.
In 2 of 16 seeds the limit came 20 s late, because a batch with no measured time counted as published in 1 ms; the least latency is now 50 ms.
A job alarm lifts the limit only if the job has failed in the next batch. Each of those buffers defaults to at most an eighth of the heap, so a worker with under 1 GiB caches fewer blocks. An `OutOfMemoryError` exits with 3.

`AdmissionTest.limitsInputWhenTheBacklogWaitsUnplanned`, `LeaderBatchesTest.limitsInputDuringAJobAlarmThatStallsNoBatch` and `ExitStatusTest` show it.
