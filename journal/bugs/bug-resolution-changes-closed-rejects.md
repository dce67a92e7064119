# A resolution billed dismissed rejects, and dropped partly counted records

Model-run reviews suspected both, and real processes showed them.

A record was rejected as `record_in_future` and dismissed. By the resolution its time had come, and its 500 bytes were billed. A dismissal selects batches, whose numbers a resolution reuses, so it cannot simply be repeated.
The export now applies the audit trail's dismissals to its rejects, and the resolution quarantines those ids like [corrected ones](bug-049-billing-before-repeated-commands.md#corrected-ids). They become open rejects, which can still be corrected.
The ids are one log entry and are kept for good, so beyond 100,000 runs the command only warns. Without an audit trail, nothing knows of the dismissal. See `BlockExporterTest.findsOnlyDismissedRejectsThatAreInNoTotal`.
With the coordinator and the ledger restored, real processes billed a dismissed `late` record (`regressions/restored_ledger_bills_dismissed_reject.py`). Only those two roles store a dismissal, so a resolution cannot recover it.
A prototype stored dismissals on the workers without a new format: `ledger dismiss` sent an id without a record for each reject, which the export treated like a correction. That script then passed.
It was dropped, because the audit counts such ids as received and filtered, also without any fork: after 130,000 dismissals, a site that had sent 260,002 records showed 390,002. The command also needed a sender's credential and running workers.
Leaving them out of the audit needs a new plan version, and a list in the workers' `history` files a new format; neither was tried.

Real processes kept 100,000 runs rejected, and billed all of 100,001 (`regressions/many_dismissed_rejects_are_billed.py`). A resolution of several log entries would change the format, and was not tried.

A `partial_record` counted under two keys, and its correction under a third. After the resolution only the third had a total, because any record with a correction was quarantined.
A record that is in a total now stays (`BlockExporterTest.keepsPartlyCountedRecordBesideItsCorrection`).

## Missed windows

An independent, model-run test of that fix sent a record of 100 bytes that was late for one of its two windows, and corrected it. After a resolution, the windows summed to 304 bytes instead of 204: the hold fixes the watermark, so the missed window was open again.

The resolution now lists such ids with the number of windows that each missed, and the header of the batch that accepts one makes the reducer skip that many of its earliest windows.
The number is in the reject's reason, whereas no audit trail has the watermark. Such a batch shuffles record indexes instead of ranks, and the log keeps the ids for good.
See `LateRecordsTest` and `PlanBuilderTest.listsLateRecordsOfAnEarlierResolutionInTheHeader`.

## A restored ledger

The same test restored the ledger too, and the counted part was lost again, since only an audit trail said that a reject was partial. Keeping every corrected record would bill twice those that have become valid.

From plan version 3, the correction of a partly counted record has an id of another kind, whose low bits hold the number of missed windows. The workers' blocks thus tell the resolution what to keep
(`BlockExporterTest.findsMissedWindowsInTheAuditTrailOrTheCorrectionId`, `AuditStateTest`).

Three cases remain, for which no fix was tried. `BlockExporterTest.findsMissedWindowsThatNoCorrectionIdHolds` shows the first two, and `regressions/partial_record_in_new_cluster.py` the third. Without an audit trail, a correction from an earlier plan version equals that of a whole reject, so nothing stored can tell them apart.
A record with rows in several partitions has one number for each, which do not fit into an id. An export for a new cluster has no resolution that could list the windows.
