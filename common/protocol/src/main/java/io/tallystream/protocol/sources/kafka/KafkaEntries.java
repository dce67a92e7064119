package io.tallystream.protocol.sources.kafka;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.KafkaTopic;

/** The keys and values that Kafka has in the source registry. */
public final class KafkaEntries {
  /** Gets a new random value with every change of a topic, which serializes those changes. */
  public static final String REVISION_KEY = "kafka/revision";

  /** Is followed by a topic's site id. The value is a {@link KafkaTopic}. */
  public static final String TOPIC_PREFIX = "kafka/topics/";

  private KafkaEntries() {}

  public static String getKey(KafkaTopic topic) {
    return TOPIC_PREFIX + topic.getSiteId();
  }

  /**
   * Throws if {@code key} is a topic's or an epoch's, and the planner could not apply {@code value}
   * to it.
   */
  public static void checkEntry(String key, ByteString value) {
    if (key.startsWith(KafkaEpochs.KEY_PREFIX)) {
      new KafkaEpochs().putEntry(key, value);
    } else if (key.startsWith(TOPIC_PREFIX)
        && (value.isEmpty() || !getKey(parseTopic(value)).equals(key))) {
      throw new MalformedDataException(
          "key=%s needs a Kafka topic with that site_id".formatted(key));
    }
  }

  public static KafkaTopic parseTopic(ByteString value) {
    return ByteStrings.parseMessage(KafkaTopic.parser(), ByteStrings.toSlice(value));
  }
}
