package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.AttemptSpec;

/**
 * One worker's computation of one partition. A partition may have several; the ledger picks each
 * batch's winner.
 */
public final class Attempt {
  public final WorkerView worker;
  AttemptSpec spec;
  public final int partition;

  /** The first version of the worker's assignment that lists this attempt. */
  final long assignmentVersion;

  /** The latest planned batch when the attempt was added. */
  public final long startPlannedBatch;

  AttemptProgress progress;

  /** Whether it was started because the partition had no running attempt. */
  boolean recovery;

  /** The last batch whose map tasks were told to send to this attempt. */
  long launchedBatch;

  /** The latest fence that had been sent when {@code progress.committed_batch} last changed. */
  long committedRequestNumber;

  Attempt(WorkerView worker, AttemptSpec spec, AttemptProgress progress, long startPlannedBatch) {
    this.startPlannedBatch = startPlannedBatch;
    this.worker = worker;
    this.spec = spec;
    this.progress = progress;
    partition = spec.getPartition();
    assignmentVersion = worker.assignmentVersion;
    launchedBatch = progress.getAppliedBatch();
  }

  public AttemptProgress getProgress() {
    return progress;
  }

  public AttemptSpec getSpec() {
    return spec;
  }

  public long getCommittedRequestNumber() {
    return committedRequestNumber;
  }

  public boolean isRecovery() {
    return recovery;
  }

  public long getLaunchedBatch() {
    return launchedBatch;
  }

  public long getAppliedBatch() {
    return progress.getAppliedBatch();
  }

  public boolean hasCommitted(long batch) {
    return hasApplied(batch) && progress.getCommittedBatch() >= batch;
  }

  /** Returns whether the attempt has finished recovering. */
  public boolean isEstablished() {
    return hasCommitted(startPlannedBatch);
  }

  /** Returns whether the attempt loads its state at the low priority of a move. */
  public boolean isLoadingInBackground() {
    return progress.getLoading() && spec.getStateSource().getBackground();
  }

  public boolean hasApplied(long batch) {
    return worker.live && !progress.getLoading() && getAppliedBatch() >= batch;
  }
}
