# An unfilled source error was closed as corrected

Found by an independent, model-run test of the clients and connectors. Sending an export of rejects billed a record of zeros for an unedited `source_error`, and closed the only copy of its text.

**Cause.** The reader left out only rows under their own ids. **Fix.** `RecordReader` also leaves out a source error whose fields are all zero or empty. **Test.** `RecordReaderTest`.

**Cost.** A source error cannot be corrected to a record of zeros; dismiss it instead.

## After a job upgrade

Another independent, model-run test appended a digits field, after which the unfilled row was billed again.

**Cause.** The reader expected the placeholders of the current schema. An earlier reject has the omitted value in an appended field, and the former bound in a widened one.

**Fix.** `PlaceholderValues` accepts 0 in every field, and the export lists a source error's other placeholders in `accepted_record`.

**Test.** `RecordReaderTest.leavesOutAnUnfilledSourceErrorOfAnEarlierSchema`, which billed all four rows without the fix.

## An export without the list

An export of release 0.4 has no list, so its unfilled row was billed after a range was widened toward 0.

**Fix.** Ranges only widen, so without a list, each value between 0 and the placeholder of job version 0 counts as a placeholder. So does any number in an appended field, whose first range is not stored.

**Test.** `RecordReaderTest.leavesOutAnUnfilledSourceErrorWithoutAListAfterAWidenedRange`. `regressions/widened_range_bills_unfilled_source_error.py` also covers `tally send`, and billed the row without the fix.

**Cost.** A row that was filled in with only such values is left out until its `reason` is emptied. `tally send` takes version 0 from the job that `cluster.conf` names.
