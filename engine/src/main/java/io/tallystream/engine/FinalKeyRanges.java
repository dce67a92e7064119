package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.protocol.changelog.LookupTables;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.LookupChange;
import io.tallystream.protocol.proto.TableLayout;
import java.util.Arrays;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Summarizes the final keys that exceed the limit of {@link KeyTombstones}, in one row per job
 * version: its number, the last key that left, and the minimum and maximum of each key field.
 *
 * <p>The ranges can include open keys. So they apply only while the predicate no longer matches
 * that last key; until then the predicate itself rejects the final keys.
 */
final class FinalKeyRanges {
  static final String TABLE_NAME = "\0final_key_ranges";

  private FinalKeyRanges() {}

  /** Returns the change that adds {@code keys}, which must not be empty. */
  static LookupChange createChange(LookupTables lookups, long jobVersionNumber, Columns keys) {
    int[] fields = listFields(keys);
    int[] sourceFields =
        IntStream.concat(
                Arrays.stream(fields),
                Arrays.stream(fields).flatMap(field -> IntStream.of(field, field)))
            .toArray();
    TableLayout.Builder layout =
        TableLayout.newBuilder().setKeyFieldCount(1).addStringFields(false);
    for (int field : sourceFields) {
      layout.addStringFields(keys.getSchema().getField(field).type() == FieldType.STRING);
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
    for (int index = 0; index < (isNew ? sourceFields.length : fields.length); index++) {
      summary.copyCell(1 + index, 0, keys, sourceFields[index], keys.getRowCount() - 1);
    }
    for (int keyRow = 0; keyRow < keys.getRowCount(); keyRow++) {
      KeyTombstones.extendRanges(summary, 0, fields, keys, keyRow);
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
    int[] fields = listFields(keys);
    Columns summaries = KeyTombstones.exportTable(lookup.current());
    Columns lastKey = new Columns(keys.getSchema(), 1);
    Columns summary = new Columns(summaries.getSchema(), 1);
    for (int row = 0; row < summaries.getRowCount(); row++) {
      lastKey.clear();
      lastKey.addRows(1);
      for (int field : fields) {
        lastKey.copyCell(field, 0, summaries, 1 + field, row);
      }
      if (isFinal.test(lastKey)) {
        continue;
      }
      for (int keyRow = 0; keyRow < keys.getRowCount(); keyRow++) {
        summary.clear();
        summary.appendRow(summaries, row);
        if (!KeyTombstones.extendRanges(summary, 0, fields, keys, keyRow)) {
          consumer.accept(keyRow);
        }
      }
    }
  }

  private static int[] listFields(Columns keys) {
    return IntStream.range(0, keys.getSchema().getFieldCount()).toArray();
  }
}
