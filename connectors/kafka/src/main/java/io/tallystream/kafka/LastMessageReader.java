package io.tallystream.kafka;

import io.tallystream.protocol.IntervalSet.Interval;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads single messages outside the consumer group, to compare them with a stored checksum. */
final class LastMessageReader {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(50);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private LastMessageReader() {}

  /**
   * Applies {@code summarize} to the last committed message in each range of offsets. The result
   * omits the partitions that have none there.
   */
  static <T> Map<TopicPartition, T> readLastMessages(
      KafkaOptions options,
      Map<TopicPartition, Interval> ranges,
      Function<ConsumerRecord<byte[], byte[]>, T> summarize) {
    Map<TopicPartition, T> summaries = new HashMap<>();
    if (ranges.isEmpty()) {
      return summaries;
    }
    Map<TopicPartition, Interval> remaining = new HashMap<>(ranges);
    KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(
            options.createReaderProperties(),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    try {
      consumer.assign(ranges.keySet());
      consumer
          .beginningOffsets(ranges.keySet())
          .forEach(
              (partition, logStart) ->
                  consumer.seek(
                      partition,
                      Math.max(logStart, Objects.requireNonNull(ranges.get(partition)).start())));
      long progressNanos = System.nanoTime();
      while (true) {
        remaining
            .entrySet()
            .removeIf(range -> consumer.position(range.getKey()) >= range.getValue().end());
        if (remaining.isEmpty()) {
          return summaries;
        } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
          throw new TimeoutException("cannot read the offsets " + remaining);
        }
        consumer.assign(remaining.keySet());
        for (ConsumerRecord<byte[], byte[]> message : consumer.poll(POLL_TIMEOUT)) {
          TopicPartition partition = new TopicPartition(message.topic(), message.partition());
          if (message.offset() < Objects.requireNonNull(ranges.get(partition)).end()) {
            summaries.put(partition, summarize.apply(message));
          }
          progressNanos = System.nanoTime();
        }
      }
    } finally {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
    }
  }
}
