package io.tallystream.kafka;

import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds damage that Kafka's checksum omits, such as a batch's base offset. To a consumer it looks
 * like the gap of a transaction marker or of aborted messages.
 */
final class LogProbe implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LogProbe.class);
  private static final int FETCH_BYTES = 1 << 20;
  private static final int MIN_FETCH_BYTES = 4 << 10;
  private static final int RECORD_OVERHEAD_BYTES = 32;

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
   * @param throttled whether a quota prevented reading from there
   */
  record Extent(long endOffset, boolean corrupt, boolean throttled) {
    Extent(long endOffset, boolean corrupt) {
      this(endOffset, corrupt, false);
    }
  }

  private final BatchFetcher fetcher;
  private final boolean compacted;
  private final Set<TopicPartition> failingPartitions = new HashSet<>();

  LogProbe(BatchFetcher fetcher, boolean compacted) {
    this.fetcher = fetcher;
    this.compacted = compacted;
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
    long offset = startOffset;
    for (int index = 0; index < records.size() && records.get(index).offset() == offset; index++) {
      offset++;
    }
    long endOffset =
        records.isEmpty()
            ? nextOffset
            : Math.max(nextOffset, records.get(records.size() - 1).offset() + 1);
    // Bytes past endOffset count against a quota, and only the check of a compacted log uses them.
    int maxBytes = compacted || offset >= endOffset ? FETCH_BYTES : estimateBytes(records, offset);
    while (offset < endOffset) {
      Extent extent = readBatches(partition, offset, maxBytes);
      if (extent.endOffset() >= endOffset) {
        return new Extent(endOffset, false);
      } else if (extent.corrupt() || extent.endOffset() == offset) {
        return extent;
      }
      offset = extent.endOffset();
      maxBytes = FETCH_BYTES;
    }
    return new Extent(offset, false);
  }

  /** Returns the end of the batch that holds {@code offset}, or else {@code offset}. */
  Extent readBatch(TopicPartition partition, long offset) {
    return readBatches(partition, offset, 1);
  }

  @Override
  public void close() {
    fetcher.close();
  }

  /** Estimates the stored size of {@code records} from {@code startOffset}, up to one fetch. */
  private static int estimateBytes(List<ConsumerRecord<byte[], byte[]>> records, long startOffset) {
    long byteCount = MIN_FETCH_BYTES;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      if (record.offset() >= startOffset) {
        byteCount +=
            RECORD_OVERHEAD_BYTES + record.serializedKeySize() + record.serializedValueSize();
      }
    }
    return (int) Math.min(byteCount, FETCH_BYTES);
  }

  private Extent readBatches(TopicPartition partition, long startOffset, int maxBytes) {
    long expectedOffset = startOffset;
    // Compaction leaves any gap, so only an overlap with the next batch shows that one was false.
    long confirmedOffset = startOffset;
    try {
      for (RecordBatch batch : fetcher.fetchBatches(partition, startOffset, maxBytes)) {
        boolean followsGap = batch.baseOffset() > expectedOffset;
        boolean overlaps =
            (expectedOffset == startOffset ? batch.lastOffset() : batch.baseOffset())
                < expectedOffset;
        if (overlaps || (followsGap && !compacted)) {
          return new Extent(confirmedOffset, true);
        }
        confirmedOffset = followsGap ? expectedOffset : batch.nextOffset();
        expectedOffset = batch.nextOffset();
      }
      failingPartitions.remove(partition);
    } catch (CorruptRecordException invalidHeader) {
      return new Extent(expectedOffset, true);
    } catch (IOException failure) {
      if (failingPartitions.add(partition)) {
        LOG.warn(
            "Cannot check the batches of {} at offset={}: {}",
            partition,
            startOffset,
            failure.getMessage());
      }
      return new Extent(expectedOffset, false, failure instanceof BatchFetcher.ThrottledException);
    }
    return new Extent(expectedOffset, false);
  }
}
