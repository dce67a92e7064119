# A Kafka rewind across the upgrade from 0.1 billed a corrected record twice

An independent, model-run test of the clients had release 0.1 reject a message as a whole, corrected it, upgraded, and restored the backup from before the upgrade.
The source rewound to offset 0, and billed 1,000 bytes for 500.

Later releases bill the valid lines of an invalid message under their own ids, which the cluster had never seen.

The metadata now keeps the offset of the last commit of 0.1, and messages below it get the ids that 0.1 gave them. A bound on the rewind would have lost
records after the restore of an older backup. `--until-caught-up` also replaces a commit of 0.1 before it exits. A commit of format version 2 does not say
where 0.1 stopped, so a group that version 2 has already taken over gets the newer ids throughout.

`FrameEncoderTest.rejectsAMessageAsAWholeAgainIfVersion1HasReadIt` shows it.
