package io.tallystream.kafka;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/**
 * Finds damage that Kafka's checksum omits, such as a batch's base offset. To the group's consumer
 * it looks like aborted messages, so a second one reads single batches, aborted or not.
 */
final class LogProbe implements AutoCloseable {
  private static final Duration FETCH_TIMEOUT = Duration.ofSeconds(5);

  /** After this time with one partition, the others get their turn. */
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(1);

  /** The Kafka client names the partition of corrupt data only in its message. */
  private static final Pattern CORRUPTION_MESSAGE =
      Pattern.compile(
          "(?:Record (?:batch )?for partition|Received exception when fetching the next record from"
              + "|Failed to make progress reading messages at"
              + "|Encountered corrupt message when fetching offset \\d+ for topic-partition) (\\S+)-(\\d+)");

  /**
   * The log is intact before {@code endOffset}.
   *
   * @param corrupt whether it is known to be damaged there
   */
  record Extent(long endOffset, boolean corrupt) {}

  private final KafkaOptions options;
  private final Set<TopicPartition> transactionalPartitions = new HashSet<>();
  private @Nullable Consumer<byte[], byte[]> consumer;

  LogProbe(KafkaOptions options) {
    this.options = options;
  }

  static Optional<TopicPartition> findCorruptPartition(KafkaException failure) {
    Matcher corruption = CORRUPTION_MESSAGE.matcher(String.valueOf(failure.getMessage()));
    return corruption.lookingAt()
        ? Optional.of(
            new TopicPartition(corruption.group(1), Integer.parseInt(corruption.group(2))))
        : Optional.empty();
  }

  /**
   * Checks the offsets from {@code startOffset} to {@code nextOffset} that {@code records} lack.
   */
  Extent checkGaps(
      TopicPartition partition,
      long startOffset,
      List<ConsumerRecord<byte[], byte[]>> records,
      long nextOffset) {
    long deadlineNanos = System.nanoTime() + CHECK_TIMEOUT.toNanos();
    long expectedOffset = startOffset;
    for (ConsumerRecord<byte[], byte[]> message : records) {
      if (message.offset() > expectedOffset) {
        // Compaction leaves any gap, but no message beyond the end of a later batch.
        Extent extent =
            options.compactionAllowed() && message.offset() >= nextOffset
                ? new Extent(expectedOffset, true)
                : checkGap(partition, expectedOffset, message.offset(), deadlineNanos);
        if (extent.endOffset() < message.offset()) {
          return extent;
        }
      }
      expectedOffset = message.offset() + 1;
    }
    return nextOffset > expectedOffset
        ? checkGap(partition, expectedOffset, nextOffset, deadlineNanos)
        : new Extent(expectedOffset, false);
  }

  /** Returns the end of the batch that holds {@code offset}, or else {@code offset}. */
  Extent readBatch(TopicPartition partition, long offset) {
    if (consumer == null) {
      consumer =
          new KafkaConsumer<>(
              options.createProbeProperties(),
              new ByteArrayDeserializer(),
              new ByteArrayDeserializer());
    }
    consumer.assign(List.of(partition));
    consumer.seek(partition, offset);
    ConsumerRecords<byte[], byte[]> batch;
    try {
      batch = consumer.poll(FETCH_TIMEOUT);
    } catch (OffsetOutOfRangeException truncated) {
      return new Extent(offset, false);
    } catch (KafkaException failure) {
      if (!(failure instanceof CorruptRecordException) && findCorruptPartition(failure).isEmpty()) {
        throw failure;
      }
      close(); // The client keeps the corrupt fetch.
      return new Extent(offset, true);
    }
    OffsetAndMetadata next = batch.nextOffsets().get(partition);
    if (next == null) {
      return new Extent(offset, false);
    }
    // A batch without messages is a transaction marker, which takes one offset.
    long firstOffset =
        batch.isEmpty() ? next.offset() - 1 : batch.records(partition).get(0).offset();
    return firstOffset == offset || options.compactionAllowed()
        ? new Extent(next.offset(), false)
        : new Extent(offset, true);
  }

  @Override
  public void close() {
    if (consumer != null) {
      consumer.close(CloseOptions.timeout(Duration.ZERO));
      consumer = null;
    }
  }

  private Extent checkGap(
      TopicPartition partition, long startOffset, long endOffset, long deadlineNanos) {
    // A fetch for every transaction's marker would limit a consumer to one for each round trip.
    if (options.compactionAllowed()
        || (endOffset == startOffset + 1 && transactionalPartitions.contains(partition))) {
      return new Extent(endOffset, false);
    }
    long offset = startOffset;
    do {
      Extent batch = readBatch(partition, offset);
      if (batch.endOffset() == offset) {
        return batch;
      }
      transactionalPartitions.add(partition);
      offset = batch.endOffset();
    } while (offset < endOffset && System.nanoTime() - deadlineNanos < 0);
    return new Extent(Math.min(offset, endOffset), false);
  }
}
