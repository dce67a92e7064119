# A resolution billed dismissed rejects, and dropped partly counted records

Model-run reviews suspected both, and real processes showed them.

A record was rejected as `record_in_future` and dismissed. By the resolution its time had come, and its 500 bytes were billed. A dismissal selects batches, whose numbers a resolution reuses, so it cannot simply be repeated.
The export now applies the audit trail's dismissals to its rejects, and the resolution quarantines those ids like [corrected ones](bug-049-billing-before-repeated-commands.md#corrected-ids). They become open rejects, which can still be corrected.
The ids are one log entry and are kept for good, so beyond 100,000 runs the command only warns. Without an audit trail, nothing knows of the dismissal. See `BlockExporterTest.findsOnlyDismissedRejectsThatAreInNoTotal`.

A `partial_record` counted under two keys, and its correction under a third. After the resolution only the third had a total, because any record with a correction was quarantined.
A record that is in a total now stays (`BlockExporterTest.keepsPartlyCountedRecordBesideItsCorrection`).

## Open

An independent, model-run test of this fix restored the ledger too, and the counted part was lost again (`known-bugs/restored_ledger_drops_partial_record.py`).
Only an audit trail says that a reject was partial: its block and its correction's id are those of any other reject. Keeping every corrected record instead would bill twice those that have become valid. No fix was tried.

A record of 100 bytes was late for one of its two windows, and was corrected. After a resolution, the windows summed to 304 bytes instead of 204 (`known-bugs/fork_bills_missed_window.py`).
The hold fixes the watermark, so the missed window is open again, and a quarantine would lose the counted one. An exact replay needs the record's original watermark in the plan and the engine. That was not tried.
