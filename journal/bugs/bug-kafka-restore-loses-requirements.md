# After a restore, a Kafka source reread messages under older metadata

Found by an independent, model-run test of the clients and connectors. A source that started before the operator had repeated a lost job upgrade billed messages without the appended field.
One that started before a repeated `adopt` registered the topic from offset 0, and billed the excluded offsets.

**Cause.** Nothing outside the cluster recorded the schema and the adoption with which a partition was read.

**Fix.** A commit's metadata has `added_fields=N` and `adopted`. A consumer commits them when it gets the partition, because its next commit waits for the archive. A source waits with an alarm while the cluster lacks either.
Release 0.4 cannot parse them, so they are written from feature level 5 on.

**Tests.** `OffsetAuditorTest`, `TopicRegistryTest`, `regressions/restored_source_drops_appended_field.py`.

**Cost.** At level 5, a source of release 0.4 takes such a commit for an operator's reset.
