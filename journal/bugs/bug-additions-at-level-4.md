# Fixes changed formats before the upgrade was finalized

**Found by** a model-run review of the fixes after 0.4.0, against the rule that a changed format or message waits for feature level 5.

**How it showed.** At level 4, nodes and commands wrote some twenty fields, registry keys and archive objects that 0.4.0 lacks. A rollback silently lost their protection, and 0.4.0 took a move's claim for a restore's.
The list in `docs/formats.md` also missed six: the marks of a delivery's cursor, closed ids, replacing versions, a restore as `last_abandonment`, a Parquet footer's checksum, and the renamed files of a damaged audit trail.
While the leader ran 0.4.0, `records reverse` exited with 1 for a job version from a JAR, because it asked for a route that this leader lacks. An invoice's export asked for another such route.

**Cause.** An optional field counted as compatible, and no test compared what level 4 writes with the release.

**Fix.** Each writer tests the level that it already has: a node its own, the log its format version, a reducer its plan version, a command the leader's answer, and a Parquet export the archive's latest batch.

| Where more than a condition was needed | How |
|---|---|
| An emptied coordinator knows no level, and sends no origin of its log. | The default origin is now "lost". A leader whose log is at level 4 ignores origins, as 0.4.0 did. |
| A worker can see a fence before it has stored level 5. | It keeps the fence in memory, and stores it when the level rises. |
| A node without the level reports no scrub. | At level 5, that counts as unfinished. |
| `send --replace` cannot log that it is unfinished. | At level 4, it reverses before it registers, as 0.4.0 did, so an interruption cannot bill both files. |
| A Parquet file has one column for an id and an output of that name. | At level 4, the export refuses a record in which they differ, since it could never be reversed. |
| The leader may not serve the job's JAR. | At level 4, the command reads it from the archive. |

[Four exceptions](../../docs/formats.md#exceptions-at-level-4) stay, each with its reason. Three new uses of existing values are no format change: plan time as a manifest's time, `closes_period` for a raised bound, and `NO_RECORD` for a resend with other appended fields.

**Tests.** `Level4FormatsTest` and `regressions/level_4_procedures.py`. Each also runs at level 5, where it must find the additions; neither was run on the code before the fix. `StoredLedgerTest` compares the PostgreSQL functions with those of 0.4.0.
The script also passed against nodes of 0.4.0. `former_ledger_removes_restored_one.py` had left out the `finalize-upgrade` of its documented set-up, and now runs it.

**Cost.** An unfinalized cluster has the bugs of 0.4.0 that these additions fix. A new cluster claims a configured archive before it is finalized, so that claim has no log mark; the store is protected from its first batch or backup on.
After a restore at level 4, confirmations wait for a new backup. A new cluster that has archived neither a batch nor a backup since its finalization is restored at level 4, with the alarm `upgrade_unfinalized`.
