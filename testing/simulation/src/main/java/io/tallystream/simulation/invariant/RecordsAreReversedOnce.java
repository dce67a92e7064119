package io.tallystream.simulation.invariant;

import io.tallystream.api.data.Columns;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.proto.Reversal;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.workload.SentRecord;
import java.util.BitSet;
import java.util.HashSet;
import java.util.Set;

/** A plan applies the first reversal of each id, and marks every later one as repeated. */
final class RecordsAreReversedOnce implements Invariant {
  private final BatchHistory history;
  private final Set<SentRecord.Id> reversedIds = new HashSet<>();

  RecordsAreReversedOnce(BatchHistory history) {
    this.history = history;
  }

  @Override
  public void checkIntent(long batch) {
    for (Reversal reversal :
        ReversalCommands.listReversals(history.getPlan(batch).getManifest().getHeader())) {
      Columns rows = ReversalCommands.decodeRecords(reversal);
      BitSet repeatedRows = ReversalCommands.getRepeatedRows(reversal);
      for (int row = 0; row < rows.getRowCount(); row++) {
        SentRecord.Id id = SentRecord.Id.readRow(rows, row);
        if (reversedIds.add(id) == repeatedRows.get(row)) {
          throw createViolation(
              "batch=%d reverses %s with repeated=%b".formatted(batch, id, repeatedRows.get(row)));
        }
      }
    }
  }
}
