package io.tallystream.simulation.invariant;

import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.workload.SentRecord;

/**
 * Promise 1: every acknowledged record ends up in a visible batch. {@link ManifestsAreDisjoint}
 * checks that it is in only one.
 */
record SavedRecordsAreBilledOnce(BatchHistory history) implements Invariant {
  @Override
  public void checkFinalState(long visibleBatch) {
    for (SentRecord record : history.getRecords().getOriginals()) {
      if (record.isAcknowledged() && (record.getBatch() == 0 || record.getBatch() > visibleBatch)) {
        throw createViolation(
            "acknowledged record is in no batch up to visibleBatch=%d: %s"
                .formatted(visibleBatch, record));
      }
    }
  }
}
