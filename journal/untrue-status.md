# Alarms and status that claimed more than the leader knew

Independent, model-run checks found each of these. In each, the leader inferred a condition that a node can report.

| Claim | Cause | Fix | Rejected |
|---|---|---|---|
| `input_throttled` in 2 of 8,000 seeds | "A limit is in force and the worker refuses input" stood for "the limit makes senders wait". In seed 9724058 the logs were full, and in 9726129 workers were draining. The limits were over 74,000 records/s, and the input under 300. | The worker reports that its limiter throttles. | Relaxing the invariant, which was right. |
| `input_uncopied` for a healthy worker | The timer watched a segment's first unplanned block, but repair copies the planned ones first. | Workers report the copies that they run or queue from a source that has not failed. Those segments raise no alarm. | A longer timeout, which a larger log exceeds; progress of any repair, which hides one broken link. |
| `fully_replicated` beside a bad sector | It was false only if another disk had started empty. A rollback while no leader runs leaves no evidence. | Any bad sector that a start meets in the block log keeps it false, [unless the other domains kept running](bugs/bug-bad-sector-blocks-full-replication.md). Time and drains do not wait. | Relying on evidence of the second damage. |
| No alarms for a silent shard | A new leader has no status of it. | A note at once, and `ledger_alarms_unknown` after 10 s. | Logging alarms, which would be stale. |

With only the first fix applied to `1f996ecd`, both seeds pass. Later changes alter their runs, so `LeaderBatchesTest` holds the cause.

Seed 298 at `18ac1273` then advised a restore while the only worker was merely unreachable. The leader allowed one silent domain before it called data missing,
but with a single copy that domain holds everything. `UnreportedInputTest.reportsNoMissingLineageWhileTheOnlyWorkerIsDown` repeats it.

## Defined behaviour

Three former known issues are now in the manual, and their tests assert it: unread damage is newer than the reported scrub (`scrub_finds_unread_damage.py`), a seeded copy
answers 410 for older rows and has exact totals (`seeded_copy_refuses_older_rows.py`), and damage that equals a torn write is not counted (`BlockStorageTest`).

## Changed tests

Four tests of `ReadErrorsTest` waited for `fully_replicated` beside a bad sector. They keep their faults, wait for the alarm to report the repair, require that the status is false,
replace the disk, and then check the totals as before. The throttling test of `LeaderBatchesTest` sets the new field. `RejectBudgetTest` expects "unknown" instead of the shard's alarm.
