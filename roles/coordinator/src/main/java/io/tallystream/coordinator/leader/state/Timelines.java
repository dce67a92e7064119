package io.tallystream.coordinator.leader.state;

import io.tallystream.coordinator.status.ClusterStatus.BatchTimeline;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.StageTimes;
import io.tallystream.runtime.Metrics;
import java.util.List;
import java.util.OptionalLong;
import java.util.TreeMap;

/** When the latest batches passed each stage. */
public final class Timelines {
  /** The stages after the allocation, in order. */
  public enum Stage {
    PLANNED,
    MAPPED,
    REDUCED,
    COMMITTED,
    PUBLISHED
  }

  private static final int RETAINED_COUNT = 120;

  private static final class Timeline {
    final long cutTimeMillis;
    final long recordCount;
    final long duplicateCount;
    final long startMillis;
    final long[] stageMillis = {-1, -1, -1, -1, -1};
    long workerMappedMillis = -1;
    long workerReducedMillis = -1;
    int retryCount;
    int speculativeAttemptCount;

    Timeline(Manifest manifest, long startMillis) {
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
  private final TreeMap<Long, Timeline> timelines = new TreeMap<>();

  Timelines(Metrics metrics) {
    this.metrics = metrics;
  }

  public void recordPlan(Manifest manifest, long startMillis, long nowMillis) {
    timelines.put(manifest.getHeader().getBatch(), new Timeline(manifest, startMillis));
    if (timelines.size() > RETAINED_COUNT) {
      timelines.pollFirstEntry();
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
    for (Timeline timeline : timelines.headMap(lastBatch, true).descendingMap().values()) {
      if (timeline.stageMillis[stage.ordinal()] >= 0) {
        return;
      }
      long elapsedMillis = nowMillis - timeline.startMillis;
      for (int index = stage.ordinal(); index >= 0 && timeline.stageMillis[index] < 0; index--) {
        timeline.stageMillis[index] = elapsedMillis;
      }
    }
  }

  /** Keeps the slowest worker's times, which are more precise than what polls reveal. */
  void recordWorkerTimes(StageTimes times) {
    Timeline timeline = timelines.get(times.getBatch());
    if (timeline != null && !timeline.isReplay(times)) {
      timeline.workerMappedMillis = Math.max(timeline.workerMappedMillis, times.getMappedMillis());
      timeline.workerReducedMillis =
          Math.max(timeline.workerReducedMillis, times.getReducedMillis());
    }
  }

  /** Returns the time that the slowest worker has reported for {@code batch}, if any has. */
  public OptionalLong findReducedMillis(long batch) {
    Timeline timeline = timelines.get(batch);
    return timeline == null || timeline.workerReducedMillis < 0
        ? OptionalLong.empty()
        : OptionalLong.of(timeline.workerReducedMillis);
  }

  public void recordRetries(long batch, int count) {
    metrics.getMetric("map_retries_total", "Map tasks that were launched again.").add(count);
    Timeline timeline = timelines.get(batch);
    if (timeline != null) {
      timeline.retryCount += count;
    }
  }

  public void recordSpeculativeAttempt(long batch) {
    Timeline timeline = timelines.get(batch);
    if (timeline != null) {
      timeline.speculativeAttemptCount++;
    }
  }

  private static long refineStage(long polledMillis, long plannedMillis, long workerMillis) {
    return workerMillis < 0 ? polledMillis : Math.min(polledMillis, plannedMillis + workerMillis);
  }

  public List<BatchTimeline> listTimelines() {
    return timelines.entrySet().stream()
        .map(
            entry -> {
              Timeline timeline = entry.getValue();
              long[] stages = timeline.stageMillis;
              return new BatchTimeline(
                  entry.getKey(),
                  timeline.cutTimeMillis,
                  timeline.recordCount,
                  timeline.duplicateCount,
                  stages[0],
                  refineStage(stages[1], stages[0], timeline.workerMappedMillis),
                  refineStage(stages[2], stages[0], timeline.workerReducedMillis),
                  stages[3],
                  stages[4],
                  timeline.retryCount,
                  timeline.speculativeAttemptCount);
            })
        .toList();
  }
}
