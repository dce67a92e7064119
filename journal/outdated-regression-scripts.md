# The external regression scripts after the redesign

The 198 external regression scripts reproduce the bugs that 0.3.0 fixed, on real processes. On commit `7380d8ea`, 173 passed, 4 failed and 21 ended with an error.
Of those 25, two showed regressions, one probably met a timeout, and 22 used a procedure that no longer exists. A model that wrote none of the redesign examined them.

## Regressions

Both scripts pass unchanged after the fixes.

| Script | Result before | Cause and fix | Result after |
|---|---|---|---|
| `history/abandoned_records_refused.py` | `resolve-fork` exited with 1: `coordinator-0 has applied entries that the other coordinators lost`. | The leader compared a follower's report from before the adoption with the adopted log. It now ignores reports of an earlier timeline, and all reports while it writes the resolution. | Exit code 0 |
| `operator/window_records_late_after_restore.py` | 19,800 of 20,000 records billed, 200 `late`, and no `input_possibly_lost` | The workers were restored too, and the deleted hold had kept windows open for their export. An open possible loss now holds event time until its dismissal. | 24,200 of 24,200 billed, no reject |

The second fix needs the rollback to be detected without a release. The leader now also logs each worker's first directory version after a start,
and reconciles no inventory before its log is verified, since restored workers would otherwise raise their versions under the restored log.
Holding event time after every resolution was rejected, because intact workers would then need a second command. Logging the versions with every batch was rejected for its cost, unmeasured.
So a snapshot of running workers from after their last release and start still raises no alarm, and its resent records can be `late`.

`ForkResolutionTest` has a case for each regression, which failed before its fix.

The added log entries made `PossibleLossTest.raisesNoAlarmForOneDomainAtATime` fail with a false alarm. A start recovers recently released blocks as unreleased, and old damage in one reset the directory version.
Delaying the scrub did not help. The worker now lists such blocks, and resets its version only if the leader does not release them (`DamagedBlocksTest`).

## A probable timeout

In `stress/ipv6_hosts.py`, `cluster status` printed `Leader: none`, between a successful send and a successful export. The load average was over 100 on 32 cores, and the command's 2 s timeout is the same as in 0.3.0.
The cause was not confirmed. One more run, unchanged, passed.

## Outdated scripts

Each adapted copy keeps its expected result, but [seven are weaker](#the-seven-weaker-copies) than their originals. Each ran once, and passed, on commit `57966f7c`; `bad_sector_start.py` ran with the fixes of the two regressions added.

| Script | What outdated it | Change of procedure | Result |
|---|---|---|---|
| `jobs/fork_reuses_abandoned_version.py` | With the ledger restored too, `resolve-fork` refuses instead of abandoning batches. | Copy the ledger's directory before the restore. Require the refusal `No metadata log has the plan`, put that copy back, and resolve. | All 20 totals are 2. |
| `operator/abandoned_ids_omitted.py` | The same; emptying the coordinators no longer returns to batch 0. | Require that refusal instead of `cannot continue`. Send the export and the listed ids to a new cluster, instead of emptying the coordinators and resolving. | The export says that it may be incomplete, as the script requires. It has 6,600 of 19,700 records; the senders must resend the others. |
| `operator/export_with_reused_id_unsendable.py` | `export-records` uses the latest log, which is now the ledger's copy, so the export was empty. | Pass `--after-batch` with the backup's visible batch. The manual now says so. | 1,000 of 1,000 billed |
| `operator/exported_text_keys_change.py` | The same | The same | `+4917000001` has 6,000. |
| `cluster-leads/old_release_deletes_snapshot.py` | Since 0.3.0, release 0.1 refuses the upgraded `cluster.conf`, also in `cluster stop`. | After the failed start of 0.1, stop with the current release. | 600,000 of 600,000 records |
| `cluster-leads/old_release_lowers_totals.py` | The same | The same | 60,000 of 60,000 records, no wrong subscriber |
| `clients/spool_deleted_send_billed.py` | A cursor is now a `CursorUpdate`, so `ClientCases.java` did not compile. | Pass `new CursorUpdate(previous, next)`, where `previous` is `findCursor().orElse(null)` in a connection's first send. | All 206,600 billed after 40 deletions |
| `clients/spool_oversized_send.py` | It compiles `ClientCases.java`. | None beyond that line | 80,000 billed |
| `clients/spool_export_drops_source_errors.py` | The same | The same | 3 lines exported, 0 kept |
| `clients/spool_flush_never_returns.py` | The same | The same | `flush` returns in 63 ms. |
| `clients/spool_close_interrupted.py` | The same | The same | It reconnects. |
| `clients/client_threads_limited.py` | The same | The same | 202,000 records/s in the last 5 s |
| `clients/spool_readable_by_others.py` | The same | The same | No readable file |
| `user-leads/spool_state_files_deleted.py` | `CursorSite.java` did not compile either. | Pass a `CursorUpdate` from the offset, or null at 0, to the next one. | 100 billed |
| `jobs/expired_final_key_accepts_records.py` | `expireAfter` must name the private fields that it resets. | `expireAfter(duration, CLOSED)` in `FinalizingJob` | Total 100, and 4,500 `key_finalized` |
| `jobs/expiry_reopens_final_key.py` | The same | The same | Total 100, and 2 `key_finalized` |
| `jobs/upgrade_to_restart_after.py` | The same | `expireAfter(duration, LAST_AMOUNT)` in `RateJob` | Total 105 |
| `known/docs03_private_total_restarts.py` | It accepts a refusal of the job, but did not recognize the new message. | Also recognize `expireAfter(duration) would reset`. | The job is refused, so its `clearState` case does not run. |
| `user-leads/kafka_stale_history_rewinds_to_zero.py` | A second topic must be adopted. | After the original's records, run `tally kafka adopt --topic usage --group billing --from-committed`. | 120 billed |
| `billing/follow_cursor_passes_last_batch.py` | `ledger follow --cursor` refuses a pipe. | Require that refusal. Keep the pipe and the failing reader, and resume with `--from-batch` after the reader's last stored batch. | 300 of 300 rows |
| `billing/follow_fails_on_backlog_batch.py` | The same | Append the output to a file, and count its lines. | Exit code 0, and 2,000,008 lines |
| `core/bad_sector_start.py` | A bad sector in a block log now keeps `fully_replicated` false. | Require `disk_unreadable` and that both nodes run. Then replace the worker's disk with an empty one; the coordinator keeps its bad sector. | Both nodes run, and the cluster is fully replicated. |

Some fork scripts that pass unchanged now check less than before: no batch is abandoned, so the export that they send can be empty.

## The second run

On commit `cdd731bd`, 167 scripts passed, 2 failed and 29 ended with an error. The table above explains 22 of those 31. The other nine were examined on commit `752d95ab`, and none showed a regression.

Five needed `libfaketime`, which was not installed, and pass unchanged with it: `user-leads/clock_jump_replaces_final_total.py`, `jobs/accept_reopens_closed_window.py`,
`known/docs30_wrong_clocks_at_start.py`, `known/docs30_wrong_clocks_close_period.py` and `stress/expired_credential_resumes.py`.

`reports/ipv6_hosts.py` got no leader from `cluster status`, like `stress/ipv6_hosts.py` before. The script discards the note that names the cause, so the 2 s timeout remains a guess.
One more run, unchanged, passed. So did 12 of 12 status commands on the same cluster shape at a load average of about 100.

Three are outdated. Each adapted copy ran once, and passed.

| Script | What outdated it | Change of procedure | Result |
|---|---|---|---|
| `operator/window_records_late_after_restore.py` | Beside restored coordinators, `export-records` now refuses to run without `--after-batch`. It used to write an export that lacked the published records. | Require the refusal, and pass the batch that it prints. | 24,700 of 24,700 billed, and none `late`. The 10,800 exported records that were already billed become `unverified_duplicate`. |
| `operator/corrected_rejects_billed_twice.py` | The same | The same. Rolling forward keeps the corrections' batch, which hides the trigger, so a second copy restores every node instead. | 110 billed in both. In the first, `blocks_missing` is raised although batches are published; in another run it cleared by itself after 52 s. |
| `jobs/expired_state_blocks_input.py` | `state_memory_full` now means that a worker spills, at about 380 MB of state here. The script's 2,000 sessions a second reach 292 MB before they expire, and two more runs raised no alarm either. | Keep the first frames' size of 10,000 records until the alarm. | The alarm came at 200,000 sessions, and 45 s later input was accepted. The alarm was still raised then, although the keys were past their 40 s. |

`operator/export_with_reused_id_unsendable.py` and `operator/exported_text_keys_change.py` now meet the same refusal. With the printed batch, they give the results of the first table.

## The seven weaker copies

An independent, model-run test found that seven adapted copies lack their trigger or a check. These tests of the project cover them. The earlier tests were read, not run against the bugs again.

| Script | What its copy lacked | Strict test |
|---|---|---|
| `old_release_deletes_snapshot.py`, `old_release_lowers_totals.py` | Release 0.1 stops at `cluster.conf`, and opens no data directory. | `DataDirectoryTest.raisesTheFormatVersionOfAnEarlierDirectory` covered only the renaming. **New:** `StoredFormatsIT.readsEveryRecordAndContinues` requires it of every node that starts on a directory of an earlier release. No test runs release 0.1 itself. |
| `docs03_private_total_restarts.py` | It ends at the refusal of the job. | `FinalTotalsTest.rejectsARecordThatWouldRestartATotalAfterExpiry` and `rejectsARecordThatWouldRestartAPrivateTotalAfterClearState` require the reject and the total of 100. |
| `fork_reuses_abandoned_version.py` | No version number is used twice. | `JobLoaderTest.distinguishesVersionsWithEqualNumbers` |
| `follow_cursor_passes_last_batch.py` | It does not resume from `--cursor`. | `regressions/follow_cursor_passes_buffered_rows.py` requires every row after a run into a pipe, and `AuditIT.followMovesItsCursorOnlyPastWholeLinesInAFile` that such a run writes no cursor. |
| `kafka_stale_history_rewinds_to_zero.py` | A rewind gives rejects, which it does not count. | `OffsetCommitterTest.rewindsOnlyOnAHistoryRequestedAfterTheAssignmentAndNotBelowTheOperatorsOffset` checks the rewinds themselves. |
| `window_records_late_after_restore.py` | The export may have no unpublished record. | `ForkResolutionTest` covered only the watermark. **New:** `regressions/export_is_billed_in_window_after_restore.py` requires that the export bills 100 records. Without the original's 10 s of uptime it failed, which showed [another bug](bugs/bug-restore-after-short-uptime.md). |

## A script that a later limit outdated

`publication_query_exhausts_coordinator_heaps.py` opened 4 million gaps in a stream with the tag of corrections, which was exempt from `max_site_openings_per_hour`. Since `7cdf9802`, that exemption is bounded by the open rejects, so the script's input is never acknowledged.
`IdSearchTest` had no bound on memory. The copy in `regressions/` raises the setting and uses an ordinary stream. It requires the answer, where the original waited 30 s for exits and read none.
`IdSearchTest.allocatesLessThanOneBytePerGapOfARange` is new too, and failed with a search that lists every gap.

## The planted bugs

On commit `752d95ab`, all 70 patches applied, and 66 were caught: 51 by a random seed, at the latest by seed 102, and 15 by their tests.
`bin/plant-bugs` took about a minute for each on the loaded machine, so it ran only 7. The other seeds ran in one JVM that redefined the patched classes, and the other tests with those classes first on the classpath.
Each failing seed or test passed without its patch. Time ended before the other four reached the script's 3,000 seeds.

| Patch | Random seeds | Another test |
|---|---|---|
| `early-fully-replicated` | 400 passed. It once took 940. | `RepairTest.survivesNextDiskLossAsSoonAsFullyReplicated` passes with it too. |
| `intent-of-replaced-plan`, `replan-after-intent` | 400 passed. | Each fails one case of `ReplannerTest`. |
| `spool-deletes-before-state` | No failure of the spool in about 210. It once took at most 4; the reason was not examined. | It fails 27 of the 430 cases of `SpoolTest`. |

With the last patch, seed 211 stalled a staged job. That does not count as caught, since the seed passes once the fix of `StagePolicy` in `4c888b1b` is added.

### The archive, reversals and stages

Six patches were added after 0.4.0, and `bin/plant-bugs` caught each. It also caught the rewritten `copy-skips-state-image`, at seed 2.

| Patch | Caught by |
|---|---|
| `publish-before-archive`, `snapshot-without-archive-entries` | `PublishedBatchesAreArchived`, at seeds 4 and 16 |
| `repeated-reversal-counts`, `snapshot-without-reversals` | `BilledRecordsTest`, at seeds 4 and 8. Random runs have no reversals. |
| `repeated-stage-rows-count` | `AttemptsAgree`, at seed 25 |
| `stage-rows-of-any-plan` | The new `StagesTest.ignoresForwardedRowsOfAnotherPlan` |

An earlier form of the last patch passed 400 random seeds. The patch also passed a scenario that repeated the real rows of replaced plans, which differed only by poison records. The test therefore sends empty blocks under another plan's hash.
