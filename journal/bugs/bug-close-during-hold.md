# A close during a fork's hold made held usage an adjustment

An independent, model-run test of the operator's tools closed a period while `resolve-fork` held billing for an abandoned table load. The final total had 20 of 100 acknowledged records.
Repeating an abandoned close did the same if the ledger had been restored too, so that no audit trail listed it: 500 invoiced bytes became an adjustment.

`period close` waited for no input during a hold, because a repeated close must precede the held input. Now only a close that the hold's stages list, with all usage before it, is exempt. Any other is refused until the export is sent, unless it has `--skip-pending`.
`ForkIT.holdsBillingUntilTheExportIsSentAndStopsTheChangeFeed` and `postponesCloseAndConflictsWhileOriginalsMustBeResent` check the refusal.

## A second fork

A model-run review suspected a second fork during a hold. Its resolution replaced the stages by those of the commands that had been repeated so far, so usage after a later command lost its position before the close: on real processes, 500 invoiced bytes became an adjustment.
The leader now keeps the earlier hold if more of its stages remain (`ForkResolutionTest.keepsTheStagesOfAHoldAtASecondFork`). If the log is restored to before the first resolution, no copy of the stages is left: the close is refused, and must be postponed.

An independent, model-run test of that fix restored a backup from during a hold which had since ended without its commands. The leader kept the stale stages, so 500 bytes were billed under a later table load.
The export now reports whether the abandoned batches accepted a stored record that the hold delays, and the leader then takes the new stages. It compares ids and not blocks, since a resend during the hold is a new block.
See `ForkIT.replacesAnEndedHoldAtASecondFork` and `BlockExporterTest.detectsEndedHoldByDelayedRecordsButNotByResends`.
