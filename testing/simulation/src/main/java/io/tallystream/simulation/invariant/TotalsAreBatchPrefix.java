package io.tallystream.simulation.invariant;

import io.tallystream.simulation.cluster.LedgerRead;
import io.tallystream.simulation.model.BatchHistory;

/**
 * Promise 3: the totals that a reader gets from any shard are the model's totals after batches 1 to
 * b, and b is at least the batch of every read that had ended when this one began.
 */
record TotalsAreBatchPrefix(BatchHistory history) implements Invariant {
  @Override
  public void checkLedgerRead(LedgerRead read) {
    if (read.kind() != LedgerRead.Kind.TOTALS) {
      return;
    }
    if (read.batch() < read.previouslyVisibleBatch() || read.batch() > history.getPlannedBatch()) {
      throw createViolation(
          "%s is outside previouslyVisibleBatch=%d to plannedBatch=%d"
              .formatted(read, read.previouslyVisibleBatch(), history.getPlannedBatch()));
    }
    checkRows(read, history.getExpectedOutput(read.batch()).listTotals());
  }
}
