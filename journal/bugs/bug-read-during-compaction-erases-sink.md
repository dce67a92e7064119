# A read that raced a compaction erased a healthy sink

An independent, model-run test of storage suspected it from the code, and a unit test reproduced it.

A read of omitted rows replays the changelog from the image before its batch. With a short row history, a compaction could replace that image and delete its files meanwhile.
The read took the missing file for damage. It answered 410 for a retained batch, or erased the sink if the audit trail had not replicated the batch.

`OmittedRowReader` now starts again whenever the layers have changed, as the reads of totals do.

`StateChangelogTest.derivesOmittedRowsWhileACompactionDeletesTheirImage` shows it. The fix costs nothing.
