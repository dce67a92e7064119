# A Kafka rewind across the upgrade from 0.1 billed a corrected record twice

An independent, model-run test of the clients had release 0.1 reject a message as a whole, corrected it, upgraded, and restored the backup from before the upgrade.
The source rewound to offset 0, and billed 1,000 bytes for 500.

Later releases bill the valid lines of an invalid message under their own ids, which the cluster had never seen.

The metadata now keeps the offset of the last commit of 0.1, and messages below it get the ids that 0.1 gave them. A bound on the rewind would have lost
records after the restore of an older backup. `--until-caught-up` also replaces a commit of 0.1 before it exits.

`FrameEncoderTest.rejectsAMessageAsAWholeAgainIfVersion1HasReadIt` shows it.

A new group, and one that format version 2 has taken over, do not know where 0.1 stopped; a new group billed the same 1,000 bytes. For an invalid message, the source
now also asks the leader whether it has accepted the correction that 0.1 derived from the message's position. That costs one request for each partition and leader
epoch with an invalid message, and such a message waits while no leader answers. A reject of 0.1 that is corrected only after such a group has read its message
again still counts twice. See `FrameEncoderTest.rejectsAMessageAsAWholeAgainIfItsRejectOfVersion1IsCorrected`.

An independent, model-run check saw that this wait also delays the consumer's valid messages, and that each retry raised `undecodable_messages_total`. A message now counts
once the leader has answered. The delay remains open: sending the later messages first [made records late](bug-kafka-held-records-late.md).
`FrameEncoderTest.encodesAnInvalidMessageWithoutALeader` is expected to fail, and is reported as skipped.

An independent, model-run test of the clients billed 1,000 bytes for 500 with a schema registry's prefix: 0.1 rejected that message, and it is valid now, so the source did not ask. It now asks for these too, and remembers the range of offsets without corrections.
See `FrameEncoderTest.billsNoMessageWithARegistryPrefixWhoseRejectOfVersion1IsCorrected`.

A group whose offsets had expired also forgot where 0.1 stopped. It now takes that from its state directory (`OffsetAuditorTest.remembersWhatVersion1HasReadAfterTheOffsetsAreDeleted`).

The correction after a new group's read billed 1,000 bytes for 500. The id index cannot decide it. A message whose position has an id, and whose lines have none, is also what a later source leaves
if it stops between two frames, and then rejecting it as a whole would lose the lines. Only the ledger knows the reject's plan version, and a source may not read it; no such route was attempted.
`FrameEncoderTest.billsNoLineOfAMessageWhoseRejectOfVersion1IsOpen` is expected to fail, and is reported as skipped.

`send` now checks the correction instead. It takes the ids from the message's text in the reject's reason, and refuses the file if the leader has one. With real processes and a reject of 0.1, it exited with 3 and the total stayed at 500 bytes; without the new group it billed the correction. See `CorrectionCheckTest.refusesARejectOfVersion1WhoseMessageHasAnAcceptedLine`.
The cost: a correction of only the invalid line needs its reason emptied, and an unknown JSON member named `reason` is now subject to the limit on a value's length. Not covered: HTTP, a send without a leader, lines that are not planned yet, and ids past the reason's 1,365 characters.

An independent, model-run test of the clients billed 1,000 bytes for 500 in two more ways.

- The correction arrived while a new group read a backlog, and the remembered range without corrections never expired. It now expires after 1 s if the cluster has any id of those positions, so a group that reads new messages makes no further requests. See `Version1CorrectionsTest`.
- A source of 0.1 rejected the message, but the upgraded cluster planned the reject, which gives it the newer correction id. `send` now checks the reason's ids under either id. In a cluster from 0.1, the source also asks for the newer id if a valid message has a registry prefix. It cannot for an invalid message: a later source's reject of only some lines has the same id, and the other lines could be lost. `FrameEncoderTest.billsNoLineOfAnInvalidMessageWhoseRejectWasPlannedAfterTheUpgradeAndCorrected` is expected to fail; the test before it shows the fix.
