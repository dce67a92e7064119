package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.proto.WorkerReport;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** The partition moves under way, and the reports at the start of the current load window. */
public final class BalancingProgress {
  /** A move that awaits a checkpoint of at least {@code minCheckpointBatch} on its target. */
  public record Move(WorkerView target, long minCheckpointBatch, long startMillis) {}

  private final Map<Integer, Move> movesByPartition = new TreeMap<>();
  private final Map<WorkerView, WorkerReport> windowReports = new HashMap<>();
  private long windowStartMillis;

  BalancingProgress(long nowMillis) {
    windowStartMillis = nowMillis;
  }

  /** Returns the moves by partition. */
  public Map<Integer, Move> getMoves() {
    return Collections.unmodifiableMap(movesByPartition);
  }

  public long getWindowStartMillis() {
    return windowStartMillis;
  }

  /** Returns the worker's report at the start of the window, if it was eligible then. */
  public Optional<WorkerReport> findWindowReport(WorkerView worker) {
    return Optional.ofNullable(windowReports.get(worker));
  }

  public void startMove(int partition, Move move) {
    movesByPartition.put(partition, move);
  }

  public void endMove(int partition) {
    movesByPartition.remove(partition);
  }

  public void startWindow(List<WorkerView> eligibleWorkers, long nowMillis) {
    windowReports.clear();
    eligibleWorkers.forEach(worker -> windowReports.put(worker, worker.report));
    windowStartMillis = nowMillis;
  }
}
