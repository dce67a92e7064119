package io.tallystream.worker.context;

import io.tallystream.protocol.membership.CopyDetector;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.function.Consumer;

/**
 * Reports whether this worker accepts input, and whether its inventory may lack acknowledged
 * blocks. The worker keeps the result of a reconciliation, so that it outlasts the leader.
 */
public final class InputReporter {
  private Consumer<WorkerReport.Builder> refusalReporter = report -> {};
  private final TimelineStore timeline;
  private final CopyDetector copies;

  /** Always odd, because 0 stands for a reconciled inventory in a report. */
  private long inventoryId;

  private boolean reconciled;
  private boolean restoreLossOpen;
  private boolean polled;

  InputReporter(long randomId, TimelineStore timeline, CopyDetector copies) {
    this.copies = copies;
    this.timeline = timeline;
    inventoryId = randomId | 1;
  }

  public void setRefusalReporter(Consumer<WorkerReport.Builder> reporter) {
    refusalReporter = reporter;
  }

  /** Records that an unreleased block has left the inventory. */
  public void recordLostBlock() {
    inventoryId += 2;
    reconciled = false;
  }

  /** As {@link #recordLostBlock}, for a block that cannot become readable again. */
  public void recordDamagedBlock() {
    recordLostBlock();
    timeline.resetDirectoryVersion();
  }

  /**
   * Counts a copied directory as rolled back if {@code leaderMark} follows a later fork resolution.
   * The leader trusts a copy whose log was copied too, but a fork shows that the cluster ran after
   * the copy. Call this before the mark is stored, so that a crash cannot keep the old version.
   */
  public void resetVersionOfOutdatedCopy(TimelineMark leaderMark) {
    if (copies.isCopied()
        && leaderMark.getHistoryNumber() > timeline.getMark().getHistoryNumber()) {
      timeline.resetDirectoryVersion();
    }
  }

  /** Returns whether the senders are still resending what a restore has lost. */
  public boolean isRestoreLossOpen() {
    return restoreLossOpen;
  }

  /** Returns whether a leader has set {@link #isRestoreLossOpen} since this worker started. */
  public boolean isRestoreLossKnown() {
    return polled;
  }

  public void handlePoll(WorkerPoll poll) {
    polled = true;
    restoreLossOpen = poll.getRestoreLossOpen();
    reconciled |= poll.getReconciledInventoryId() == inventoryId;
    if (reconciled) {
      copies.acceptDirectory();
      timeline.advanceDirectoryVersion(poll.getExpectedDirectoryVersion());
    }
  }

  public void addToReport(WorkerReport.Builder report) {
    refusalReporter.accept(report);
    report
        .setUnreconciledInventoryId(reconciled ? 0 : inventoryId)
        .setDirectoryCopied(copies.isCopied())
        .setDirectoryVersion(timeline.getDirectoryVersion());
  }
}
