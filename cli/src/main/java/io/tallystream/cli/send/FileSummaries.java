package io.tallystream.cli.send;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.FileSummary;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.SourceStore;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * One read of the summaries of all registered files, by which every excerpt of one is detected. The
 * {@link RowFilter}s share one size limit. With less of its filter, a summary excludes fewer new
 * files.
 */
final class FileSummaries {
  static final int MAX_TOTAL_FILTER_BYTES = 8 << 20;

  private record StoredSummary(String key, ByteString value, FileSummary summary) {}

  private final SourceStore registry;
  private final FileRows rows;
  private final String ownKey;

  /** Those of the other files, oldest first. */
  private final List<StoredSummary> summaries = new ArrayList<>();

  FileSummaries(SourceStore registry, FileRows rows, long sourceHash) {
    this.registry = registry;
    this.rows = rows;
    ownKey = FileKeys.formatSummaryKey(sourceHash);
    registry
        .listValues(FileKeys.SUMMARY_PREFIX)
        .forEach(
            (key, value) ->
                summaries.add(
                    new StoredSummary(
                        key,
                        value,
                        ByteStrings.parseMessage(
                            FileSummary.parser(), ByteStrings.toSlice(value)))));
    summaries.removeIf(stored -> stored.key().equals(ownKey));
    summaries.sort(Comparator.comparingLong(stored -> stored.summary().getOrdinal()));
  }

  /** Returns false only if no other file has all rows from {@code startIndex} on. */
  boolean mayBeExcerpt(long startIndex) throws IOException {
    FileSummary excerpt = RowSummary.summarizeRows(rows, startIndex, hash -> {});
    List<String> filterKeys =
        summaries.stream()
            .filter(stored -> RowSummary.mayContainRows(stored.summary(), excerpt))
            .map(stored -> FileKeys.formatFilterKey(stored.key()))
            .toList();
    List<RowFilter> filters = new ArrayList<>();
    registry.readValues(filterKeys).values().forEach(value -> filters.add(new RowFilter(value)));
    if (filters.size() < filterKeys.size()) {
      return true;
    }
    rows.visitCells(
        startIndex,
        cells -> {
          long hash = RowSummary.hashCells(cells);
          filters.removeIf(filter -> !filter.mayContainHash(hash));
          return !filters.isEmpty();
        });
    return !filters.isEmpty();
  }

  /**
   * Returns whether the rows from {@code startIndex} on include most sampled rows of another file,
   * and at least two. Unlike a filter, a sample matches no row that its file lacks.
   */
  boolean hasMostRowsOfOtherFile(long startIndex) throws IOException {
    LongSet absentHashes = new LongOpenHashSet();
    summaries.forEach(stored -> absentHashes.addAll(stored.summary().getLeastHashesList()));
    rows.visitCells(
        startIndex,
        cells -> {
          absentHashes.remove(RowSummary.hashCells(cells));
          return !absentHashes.isEmpty();
        });
    return summaries.stream()
        .map(stored -> stored.summary().getLeastHashesList())
        .anyMatch(
            hashes ->
                hashes.stream().filter(hash -> !absentHashes.contains(hash.longValue())).count()
                    > Math.max(1, hashes.size() / 2));
  }

  /** Adds the file's own summary and filter to {@code update}. */
  void addSummary(SourceUpdate.Builder update) throws IOException {
    RowFilter filter = new RowFilter(rows.getRowCount());
    FileSummary.Builder summary = RowSummary.summarizeRows(rows, 0, filter::addHash).toBuilder();
    ByteString encodedFilter = filter.encodeFilter();
    summary.setFilterBytes(encodedFilter.size()).setOrdinal(getNextOrdinal());
    String filterKey = FileKeys.formatFilterKey(ownKey);
    update
        .addChanges(
            SourceCommands.createChange(
                ownKey, registry.readValue(ownKey), summary.build().toByteString()))
        .addChanges(
            SourceCommands.createChange(filterKey, registry.readValue(filterKey), encodedFilter));
  }

  /**
   * Returns the update that halves the filters with the greatest product of size and age, if they
   * exceed the limit.
   */
  Optional<SourceUpdate> planEviction() {
    long excessBytes =
        summaries.stream().mapToLong(stored -> stored.summary().getFilterBytes()).sum()
            - MAX_TOTAL_FILTER_BYTES;
    List<StoredSummary> evicted = new ArrayList<>();
    long nextOrdinal = getNextOrdinal();
    Comparator<StoredSummary> order =
        Comparator.comparingLong(
            stored ->
                stored.summary().getFilterBytes() * (nextOrdinal - stored.summary().getOrdinal()));
    for (StoredSummary stored : summaries.stream().sorted(order.reversed()).toList()) {
      if (excessBytes > 0 && stored.summary().getFilterBytes() > 0) {
        evicted.add(stored);
        excessBytes -= stored.summary().getFilterBytes() / 2;
      }
    }
    Map<String, ByteString> filtersByKey =
        registry.readValues(
            evicted.stream().map(stored -> FileKeys.formatFilterKey(stored.key())).toList());
    SourceUpdate.Builder update = SourceUpdate.newBuilder();
    long updateBytes = 0;
    for (StoredSummary stored : evicted) {
      String filterKey = FileKeys.formatFilterKey(stored.key());
      ByteString filter = filtersByKey.getOrDefault(filterKey, ByteString.EMPTY);
      ByteString half = filter.isEmpty() ? filter : new RowFilter(filter).encodeHalf();
      List<SourceUpdate.Change> changes =
          List.of(
              SourceCommands.createChange(
                  stored.key(),
                  stored.value(),
                  stored.summary().toBuilder().setFilterBytes(half.size()).build().toByteString()),
              SourceCommands.createChange(filterKey, filter, half));
      updateBytes += changes.stream().mapToLong(SourceUpdate.Change::getSerializedSize).sum();
      if (updateBytes > SourceCommands.MAX_UPDATE_BYTES / 2) {
        break;
      }
      update.addAllChanges(changes);
    }
    return evicted.isEmpty() ? Optional.empty() : Optional.of(update.build());
  }

  private long getNextOrdinal() {
    return summaries.isEmpty() ? 0 : summaries.get(summaries.size() - 1).summary().getOrdinal() + 1;
  }
}
