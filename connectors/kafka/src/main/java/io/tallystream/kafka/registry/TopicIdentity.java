package io.tallystream.kafka.registry;

import io.tallystream.protocol.proto.KafkaTopic;

/** A topic as Kafka describes it now. */
public record TopicIdentity(
    String kafkaClusterId, String name, String topicId, long siteId, int partitionCount) {
  /** Returns an entry without intervals. */
  public KafkaTopic createEntry() {
    return KafkaTopic.newBuilder()
        .setKafkaClusterId(kafkaClusterId)
        .setName(name)
        .setTopicId(topicId)
        .setSiteId(siteId)
        .build();
  }
}
