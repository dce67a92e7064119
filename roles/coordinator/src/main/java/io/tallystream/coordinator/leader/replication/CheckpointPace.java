package io.tallystream.coordinator.leader.replication;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.proto.BatchPlan;

/**
 * How long a round of checkpoints takes. While the ledger stores the states, a checkpoint is read
 * only after the ledger has lost them, so a large state is written less often than the settings
 * say. See journal/state-changelog.md.
 *
 * @param intervalMillis the longest time of a round
 * @param recordCount the records after which a round ends sooner
 * @param maxSpeedup the factor by which those may shorten it
 */
record CheckpointPace(double intervalMillis, double recordCount, double maxSpeedup) {
  /** The interval grows by its default for each this much state. */
  private static final double STATE_BYTES_PER_INTERVAL = 256 << 20;

  private static final int MAX_INTERVAL_FACTOR = 10;

  /** A state takes about 40 bytes of heap per key, so this is a round per 7 records of each key. */
  private static final double STATE_BYTES_PER_RECORD = 6;

  /** From this log usage on any worker, the space is kept for an outage. */
  private static final int MAX_LOG_USAGE_PERCENT = 45;

  /**
   * Unreleased plans take memory on every coordinator, and each round of repair visits their
   * ranges.
   */
  private static final long MAX_PLAN_BYTES = 128 << 20;

  private static final long PLAN_BYTES_PER_RANGE = 2_048;

  /** Returns the pace while nothing is short. */
  static CheckpointPace findSlowestPace(ClusterState state) {
    CheckpointPace configured = getConfiguredPace(state.cluster);
    if (!state.hasStatesInLedger()
        || state.cluster.settings().containsKey(CoordinatorSettings.CHECKPOINT_INTERVAL.name())) {
      return configured;
    }
    long stateBytes = state.stateSizes.getTotalBytes();
    double factor =
        Math.min(MAX_INTERVAL_FACTOR, Math.max(1, stateBytes / STATE_BYTES_PER_INTERVAL));
    return new CheckpointPace(
        factor * configured.intervalMillis,
        Math.max(configured.recordCount, stateBytes / STATE_BYTES_PER_RECORD),
        Math.max(configured.maxSpeedup, factor));
  }

  /** {@code logUsagePercent} is the highest of any worker. */
  static CheckpointPace findPace(ClusterState state, Metadata metadata, int logUsagePercent) {
    if (state.checkpointProgress.getPlanUsagePercent() >= MAX_LOG_USAGE_PERCENT) {
      CheckpointPace configured = getConfiguredPace(state.cluster);
      return new CheckpointPace(
          Math.min(
              configured.intervalMillis,
              (double) CoordinatorSettings.CHECKPOINT_INTERVAL.defaultValue()),
          configured.recordCount,
          configured.maxSpeedup);
    }
    return logUsagePercent < MAX_LOG_USAGE_PERCENT && measurePlanBytes(metadata) < MAX_PLAN_BYTES
        ? findSlowestPace(state)
        : getConfiguredPace(state.cluster);
  }

  private static CheckpointPace getConfiguredPace(ClusterSpec cluster) {
    return new CheckpointPace(
        (double) cluster.getSetting(CoordinatorSettings.CHECKPOINT_INTERVAL),
        (double) cluster.getSetting(CoordinatorSettings.CHECKPOINT_RECORDS),
        (double) cluster.getSetting(CoordinatorSettings.CHECKPOINT_MAX_SPEEDUP));
  }

  static long measurePlanBytes(Metadata metadata) {
    long byteCount = 0;
    for (long batch = metadata.getReleasedBatch() + 1;
        batch <= metadata.getPlannedBatch();
        batch++) {
      BatchPlan plan = metadata.getPlan(batch);
      byteCount += plan.getSerializedSize() + PLAN_BYTES_PER_RANGE * plan.getRangesCount();
    }
    return byteCount;
  }
}
