package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Arrays;

/** The heap that each partition's state takes. It outlasts a crash and an older checkpoint. */
public final class StateSizes {
  private static final long UNKNOWN = -1;

  /** By partition, the size at the latest batch that an attempt has reported, and that batch. */
  private final long[] stateBytes;

  private final long[] measuredBatches;
  private int knownCount;
  private long knownBytes;

  StateSizes(int partitionCount) {
    stateBytes = new long[partitionCount];
    measuredBatches = new long[partitionCount];
    Arrays.fill(stateBytes, UNKNOWN);
  }

  /** Returns the size of {@code partition}, or the mean size if it has not been reported. */
  public long getStateBytes(int partition) {
    return stateBytes[partition] == UNKNOWN ? getMeanBytes() : stateBytes[partition];
  }

  public long sumStateBytes(WorkerView worker) {
    long byteCount = 0;
    for (int partition : worker.attempts.keySet()) {
      byteCount += getStateBytes(partition);
    }
    return byteCount;
  }

  /** Returns the size of all partitions, each counted once. */
  public long getTotalBytes() {
    return getMeanBytes() * stateBytes.length;
  }

  public boolean hasAnySize() {
    return knownCount > 0;
  }

  public boolean hasAllSizes() {
    return knownCount == stateBytes.length;
  }

  void applyReport(WorkerReport report) {
    for (AttemptProgress progress : report.getAttemptsList()) {
      int partition = progress.getPartition();
      if (!progress.getLoading() && progress.getAppliedBatch() >= measuredBatches[partition]) {
        knownCount += stateBytes[partition] == UNKNOWN ? 1 : 0;
        knownBytes += progress.getStateBytes() - Math.max(0, stateBytes[partition]);
        measuredBatches[partition] = progress.getAppliedBatch();
        stateBytes[partition] = progress.getStateBytes();
      }
    }
  }

  private long getMeanBytes() {
    return knownBytes / Math.max(1, knownCount);
  }
}
