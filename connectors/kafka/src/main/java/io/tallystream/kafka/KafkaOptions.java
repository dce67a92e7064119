package io.tallystream.kafka;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.CommonClientConfigs;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * What a {@link KafkaSource} reads.
 *
 * @param consumerCount the number of consumers, each with its own thread and worker connection
 * @param compactionAllowed whether to read topics whose unread messages Kafka may remove
 * @param stateDirectory holds a copy of the group's positions, for alarms
 * @param properties settings of the Kafka client, such as TLS and SASL
 */
public record KafkaOptions(
    String bootstrapServers,
    List<String> topics,
    String group,
    int consumerCount,
    MissingIds missingIds,
    boolean compactionAllowed,
    Path stateDirectory,
    Map<String, String> properties) {
  private static final int MAX_CONSUMER_COUNT = 256;

  /** Any other value would lose records or count aborted or corrupt ones. */
  private static final Map<String, String> REQUIRED_PROPERTIES =
      Map.of(
          ConsumerConfig.ENABLE_AUTO_COMMIT_CONFIG, "false",
          ConsumerConfig.AUTO_OFFSET_RESET_CONFIG, "none",
          ConsumerConfig.ISOLATION_LEVEL_CONFIG, "read_committed",
          ConsumerConfig.CHECK_CRCS_CONFIG, "true",
          ConsumerConfig.ALLOW_AUTO_CREATE_TOPICS_CONFIG, "false");

  public KafkaOptions {
    topics = List.copyOf(topics);
    properties = Map.copyOf(properties);
    if (consumerCount < 1 || consumerCount > MAX_CONSUMER_COUNT) {
      throw new IllegalArgumentException(
          "consumers=%d must be between 1 and %d".formatted(consumerCount, MAX_CONSUMER_COUNT));
    }
    for (Map.Entry<String, String> required : REQUIRED_PROPERTIES.entrySet()) {
      String value = properties.getOrDefault(required.getKey(), required.getValue());
      if (!value.equals(required.getValue())) {
        throw new IllegalArgumentException(
            "%s=%s must be %s or absent".formatted(required.getKey(), value, required.getValue()));
      }
    }
  }

  /** Omits the properties, which may hold passwords. */
  @Override
  public String toString() {
    return "topics=%s at %s, group=%s".formatted(topics, bootstrapServers, group);
  }

  Map<String, Object> createAdminProperties() {
    Map<String, Object> merged = new HashMap<>();
    merged.put(CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG, 15_000);
    merged.putAll(properties);
    // The admin client refuses an API timeout below the request timeout.
    String name = CommonClientConfigs.REQUEST_TIMEOUT_MS_CONFIG;
    int requestTimeoutMillis =
        (Integer) ConfigDef.parseType(name, merged.get(name), ConfigDef.Type.INT);
    merged.putIfAbsent(
        CommonClientConfigs.DEFAULT_API_TIMEOUT_MS_CONFIG, Math.max(15_000, requestTimeoutMillis));
    merged.put(CommonClientConfigs.BOOTSTRAP_SERVERS_CONFIG, bootstrapServers);
    return merged;
  }

  /** The network and security settings of a {@link BatchFetcher}. */
  ConsumerConfig createFetcherConfig(boolean slowLink) {
    Map<String, Object> merged = createFetchProperties(slowLink);
    merged.put(ConsumerConfig.KEY_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
    merged.put(ConsumerConfig.VALUE_DESERIALIZER_CLASS_CONFIG, ByteArrayDeserializer.class);
    return new ConsumerConfig(merged);
  }

  Map<String, Object> createConsumerProperties(int consumerIndex, SlowLinkDetector link) {
    boolean slowLink = link.isSlow();
    Map<String, Object> merged = createFetchProperties(slowLink);
    if (link.hasStalled()) {
      // Kafka 3.7 cancels a read from tiered storage after the fetch's wait.
      merged.putIfAbsent(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, 1);
      merged.putIfAbsent(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 5_000);
    }
    // Large polls give long frames, and amortize the check of the topic ids.
    merged.putIfAbsent(ConsumerConfig.MAX_POLL_RECORDS_CONFIG, 32_768);
    merged.putIfAbsent(ConsumerConfig.FETCH_MIN_BYTES_CONFIG, 1 << 20);
    merged.putIfAbsent(ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG, 50);
    merged.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, slowLink ? 1 << 20 : 16 << 20);
    // A consumer finds an added partition only when it refreshes its metadata.
    merged.putIfAbsent(ConsumerConfig.METADATA_MAX_AGE_CONFIG, 5_000);
    if (!"consumer".equalsIgnoreCase(properties.get(ConsumerConfig.GROUP_PROTOCOL_CONFIG))) {
      // A false suspicion causes only resends, so a dead member is replaced early.
      merged.putIfAbsent(ConsumerConfig.SESSION_TIMEOUT_MS_CONFIG, 6_000);
      merged.putIfAbsent(ConsumerConfig.HEARTBEAT_INTERVAL_MS_CONFIG, 1_000);
    }
    // Members with one instance id fence each other.
    merged.computeIfPresent(
        ConsumerConfig.GROUP_INSTANCE_ID_CONFIG, (name, id) -> id + "-" + consumerIndex);
    merged.put(ConsumerConfig.GROUP_ID_CONFIG, group);
    merged.putAll(REQUIRED_PROPERTIES);
    return merged;
  }

  /** The settings of a consumer that joins no group. */
  Map<String, Object> createReaderProperties() {
    Map<String, Object> merged = createFetchProperties(/* slowLink= */ true);
    merged.remove(ConsumerConfig.GROUP_ID_CONFIG);
    merged.remove(ConsumerConfig.GROUP_INSTANCE_ID_CONFIG);
    merged.putIfAbsent(ConsumerConfig.FETCH_MAX_BYTES_CONFIG, 1 << 20);
    merged.putAll(REQUIRED_PROPERTIES);
    return merged;
  }

  private Map<String, Object> createFetchProperties(boolean slowLink) {
    Map<String, Object> merged = createAdminProperties();
    if (slowLink && !properties.containsKey(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG)) {
      merged.put(ConsumerConfig.REQUEST_TIMEOUT_MS_CONFIG, 60_000);
    }
    merged.putIfAbsent(CommonClientConfigs.RECEIVE_BUFFER_CONFIG, -1);
    return merged;
  }
}
