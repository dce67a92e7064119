# What the loosened checks hid

A model that had written none of them compared each loosened check of the simulator with the promise that it guards. Six excused more than their reason required, and are stricter now. The stricter checks found no new bug of the product.

## Restored

| Check | It excused | Now |
|---|---|---|
| The watermark and expiry wait for acknowledged records (`OnlySendersMakeRecordsLate`). | Every record after any damage to a worker's disk, which most seeds have; and the records of any two removed workers. [Two](bugs/bug-033-watermark-passes-acknowledged.md) [bugs](bugs/bug-002-removed-workers-acknowledge.md) that real processes had shown were in these cases, and their fixes left the excuses in place. | Damage within the fault model excuses nothing. Only blocks of two workers removed with `--accept-loss` are exempt. |
| The watermark follows the slowest stream (`WatermarkFollowsSenders`). | All batches but one after a pause, and that too if any coordinator's clock had ever been off. | Wrong clocks excuse only the streams that they date in the future. `WatermarkProgressTest` checks every batch under load, after each of eight faults and operations; a watermark that is released 800 ms late fails it. Random seeds still check one batch, because a fault or a backlog rightly holds the watermark. |
| One attempt wins each output (`OutputsAreVisibleOnce`, seed 66300719). | A second winner after any delivered request to drop the copy, also a stale or replayed one that the node ignored. | The node must confirm the drop. That excuse is right: the copy's commits are deleted, and `LedgerReader` requires that the winners which readers saw never change. |
| Each stored copy has one outcome (`ExclusionModel`, seed 60601390). | A copy that was first a duplicate and then a reject, if an equal copy arrived in between and got no outcome. | The reassignment is right, since a manifest names only ids. `ExcludedCopies` adds that each duplicate needs a copy of its own from an earlier batch, and that no stored copy is rejected twice. |
| An alarm has a cause (`AlarmsAreJustified`). | Eight alarms are new since 0.2, and no older rule was changed. But any earlier kill justifies `history_unverified` and `input_unreported`, and nearly every seed has one. | Twelve alarms about faults must also end once the faults have. An `input_unreported` that never ends passed every other check in 3 of 3 seeds. A false alarm that ends by itself can still pass. |
| An unverified duplicate has lost its original (`RetainedOriginals`). | Every such reject after two disk losses however far apart, one removal, or any limit on a disk or the retention. | Repaired losses no longer add up, and a removal counts as one loss. A limited disk or heap counts as the loss of its own domain only. Whatever the limits, no worker may have listed the original's block from the resend's exclusion until after its reject. A search that ignores replicas fails that rule in 23 of 60 seeds, and the rule on losses in 28 others. **Still excused:** a worker whose frame index [newer blocks can have filled](#evictions-and-deleted-rejects), and a block that a limited worker deleted too early; `FrameIndexTest` and `BlockStorageTest` check those. |

## Right as they are

| Change | Why |
|---|---|
| A removal counts from when it is logged (seed 70902659). | The leader stops asking that worker then, whenever the operator hears of it. |
| A disk call is slowed by at most 10 s (seed 16500321). | The write had outlasted its fault by 197 s, and liveness is promised only after faults end. `RepairTest` blocks each role's disk for 150 s, at a start and while it runs. |
| `ScrubTest` leaves each record one copy. | It wipes the shard and damages all three archives. Without a copy the promise is a stop with an alarm, which `DamageBeyondFaultModelTest` checks for deleted archives. |
| `RepairTest` keeps a majority of coordinators when all workers restart. | A removed worker on an old disk cannot tell that it was removed, so it must refuse input. `MembershipTest` runs the former faults, and expects that refusal and then exact totals. |
| `SpoolAccidentTest` waits for the closed client's connection. | That is stricter: late frames of the first client could pass for records that the spool had kept. |

## Checks that were wrong

**`fully_replicated` under any load (seed 100600501).** While replicas keep refusing blocks, some block always awaits its third copy, so the status is rightly false. Reporting it anyway would weaken it, and making writers wait for three copies would let one slow disk limit all input.
The wait before a fork keeps its load and its 120 s. It passes without the status only if refusals never paused for 3 s, releases continued, and the status comes within 10 s of the last acknowledgement once input pauses. `RepairTest.repairsBlocksThatReplicasKeepRefusing` then wipes a disk. Under such a load an operator, or `cluster restart`, waits too.

**A waiting placeholder (seed 536).** During a backlog, the watermark now advances to the earliest event time that waits. A placeholder has none and cannot be late, so only records with an event time bound the watermark.

**Final reads (seeds 8000198, 8000321 and 81000108).** The reader started each unanswered query again every 50 ms. With pages of 294 bytes, one scan of thousands of rejects takes 4 s, so its copies filled all 256 slots and none ended in 120 s.
A query is now repeated only after its previous request has ended, which also exposes a request that hangs. The three seeds pass with this change alone. Each page does decode its whole entry again, but a default page has 4 MB of rows.

**Rejects that answer 410.** The reader failed on that status unless the audit retention was short, but a batch's rejects also go once closed ones take half of the budget. `RejectBudgetTest` ended too soon after its dismissals to meet that in 40 seeds; a test that keeps reading failed in 2 of 2.
The status is now allowed for rejects alone, under [the rule below](#evictions-and-deleted-rejects).

## Changed tests, read by a model that wrote none of them

| Change | Was the old one wrong? | Is the new one as strict? |
|---|---|---|
| Two tests of expiry in `AuditReportTest` set `READ_FLOOR_MILLIS` to 0. | Yes. They expected a batch to be gone within the 2 s for which it must stay readable. | Yes. No assertion changed, and a new test checks both sides of the floor. |
| `ForkResolutionTest.billsInputUnderFixedWatermarkUntilTheHoldEnds` compares with the logged expiry time instead of the last batch's. | Yes. An idle leader now logs later times, which are in the backup. | No. It read its expectation after the restore, so an advance before the fork's detection passed. That value must now equal the backup's. |
| `OnlySendersMakeRecordsLate` exempts placeholders. | Yes. No watermark rejects one. | Yes. The id must have a placeholder and its run no event time; the bounds on expiry and arrival still apply. |

## A check during a startup

The pause before `WatermarkFollowsSenders` now begins once no worker is blocked in its main function ([seed 9100169](rare-seeds.md#after-the-last-fix)). The simulator knows that time, so the product cannot excuse itself.
Every seed still checks one batch, with the same bound and pause. `WatermarkProgressTest.waitsForSlowStartupAfterAllWorkersRestart` requires that the watermark stands during such a startup, and follows in every batch afterwards.

## Two planted bugs that later rules hid

At `63ec91c2`, `bin/plant-bugs` caught 61 of 63. Each of the other two removes one rule where a fix has since added a second: a started worker also refuses input until its history is verified (`unconfirmed-membership`), and the leader reports no published batch to a worker with an outdated attempt (`attempts-survive-replan`). Each patch now removes both rules. With only the first removed, 3,000 seeds and the scenario pass.

## Evictions and deleted rejects

An independent, model-run check of storage found two excuses that never ended.

One dismissal excused 410 for every batch's rejects. `LedgerReader` now requires that the dismissed rejects can take half of a shard's budget and, with one shard, that no older batch still answers. A ledger that was changed to delete after any dismissal failed in 4 of 4 seeds.

One eviction from its frame index excused a worker process for good. `RetainedOriginals` now also requires that the blocks newer than the original can fill the index. An index of a hundredth of its size failed in 2 of 2 seeds.
The bound is generous. Scenarios written for [the eviction of the newest originals](bugs/bug-repair-evicts-newest-originals.md) did not reproduce that bug in the simulator, so only its unit test covers it.

## A stalled disk blocked a thread that uses no disk

`RepairTest.publishesWhileDiskOfRunningNodeBlocksForMinutes` failed in one seed after an unrelated change. The simulator delayed every serial executor by a disk stall, also `raft-state`, which only computes. If the stall began just before the leader prepared a plan, it appended nothing more, so its Raft loop never blocked and no election began. A data disk cannot cause that: in an independent, model-run trace of system calls, the thread read only JAR files, to load classes. It could still block if uncached JARs share the stalled disk, which was not reproduced. That executor now ignores stalls; the test's seeds and limits are unchanged.

## Tests that changed from `e51fb7c7` to `98b8f0a2`

A model that wrote none of them read every change of an existing test, except the simulator's `Resizer`, and three scripts that were suspected of being weak.

| Test | As strict? | Change |
|---|---|---|
| `idle_entries_accumulate.py`, `latency_spike_selects_wrong_batch.py`, `witness_refuses_after_missed_restart.py` | No. Their fixes deleted them, and no test on real processes remained. | They are in `regressions/` with unchanged code, and pass. |
| `session_checks_in_earlier_cluster.py` | No. Its first request had 180 s instead of 60 s, for the creation of the class archive. | It creates that archive first, and allows 60 s. |
| `revoked_single_copy_worker_acknowledges.py` | No. It passed if the revocation stopped all billing. | Both other workers must accept input, and 300 records must be billed. |
| `level_4_procedures.py` | Not quite. `--control` no longer checked the feature level. | It does again. |
| `PeerProcessTrackerTest` | Not quite. Every message of the replaced process had become a probe. | A message without a probe must be refused too. |
| `PublishedBatchesAreArchived` | No. It trusts an idle entry's count of omitted entries, so an omitted entry of another kind passes. The simulator does not observe the log's entries. | The new `ArchiveStateTest` requires that only idle entries are omitted. It failed when that condition was removed. |
| `backup_tool_marks_directory_as_copy.py` | Stricter than before, but it still waits until the nodes have stored the new change time, unlike the script that found the bug. | None. A crash within that second is an [open bug](bugs/bug-backup-tool-marks-directory-as-copy.md) with its own script. |
| `restore_loses_dismissals_of_archive_pause.py` | Yes. Its former checks, and one more, are in `archive_pause_defers_dismissals_and_corrections.py`. | None |
| `ArchiveMemoryTest.archivesTheEntriesOfAnIdleCluster` | Yes. It runs at level 4, since idle entries no longer reach its bound at level 5, where a new test allows no growth. | None |
| `RowValidatorTest` | Yes. It opens the storage again after the failed write, as the shard does, and keeps its assertions. | None |
| All others | Yes. They gained cases or assertions, or follow a changed signature or a moved helper. | None |

## `clock_jump_stops_tls_cluster.py`

It read the alarm only with `cluster status`, whose own timeout ends a query on a starved machine. It now requires the alarm over new TLS connections within the same 20 s, and then in that command's output. A second, model-run reader found that as strict.

## Tests that changed after `98b8f0a2`

A model that wrote none of them read every change of an existing test.

| Test | As strict? | Change |
|---|---|---|
| Three cases of `ReadErrorsTest`, `scrub_refuses_bad_sector.py` | No. They keep their assertions, but now restart the leader too. Under one leader, nothing tested a bad sector in every file, the retention of its block file, or `cluster scrub`. | A new case of `ReadErrorsTest` and `bad_sector_is_repaired.py` check those. |
| `chosen_ids_wait_for_dead_workers_at_level_4.py` | No. It is unchanged, but moved from `regressions/` to `known-bugs/`, because its fix [lost records](bugs/bug-level-4-probe-confirms-unplanned-records.md) and was undone. | None. The README lists the bug. |
| `bad_sector_blocks_full_replication.py` | Yes. It shows the case that stays open, and its former code is in `regressions/`. | None |
| `Resizer` | Yes, apart from [one intended refusal](bugs/bug-simulator-expects-addition-without-ledger.md). | None |
| `AlarmsAreJustified`, `ArchiveIdentityTest` | Yes. `archive_incomplete` is allowed only after a test has deleted an object, so it fails every random seed. | None |
| `SendersForgetOnlyPublishedRecords`, `chosen_ids_wait_for_dead_workers.py` | Yes. Both changed with [a fix that was undone](bugs/bug-chosen-ids-wait-for-dead-workers.md), and have their former code again. The invariant has never checked what a probe waits for. | None |
| `StoredRevocationsTest`, `StoredFormatsIT` | Yes. The samples of earlier releases have the same expected values. | None |
| `ArchiveIT` | Yes. It pauses the archive while `backups/` is moved away, since the leader would replace the backup. No assertion changed. | None |
| `InputFileTest` | Yes. The former case required the bug; the new one checks both outcomes. | None |
| `ArchiveRetentionTest`, `RecordFileDamageTest` | Yes. Retention now skips a damaged descriptor, so they store a valid one. | None |
| `store_without_block_file_confirms_records.py` | Stricter: it requires the restore. | It took a leader that did not answer within a second for the end of the alarm, and now waits for an answer. |
| All others | Yes. They gained cases or assertions, or moved to `regressions/` with unchanged code. | None |

## Races of the scripts that are new since `98b8f0a2`

These were found by reading, not by a failure.

| Script | Weakness | Change |
|---|---|---|
| `ledger_restart_in_store_outage_stops_reads.py` | A slow node's failover stopped reads before the restart. | `ledger_failover_millis` is 30000. The kill still moves the shard, and `--control` passes. |
| `export_ends_when_shard_moves.py` | Failovers during the input delayed the shard's return. | The leader restarts before the exports, which resets that delay, and the shard must be on its first node. |
| `new_sessions_exhaust_worker_heap.py` | It dropped a request that was deferred for 60 s. | It resends such requests during the final waits, whose timeouts are unchanged. |
| `rehearsal_advises_fencing_production.py` | It had to catch a short-lived file, and any other outcome passed. | `hung_rename.c` blocks the command until its backup is replaced, which the error must report. |
| `finalized_restore_bills_posted_corrections.py`, `seventeenth_correction_is_billed_beside_resend.py` | Their records had to be planned within 15 s. | The site's clock is 70 s ahead, not 25 s. |
| `restore_accepts_authority_replaced_by_restore.py`, `backup_succeeds_while_restore_refuses.py` | Any failure of the command passed. | The error must name the expected reason. |
| `second_loss_keeps_spool_marker.py` | Any failed wait passed. | `awaitPublication` must return, and the rejects must exist. |
| Both `*restore_on_lagging_store_leaves_former_unfenced.py` | A 503 had to arrive within 5 s. | The request's timeout is 60 s. It is still sent once. |
| Callers of `require_leader_status`, `require_alarm_codes`, `require_rows`, `require_answer`, `sum_totals` and `start_at_level_4` | One unanswered read failed the script, or counted as "no alarm". | They ask again until a node answers, and the first answer decides. The preconditions on the feature level and the billed count wait for their value. |

A second, model-run reader read the changes of the harness and of the four scripts whose setting, clock or timeout changed, and found that they require the same of the product.

## `restore_accepts_copy_from_step_1_of_level_4_rotation.py`

It failed once at d45cba05, because a precondition required a retired authority to be refused 3 s after `finish`, although a node checks its file every 5 s. It now waits up to 10 s for that. A second, model-run reader found it as strict.
