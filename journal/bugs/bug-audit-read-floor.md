# Audit reports expired within 2 s of their batch

**Found by** an independent, model-run test of the core.

**How it showed.** With `ledger_audit_bytes=20000`, `/v1/audit/*?batch=N` answered 410 within 2 s after batch `N` was superseded.

**Cause.** Only the totals observed `ledger_read_floor_millis`. An audit trail over its limit expired every archived batch up to the next checkpoint.

**Fix.** A shard's audit store keeps the same batches as its totals, so it may exceed its limit by those.

**Test.** `AuditReportTest.keepsReportsOfABatchThatWasSupersededWithinTheReadFloor`. Two tests of that class that expect an immediate expiry now set the floor to 0.
