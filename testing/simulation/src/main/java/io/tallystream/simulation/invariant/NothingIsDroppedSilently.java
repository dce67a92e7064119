package io.tallystream.simulation.invariant;

import io.tallystream.simulation.cluster.LedgerRead;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.workload.SentRecord;

/**
 * Promise 4: a record that is acknowledged and not billed, because it is invalid or reuses an id,
 * can be read from the reject output, even after a shard has lost its disk.
 */
record NothingIsDroppedSilently(BatchHistory history) implements Invariant {
  @Override
  public void checkLedgerRead(LedgerRead read) {
    if (read.kind() == LedgerRead.Kind.REJECTS) {
      checkRows(read, history.getExpectedOutput(read.batch()).getRejects());
    }
  }

  @Override
  public void checkFinalState(long visibleBatch) {
    for (SentRecord record : history.getRecords().getConflicts()) {
      if (record.isAcknowledged() && record.getBatch() == 0) {
        throw createViolation("acknowledged record with a reused id is in no batch: " + record);
      }
    }
  }
}
