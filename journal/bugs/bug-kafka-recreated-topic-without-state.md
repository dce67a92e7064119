# A recreated Kafka topic raised no alarm without the state directory

A model-run test deleted a topic with five unread messages while its source was stopped, created it again, and started the source with an empty state
directory. The new topic was billed whole and once, with no alarm for the five.

Kafka deletes a group's offsets with the topic, so only the state directory had the old topic id. `TopicMarkers` now stores each topic id in the cluster, under a hash of the Kafka
cluster, the topic's name and the group. A name that has markers, but none for its present id, raises the alarm once.

That costs one filtered id for each topic and group, and `--until-caught-up` waits up to 5 s for its plan. A topic has no marker until this release has read it with a gateway's credential
while a leader answered; a restore of an earlier backup removes it until the source starts again.

`KafkaOffsetsIT.reportsARecreatedTopicWithoutTheStateDirectory` shows it.
