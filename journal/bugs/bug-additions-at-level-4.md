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
After a restore at level 4, confirmations wait for a new backup.

## What this fix caused

An independent, model-run trial of the fix found seven problems. Its scripts failed twice each. The scripts below, which need no build of 0.4.0, were also seen to fail without their fixes.

| Symptom | Fix | Test |
|---|---|---|
| A new cluster that was lost before its first batch was restored at level 4. | A rising level makes a backup due, and the first `cluster start` waits for one. | `new_cluster_is_restored_at_level_4.py` |
| At level 4, a replaced coordinator's process excluded its successor, since the missing origin looked like a start. | Without an origin, only a probe of the restart gate shows a start. | `PeerProcessTrackerTest` |
| At level 4, `records export` refused a job with a computed key named like an id field. | It writes the file of 0.4.0, whose batches lookups replay. A job that also reads the record id is still refused, because a lookup would take the key for the id. | `level_4_refuses_records_export.py` |
| A paused `send` of a file that was replaced at level 4 was billed after the finalization, and said that it was not. | `finalize-upgrade` closes the ids of all replaced files. The message names the rows that may be billed. | `file_replaced_before_finalization_is_billed.py` |
| A former ledger node removed the one of a cluster that was restored at level 4 and then finalized. | The finalization's membership takes the timeline as its generation. | `finalized_restore_loses_ledger_node.py` |
| The first logged invoice advised exporting a period that was invoiced at level 4. | The finalization logs whether batches preceded it. The export then asks for `--uninvoiced-periods` at position 0 too. | `invoice_before_finalization_is_forgotten.py` |
| The former store of a move at level 4 is never marked. | **Open.** The snapshot of level 4 has no field for the former URL, so the finalization cannot find that store. No fix was tried; it needs a command that takes the URL. | `known-bugs/move_before_finalization_is_never_marked.py` |

**Cost.** One more backup at the finalization, and a field of the membership at level 5. If the archive does not answer, the first `cluster start` returns 20 s later, without a backup.

**What remains.** The first logged invoice accepts any position. The finalization does not close the ids of corrections for a replaced file's rejects.

A cluster that is restored at level 4 has no generation until it is finalized, so a former ledger node can again make it remove its own (`known-bugs/former_ledger_removes_restored_one_at_level_4.py`).
