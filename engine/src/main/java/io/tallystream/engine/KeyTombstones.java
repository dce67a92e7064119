package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.changelog.LookupTables;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.LookupChange;
import io.tallystream.table.RowHashTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/**
 * Remembers the final keys that have left a partition, because a later predicate, or the same one
 * at an earlier time, need not match them.
 *
 * <p>A tombstone has only the key fields that the predicate read, so one covers all keys of a
 * period. Those with the same fields are the rows of an internal lookup table, whose name ends with
 * the fields' {@link StateRow#getReadKeyMask mask}.
 */
final class KeyTombstones {
  private static final String TABLE_PREFIX = "\0final_keys:";

  private final List<Field> keyFields;
  private final SortedMap<Long, Columns> addedKeysByMask = new TreeMap<>();
  private int[] matches = new int[0];

  KeyTombstones(List<Field> keyFields) {
    this.keyFields = keyFields;
  }

  static boolean isTombstoneTable(String tableName) {
    return tableName.startsWith(TABLE_PREFIX);
  }

  /** Adds a tombstone for a row of {@code rows}, which start with the key fields. */
  void addKey(long mask, Columns rows, int rowIndex) {
    Columns keys = addedKeysByMask.computeIfAbsent(mask, this::createColumns);
    int targetRow = keys.addRows(1);
    for (int field = 0, targetField = 0; field < keyFields.size(); field++) {
      if (containsField(mask, field)) {
        keys.copyCell(targetField++, targetRow, rows, field, rowIndex);
      }
    }
  }

  /** Returns the changes that store the tombstones that were added since the last call. */
  List<LookupChange> takeChanges() {
    List<LookupChange> changes = new ArrayList<>();
    addedKeysByMask.forEach(
        (mask, keys) ->
            changes.add(
                LookupChange.newBuilder()
                    .setTableName(TABLE_PREFIX + mask)
                    .setLayout(
                        TableLayouts.describeSchema(
                            keys.getSchema(), keys.getSchema().getFieldCount()))
                    .setFirst(true)
                    .setLast(true)
                    .setMerge(true)
                    .addRows(RowCodec.encodeRows(removeDuplicates(keys)))
                    .build()));
    addedKeysByMask.clear();
    return changes;
  }

  /** Passes the index of each row of {@code keys} that a tombstone covers to {@code consumer}. */
  void findCoveredKeys(LookupTables lookups, Columns keys, IntConsumer consumer) {
    lookups
        .getTables()
        .forEach(
            (name, lookup) -> {
              if (isTombstoneTable(name)) {
                long mask = Long.parseLong(name.substring(TABLE_PREFIX.length()));
                findKeysInTable(mask, lookup.current(), keys, consumer);
              }
            });
  }

  private void findKeysInTable(long mask, RowHashTable table, Columns keys, IntConsumer consumer) {
    Columns projected = createColumns(mask);
    RowBatch.appendProjection(keys, listFields(mask), projected);
    matches = RowBatch.ensureLength(matches, keys.getRowCount());
    table.findRows(projected, matches);
    for (int index = 0; index < keys.getRowCount(); index++) {
      if (matches[index] != RowHashTable.ABSENT) {
        consumer.accept(index);
      }
    }
  }

  private static Columns removeDuplicates(Columns keys) {
    RowHashTable table = new RowHashTable(keys.getSchema(), keys.getSchema().getFieldCount());
    table.findOrAddRows(keys, new int[keys.getRowCount()]);
    Columns distinctKeys = new Columns(keys.getSchema(), table.getRowCount());
    table.getRows().exportRows(0, table.getRowCount(), distinctKeys);
    return distinctKeys;
  }

  private Columns createColumns(long mask) {
    return new Columns(
        new Schema(Arrays.stream(listFields(mask)).mapToObj(keyFields::get).toList()), 0);
  }

  private int[] listFields(long mask) {
    return IntStream.range(0, keyFields.size())
        .filter(field -> containsField(mask, field))
        .toArray();
  }

  private static boolean containsField(long mask, int fieldIndex) {
    return (mask & (1L << fieldIndex)) != 0;
  }
}
