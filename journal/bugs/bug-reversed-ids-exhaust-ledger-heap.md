# Reversed ids exhausted the ledger's heap

An independent, model-run trial of recent fixes found it. After 1.5 to 2 million replaced rows, both ledger nodes (96 MiB, eight shards) ended with `OutOfMemoryError`, and again after a restart.

The [outcome `reversed`](bug-audit-calls-reversed-record-billed.md) caused it: `AuditState` kept every reversed id, and a shard's ids are rarely consecutive.
The ids now stay on disk, in the batches' summaries. Each summary with reversals names the previous one, and the state holds only the number of the latest. `audit record` follows that list back to the record's batch.

`AuditStateTest.keepsOnlyTheLastReversalBatchInACheckpoint` bounds the state; it was not run without the fix. `AuditReportTest` and `regressions/audit_calls_reversed_record_billed.py` follow the list past later reversals.
Cost: `audit record` reads every summary with reversals after the record's batch. A reversal expires with its batch; the record's batch has then expired too, so the outcome is never `billed`.
