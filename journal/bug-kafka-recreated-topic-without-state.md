# A recreated Kafka topic raises no alarm without the state directory

This bug is open. A model-run test deleted a topic with five unread messages while its source was stopped, created it again, and started the source with an empty state
directory. The new topic was billed whole and once, with no alarm for the five.

Kafka deletes a group's offsets with the topic, so only the state directory has the old topic id. Without it, the source sees a first start. A fix needs each group's
topic ids in the cluster; none was attempted.

`KafkaOffsetsIT.reportsARecreatedTopicWithoutTheStateDirectory` is expected to fail, and is reported as skipped.
