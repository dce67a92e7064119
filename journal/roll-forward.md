# A fork is resolved by rolling forward

## Problem

`resolve-fork` continued the coordinators' shorter log, and rebuilt the abandoned batches from their side effects. Only the plans define order, times and commands, so each reconstruction had a counterexample:

| Trigger, on 0.3.0 | Result |
|---|---|
| Two coordinators lose their disks beside a third that lags by 15 s | An intact ledger returned to batch 0, and 727,500 of 920,050 records were lost. |
| A keyed function that depends on order | A published 600 became 1,000. |
| Adjustments that are invoiced by batch number | A new one got batch 5 after batch 10 was invoiced, and was never invoiced. |
| Dismissed, partly counted or conflicting records | Six listed bugs. |

## Options

| Option | Outcome |
|---|---|
| Reconstruct more | Rejected. Holds, stages and remembered rejects were already over 1,000 lines. |
| Adopt the ledger's state | Rejected, not built. PostgreSQL has no private fields, and no ledger has the id index. |
| Replay an archive | Needs one to be configured. It can be added as one more source of a log. |
| Make ledger nodes Raft learners | Rejected, not built. They would hold the id index on their heaps, and terms and indexes of two histories are not comparable. |
| Ledger nodes store the committed entries and snapshots as bytes | Chosen. It adds one sync on the ledger node to each publication, and no round trip, because the node delays the request itself. The added latency is not measured. |

A copy gets a new snapshot only when its entries are larger than its last one. Sending every Raft snapshot would need the deduplication of chunks that the coordinators have.

To adopt a log, the coordinators could rewrite their files and restart, but a local cluster has no supervisor. The leader instead stages the copy in its own Raft log, and one entry replaces the state.
A coordinator therefore keeps two lists of branches. The history has the adopted ones. The guard between coordinators must use those of the Raft log: a returning
coordinator of the adopted history has the same entries, at other indexes. During an adoption, a coordinator's heap holds its own metadata, the staged pages and their result.

On real processes, the first trigger above now ends with 915,550 of 915,550 records billed. Directories of 0.1.0, and of 0.3.0 with a stored hold, were upgraded, lost all coordinators, and ended with exact totals.

## Model

An exhaustive search covered a former quorum that keeps running, two concurrent resolvers with empty logs, two ledger nodes and two batches.

| Variant | A batch with two published plans |
|---|---|
| As built | None in 5,084 states, and no refusal |
| As built, with up to two emptied ledger nodes | None in 9,732 states; 140 refuse |
| A node publishes before its copy has the intent | Found |
| Only one ledger node is fenced | Found |
| Two resolvers may share a timeline number | Found |
| No comparison with the published batches, with emptied nodes | Found |

The fence stops the copy, not the publication. A former leader can still publish a batch whose intent was copied, and the adopted log has that one.

## What failed

- With one page in flight per node, a publication waited for up to one more round trip. `AdmissionTest.liftsLimitIfLedgerLatencyIsIndependentOfBatchSize` measured 22.7 s and 14.9 s, against a limit of 6 s. Pages are now pipelined.
- A timeline adds 2^32 to the epoch, and an attempt id was the epoch times 10^9. The third resolution overflowed it, and no attempt started. Only `coordinator_loss_under_load.py` resolved three times; the simulator now resolves four times.
- I first deleted `export-records --after-batch`. The runbook needs it when a nondeterministic job has lost its ledger, so it stays, and sets aside the records that it cannot evaluate again.

## Limits

- A copy is verified when its node starts and when it is read. No scrub reads it in between.
- A hot copy of a shard follows its holder without waiting for its own log copy. If the holder's disk is lost together with the coordinators, the resolution may refuse.
- Waiting for the workers of all domains but one after a full restart stays. The ledger can be restored with the coordinators, so its copy cannot replace those witnesses.

## Replaced tests

Every converted real-process test now also requires identical rows and rejects before and after the resolution. Steps that repeated commands or sent an export are gone.

| Earlier test | Now |
|---|---|
| `ForkIT.billsEachRecordOnceAfterResumeExportAndFork` | Same name. The record that was abandoned stays billed. |
| `exportsRelativeToTheContinuingLogAndNamesWhatIsMissing` | `refusesWithoutACoveringLogAndContinuesFromTheLastCoordinator`. The cluster, instead of an export, must keep the original and reject the conflict. |
| `holdsBillingUntilTheExportIsSentAndStopsTheChangeFeed` | `keepsTheLoadedTableAndTheChangeFeedCursor` |
| `sendsExportAfterOtherInputHasFilledTheLogs` | `billsNewInputWithSmallLogs` |
| `replacesAnEndedHoldAtASecondFork` | `resolvesASecondFork`. The period is that of the load which is no longer abandoned. |
| `keepsUsageOnItsSideOfAnAbandonedClose` | `ForkCommandsIT.keepsUsageOnItsSideOfAClose` |
| `billsResentUsageBeforeTheCommandsThatItPreceded` | `ignoresResendsAfterTheWorkersAreRestoredToo` |
| `billsUsageBetweenAbandonedCommandsInItsOriginalOrder` | `keepsUsageBetweenCommandsInItsOrder` |
| `billsBlockOfCorrectedRejectInItsStageAndIgnoresRetriedCommands` | `keepsCorrectionsLoadsAndUpgrades` |
| `resendsFileWithoutIdsBesideHeldInput` | `billsResentFileWithoutIdsOnce` |
| `rejectsConflictsAgain` | `ForkConflictsIT.keepsConflicts` |
| `postponesCloseAndConflictsWhileOriginalsMustBeResent` | `rejectsConflictWhoseOriginalTheRestoredWorkersLack` |
| `billsBlockOfConflictInItsStageAfterTheOriginal` | `keepsAChainOfConflicts` |
| `reopensRejectWhoseCorrectionIsLost` | `ForkRejectsIT.keepsCorrectionThatTheRestoredWorkersLack`. The correction stays billed, so its resend is an `unverified_duplicate`. |
| `billsRejectOnceIfItsEarlierExportIsSentAfterTheResolution` | Same name and totals. It now undoes the upgrade itself. |
| `ForkTest.resumesAfterUndoneRestoreThatALaggingWorkerFollowed` | No longer expected to fail. It resolves the fork instead of emptying the worker. |
| `rejectsResendOfCorrectedRecordAfterTheHoldAndAddsNoConflict` | `billsNoResendOfACorrectedRecord`. The edited resend is now an ordinary reuse of ids, so the rejects are not counted. |
| `excludesDismissedRejectOfAPublishedBatch` | In `ExportRecordsIT`, without `corrected-ids.csv` |
| `ForkConnectorsIT.rebuildsTheDatabaseAndReadsTheAbandonedMessagesAgain` | `keepsTheDatabaseAndBillsEachMessageOnce`: a refusal, and then a resolution with the ledger's directory |
| `ForkResolutionTest.abandonsLedgerThatIsAhead...`, `endsConflictAlarmOfAbandonedBatch`, `truncatesAuditReplicas...`, `replansBlocks...` | `keeps...` and `continues...`: nothing is abandoned. Those that restore the workers expect `input_possibly_lost`. |
| `requiresResolutionAlthoughTheLedgerIsRestoredFromTheSameBackup` | `refusesResolutionUntilTheLedgerThatWasSeenIsPutBack` |
| `refusesToContinueHistoryWhoseCheckpointsAreDeleted`, `LeaderOperationsTest.refusesResolutionWithoutLineage` | `continuesAlthoughTheRestoredLogsCheckpointsAreDeleted` |
| `acceptsButPlansNoInputUntilTheHoldEnds`, `keepsTheStagesOfAHoldAtASecondFork`, `billsInputUnderFixedWatermarkUntilTheHoldEnds` | `opensStoredHoldAsAPauseOfBillingAndThenOfEventTime` |
| `LeaderOperationsTest.resolvesForkByReseedingShardThatIsAhead` | `refusesResolutionIfNoLogHasThePublishedBatch` |
| `AbandonedStagesTest`, `OpenRejectIdsTest`, `RecordExporterTest`, `BlockExporterTest.detectsEndedHold...` | Deleted with their code |
| `BlockExporterTest`: superseded and deferred blocks, and missed windows | They apply a stored resolution, or expect `partly_corrected`. |
| `restored_ledger_bills_dismissed_reject.py` | Expects a refusal, and the same total once the ledger is put back |
| `partial_record_in_new_cluster.py` | Expects the record in `excluded-records.csv`, and the same total after a resolution |
| `conflict_chain.py`, `fork_replaces_reject_reason.py`, `many_dismissed_rejects_are_billed.py`, `partial_record_becomes_whole.py` | Same results, without sending an export |
| The invariant `StaleEpochsAreRejected` | Allows the discard that a new timeline's fence requests. It had never run across a resolution. |
