package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.Degradation;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the leader knows about one worker. */
public final class WorkerView implements Comparable<WorkerView> {
  public final NodeSpec node;
  public final String name;
  public final String domain;

  final Map<Integer, Attempt> mutableAttempts = new TreeMap<>();

  /** This worker's attempts, by partition. */
  public final Map<Integer, Attempt> attempts = Collections.unmodifiableMap(mutableAttempts);

  /** The latest accepted report; its report number is 0 before the first. */
  WorkerReport report = WorkerReport.getDefaultInstance();

  long reportMillis;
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

  /** Why its load is moved away although it may answer polls. */
  @Nullable Degradation degradation;

  /** When {@link #isDegraded} last changed. */
  long healthChangeMillis = Long.MIN_VALUE;

  /** The highest directory version that it has reported or that the log has. */
  long expectedDirectoryVersion;

  /** Whether an operator has given up its data since its last report. */
  boolean inventoryDiscarded;

  /** Whether its directory is a copy, and so were those of most coordinators when it reported. */
  private boolean copiedWithLog;

  long diskWaitMillis;

  /** The worker's count in its latest report or heartbeat. */
  long admittedRecordCount;

  long sentPollNumber;

  /** The latest poll that a heartbeat or full report has answered. */
  long answeredPollNumber;

  long assignmentVersion = 1;

  WorkerView(NodeSpec node, long nowMillis) {
    this.node = node;
    name = node.name();
    domain = node.domain();
    livenessChangeMillis = nowMillis;
  }

  public boolean isLive() {
    return live;
  }

  /** Returns the records that the worker has admitted since its latest full report. */
  public long getUnreportedRecordCount() {
    return admittedRecordCount - report.getAdmittedRecordCount();
  }

  public long getDiskWaitMillis() {
    return diskWaitMillis;
  }

  public WorkerReport getReport() {
    return report;
  }

  /** Returns when the latest full report arrived. */
  public long getReportMillis() {
    return reportMillis;
  }

  public long getLivenessChangeMillis() {
    return livenessChangeMillis;
  }

  public long getHealthChangeMillis() {
    return healthChangeMillis;
  }

  public boolean isDraining() {
    return draining;
  }

  /** Returns whether a block that the inventory lacks was never acknowledged with a copy here. */
  public boolean isReconciled() {
    return live && report.getUnreconciledInventoryId() == 0;
  }

  /** Returns whether a live worker keeps blocks out of its inventory because their reads fail. */
  public boolean hasUnreadableBlocks() {
    return live && report.getStorage().getUnreadable().getBlocksCount() > 0;
  }

  /** Returns whether the worker's start met a bad sector in its block log. */
  public boolean hasBadSector() {
    return report.getStorage().getUnreadable().getBadSector();
  }

  /** Returns whether a bad sector may hide blocks that no inventory has ever listed. */
  public boolean mayHideUnknownBlocks() {
    return hasBadSector() && !report.getStorage().getUnreadable().getBadSectorsRedundant();
  }

  public boolean isCopiedWithLog() {
    return copiedWithLog;
  }

  public void setCopiedWithLog(boolean copied) {
    copiedWithLog = copied;
  }

  /**
   * Returns whether its disk is empty, rolled back, damaged or given up, and not yet repaired. A
   * copy may lack the latest blocks whatever its version, unless the whole cluster was copied.
   */
  public boolean hasLostData() {
    return inventoryDiscarded
        || (report.getDirectoryCopied() && !copiedWithLog)
        || (report.getReportNumber() > 0
            && report.getDirectoryVersion() < expectedDirectoryVersion);
  }

  public long getExpectedDirectoryVersion() {
    return expectedDirectoryVersion;
  }

  public void expectDirectoryVersion(long version) {
    expectedDirectoryVersion = Math.max(expectedDirectoryVersion, version);
  }

  public long getSentPollNumber() {
    return sentPollNumber;
  }

  public long getAssignmentVersion() {
    return assignmentVersion;
  }

  public boolean isDisconnected() {
    return disconnected;
  }

  public long getAnsweredPollNumber() {
    return answeredPollNumber;
  }

  public @Nullable Degradation getDegradation() {
    return degradation;
  }

  public void recordPoll(long pollNumber, long nowMillis) {
    if (sentPollNumber == answeredPollNumber) {
      awaitedSinceMillis = nowMillis;
    }
    sentPollNumber = pollNumber;
  }

  public void setDiskWaitMillis(long waitMillis) {
    diskWaitMillis = waitMillis;
  }

  public void setLoadSharePercent(int percent) {
    loadSharePercent = percent;
  }

  public boolean isDegraded() {
    return degradation != null;
  }

  public boolean hasSlowLink() {
    return degradation != null && degradation.getPeersCount() > 0;
  }

  public boolean isHealthy() {
    return live && !isDegraded();
  }

  /** Returns the healthy ones of {@code replicas} or, if there is none, the live ones. */
  public static List<WorkerView> selectSources(List<WorkerView> replicas) {
    boolean anyHealthy = replicas.stream().anyMatch(WorkerView::isHealthy);
    return replicas.stream()
        .filter(replica -> anyHealthy ? replica.isHealthy() : replica.live)
        .toList();
  }

  /** Returns whether new attempts and copies may be placed here. */
  public boolean isEligible() {
    return isHealthy() && !draining;
  }

  /** Returns the machine's CPU utilization from {@code earlier} to the latest report, if known. */
  public OptionalDouble findUtilizationSince(WorkerReport earlier) {
    long totalTicks = report.getTotalCpuTicks() - earlier.getTotalCpuTicks();
    long busyTicks = report.getBusyCpuTicks() - earlier.getBusyCpuTicks();
    return totalTicks > 0 && earlier.getTotalCpuTicks() > 0
        ? OptionalDouble.of(Math.max(0, Math.min(1, (double) busyTicks / totalTicks)))
        : OptionalDouble.empty();
  }

  /** Returns the intended load of this worker, where 1 is an even share. */
  public double getLoadShare() {
    int percent = loadSharePercent > 0 ? loadSharePercent : report.getLoadSharePercent();
    return percent > 0 ? percent / 100.0 : 1;
  }

  @Override
  public int compareTo(WorkerView other) {
    return name.compareTo(other.name);
  }
}
