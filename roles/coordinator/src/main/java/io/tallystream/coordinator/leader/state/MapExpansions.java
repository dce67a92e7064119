package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.proto.MapExpansion;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/** The measured map output per record of the workers whose job enlarges records. */
public record MapExpansions(List<MapExpansion> expansions) {
  /** Older measurements are those of workers that no longer map. */
  private static final long MEASUREMENT_WINDOW_BATCHES = 60;

  public static MapExpansions fromReports(List<WorkerReport> reports) {
    return new MapExpansions(
        reports.stream()
            .filter(WorkerReport::hasMapExpansion)
            .map(WorkerReport::getMapExpansion)
            .toList());
  }

  /** Returns the greatest recent value of {@code measure}, or empty before any measurement. */
  public OptionalLong findRecentMaximum(ToLongFunction<MapExpansion> measure) {
    long latestBatch = expansions.stream().mapToLong(MapExpansion::getBatch).max().orElse(0);
    long lastExpiredBatch = Math.max(0, latestBatch - MEASUREMENT_WINDOW_BATCHES);
    return expansions.stream()
        .filter(expansion -> expansion.getBatch() > lastExpiredBatch)
        .mapToLong(measure)
        .max();
  }
}
