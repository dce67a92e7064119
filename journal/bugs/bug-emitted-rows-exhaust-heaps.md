# A batch's events, forwarded rows or rejects exhausted a heap

**Found by** an independent, model-run test of memory.

**How it showed.** 100,000 records with 1,000 events or forwarded rows each failed on every worker. A backlog of 3 million rejected records of one key ended eight workers of 160 MiB. 25 million events ended a ledger node of 128 MiB.

**Cause.** A batch was sized by its input and the sum of all heaps, and cannot be divided once it is planned.

**Fix.** From feature level 5, each attempt reports the heap that its latest batch's events, forwarded rows and rejects took. `ReduceLimits` sizes the next batch for an eighth of each heap, and the unpublished batches for half of a ledger node's. Without that second limit, the ledger node still exited.
Beyond what one reducer can reject, a batch has at most four times the records of the measured one. A job with events or stages gets blocks of 4,096 records, and 4,096 unpublished records until it is measured.
A reduce task takes further batches only while their input is small, and pending rejects count as output.

**Failed attempt.** Commit `1684aa20` combined this with a [limit on a partition's state](bug-partition-exhausts-worker-heaps.md), and was reverted. In `StateMemoryTest`, it planned nothing after a restart.
Its limit for an unmeasured partition was 0 records on a heap under 2 KiB, which is the likely cause. The limits now assume at least 64 MiB, as those of `BatchLimits` do, and that test passes.

**Tests.** `LeaderReduceLimitsTest`, whose limits were not applied without the fix, `ReduceTaskTest.estimatesEqualEmittedRowsByTheirCount` and `ExecutorCommitTest.reportsTheSizesOfTheLatestBatchFromFeatureLevel5`.
On real processes, the cases above were then billed or rejected in full, without an exit.

**Cost.** A burst after idle time starts with smaller batches, and `session-totals` has more blocks. Neither was measured. `AttemptProgress` and `ShardStatus` each have a new field.

**Still open.** A measurement says nothing of a [sudden rise](bug-sudden-expansion.md), such as a large batch of rejects after large valid ones. A frame is never divided (`known-bugs/events_of_one_frame_exhaust_ledger_heap.py`).
With ten times the input, the ledger node of 128 MiB exited once, and all was billed after its restart. Its heap dump had one commit of 24 MiB, which a publication and a compaction of the index were each copying.
The coordinators' heaps, which hold copies of the audit trail, are not considered.
At b11f8797, the original script's ledger node also exited in one of three runs on a busy machine. All was billed after its restart.
