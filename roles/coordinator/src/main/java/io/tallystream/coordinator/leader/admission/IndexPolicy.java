package io.tallystream.coordinator.leader.admission;

import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.proto.Alarm;
import java.util.Optional;

/**
 * Limits the growth of the id index in the whole cluster, by its measured intervals and bytes. At a
 * limit, receivers lower every site's rate of openings. See journal/id-index.md.
 */
final class IndexPolicy {
  private static final String HEAP_STEP =
      "Raise -Xmx in jvm_options.coordinator and restart the coordinators one at a time.";
  private static final AlarmType INDEX_LARGE = new AlarmType("id_index_large", HEAP_STEP);
  private static final AlarmType INDEX_FULL = new AlarmType("id_index_full", HEAP_STEP);
  private static final AlarmType INDEX_GROWING =
      new AlarmType(
          "id_index_growing",
          "Fix the sites that site_openings_limited names, or raise max_cluster_openings_per_hour.");

  /** A follower that installs a snapshot holds two indexes. */
  private static final double MAX_HEAP_SHARE = 0.4;

  private static final double WARNING_USAGE = 0.8;
  private static final double MILLIS_PER_HOUR = 3_600_000;

  /**
   * What the leader does about the index.
   *
   * @param newIntervalsPerHour the rate that the sites share; 0 if only each site's own limit
   *     applies
   */
  record Decision(long newIntervalsPerHour, Optional<Alarm> alarm) {}

  private final long maxNewIntervalsPerHour;
  private final long maxBytes;
  private long intervalCount;
  private long updateMillis;

  /** The added intervals that the rate has not covered yet. */
  private double debt;

  IndexPolicy(long maxNewIntervalsPerHour, long heapBytes, long intervalCount, long nowMillis) {
    this.maxNewIntervalsPerHour = maxNewIntervalsPerHour;
    this.intervalCount = intervalCount;
    maxBytes = (long) (MAX_HEAP_SHARE * heapBytes);
    updateMillis = nowMillis;
  }

  Decision checkIndex(long newIntervalCount, long byteCount, long nowMillis) {
    double allowance = (nowMillis - updateMillis) / MILLIS_PER_HOUR * maxNewIntervalsPerHour;
    debt = Math.max(0, debt - allowance + (newIntervalCount - intervalCount));
    intervalCount = newIntervalCount;
    updateMillis = nowMillis;
    if (byteCount >= maxBytes) {
      return new Decision(
          1, createSizeAlarm(INDEX_FULL, byteCount, "Sites may open only a few streams and gaps."));
    }
    if (debt >= maxNewIntervalsPerHour) {
      String cause =
          "The sites open more than max_cluster_openings_per_hour=%d streams and sequence gaps, so each is limited to a share."
              .formatted(maxNewIntervalsPerHour);
      return new Decision(
          maxNewIntervalsPerHour, Optional.of(INDEX_GROWING.createAlarm("", cause)));
    }
    return new Decision(
        0,
        byteCount < WARNING_USAGE * maxBytes
            ? Optional.empty()
            : createSizeAlarm(INDEX_LARGE, byteCount, "New streams and gaps are limited there."));
  }

  private Optional<Alarm> createSizeAlarm(AlarmType type, long byteCount, String consequence) {
    return Optional.of(
        type.createAlarm(
            "",
            "The id index takes %d MiB for %d intervals; the leader's heap allows %d MiB. %s"
                .formatted(byteCount >> 20, intervalCount, maxBytes >> 20, consequence)));
  }
}
