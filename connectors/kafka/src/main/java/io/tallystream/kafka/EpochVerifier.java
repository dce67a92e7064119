package io.tallystream.kafka;

import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a message's leader epoch with the leader's epoch boundaries. Kafka's checksum omits the
 * epoch, so a damaged one would give a billed message a second id.
 */
final class EpochVerifier {
  private static final Logger LOG = LoggerFactory.getLogger(EpochVerifier.class);

  enum ComparisonResult {
    VALID,
    CORRUPT,
    /** The leader did not answer, or has another log by now. Fetch the message again. */
    UNKNOWN
  }

  /** The highest epoch of a log up to a requested one, and the first offset of any higher epoch. */
  record EpochEnd(int epoch, long endOffset) {}

  /** The leader epoch in a batch's header, and the offset after the batch. */
  record BatchEpoch(int epoch, long nextOffset) {}

  /** The logs of the partitions' leaders. */
  interface LeaderLog {
    /** Asks the leader of {@code partition}, and omits the partitions that it does not lead. */
    Map<TopicPartition, EpochEnd> fetchEpochEnds(
        TopicPartition partition, Map<TopicPartition, Integer> epochs) throws IOException;

    /** Returns nothing at the end of the log, or at an invalid header. */
    Optional<BatchEpoch> fetchBatchEpoch(TopicPartition partition, long offset) throws IOException;
  }

  /** The broker's first offset of an epoch, and the offset after its first verified batch. */
  record EpochStart(long offset, long batchEndOffset) {}

  private record VerifiedRange(
      int epoch, long startOffset, long endOffset, EpochStart epochStart) {}

  private final LeaderLog log;
  private final Map<TopicPartition, VerifiedRange> ranges = new HashMap<>();
  private boolean failing;

  EpochVerifier(LeaderLog log) {
    this.log = log;
  }

  ComparisonResult verifyEpoch(TopicPartition partition, long offset, int epoch) {
    if (isVerified(partition, offset, epoch)) {
      return ComparisonResult.VALID;
    }
    try {
      if (ranges.containsKey(partition)) {
        extendRanges(partition);
      }
      ComparisonResult comparisonResult =
          isVerified(partition, offset, epoch)
              ? ComparisonResult.VALID
              : verifyNewRange(partition, offset, epoch);
      failing = false;
      return comparisonResult;
    } catch (IOException failure) {
      if (!failing) {
        LOG.warn(
            "Cannot check the leader epoch of {} at offset={}: {}",
            partition,
            offset,
            failure.getMessage());
      }
      failing = true;
      return ComparisonResult.UNKNOWN;
    }
  }

  /** Describes the epoch that {@link #verifyEpoch} has just found valid. */
  EpochStart getEpochStart(TopicPartition partition) {
    return Objects.requireNonNull(ranges.get(partition)).epochStart();
  }

  private boolean isVerified(TopicPartition partition, long offset, int epoch) {
    VerifiedRange range = ranges.get(partition);
    return range != null
        && range.epoch() == epoch
        && offset >= range.startOffset()
        && offset < range.endOffset();
  }

  /** One request covers all partitions of a leader, so a poll needs at most one for each broker. */
  private void extendRanges(TopicPartition partition) throws IOException {
    Map<TopicPartition, Integer> epochs = new HashMap<>();
    ranges.forEach((key, range) -> epochs.put(key, range.epoch()));
    log.fetchEpochEnds(partition, epochs)
        .forEach(
            (key, end) ->
                ranges.computeIfPresent(
                    key,
                    (unused, range) ->
                        end.epoch() == range.epoch()
                            ? new VerifiedRange(
                                end.epoch(),
                                range.startOffset(),
                                end.endOffset(),
                                range.epochStart())
                            : null));
  }

  private ComparisonResult verifyNewRange(TopicPartition partition, long offset, int epoch)
      throws IOException {
    long startOffset = epoch <= 0 ? 0 : fetchEpochEnd(partition, epoch - 1).endOffset();
    EpochEnd end = fetchEpochEnd(partition, Math.max(0, epoch));
    Optional<BatchEpoch> batch = log.fetchBatchEpoch(partition, offset);
    if (batch.isEmpty() || batch.get().epoch() != epoch) {
      return ComparisonResult.UNKNOWN;
    }
    if (end.epoch() != epoch || offset < startOffset || offset >= end.endOffset()) {
      return ComparisonResult.CORRUPT;
    }
    // A broker's recovery rebuilds the boundaries from the batches, including a damaged one.
    if (epoch > 0
        && log.fetchBatchEpoch(partition, batch.get().nextOffset())
            .filter(next -> next.epoch() < epoch)
            .isPresent()) {
      return ComparisonResult.CORRUPT;
    }
    EpochStart epochStart = new EpochStart(Math.max(0, startOffset), batch.get().nextOffset());
    ranges.put(partition, new VerifiedRange(epoch, offset, end.endOffset(), epochStart));
    return ComparisonResult.VALID;
  }

  private EpochEnd fetchEpochEnd(TopicPartition partition, int epoch) throws IOException {
    EpochEnd end = log.fetchEpochEnds(partition, Map.of(partition, epoch)).get(partition);
    if (end == null) {
      throw new IOException("the broker does not lead the partition");
    }
    return end;
  }
}
