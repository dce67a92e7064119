package io.tallystream.worker.context;

import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.function.BooleanSupplier;

/**
 * Reports whether this worker accepts input, and whether its inventory may lack acknowledged
 * blocks. The worker keeps the result of a reconciliation, so that it outlasts the leader.
 */
public final class InputReporter {
  private BooleanSupplier refusesInput = () -> false;

  /** Always odd, because 0 stands for a reconciled inventory in a report. */
  private long inventoryId;

  private boolean reconciled;

  InputReporter(long randomId) {
    inventoryId = randomId | 1;
  }

  public void setRefusalCondition(BooleanSupplier condition) {
    refusesInput = condition;
  }

  /** Records that an unreleased block has left the inventory. */
  public void recordLostBlock() {
    inventoryId += 2;
    reconciled = false;
  }

  public void handlePoll(WorkerPoll poll) {
    reconciled |= poll.getReconciledInventoryId() == inventoryId;
  }

  public void addToReport(WorkerReport.Builder report) {
    report
        .setRefusesInput(refusesInput.getAsBoolean())
        .setUnreconciledInventoryId(reconciled ? 0 : inventoryId);
  }
}
