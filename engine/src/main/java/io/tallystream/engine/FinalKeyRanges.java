package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.protocol.changelog.LookupTables;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.LookupChange;
import io.tallystream.protocol.proto.TableLayout;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Summarizes the final keys that exceed the limit of {@link KeyTombstones}, in one row per job
 * version: its number and, for each key field, a key with its minimum and a key with its maximum.
 *
 * <p>The ranges can include open keys. So they apply only while the predicate no longer matches one
 * of those boundary keys; until then the predicate itself rejects the final keys.
 */
final class FinalKeyRanges {
  static final String TABLE_NAME = "\0final_key_ranges";

  private FinalKeyRanges() {}

  /** Returns the change that adds {@code keys}, which must not be empty. */
  static LookupChange createChange(LookupTables lookups, long jobVersionNumber, Columns keys) {
    int fieldCount = keys.getSchema().getFieldCount();
    TableLayout.Builder layout =
        TableLayout.newBuilder().setKeyFieldCount(1).addStringFields(false);
    for (int boundary = 0; boundary < 2 * fieldCount; boundary++) {
      keys.getSchema()
          .fields()
          .forEach(field -> layout.addStringFields(field.type() == FieldType.STRING));
    }
    Columns summary = new Columns(TableLayouts.createSchema(layout.build()), 1);
    LookupTables.Lookup lookup = lookups.getTables().get(TABLE_NAME);
    for (int row = 0; lookup != null && row < lookup.current().getRowCount(); row++) {
      if (lookup.current().getRows().getLong(0, row) == jobVersionNumber) {
        lookup.current().getRows().exportRows(row, 1, summary);
      }
    }
    boolean isNew = summary.getRowCount() == 0;
    if (isNew) {
      summary.setLong(0, summary.addRows(1), jobVersionNumber);
    }
    for (int boundary = 0; boundary < 2 * fieldCount; boundary++) {
      int offset = 1 + boundary * fieldCount;
      int field = boundary / 2;
      int sign = boundary % 2 == 0 ? -1 : 1;
      int boundaryRow = findBoundaryRow(keys, field, sign);
      if (isNew
          || Integer.signum(
                  CellOrder.compareCells(keys, field, boundaryRow, summary, offset + field, 0))
              == sign) {
        for (int index = 0; index < fieldCount; index++) {
          summary.copyCell(offset + index, 0, keys, index, boundaryRow);
        }
      }
    }
    return KeyTombstones.createMerge(TABLE_NAME, summary, 1);
  }

  /**
   * Passes the indexes of the covered {@code keys} to {@code consumer}. {@code isFinal} gets one
   * key.
   */
  static void findCoveredKeys(
      LookupTables lookups, Columns keys, Predicate<Columns> isFinal, IntConsumer consumer) {
    LookupTables.Lookup lookup = lookups.getTables().get(TABLE_NAME);
    if (lookup == null) {
      return;
    }
    int[] fields = IntStream.range(0, keys.getSchema().getFieldCount()).toArray();
    Columns summaries = KeyTombstones.exportTable(lookup.current());
    for (int row = 0; row < summaries.getRowCount(); row++) {
      List<Columns> boundaries = new ArrayList<>();
      for (int boundary = 0; boundary < 2 * fields.length; boundary++) {
        Columns key = new Columns(keys.getSchema(), 1);
        key.addRows(1);
        for (int field : fields) {
          key.copyCell(field, 0, summaries, 1 + boundary * fields.length + field, row);
        }
        boundaries.add(key);
      }
      if (!boundaries.stream().allMatch(isFinal)) {
        IntStream.range(0, keys.getRowCount())
            .filter(keyRow -> isWithinRanges(keys, keyRow, boundaries))
            .forEach(consumer);
      }
    }
  }

  /**
   * Returns the row with the minimum of {@code field} if {@code sign} is -1, or with its maximum.
   */
  private static int findBoundaryRow(Columns keys, int field, int sign) {
    int boundaryRow = 0;
    for (int row = 1; row < keys.getRowCount(); row++) {
      if (Integer.signum(CellOrder.compareCells(keys, field, row, keys, field, boundaryRow))
          == sign) {
        boundaryRow = row;
      }
    }
    return boundaryRow;
  }

  private static boolean isWithinRanges(Columns keys, int row, List<Columns> boundaries) {
    return IntStream.range(0, keys.getSchema().getFieldCount())
        .allMatch(
            field ->
                CellOrder.compareCells(keys, field, row, boundaries.get(2 * field), field, 0) >= 0
                    && CellOrder.compareCells(
                            keys, field, row, boundaries.get(2 * field + 1), field, 0)
                        <= 0);
  }
}
