package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.changelog.LookupTables;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.LookupChange;
import io.tallystream.table.RowHashTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Remembers the final keys that have left a partition, because a later predicate, or the same one
 * at an earlier time, need not match them. Only {@link SealedKeys} and a replay of plan version 3
 * add tombstones, but every later batch rejects the keys that they cover.
 *
 * <p>The first keys are stored exactly. To bound memory, later keys share one tombstone if they
 * agree in the fields that the predicate read; it has the minimum and maximum of each other field.
 * Tombstones with the same exact fields are the rows of an internal lookup table, whose name ends
 * with the fields' {@link StateRow#getReadKeyMask mask}. A tombstone covers only keys that the
 * predicate matched when it was written. Past {@link #MAX_BYTES}, the oldest of these are evicted.
 */
final class KeyTombstones {
  private static final String TABLE_PREFIX = "\0final_keys:";
  private static final long ALL_FIELDS = -1;
  private static final int MAX_EXACT_BYTES = 16 << 10;
  private static final int MAX_BYTES = 128 << 10;

  private final List<Field> keyFields;
  private final SortedMap<Long, Columns> addedKeysByMask = new TreeMap<>();

  /** The size of the exact keys and of the tombstones that the current batch adds for one mask. */
  private long usedBytes;

  KeyTombstones(List<Field> keyFields) {
    this.keyFields = keyFields;
  }

  static boolean isTombstoneTable(String tableName) {
    return tableName.startsWith(TABLE_PREFIX);
  }

  /** Adds a tombstone for a row of {@code rows}, which start with the key fields. */
  void addKey(long mask, Columns rows, int rowIndex) {
    Columns keys =
        addedKeysByMask.computeIfAbsent(mask, unused -> new Columns(new Schema(keyFields), 0));
    int targetRow = keys.addRows(1);
    for (int field = 0; field < keyFields.size(); field++) {
      keys.copyCell(field, targetRow, rows, field, rowIndex);
    }
  }

  /** Returns the change that stores each of {@code keys} exactly, without a limit on memory. */
  LookupChange createExactChange(Columns keys) {
    return createMerge(TABLE_PREFIX + ALL_FIELDS, projectKeys(ALL_FIELDS, keys), keyFields.size());
  }

  /** Returns the changes of {@code lookups} that store the keys added since the last call. */
  List<LookupChange> takeChanges(LookupTables lookups) {
    if (addedKeysByMask.isEmpty()) {
      return List.of();
    }
    RowHashTable exactKeys = findTable(lookups, ALL_FIELDS);
    usedBytes = exactKeys == null ? 0 : countBytes(exportTable(exactKeys));
    List<LookupChange> changes = new ArrayList<>();
    addedKeysByMask.forEach(
        (mask, keys) -> {
          Columns inexactKeys = new Columns(keys.getSchema(), 0);
          addChange(
              changes,
              ALL_FIELDS,
              createTombstones(
                  lookups,
                  ALL_FIELDS,
                  keys,
                  MAX_EXACT_BYTES,
                  index -> inexactKeys.appendRow(keys, index)));
          long exactBytes = usedBytes;
          addChange(
              changes, mask, createTombstones(lookups, mask, inexactKeys, MAX_BYTES, unused -> {}));
          // Each mask has its own budget; createEvictions then reduces only the largest tables.
          usedBytes = exactBytes;
        });
    addedKeysByMask.clear();
    return changes;
  }

  /**
   * Returns the changes that reduce the tombstones to {@link #MAX_BYTES}, by halving the largest
   * tables. The latest rows stay, because a lower threshold or an earlier time reopens those first.
   */
  static List<LookupChange> createEvictions(LookupTables lookups) {
    SortedMap<String, Columns> rowsByTableName = new TreeMap<>();
    lookups
        .getTables()
        .forEach(
            (name, lookup) -> {
              if (isTombstoneTable(name) && !name.equals(TABLE_PREFIX + ALL_FIELDS)) {
                rowsByTableName.put(name, exportTable(lookup.current()));
              }
            });
    SortedMap<String, LookupChange> changesByTableName = new TreeMap<>();
    while (rowsByTableName.values().stream().mapToLong(KeyTombstones::countBytes).sum()
        > MAX_BYTES - MAX_EXACT_BYTES) {
      Map.Entry<String, Columns> largest =
          Collections.max(
              rowsByTableName.entrySet(),
              Comparator.comparingLong(entry -> countBytes(entry.getValue())));
      Columns rows = largest.getValue();
      Columns latestRows = new Columns(rows.getSchema(), 0);
      IntStream.range((rows.getRowCount() + 1) / 2, rows.getRowCount())
          .forEach(row -> latestRows.appendRow(rows, row));
      largest.setValue(latestRows);
      String name = largest.getKey();
      int keyFieldCount =
          Objects.requireNonNull(lookups.getTables().get(name)).current().getKeyFieldCount();
      changesByTableName.put(
          name, createMerge(name, latestRows, keyFieldCount).toBuilder().setMerge(false).build());
    }
    return List.copyOf(changesByTableName.values());
  }

  static LookupChange createMerge(String tableName, Columns rows, int keyFieldCount) {
    return LookupChange.newBuilder()
        .setTableName(tableName)
        .setLayout(TableLayouts.describeSchema(rows.getSchema(), keyFieldCount))
        .setFirst(true)
        .setLast(true)
        .setMerge(true)
        .addRows(LookupRows.encodeRows(rows, keyFieldCount))
        .build();
  }

  private static Columns exportTable(RowHashTable table) {
    Columns rows = new Columns(table.getSchema(), table.getRowCount());
    table.getRows().exportRows(0, table.getRowCount(), rows);
    return rows;
  }

  /** Passes the index of each row of {@code keys} that a tombstone covers to {@code consumer}. */
  void findCoveredKeys(LookupTables lookups, Columns keys, IntConsumer consumer) {
    lookups
        .getTables()
        .forEach(
            (name, lookup) -> {
              if (name.startsWith(TABLE_PREFIX)) {
                long mask = Long.parseLong(name.substring(TABLE_PREFIX.length()));
                findKeysInTable(mask, lookup.current(), keys, consumer);
              }
            });
  }

  private void addChange(List<LookupChange> changes, long mask, Columns tombstones) {
    if (tombstones.getRowCount() > 0) {
      changes.add(createMerge(TABLE_PREFIX + mask, tombstones, listFields(mask).length));
    }
  }

  private static long countBytes(Columns rows) {
    return IntStream.range(0, rows.getRowCount()).mapToLong(row -> countBytes(rows, row)).sum();
  }

  /** Depends only on the row's values, so that every replay reaches a limit at the same key. */
  private static long countBytes(Columns rows, int row) {
    long byteCount = 0;
    for (int field = 0; field < rows.getSchema().getFieldCount(); field++) {
      boolean isString = rows.getSchema().getField(field).type() == FieldType.STRING;
      byteCount += Long.BYTES + (isString ? rows.getUtf8(field, row).length() : 0);
    }
    return byteCount;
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

  /**
   * Returns the new and extended tombstones. The index of each key that exceeds {@code maxBytes}
   * goes to {@code onExcessKey}.
   */
  private Columns createTombstones(
      LookupTables lookups, long mask, Columns keys, int maxBytes, IntConsumer onExcessKey) {
    RowHashTable stored = findTable(lookups, mask);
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
      int row = rowsByGroup.getOrDefault(groups[index], tombstones.getRowCount());
      if (row == tombstones.getRowCount()) {
        if (stored != null && storedRows[index] != RowHashTable.ABSENT) {
          stored.getRows().exportRows(storedRows[index], 1, tombstones);
        } else if (usedBytes >= maxBytes) {
          onExcessKey.accept(index);
          continue;
        } else {
          tombstones.addRows(1);
          for (int field = 0; field < sourceFields.length; field++) {
            tombstones.copyCell(field, row, keys, sourceFields[field], index);
          }
          usedBytes += countBytes(tombstones, row);
        }
        rowsByGroup.put(groups[index], row);
      }
      extendRanges(tombstones, row, rangeFields, keys, index);
    }
    return tombstones;
  }

  /**
   * Makes the ranges in a row's last fields include a key, and returns whether any of them changed.
   */
  private static boolean extendRanges(
      Columns tombstones, int row, int[] rangeFields, Columns keys, int keyRow) {
    boolean changed = false;
    int minField = tombstones.getSchema().getFieldCount() - 2 * rangeFields.length;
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
