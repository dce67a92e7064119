# The watermark passed acknowledged records and an active stream

Independent, model-run tests found two cases. One holder of 100 acknowledged records returned with an empty disk 20 s before the other, and they were `late`. And after a backlog of several batches, 770 of a new stream's 910 ordered records were.

In the first case, the empty worker's report counted as proof that no such block existed. `ReportTimes` now tolerates a silent domain only if every worker of the others is [reconciled](bug-001-silent-worker-removed.md), at the cost described there. In the second, a watermark that was computed before the stream's first record was planned waited for that record, and was then released unchanged. The current proposal now caps it.

Tests: `UnreportedInputTest.holdsWatermarkForOnlyCopiesOnStoppedWorker` and `InputProgressTest`.
