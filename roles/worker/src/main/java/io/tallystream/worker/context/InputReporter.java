package io.tallystream.worker.context;

import io.tallystream.protocol.InputAlarms;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;

/**
 * Reports whether this worker accepts input, and whether its inventory may lack acknowledged
 * blocks. The worker keeps the result of a reconciliation, so that it outlasts the leader.
 */
public final class InputReporter {
  private Consumer<WorkerReport.Builder> refusalReporter = report -> {};
  private final String workerName;
  private final HistoryWitness history;
  private final WorkerMembership roster;

  /**
   * The workers that have been fenced since before this start. An earlier start may have
   * acknowledged input with them on another data directory, which lacked the fence.
   */
  private final Set<String> workersFencedBeforeStart;

  /** Always odd, because 0 stands for a reconciled inventory in a report. */
  private long inventoryId;

  private boolean reconciled;

  InputReporter(long randomId, String workerName, HistoryWitness history, WorkerMembership roster) {
    this.workerName = workerName;
    this.history = history;
    this.roster = roster;
    workersFencedBeforeStart = new TreeSet<>(history.getWorkerFence().getWorkerNamesList());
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

  public void handlePoll(WorkerPoll poll) {
    reconciled |= poll.getReconciledInventoryId() == inventoryId;
    if (reconciled && history.hasStartedEmpty()) {
      history.clearStartedEmpty();
    }
    if (needsFenceReconciliation()
        && poll.getReconciledInventoryId() == getFenceReconciliationId()) {
      history.markFenceReconciled();
    }
  }

  public void addToReport(WorkerReport.Builder report) {
    refusalReporter.accept(report);
    if (workersFencedBeforeStart.retainAll(history.getWorkerFence().getWorkerNamesList())) {
      // The earlier reconciliation did not cover the blocks of the worker that has left the fence.
      recordLostBlock();
    }
    addRemovalAlarms(report);
    report
        .setUnreconciledInventoryId(reconciled ? 0 : inventoryId)
        .setStartedEmpty(history.hasStartedEmpty())
        .setReconciledFenceId(history.getReconciledFenceId())
        .setFenceReconciliationId(needsFenceReconciliation() ? getFenceReconciliationId() : 0);
  }

  private void addRemovalAlarms(WorkerReport.Builder report) {
    for (String name : workersFencedBeforeStart) {
      if (roster.isDrainingInOtherDomain(name)) {
        report.addAlarms(
            InputAlarms.INPUT_UNREPORTED.createAlarm(
                name,
                "Acknowledged records may exist only on %s, because %s restarted while it was unreachable. Its removal waits."
                    .formatted(name, workerName)));
      }
    }
  }

  private boolean needsFenceReconciliation() {
    return reconciled && history.getReconciledFenceId() != history.getWorkerFence().getId();
  }

  /** Depends on the fence, so that no round that began before it was applied can confirm it. */
  private long getFenceReconciliationId() {
    return inventoryId + 2 * history.getWorkerFence().getId();
  }
}
