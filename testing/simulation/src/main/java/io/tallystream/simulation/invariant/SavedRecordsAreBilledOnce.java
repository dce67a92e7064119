package io.tallystream.simulation.invariant;

import io.tallystream.simulation.cluster.LedgerRead;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.workload.SentRecord;
import java.util.ArrayList;
import java.util.List;

/**
 * Promise 1: every acknowledged record ends up in a visible batch, whose manifest names it. {@link
 * ManifestsAreDisjoint} checks that it is in only one.
 */
record SavedRecordsAreBilledOnce(BatchHistory history) implements Invariant {
  @Override
  public void checkLedgerRead(LedgerRead read) {
    if (read.kind() == LedgerRead.Kind.MANIFEST) {
      List<List<Object>> expectedIds = new ArrayList<>();
      BatchHistory.visitIds(
          history.getPlan(read.batch()).getManifest().getAcceptedRuns(),
          (id, maxEventTime) ->
              expectedIds.add(List.of(id.siteId(), id.streamId(), id.sequence())));
      checkRows(read, expectedIds);
    }
  }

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
