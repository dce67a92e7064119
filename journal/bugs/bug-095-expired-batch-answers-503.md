# The audit tables of an expired batch answered 503

Found by independent, model-run tests of the ledger. The reader was told to retry a request that could never succeed.

The shard answered `UNAVAILABLE` for every cumulative query before its first batch. It now answers `GONE`, which becomes 503 only if the request named no batch.

`AuditReportTest.reportsOfAnExpiredBatchAreGone` shows it.
