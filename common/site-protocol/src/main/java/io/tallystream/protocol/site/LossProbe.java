package io.tallystream.protocol.site;

import java.util.List;
import java.util.OptionalLong;

/**
 * A reserved id for publication queries. It is absent, so the answer waits for all earlier input.
 * From feature level 5, its missing range is longer by the cluster's loss marker, which is 0 at
 * first and changes with each possible loss of acknowledged records.
 */
public final class LossProbe {
  /**
   * A query with this id and no ranges is answered at once. The answer has the last marker that the
   * worker has received, unless that is 0.
   */
  public static final long MARKER_QUERY_ID = Long.MAX_VALUE;

  private static final long STREAM_ID = Long.MAX_VALUE;
  private static final long MARKER_MASK = (1L << 61) - 1;

  private LossProbe() {}

  /** Returns the range to query. The sender's credential must cover {@code siteId}. */
  public static IdRange createProbe(long siteId) {
    return new IdRange(siteId, STREAM_ID, IdRange.BARRIER_SEQUENCE, 1);
  }

  /** Returns whether {@code range} is a probe or its answer. */
  public static boolean isProbe(IdRange range) {
    return range.streamId() == STREAM_ID && range.firstSequence() == IdRange.BARRIER_SEQUENCE;
  }

  /** Returns the missing range for {@code probe}, with the low 61 bits of {@code lossMarker}. */
  public static IdRange createAnswer(IdRange probe, long lossMarker) {
    return probe.withSequences(
        probe.firstSequence(), probe.firstSequence() + (lossMarker & MARKER_MASK));
  }

  /** Returns the marker in the missing ranges of an answer, if it has one. */
  public static OptionalLong findLossMarker(List<IdRange> missingRanges) {
    return missingRanges.stream()
        .filter(LossProbe::isProbe)
        .mapToLong(answer -> answer.count() - 1)
        .max();
  }
}
