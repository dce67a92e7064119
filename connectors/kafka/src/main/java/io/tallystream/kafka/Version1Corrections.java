package io.tallystream.kafka;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Asks the cluster whether a message was rejected as a whole under format version 1, and corrected.
 * A new group, and one that version 2 has taken over, do not know what version 1 has read.
 */
final class Version1Corrections {
  private static final long RANGE_TIMEOUT_NANOS = Duration.ofSeconds(1).toNanos();

  /** The correction ids of all plan versions are consecutive within aligned ranges of this size. */
  private static final long MAX_RANGE_COUNT = 1L << 38;

  private record StreamKey(long siteId, long streamId, int planVersion) {}

  /**
   * It {@code expires} if the cluster may have rejects in it, which can be corrected at any time.
   */
  private record OffsetRange(long start, long count, long requestNanos, boolean expires) {
    boolean coversOffset(long offset, long nowNanos) {
      return offset >= start
          && offset - start < count
          && (!expires || nowNanos - requestNanos < RANGE_TIMEOUT_NANOS);
    }
  }

  private final KafkaSource.IdCounter counter;
  private final LongSupplier clockNanos;

  /** Saves a request for each message that is not close to such a correction. */
  private final Map<StreamKey, OffsetRange> uncorrectedRangesByStream = new HashMap<>();

  Version1Corrections(KafkaSource.IdCounter counter, LongSupplier clockNanos) {
    this.counter = counter;
    this.clockNanos = clockNanos;
  }

  /**
   * Takes the id of the message's position. Returns nothing if no leader answers.
   *
   * @param planVersion that of the reject's batch
   */
  Optional<Boolean> checkCorrected(long siteId, long streamId, long offset, int planVersion) {
    CorrectionId id = CorrectionIds.deriveId(streamId, offset, planVersion);
    StreamKey stream = new StreamKey(siteId, streamId, planVersion);
    OffsetRange known = uncorrectedRangesByStream.get(stream);
    long nowNanos = clockNanos.getAsLong();
    if (known != null && known.coversOffset(offset, nowNanos)) {
      return Optional.of(false);
    }
    Optional<Boolean> corrected = containsIds(siteId, id.streamId(), id.sequence(), 1);
    if (!corrected.orElse(true)) {
      long maxCount = MAX_RANGE_COUNT - offset % MAX_RANGE_COUNT;
      boolean expires = containsIds(siteId, streamId, offset, maxCount).orElse(true);
      for (long limit : new long[] {1 << 6, 1 << 14, maxCount}) {
        long count = Math.min(limit, maxCount);
        if (containsIds(siteId, id.streamId(), id.sequence(), count).orElse(true)) {
          break;
        }
        uncorrectedRangesByStream.put(stream, new OffsetRange(offset, count, nowNanos, expires));
      }
    }
    return corrected;
  }

  private Optional<Boolean> containsIds(
      long siteId, long streamId, long firstSequence, long count) {
    return counter.countAcceptedIds(siteId, streamId, firstSequence, count).stream()
        .mapToObj(acceptedCount -> acceptedCount > 0)
        .findAny();
  }
}
