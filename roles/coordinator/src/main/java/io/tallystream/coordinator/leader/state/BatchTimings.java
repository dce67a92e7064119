package io.tallystream.coordinator.leader.state;

import io.tallystream.coordinator.status.ClusterStatus.BatchTiming;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.StageTimes;
import io.tallystream.runtime.Metrics;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;

/** When the latest batches passed each stage. */
public final class BatchTimings {
  /** The stages after the allocation, in order. */
  public enum Stage {
    PLANNED,
    MAPPED,
    REDUCED,
    COMMITTED,
    PUBLISHED
  }

  private static final int RETAINED_COUNT = 120;

  private static final class Timing {
    final long cutTimeMillis;
    final long recordCount;
    final long duplicateCount;
    final long startMillis;
    final long[] stageMillis = {-1, -1, -1, -1, -1};
    long workerMappedMillis = -1;
    long workerReducedMillis = -1;
    int retryCount;
    int speculativeAttemptCount;

    Timing(Manifest manifest, long startMillis) {
      cutTimeMillis = manifest.getHeader().getCutTimeMillis();
      recordCount = manifest.getRecordCount();
      duplicateCount =
          manifest.getDuplicateCount()
              - manifest.getConflictCount()
              - manifest.getUnverifiedCount();
      this.startMillis = startMillis;
    }

    /** Work that ended after the batch was committed belongs to a recovery. */
    @SuppressWarnings("EnumOrdinal")
    boolean isReplay(StageTimes times) {
      long committedMillis = stageMillis[Stage.COMMITTED.ordinal()];
      return committedMillis >= 0
          && Math.max(times.getMappedMillis(), times.getReducedMillis()) > committedMillis;
    }
  }

  private final Metrics metrics;
  private final TreeMap<Long, Timing> timings = new TreeMap<>();

  BatchTimings(Metrics metrics) {
    this.metrics = metrics;
  }

  public void recordPlan(Manifest manifest, long startMillis, long nowMillis) {
    timings.put(manifest.getHeader().getBatch(), new Timing(manifest, startMillis));
    if (timings.size() > RETAINED_COUNT) {
      timings.pollFirstEntry();
    }
    recordStage(manifest.getHeader().getBatch(), Stage.PLANNED, nowMillis);
    metrics
        .getMetric("planned_records_total", "Records in the manifests that this node planned.")
        .add(manifest.getRecordCount());
  }

  /**
   * Records that every batch up to {@code lastBatch} has passed {@code stage} and all before it.
   */
  @SuppressWarnings("EnumOrdinal") // Stage is declared in chronological order.
  public void recordStage(long lastBatch, Stage stage, long nowMillis) {
    for (Timing timing : timings.headMap(lastBatch, true).descendingMap().values()) {
      if (timing.stageMillis[stage.ordinal()] >= 0) {
        return;
      }
      long elapsedMillis = nowMillis - timing.startMillis;
      for (int index = stage.ordinal(); index >= 0 && timing.stageMillis[index] < 0; index--) {
        timing.stageMillis[index] = elapsedMillis;
      }
    }
  }

  /** Keeps the slowest worker's times, which are more precise than what polls reveal. */
  void recordWorkerTimes(StageTimes times) {
    Timing timing = timings.get(times.getBatch());
    if (timing != null && !timing.isReplay(times)) {
      timing.workerMappedMillis = Math.max(timing.workerMappedMillis, times.getMappedMillis());
      timing.workerReducedMillis = Math.max(timing.workerReducedMillis, times.getReducedMillis());
    }
  }

  /** Returns the time that the slowest worker has reported for {@code batch}, if any has. */
  public OptionalLong findReducedMillis(long batch) {
    Timing timing = timings.get(batch);
    return timing == null || timing.workerReducedMillis < 0
        ? OptionalLong.empty()
        : OptionalLong.of(timing.workerReducedMillis);
  }

  /** Returns the monotonic time at which {@code batch} was published, if this leader planned it. */
  @SuppressWarnings("EnumOrdinal")
  public OptionalLong findPublicationMillis(long batch) {
    Timing timing = timings.get(batch);
    return timing == null || timing.stageMillis[Stage.PUBLISHED.ordinal()] < 0
        ? OptionalLong.empty()
        : OptionalLong.of(timing.startMillis + timing.stageMillis[Stage.PUBLISHED.ordinal()]);
  }

  public void recordRetries(long batch, int count) {
    metrics.getMetric("map_retries_total", "Map tasks that were launched again.").add(count);
    Timing timing = timings.get(batch);
    if (timing != null) {
      timing.retryCount += count;
    }
  }

  public void recordSpeculativeAttempt(long batch) {
    Timing timing = timings.get(batch);
    if (timing != null) {
      timing.speculativeAttemptCount++;
    }
  }

  private static long refineStage(long polledMillis, long plannedMillis, long workerMillis) {
    return workerMillis < 0 ? polledMillis : Math.min(polledMillis, plannedMillis + workerMillis);
  }

  public List<BatchTiming> listTimings() {
    return timings.entrySet().stream()
        .map(
            entry -> {
              Timing timing = entry.getValue();
              long[] stages = timing.stageMillis;
              return new BatchTiming(
                  entry.getKey(),
                  timing.cutTimeMillis,
                  timing.recordCount,
                  timing.duplicateCount,
                  stages[0],
                  refineStage(stages[1], stages[0], timing.workerMappedMillis),
                  refineStage(stages[2], stages[0], timing.workerReducedMillis),
                  stages[3],
                  stages[4],
                  timing.retryCount,
                  timing.speculativeAttemptCount);
            })
        .toList();
  }
}
