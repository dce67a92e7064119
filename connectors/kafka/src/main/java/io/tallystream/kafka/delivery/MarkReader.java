package io.tallystream.kafka.delivery;

import io.tallystream.kafka.delivery.PartitionMarks.Mark;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Reads the messages that marks name, and compares their keys. Not thread-safe. */
final class MarkReader implements AutoCloseable {
  /**
   * Another delivery's open transaction must not delay a read, and neither must a prefetch at the
   * end of a log. A broker returns at least one whole batch, whatever the limit in bytes.
   */
  private static final Map<String, Object> CONSUMER_PROPERTIES =
      Map.of(
          ConsumerConfig.ISOLATION_LEVEL_CONFIG,
          "read_uncommitted",
          ConsumerConfig.FETCH_MAX_WAIT_MS_CONFIG,
          10,
          ConsumerConfig.MAX_PARTITION_FETCH_BYTES_CONFIG,
          64 << 10);

  private final String topic;
  private final Function<Map<String, Object>, Consumer<String, String>> createConsumer;
  private @Nullable Consumer<String, String> consumer;

  /** {@code createConsumer} receives the properties that override the delivery's. */
  MarkReader(String topic, Function<Map<String, Object>, Consumer<String, String>> createConsumer) {
    this.topic = topic;
    this.createConsumer = createConsumer;
  }

  /**
   * Returns a partition that has another message than its mark names. An event that the retention
   * has deleted counts as present.
   */
  Optional<Integer> findReplacedPartition(Map<Integer, Mark> marksByPartition) {
    if (marksByPartition.isEmpty()) {
      return Optional.empty();
    }
    if (consumer == null) {
      consumer = createConsumer.apply(CONSUMER_PROPERTIES);
    }
    Map<TopicPartition, Mark> unreadMarks = new HashMap<>();
    marksByPartition.forEach(
        (partition, mark) -> unreadMarks.put(new TopicPartition(topic, partition), mark));
    consumer.assign(List.copyOf(unreadMarks.keySet()));
    for (Map.Entry<TopicPartition, Long> start :
        consumer.beginningOffsets(unreadMarks.keySet()).entrySet()) {
      unreadMarks.computeIfPresent(
          start.getKey(), (partition, mark) -> start.getValue() > mark.lastOffset() ? null : mark);
    }
    for (Map.Entry<TopicPartition, Mark> unread : unreadMarks.entrySet()) {
      consumer.seek(unread.getKey(), unread.getValue().lastOffset());
    }
    long progressNanos = System.nanoTime();
    while (!unreadMarks.isEmpty()) {
      consumer.assign(List.copyOf(unreadMarks.keySet()));
      ConsumerRecords<String, String> messages = consumer.poll(EventTopic.POLL_TIMEOUT);
      // A transaction marker advances the position without a message.
      for (TopicPartition partition : messages.nextOffsets().keySet()) {
        Mark mark = unreadMarks.remove(partition);
        List<ConsumerRecord<String, String>> records = messages.records(partition);
        if (mark != null && (records.isEmpty() || !mark.lastKey().equals(records.get(0).key()))) {
          return Optional.of(partition.partition());
        }
        progressNanos = System.nanoTime();
      }
      if (System.nanoTime() - progressNanos > EventTopic.READ_TIMEOUT.toNanos()) {
        throw new TimeoutException(
            "the last events of %s are not readable".formatted(unreadMarks.keySet()));
      }
    }
    return Optional.empty();
  }

  @Override
  public void close() {
    if (consumer != null) {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }
}
