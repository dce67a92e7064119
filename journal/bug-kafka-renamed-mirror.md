# The guard against Kafka mirrors missed a renamed topic and a failback

An independent, model-run test of the clients moved a source with `--missing-ids=offset` to a copy named `primary.usage`, as MirrorMaker names it. It billed 200
records for 100 messages. A return to the first Kafka cluster billed 300 for 200.

The guard looked up the state file by topic name, and only if Kafka had no commit of a source.

At its start, the source now finds the group's latest position among the file and the commits, by the batches that they name. If that is in another Kafka cluster, it
refuses to start until an operator has set every partition's offset. Sources that read unrelated Kafka clusters under one group name therefore need
separate state directories. A host without the state file still cannot tell.

`OffsetAuditorTest.refusesARenamedMirrorAndAFailbackUntilAnOperatorSetsTheOffsets` shows it.

With real processes and the state file deleted, a renamed mirror billed 200 records for 100. Its Kafka cluster, topic name and topic id are all new, as are those of an unrelated topic, which the manual has a source read with a new state directory. A marker in the cluster would refuse both, so this stays open. `OffsetAuditorTest.refusesAMirrorWithoutTheStateDirectory` is expected to fail.
