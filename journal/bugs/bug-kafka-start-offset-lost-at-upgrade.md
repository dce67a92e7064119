# A group's start offset from before 0.3.0 is unknown (open)

An independent, model-run test of the clients set a group with `--missing-ids=offset` past 100 copies under `cb435ba5`, upgraded, and deleted the group's offsets. The source billed 220 records for 120.

Metadata of versions 1 and 2 has no start offset, so the upgraded source stores 0.

No fix was built; two were considered by reading. The oldest checkpoint can lie after the start, so a rewind to it would lose messages after a restore of the cluster or of Kafka. The id of the `skipped_offsets` reject before that checkpoint gives the exact offset for version 2, but needs a search at the leader before a partition is assigned; there was no time to build and test that.

`OffsetAuditorTest.returnsToAnOffsetThatTheOperatorSetUnderVersion2` is expected to fail.
