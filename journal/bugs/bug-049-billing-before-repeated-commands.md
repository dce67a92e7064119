# Billing resumed before the operator could finish a resolution

The manual admitted one case, and an independent, model-run test of the operator's tools found the other. After `resolve-fork`, the workers' blocks were billed
before an abandoned period close or table load could be repeated, so a closed total changed. Live input closed the windows of the export, which became `late`.

A resolution may now carry a hold, under which the leader plans commands but no input. `resolve-fork` asks for one if the job has windows, or if the workers'
`history` files or the audit trail show an abandoned upgrade or load, or are too old to tell. Sending the export ends it, so the documented steps are unchanged.
A hold after every resolution was rejected, because it would stop clusters that have nothing to repeat.

With the hold, a block that holds a corrected reject would be billed under the repeated upgrade, beside the correction. The resolution at first marked such blocks
as released, as it still does for conflicts; see [Corrected ids](#corrected-ids).

At first, all records followed the repeated commands, which [was a bug of its own](bug-hold-moves-invoiced-usage.md).

`ForkIT.holdsBillingUntilTheExportIsSentAndStopsTheChangeFeed` fails without the fix. `ForkResolutionTest.acceptsButPlansNoInputUntilTheHoldEnds` adds a restart.

## Usage between two commands

Only the blocks before the first abandoned command were exempt, so after an upgrade, usage, a close and an adjustment, the closed period had 507 bytes instead of 500 and 7.
The hold now has a stage for each abandoned command, with the blocks that followed it. A stage is planned once the job has its version, its close and as many loads of each table,
and the next command waits for that. An operator who left out an upgrade would have moved invoiced usage behind the close, so such a close is refused.
So is an export that is sent before a close that can be repeated.
`ForkIT.billsUsageBetweenAbandonedCommandsInItsOriginalOrder` shows all three.

A block with a conflict was discarded, so that the conflict could not take its original's id, and its other records lost their stage. The resolution now lists the ids that such a block awaits, and the leader plans it once the index has them.
That outlasts the hold and a second fork (`ForkIT.billsBlockOfConflictInItsStageAfterTheOriginal`, `BlockExporterTest`). The list is one log entry, so it ends at 50,000 conflicts.

## Usage that the workers lack

A stage named only blocks, so a record that had to be resent followed every repeated command. On real processes, it was billed in another period after a table load, and a postponed close included its adjustment.

A stage now also lists the ids that its blocks lack. The leader plans any block whose new ids are all among those, and refuses the next command until it has them all, or until `end-hold --skip-missing-ids`.
A plan takes whole blocks, so the operator must resend each stage's records apart from other input. Planning a part of a block was considered and rejected: the release of that batch would delete the rest.
The list is one log entry, so beyond 100,000 runs the resends still follow all commands (`AbandonedStagesTest`, expected to fail). See `ForkIT.billsResentUsageBeforeTheCommandsThatItPreceded`.

## Full logs

Input that was stored during the hold could fill the workers' logs, so that the export, which ends the hold, was refused. A reserve would not do, since an export can be as large as the logs.
The hold now has two parts. `send` ends the hold on billing before the first record, which frees the logs, and the hold on the watermark and the expiry time after the last.
A job with windows and no abandoned command gets only the second part; its open windows use state memory meanwhile.
`ForkIT.sendsExportAfterOtherInputHasFilledTheLogs` and `ForkResolutionTest.billsInputUnderFixedWatermarkUntilTheHoldEnds` show it.

## Gaps

The id of a corrected reject was never sent again, so `audit gaps` listed it, and a sender that filled the gap was billed twice. The export now lists such ids, and `send` sends each as a source error, which its correction closes.
A Kafka source rewinds before that, so the resolution lists the ids too. `ForkIT.billsCorrectedRejectOnceAndLeavesNoGap` shows both.

An independent, model-run test of the operator's tools noted that, with restored workers, a correction could be in no export, so that its record was neither billed nor an open reject.
The ids had been declared empty at first; a source error stays open in that case. See `ForkIT.reopensRejectWhoseCorrectionIsLost`.

## Expiry

A job with `restartAfter` and no abandoned command had no hold, so a key could expire before the export brought its next record: on real processes, a count of 2 became 1. Such a job now gets the hold on the expiry time too
(`RecordExporterTest`).

## Corrected ids

An independent, model-run test of these fixes found three faults. The hold delayed the resends of corrected ids, so `end-hold` let one be billed beside its correction. A valid record in the released block of a corrected reject
lost its stage, and was billed under a later table load. An export that was sent to a cluster which had the corrected ids made each a `sequence_conflict`.

The log now keeps the corrected ids for good, and the plan that accepts one quarantines it. No block is delayed or released for them, and jobs without event time are covered too.
A cluster that has such ids pays one hash lookup for each planned run. `send` waits until earlier input is planned, and then rejects only the ids that the leader lacks.
See `ForkIT.rejectsResendOfCorrectedRecordAfterTheHoldAndAddsNoConflict`.

## Retried commands

The same test ran a repeated upgrade again after a timeout. It took the next abandoned upgrade's version number, which ended the hold early. Making it a no-op would leave the hold waiting whenever the abandoned history
had such a retry itself. `CommandCounter` therefore skips, in both histories, an upgrade or a load whose content hash equals its predecessor's. A different command still counts as the next one, since a rebuilt JAR has another hash.
`ForkIT.billsBlockOfCorrectedRejectInItsStageAndIgnoresRetriedCommands` shows both commands, and the stage of a corrected reject's block.
