# Kafka records that waited for a leader became late

An independent, model-run check had a source read an invalid message, or one with a registry prefix, while no coordinator led. The source was stopped, and started 20 s after the leader. A job with windows billed 25 of 74 valid records.

An [earlier fix](bug-kafka-rewind-across-upgrade.md), never released, held such a message's frames in memory and sent the later ones. No leader had a report of that backlog, so the later records advanced the watermark.

A source cannot report a backlog without a leader, so that fix is undone. The consumer now pauses all its partitions at the message, and continues once a leader answers. That costs availability: its other messages wait in Kafka.
Other consumers and senders continue, so a source that is stopped meanwhile still has only the [short timeouts](bug-kafka-backlog-late-records.md).

`FrameEncoderTest.encodesNoMessageAfterAnInvalidOneUntilALeaderAnswers` shows it, and replaces the tests of the held frames.
