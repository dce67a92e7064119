# The guard against Kafka mirrors missed a renamed topic and a failback

An independent, model-run test of the clients moved a source with `--missing-ids=offset` to a copy named `primary.usage`, as MirrorMaker names it. It billed 200
records for 100 messages. A return to the first Kafka cluster billed 300 for 200.

The guard looked up the state file by topic name, and only if Kafka had no commit of a source.

At its start, the source now finds the group's latest position among the file and the commits, by the batches that they name. If that is in another Kafka cluster, it
refuses to start until an operator has set every partition's offset. Sources that read unrelated Kafka clusters under one group name therefore needed
separate state directories. A host without the state file still could not tell.

`OffsetAuditorTest.refusesARenamedMirrorAndAFailbackUntilAnOperatorSetsTheOffsets` shows it.

With real processes and the state file deleted, a renamed mirror billed 200 records for 100. Its Kafka cluster, topic name and topic id are all new, as are those of an unrelated topic.

`KafkaClusterMarkers` now stores in the cluster which Kafka cluster a group reads, with a generation that grows when an operator sets the offsets in another one. A source that is not in the latest generation is refused. That also covers a failback on a host whose state file predates the move, and deleted offsets in the mirror. A Kafka cluster in which the group has read without markers joins the latest generation, so an upgrade stops no source that has read a message. Markers of message contents were not tried: retention gives a mirror another first message.

The cost, only with `--missing-ids=offset`: one filtered id for each group and move; a source that starts without a leader waits for one; and a new, unrelated Kafka cluster needs its own group.

`KafkaOffsetsIT.refusesAMirrorAndAFailbackWithoutTheStateDirectory` shows it with two brokers.

What remains: earlier releases stored no marker, and their ids name neither the group nor the Kafka cluster. A source that is upgraded and moved in one step, without its state directory and without copied offsets, equals a first start. `KafkaClusterMarkersTest.refusesAMirrorOfATopicThatOnlyAnEarlierReleaseHasRead` is expected to fail.

## After the markers

An independent, model-run check found two wrong refusals, which are fixed (`KafkaClusterMarkersTest`): a restore removed a failback's marker, and a reset before the first upgraded start passed for a move. Two refusals remain, because each equals a mirror: an unrelated Kafka cluster in which the shared group has read nothing, and a new topic on a new host after a move.

It also billed copies twice in four cases. The first is fixed: a new generation removes the file's earlier positions, as the `KafkaOffsetsIT` test shows. No fix was tried for the others, and only the third has a test. Requiring offsets for each topic would refuse every new one.

1. A host whose state file predates the move fails back, and the offsets then expire: 310 for 210. The file keeps the start offset 0.
2. With one source per topic and a shared state directory, only one topic's offsets are set: 300 for 200.
3. The move preceded the upgrade, and the failback sets no offsets: 500 for 300. That equals two unrelated Kafka clusters.
4. A source keeps running on the original, which later receives the reverse mirror: 300 for 200. The markers are checked only at the start.

The fix for the removed marker accepted any commit that a restore had outdated. Another independent, model-run check then failed back without offsets after a restore and a later move: 350 for 200. Such a commit now also needs a start offset that an operator has set (`OffsetAuditorTest.infersALostMarkerOnlyFromACommitWhoseStartAnOperatorHasSet`). By reading, a fourth open case remains: the same steps, if an operator had once set the original's offsets.
