package io.tallystream.cluster.recovery;

import io.tallystream.api.data.Columns;
import io.tallystream.protocol.proto.BlockInterval;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** Orders the blocks with a conflict after the blocks that have its original. */
final class ConflictBlocks {
  /** Bounds the heap of an export, and the resolution's log entry to a few MB. */
  private static final int MAX_EXCLUDED_ROW_COUNT = 50_000;

  /**
   * A stored block.
   *
   * @param reusedIds those of {@code ids} whose unpublished original does not precede them in it
   * @param hasRejectedConflict whether an abandoned batch rejected one of those records
   */
  record Entry(
      BlockInterval location,
      RecordIdSet ids,
      RecordIdSet reusedIds,
      Columns excluded,
      boolean hasRejectedConflict) {}

  private final RecordIdSet originalIds = new RecordIdSet();
  private List<Entry> remainingEntries = new ArrayList<>();
  private int excludedRowCount;

  /** Adds the ids of a block without a conflict. */
  void addOriginals(RecordIdSet ids) {
    originalIds.addRuns(ids.listRuns());
  }

  /** Returns false if {@code entry} would exceed the limit. */
  boolean addEntry(Entry entry) {
    if (excludedRowCount + entry.excluded.getRowCount() > MAX_EXCLUDED_ROW_COUNT) {
      return false;
    }
    excludedRowCount += entry.excluded.getRowCount();
    return remainingEntries.add(entry);
  }

  /** Removes the entries whose originals can all precede them, and returns them in that order. */
  List<Entry> removeOrderedEntries() {
    List<Entry> ordered = new ArrayList<>();
    while (true) {
      Map<Boolean, List<Entry>> entriesByReadiness =
          remainingEntries.stream()
              .collect(Collectors.groupingBy(entry -> originalIds.containsIds(entry.reusedIds)));
      List<Entry> ready = entriesByReadiness.get(true);
      if (ready == null) {
        return ordered;
      }
      ready.forEach(entry -> addOriginals(entry.ids));
      ordered.addAll(ready);
      remainingEntries = entriesByReadiness.getOrDefault(false, new ArrayList<>());
    }
  }

  List<Entry> getRemainingEntries() {
    return remainingEntries;
  }
}
