# A padded `reason` cell let an unfilled source error be sent

**Found by** an independent, model-run test of the clients and connectors, from the code.

**How it showed.** In an export of rejects with a space after each comma, a source error that nobody had filled in was read as a correction. It would have closed its reject with placeholder values.

**Cause.** `RejectedId` matched the prefixes of `reason` and `accepted_record` without removing the padding. The check for ids in a rejected Kafka message reads the same `reason`.

**Fix.** It removes the padding of both cells. That costs nothing.

**Test.** `RecordReaderTest.leavesOutAnUnfilledSourceErrorWithPaddedCells` failed before.
