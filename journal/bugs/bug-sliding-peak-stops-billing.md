# A short peak of a sliding job stopped billing

**Found by** an independent, model-run check of [weighted records](bug-new-keys-exhaust-workers.md), which caused it.

**How it showed.** With 60 windows per record and two heaps of 256 MiB, the state reached 158 of 153 MiB. Then 99,808 acknowledged records waited for good, although they would have closed the peak's windows. Release 0.2.0 billed them.

**Cause.** By their weights, 22,000 records counted as an outage's backlog, of which nothing was planned above the limit.

**Failed attempt.** Planning further steps until a worker's state took 70% of its heap billed them all. But a burst of 500,000 new keys then ended in `job_error`, in two of two runs: a step could be a block of 50,000 records with 60 windows each.

**Fix.** A job with windows continues step by step while each worker's state, with the most that the next step may add, fits 60% of its heap. If the backlog is long only by its weights, the share is 70%. With 16 or more windows per row, blocks have 4,096 records, unless one frame has more. The peak was then billed, and the burst stopped with `state_memory_full` and no failure.

**Cost.** Such a backlog may use the heap that is reserved for the loss of a failure domain. A loss at that time leaves partitions waiting for room. Input is refused at the same size as before. A peak beyond those shares still stops billing (`regressions/old_records_block_backlog.py`).

**Test.** `LeaderFaultsTest.plansAWindowedBacklogBeyondTheStateLimitWhileAStepFitsTheHeaps`.
