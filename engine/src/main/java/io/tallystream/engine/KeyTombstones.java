package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.changelog.LookupTables;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.LookupChange;
import io.tallystream.table.RowHashTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the final keys that have left a partition, because a later predicate, or the same one
 * at an earlier time, need not match them.
 *
 * <p>The first keys are stored exactly. To bound memory, later keys share one tombstone if they
 * agree in the fields that the predicate read; it has the minimum and maximum of each other field.
 * Tombstones with the same exact fields are the rows of an internal lookup table, whose name ends
 * with the fields' {@link StateRow#getReadKeyMask mask}.
 */
final class KeyTombstones {
  private static final String TABLE_PREFIX = "\0final_keys:";
  private static final long ALL_FIELDS = -1;
  private static final int MAX_EXACT_KEY_COUNT = 4096;

  private final List<Field> keyFields;
  private final SortedMap<Long, Columns> addedKeysByMask = new TreeMap<>();

  KeyTombstones(List<Field> keyFields) {
    this.keyFields = keyFields;
  }

  static boolean isTombstoneTable(String tableName) {
    return tableName.startsWith(TABLE_PREFIX);
  }

  /** Adds a tombstone for a row of {@code rows}, which start with the key fields. */
  void addKey(LookupTables lookups, long readMask, Columns rows, int rowIndex) {
    long mask = countExactKeys(lookups) < MAX_EXACT_KEY_COUNT ? ALL_FIELDS : readMask;
    Columns keys =
        addedKeysByMask.computeIfAbsent(mask, unused -> new Columns(new Schema(keyFields), 0));
    int targetRow = keys.addRows(1);
    for (int field = 0; field < keyFields.size(); field++) {
      keys.copyCell(field, targetRow, rows, field, rowIndex);
    }
  }

  /** Returns the changes of {@code lookups} that store the keys added since the last call. */
  List<LookupChange> takeChanges(LookupTables lookups) {
    List<LookupChange> changes = new ArrayList<>();
    addedKeysByMask.forEach(
        (mask, keys) -> {
          Columns tombstones = createTombstones(mask, keys, findTable(lookups, mask));
          changes.add(
              LookupChange.newBuilder()
                  .setTableName(TABLE_PREFIX + mask)
                  .setLayout(
                      TableLayouts.describeSchema(tombstones.getSchema(), listFields(mask).length))
                  .setFirst(true)
                  .setLast(true)
                  .setMerge(true)
                  .addRows(RowCodec.encodeRows(tombstones))
                  .build());
        });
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

  private int countExactKeys(LookupTables lookups) {
    RowHashTable stored = findTable(lookups, ALL_FIELDS);
    Columns added = addedKeysByMask.get(ALL_FIELDS);
    return (stored == null ? 0 : stored.getRowCount()) + (added == null ? 0 : added.getRowCount());
  }

  private static @Nullable RowHashTable findTable(LookupTables lookups, long mask) {
    LookupTables.Lookup lookup = lookups.getTables().get(TABLE_PREFIX + mask);
    return lookup == null ? null : lookup.current();
  }

  private void findKeysInTable(long mask, RowHashTable table, Columns keys, IntConsumer consumer) {
    int[] matches = new int[keys.getRowCount()];
    table.findRows(projectKeys(mask, keys), matches);
    int[] rangeFields = listFields(~mask);
    Columns tombstone = new Columns(table.getSchema(), 1);
    for (int index = 0; index < keys.getRowCount(); index++) {
      if (matches[index] != RowHashTable.ABSENT) {
        tombstone.clear();
        table.getRows().exportRows(matches[index], 1, tombstone);
        if (!extendRanges(tombstone, 0, rangeFields, keys, index)) {
          consumer.accept(index);
        }
      }
    }
  }

  /** Returns the tombstones that cover {@code keys}, and all that they cover in {@code stored}. */
  private Columns createTombstones(long mask, Columns keys, @Nullable RowHashTable stored) {
    int[] exactFields = listFields(mask);
    int[] rangeFields = listFields(~mask);
    int[] sourceFields =
        IntStream.concat(
                Arrays.stream(exactFields),
                Arrays.stream(rangeFields).flatMap(field -> IntStream.of(field, field)))
            .toArray();
    Columns projected = projectKeys(mask, keys);
    int[] groups = new int[keys.getRowCount()];
    new RowHashTable(projected.getSchema(), exactFields.length).findOrAddRows(projected, groups);
    int[] storedRows = new int[keys.getRowCount()];
    if (stored != null) {
      stored.findRows(projected, storedRows);
    }
    Columns tombstones = createColumns(sourceFields);
    Map<Integer, Integer> rowsByGroup = new HashMap<>();
    for (int index = 0; index < keys.getRowCount(); index++) {
      int row = rowsByGroup.computeIfAbsent(groups[index], unused -> tombstones.getRowCount());
      if (row == tombstones.getRowCount()) {
        if (stored != null && storedRows[index] != RowHashTable.ABSENT) {
          stored.getRows().exportRows(storedRows[index], 1, tombstones);
        } else {
          tombstones.addRows(1);
          for (int field = 0; field < sourceFields.length; field++) {
            tombstones.copyCell(field, row, keys, sourceFields[field], index);
          }
        }
      }
      extendRanges(tombstones, row, rangeFields, keys, index);
    }
    return tombstones;
  }

  /** Makes the ranges of a tombstone include a key, and returns whether any of them changed. */
  private boolean extendRanges(
      Columns tombstones, int row, int[] rangeFields, Columns keys, int keyRow) {
    boolean changed = false;
    int minField = keyFields.size() - rangeFields.length;
    for (int field : rangeFields) {
      int maxField = minField + 1;
      if (CellOrder.compareCells(keys, field, keyRow, tombstones, minField, row) < 0) {
        tombstones.copyCell(minField, row, keys, field, keyRow);
        changed = true;
      } else if (CellOrder.compareCells(keys, field, keyRow, tombstones, maxField, row) > 0) {
        tombstones.copyCell(maxField, row, keys, field, keyRow);
        changed = true;
      }
      minField += 2;
    }
    return changed;
  }

  private Columns projectKeys(long mask, Columns keys) {
    int[] fields = listFields(mask);
    Columns projected = createColumns(fields);
    RowBatch.appendProjection(keys, fields, projected);
    return projected;
  }

  /** Names the columns by index, because {@code sourceFields} can repeat a key field. */
  private Columns createColumns(int[] sourceFields) {
    List<Field> fields = new ArrayList<>();
    for (int field : sourceFields) {
      String name = "field_" + fields.size();
      fields.add(
          keyFields.get(field).type() == FieldType.STRING
              ? Field.ofString(name)
              : Field.ofInteger(name));
    }
    return new Columns(new Schema(fields), 0);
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
