# An unfilled source error was closed as corrected

Found by an independent, model-run test of the clients and connectors. Sending an export of rejects billed a record of zeros for an unedited `source_error`, and closed the only copy of its text.

**Cause.** The reader left out only rows under their own ids. **Fix.** `RecordReader` also leaves out a source error whose fields are all zero or empty. **Test.** `RecordReaderTest`.

**Cost.** A source error cannot be corrected to a record of zeros; dismiss it instead.

## After a job upgrade

Another independent, model-run test appended a digits field, after which the unfilled row was billed again.

**Cause.** The reader expected the placeholders of the current schema. An earlier reject has the omitted value in an appended field, and the former bound in a widened one.

**Fix.** `PlaceholderValues` accepts 0 in every field, and the export lists a source error's other placeholders in `accepted_record`.

**Test.** `RecordReaderTest.leavesOutAnUnfilledSourceErrorOfAnEarlierSchema`, which billed all four rows without the fix.

**Limit.** An export of release 0.4, or one without that column, has no list. Its unfilled row is billed if a range that excluded 0 was widened toward 0.
