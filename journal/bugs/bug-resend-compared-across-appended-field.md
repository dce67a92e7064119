# After an appended field, a resend was compared with the wrong copy

An independent, model-run test of the clients resent records with and without an appended field. About half of 40 different records were dropped as duplicates, and equal resends became conflicts.

Two copies are equal if their shared fields are, which is not transitive. Yet every duplicate could serve as the original of a later resend. Text input also stored an absent appended field as 0, so its copy seemed to have the field.

A duplicate with other fields than its original now gets the outcome `NO_RECORD`, which counts as a duplicate and never serves as an original. Release 0.4 treats that outcome in the same way, so no format changes.
HTTP ingest and `tally send` leave out the last appended fields that their input does not name.

The cost: once the accepted record's block is released, such a duplicate no longer proves a later resend equal, which then is `unverified_duplicate`.

Tests: `RecordComparatorTest.duplicateWithOtherAppendedFieldsIsNoCopyOfTheOriginal` and `RecordReaderTest.omitsLastAddedFieldsThatTheInputDoesNotName`.
