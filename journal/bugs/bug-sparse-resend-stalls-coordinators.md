# A resend of sparse sequences stalled every coordinator

An independent, model-run test of the clients sent 20,000 ids that were over 2^20 apart a second time, as an export with `--bill-anyway` has them. No batch was cut for 110 s, and a restart did not help.

The [fix for rewinds over gaps](bug-rewind-makes-stream-idle.md) caused it: for each excluded run it copied all later intervals of the stream. It now compares the run with the stream's highest sequence.

`PlanBuilderTest.rewindOfSparseSequencesTakesLinearWork` shows it.
