package io.tallystream.coordinator.leader;

import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.Degradation;
import io.tallystream.protocol.proto.HealthOrders;
import io.tallystream.protocol.proto.StorageOrders;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the leader knows about one worker, and the orders for its next poll. */
final class WorkerView implements Comparable<WorkerView> {
  final NodeSpec node;
  final String name;
  final String domain;

  /** This worker's attempts, by partition. */
  final Map<Integer, Attempt> attempts = new TreeMap<>();

  /** The latest accepted report; its report number is 0 before the first. */
  WorkerReport report = WorkerReport.getDefaultInstance();

  boolean live;
  boolean draining;

  /** Whether its connection closed since its last report, which suggests a crash. */
  boolean disconnected;

  /** When {@link #live} last changed. */
  long livenessChangeMillis;

  /** How long a poll has been unanswered, not counting the leader's own pauses. */
  long silenceMillis;

  /** The longest recent delay of an answer, decaying with time. */
  double peakDelayMillis;

  /** The later of the last report and the first poll that followed a complete answer. */
  long awaitedSinceMillis;

  /** The highest recent CPU utilization of its machine, from 0 to 1, decaying with time. */
  double peakUtilization;

  /** The share that this leader has set, or 0. */
  int loadSharePercent;

  /** The records per second that it may admit, or 0 for no limit. */
  long inputRateLimit;

  /** The records that it admitted recently, decaying with time, up to {@link #admittedCount}. */
  double recentInput;

  long admittedCount;

  /** The batch up to which no live attempt needs its map tasks. */
  long leastAppliedBatch;

  /** Why its load is moved away although it may answer polls; see {@link HealthTracker}. */
  @Nullable Degradation degradation;

  /** When {@link #isDegraded} last changed. */
  long healthChangeMillis = Long.MIN_VALUE;

  long diskWaitMillis;

  /** Null until this leader has judged the worker, which keeps its earlier orders meanwhile. */
  @Nullable HealthOrders healthOrders;

  long sentPollNumber;

  /** The latest poll that a brief or full report has answered. */
  long answeredPollNumber;

  long assignmentVersion = 1;
  long sentAssignmentVersion;
  long sentRoutesVersion;
  WorkerPoll.Builder nextPoll = WorkerPoll.newBuilder();
  StorageOrders.Builder nextStorageOrders = StorageOrders.newBuilder();

  WorkerView(NodeSpec node, long nowMillis) {
    this.node = node;
    name = node.name();
    domain = node.domain();
    livenessChangeMillis = nowMillis;
  }

  boolean isDegraded() {
    return degradation != null;
  }

  boolean isHealthy() {
    return live && !isDegraded();
  }

  /** Returns the healthy ones of {@code holders} or, if there is none, the live ones. */
  static List<WorkerView> selectSources(List<WorkerView> holders) {
    boolean anyHealthy = holders.stream().anyMatch(WorkerView::isHealthy);
    return holders.stream()
        .filter(holder -> anyHealthy ? holder.isHealthy() : holder.live)
        .toList();
  }

  /** Returns whether new attempts and copies may be placed here. */
  boolean isEligible() {
    return isHealthy() && !draining;
  }

  /** Returns the machine's CPU utilization from {@code earlier} to the latest report, if known. */
  OptionalDouble findUtilizationSince(WorkerReport earlier) {
    long totalTicks = report.getTotalCpuTicks() - earlier.getTotalCpuTicks();
    long busyTicks = report.getBusyCpuTicks() - earlier.getBusyCpuTicks();
    return totalTicks > 0 && earlier.getTotalCpuTicks() > 0
        ? OptionalDouble.of(Math.max(0, Math.min(1, (double) busyTicks / totalTicks)))
        : OptionalDouble.empty();
  }

  /** Returns the intended load of this worker, where 1 is an even share. */
  double getLoadShare() {
    int percent = loadSharePercent > 0 ? loadSharePercent : report.getLoadSharePercent();
    return percent > 0 ? percent / 100.0 : 1;
  }

  @Override
  public int compareTo(WorkerView other) {
    return name.compareTo(other.name);
  }
}
