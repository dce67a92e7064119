package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.changelog.LookupTables;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.LookupChange;
import io.tallystream.protocol.proto.TableLayout;
import io.tallystream.table.RowHashTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * Remembers the final keys that exceed the limit of {@link KeyTombstones}. One row per job version
 * has its number and the boundaries of its {@link KeyRanges}. Keys whose ranges would include an
 * open key, as a sample shows, are listed in a second table instead.
 *
 * <p>A later version can reopen any key, so the ranges of earlier ones always apply. Those of the
 * current version apply only while its predicate no longer matches a boundary key; until then the
 * predicate itself rejects the final keys.
 */
final class FinalKeyRanges {
  private static final String TABLE_NAME = "\0final_key_ranges";
  private static final String LIST_TABLE_NAME = "\0final_key_list";

  private final LookupTables lookups;
  private final long jobVersionNumber;
  private final Predicate<Columns> isFinal;

  /** {@code isFinal} tests one key with the predicate of {@code jobVersionNumber}. */
  FinalKeyRanges(LookupTables lookups, long jobVersionNumber, Predicate<Columns> isFinal) {
    this.lookups = lookups;
    this.jobVersionNumber = jobVersionNumber;
    this.isFinal = isFinal;
  }

  static boolean ownsTable(String tableName) {
    return tableName.equals(TABLE_NAME) || tableName.equals(LIST_TABLE_NAME);
  }

  /** Returns the changes that add {@code keys}, which must not be empty. */
  List<LookupChange> createChanges(Columns keys) {
    Optional<LookupChange> extension = tryExtendRanges(keys);
    if (extension.isPresent()) {
      return List.of(extension.get());
    }
    List<LookupChange> changes = new ArrayList<>();
    LookupTables.Lookup list = lookups.getTables().get(LIST_TABLE_NAME);
    // One attempt per doubling keeps the cost per key constant.
    if (list != null
        && Integer.highestOneBit(list.current().getRowCount() + keys.getRowCount())
            > list.current().getRowCount()) {
      changes.addAll(compactList(list.current(), keys.getSchema()));
    }
    changes.add(createListMerge(keys));
    return changes;
  }

  /** Passes the indexes of the covered {@code keys} to {@code consumer}. */
  void findCoveredKeys(Columns keys, IntConsumer consumer) {
    LookupTables.Lookup list = lookups.getTables().get(LIST_TABLE_NAME);
    if (list != null) {
      int[] matches = new int[keys.getRowCount()];
      list.current().findRows(keys, matches);
      IntStream.range(0, matches.length)
          .filter(row -> matches[row] != RowHashTable.ABSENT)
          .forEach(consumer);
    }
    readRanges(keys.getSchema())
        .forEach(
            (versionNumber, ranges) -> {
              if (versionNumber != jobVersionNumber || !areAllFinal(ranges.boundaries())) {
                IntStream.range(0, keys.getRowCount())
                    .filter(row -> ranges.containsKey(keys, row))
                    .forEach(consumer);
              }
            });
  }

  /** Moves the older half of {@code list} to the ranges, if the keys between are final by now. */
  private List<LookupChange> compactList(RowHashTable list, Schema keySchema) {
    Columns keys = new Columns(keySchema, list.getRowCount());
    list.getRows().exportRows(0, list.getRowCount(), keys);
    Columns movedKeys = new Columns(keySchema, 0);
    Columns retainedKeys = new Columns(keySchema, 0);
    for (int row = 0; row < keys.getRowCount(); row++) {
      boolean isMoved = row < keys.getRowCount() / 2 && isFinalKey(keys, row);
      (isMoved ? movedKeys : retainedKeys).appendRow(keys, row);
    }
    if (movedKeys.getRowCount() == 0) {
      return List.of();
    }
    return tryExtendRanges(movedKeys)
        .map(
            extension ->
                List.of(
                    extension, createListMerge(retainedKeys).toBuilder().setMerge(false).build()))
        .orElse(List.of());
  }

  /** Returns nothing if the version's ranges would include an open key with {@code addedKeys}. */
  private Optional<LookupChange> tryExtendRanges(Columns addedKeys) {
    KeyRanges stored = readRanges(addedKeys.getSchema()).get(jobVersionNumber);
    Columns keys = stored == null ? new Columns(addedKeys.getSchema(), 0) : stored.boundaries();
    IntStream.range(0, addedKeys.getRowCount()).forEach(row -> keys.appendRow(addedKeys, row));
    KeyRanges ranges = KeyRanges.computeRanges(keys);
    return areAllFinal(ranges.createSample(keys))
        ? Optional.of(createRangesMerge(ranges.boundaries()))
        : Optional.empty();
  }

  private boolean areAllFinal(Columns keys) {
    return IntStream.range(0, keys.getRowCount()).allMatch(row -> isFinalKey(keys, row));
  }

  private boolean isFinalKey(Columns keys, int row) {
    Columns key = new Columns(keys.getSchema(), 1);
    key.appendRow(keys, row);
    return isFinal.test(key);
  }

  private static LookupChange createListMerge(Columns keys) {
    return KeyTombstones.createMerge(LIST_TABLE_NAME, keys, keys.getSchema().getFieldCount());
  }

  private LookupChange createRangesMerge(Columns boundaries) {
    int fieldCount = boundaries.getSchema().getFieldCount();
    TableLayout.Builder layout =
        TableLayout.newBuilder().setKeyFieldCount(1).addStringFields(false);
    for (int boundary = 0; boundary < 2 * fieldCount; boundary++) {
      boundaries
          .getSchema()
          .fields()
          .forEach(field -> layout.addStringFields(field.type() == FieldType.STRING));
    }
    Columns summary = new Columns(TableLayouts.createSchema(layout.build()), 1);
    summary.setLong(0, summary.addRows(1), jobVersionNumber);
    for (int cell = 0; cell < 2 * fieldCount * fieldCount; cell++) {
      summary.copyCell(1 + cell, 0, boundaries, cell % fieldCount, cell / fieldCount);
    }
    return KeyTombstones.createMerge(TABLE_NAME, summary, 1);
  }

  /** Returns copies of the stored ranges, by the number of their job version. */
  private Map<Long, KeyRanges> readRanges(Schema keySchema) {
    LookupTables.Lookup lookup = lookups.getTables().get(TABLE_NAME);
    if (lookup == null) {
      return Map.of();
    }
    int fieldCount = keySchema.getFieldCount();
    Columns summaries = KeyTombstones.exportTable(lookup.current());
    Map<Long, KeyRanges> rangesByVersion = new TreeMap<>();
    for (int row = 0; row < summaries.getRowCount(); row++) {
      Columns boundaries = new Columns(keySchema, 2 * fieldCount);
      boundaries.addRows(2 * fieldCount);
      for (int cell = 0; cell < 2 * fieldCount * fieldCount; cell++) {
        boundaries.copyCell(cell % fieldCount, cell / fieldCount, summaries, 1 + cell, row);
      }
      rangesByVersion.put(summaries.getLong(0, row), new KeyRanges(boundaries));
    }
    return rangesByVersion;
  }
}
