package io.tallystream.worker.execution;

import io.tallystream.protocol.proto.StageTimes;
import java.util.List;
import java.util.TreeMap;

/** Measures when the latest batches ended their stages on this worker. */
final class StageTimer {
  private static final int RETAINED_COUNT = 3;

  private record Timing(long launchMillis, StageTimes.Builder times) {}

  private final ExecutorContext context;
  private final TreeMap<Long, Timing> timingsByBatch = new TreeMap<>();

  StageTimer(ExecutorContext context) {
    this.context = context;
  }

  void recordLaunch(long batch) {
    timingsByBatch.putIfAbsent(
        batch, new Timing(context.getMonotonicMillis(), StageTimes.newBuilder().setBatch(batch)));
    if (timingsByBatch.size() > RETAINED_COUNT) {
      timingsByBatch.pollFirstEntry();
    }
  }

  void recordMapOutput(long batch) {
    Timing timing = timingsByBatch.get(batch);
    if (timing != null) {
      timing.times().setMappedMillis(context.getMonotonicMillis() - timing.launchMillis());
    }
  }

  void recordReduce(long batch) {
    Timing timing = timingsByBatch.get(batch);
    if (timing != null) {
      timing.times().setReducedMillis(context.getMonotonicMillis() - timing.launchMillis());
    }
  }

  List<StageTimes> listTimes() {
    return timingsByBatch.values().stream().map(timing -> timing.times().build()).toList();
  }
}
