# A small heap shortened the audit trail without an alarm

Suspected in a model-run review of the limit on the audit index. A node whose heap is below about 1.3 GB for each stored shard deletes manifests before `ledger_audit_bytes` or 1,000,000 batches are reached.

The limit stays, since the node would otherwise run out of heap. An expiry that it causes now sets the gauge `audit_heap_limit_batches`, and the node raises `audit_heap_low` until another limit causes one, or it restarts.

`AuditReportTest.reportsExpiryThatTheHeapCauses` shows the gauge.
