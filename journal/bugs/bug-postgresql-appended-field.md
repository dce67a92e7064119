# An appended field stopped the PostgreSQL ledger

Found by an independent, model-run test of the connectors. One idle reader stopped billing and all reads after a job upgrade. A dump from before the upgrade made the ledger rebuild itself for ever.

**Causes.** Adding a column locked every view and table. A restore that could not drop `reject_chunks` put back the checksum trigger without the added column, which the shard replaced only when a column was missing.

**Fix.** The shard locks only `rejects` and `reject_chunks`, and logs whom it waits for. It replaces the trigger function whenever its source lacks a column.

A transaction that has read `rejects` or `changes` still blocks the upgrade. Ending that needs a format that stores added fields without `ALTER TABLE`.
A lock timeout would let overlapping queries postpone the upgrade for ever.

**Tests.** `SqlViewsTest`, `regressions/old_dump_breaks_reject_checksums.py`. The fix costs nothing.
