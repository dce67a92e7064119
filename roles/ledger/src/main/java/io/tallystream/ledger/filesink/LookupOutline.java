package io.tallystream.ledger.filesink;

import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.LookupChange;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Finds the changes from which a state's lookup tables follow, without decoding their rows. */
final class LookupOutline {
  /** Where a change is in the records of a state. */
  record Position(int recordIndex, int stepIndex, int changeIndex) {}

  private static final class Table {
    final List<Position> positions = new ArrayList<>();

    /** The index of the first position that adds to the staged version. */
    int stagedIndex;
  }

  private final Map<String, Table> tablesByName = new HashMap<>();
  private long heapBytes;

  void addChange(Position position, LookupChange change) {
    if (!change.hasLayout()) {
      tablesByName.remove(change.getTableName());
      return;
    }
    for (EncodedRows rows : change.getRowsList()) {
      heapBytes +=
          rows.getColumns().size()
              + rows.getRowCount() * (change.getLayout().getStringFieldsCount() + 1L) * Long.BYTES;
    }
    Table table = tablesByName.computeIfAbsent(change.getTableName(), name -> new Table());
    if (change.getFirst()) {
      table.stagedIndex = table.positions.size();
    }
    table.positions.add(position);
    if (change.getLast()) {
      if (!change.getMerge()) {
        table.positions.subList(0, table.stagedIndex).clear();
      }
      table.stagedIndex = table.positions.size();
    }
  }

  /** Returns an estimate of the heap that the rows of all added changes would take. */
  long getHeapBytes() {
    return heapBytes;
  }

  /** Returns, in stored order, the changes that no later load has replaced. */
  List<Position> listPositions() {
    return tablesByName.values().stream()
        .flatMap(table -> table.positions.stream())
        .sorted(
            Comparator.comparingInt(Position::recordIndex)
                .thenComparingInt(Position::stepIndex)
                .thenComparingInt(Position::changeIndex))
        .toList();
  }
}
