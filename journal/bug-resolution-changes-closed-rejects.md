# A resolution billed dismissed rejects, and dropped partly counted records

Model-run reviews suspected both, and real processes showed them.

A record was rejected as `record_in_future` and dismissed. By the resolution its time had come, and its 500 bytes were billed. A dismissal selects batches, whose numbers a resolution reuses, so it cannot simply be repeated.
The export now applies the audit trail's dismissals to its rejects, and the resolution quarantines those ids like [corrected ones](bug-049-billing-before-repeated-commands.md#corrected-ids). They become open rejects, which can still be corrected.
The ids are one log entry and are kept for good, so beyond 100,000 runs the command only warns. Without an audit trail, nothing knows of the dismissal. See `BlockExporterTest.findsOnlyDismissedRejectsThatAreInNoTotal`.

A `partial_record` counted under two keys, and its correction under a third. After the resolution only the third had a total, because any record with a correction was quarantined.
A record that is in a total now stays (`BlockExporterTest.keepsPartlyCountedRecordBesideItsCorrection`). By reading, one that was late for some windows may count in all of them after the resolution.
