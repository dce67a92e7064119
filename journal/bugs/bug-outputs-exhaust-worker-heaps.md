# Outputs and forwarded rows exhausted the workers' heaps

Independent, model-run tests of memory found three cases.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Spilling workers exited while the ledger was rebuilt. | Each attempt kept its last bootstrap request, and so its partition's image. | A finished request drops its content. | `regressions/ledger_rebuild_exhausts_spilling_workers.py` |
| Workers exited during a ledger outage of 20 s. | An attempt ran eight batches ahead of its commits, whatever their size. | Once outputs take an eighth of the heap, an attempt waits for each commit. | `ExecutorCommitTest.runsAheadOfItsCommitsOnlyWhileTheOutputsFitTheHeap` |
| A backlog of `session-totals` with one large account made the workers exit in a loop. | A batch was sized by the sum of all heaps, but a later stage decodes a partition's whole input. | With several stages, a batch is sized by the smallest heap. | `BatchLimitsTest.boundsABatchOfSeveralStagesByTheSmallestHeap` |

The cost: a job with several stages takes at most one record per KiB of the smallest heap in a batch, however many workers it has. Decoding forwarded rows in pieces would lift that limit, but needs a new block format.

No planned batch can be divided, so the leader [sizes batches by the measured output](bug-emitted-rows-exhaust-heaps.md).
Packing a partition's events as they arrive was tried and undone. The workers then finished a batch with 100 million events, but it ended the ledger node, and with it all reads.
