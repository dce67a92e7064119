package io.tallystream.worker.timelines;

import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.storage.WorkerStorage;

/** The part of polls and reports by which the leader detects a fork. See docs/forks.md. */
public final class TimelineHandler {
  private final WorkerContext worker;
  private final WorkerStorage storage;
  private long acceptedPollMillis;

  /** Whether this worker's log position is that of the last accepted poll. */
  private boolean sharesLeaderTimeline;

  public TimelineHandler(WorkerContext worker, WorkerStorage storage) {
    this.worker = worker;
    this.storage = storage;
  }

  /** Returns true if the poll resolves a fork, so that all state in memory must be discarded. */
  public boolean handlePoll(WorkerPoll poll) {
    worker.inputReporter().resetVersionOfOutdatedCopy(poll.getTimeline().getMark());
    if (worker.timeline().applyUpdate(poll.getTimeline())) {
      return true;
    }
    acceptedPollMillis = worker.getMonotonicMillis();
    sharesLeaderTimeline = worker.timeline().getMark().equals(poll.getTimeline().getMark());
    return false;
  }

  /**
   * Answers a poll that is older than one accepted in {@code epoch}. It is usually delayed or from
   * a deposed leader, but its sender may also lead a restored log, and must then learn of the fork.
   */
  public void answerIgnoredPoll(String sender, WorkerPoll poll, long epoch) {
    worker.timeline().applyIgnoredUpdate(poll.getTimeline());
    if (!poll.getHeartbeat()) {
      WorkerReport.Builder report = WorkerReport.newBuilder().setEpoch(epoch);
      worker.timeline().addMarks(report);
      if (poll.getTimeline().getForked()) {
        report.setStorage(storage.applyCommands(StorageCommands.getDefaultInstance()));
      }
      worker.messenger().sendMessage(sender, Envelope.newBuilder().setTimelineReport(report));
    }
  }

  /**
   * Returns whether this worker follows the leader of another timeline, which has stopped polling.
   * That happens if an operator restores a backup and then puts the current directories back. That
   * leader's epoch and poll number may exceed those of the current leader, so the worker must
   * forget them.
   */
  public boolean followsStoppedForkLeader() {
    return worker.timeline().isForked()
        && !sharesLeaderTimeline
        && worker.getMonotonicMillis() - acceptedPollMillis > Timeouts.RESTART_MILLIS;
  }

  /** Returns the storage commands of {@code poll} that are safe on this worker's timeline. */
  public StorageCommands filterCommands(WorkerPoll poll) {
    return worker.timeline().filterCommands(poll.getStorage(), poll.getTimeline());
  }

  public void addToReport(WorkerReport.Builder report) {
    report.setTimelineVerified(worker.timeline().isVerified());
    worker.timeline().addMarks(report);
  }
}
