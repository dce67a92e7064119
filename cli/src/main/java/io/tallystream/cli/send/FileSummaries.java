package io.tallystream.cli.send;

import com.google.protobuf.ByteString;
import io.tallystream.formats.RecordReader;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.FileEntry;
import io.tallystream.protocol.proto.FileSummary;
import io.tallystream.protocol.proto.SourceUpdate;
import io.tallystream.protocol.sources.FileKeys;
import io.tallystream.protocol.sources.SourceCommands;
import io.tallystream.protocol.sources.SourceStore;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;

/**
 * One read of the summaries of all registered files, by which every excerpt of one is detected. The
 * {@link RowFilter}s share one size limit. With less of its filter, a summary excludes fewer new
 * files.
 */
final class FileSummaries {
  static final int MAX_TOTAL_FILTER_BYTES = 8 << 20;

  /** The greatest probability with which {@link #isProbableExcerpt} is true for a new file. */
  private static final double MAX_REFUSAL_RATE = 1e-4;

  private static final int MAX_COUNTED_ROWS = 1 << 16;

  /** The filter of one file, and its shards if it has any. */
  private record FileFilters(RowFilter filter, List<RowFilter> shards) {
    boolean mayContainHash(long hash) {
      return filter.mayContainHash(hash)
          && (shards.isEmpty() || FilterShards.selectShard(shards, hash).mayContainHash(hash));
    }

    double computeFalsePositiveRate() {
      return shards.stream()
          .mapToDouble(RowFilter::computeFalsePositiveRate)
          .average()
          .orElseGet(filter::computeFalsePositiveRate);
    }
  }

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
    return findMinFalsePositiveRate(startIndex, listCandidates(startIndex)).isPresent();
  }

  /** Returns whether another file has all rows, by filters that a new file is unlikely to match. */
  boolean isProbableExcerpt() throws IOException {
    List<StoredSummary> candidates = listCandidates(0);
    OptionalDouble rate = findMinFalsePositiveRate(0, candidates);
    if (rate.isEmpty()) {
      return false;
    }
    LongSet hashes = new LongOpenHashSet();
    rows.visitCells(
        0,
        cells -> {
          hashes.add(RowSummary.hashCells(cells));
          return hashes.size() < MAX_COUNTED_ROWS;
        });
    return candidates.size() * Math.pow(rate.getAsDouble(), hashes.size()) < MAX_REFUSAL_RATE;
  }

  /**
   * Returns the other files of whose sampled rows those from {@code startIndex} on include a
   * quarter, and at least two. Unlike a filter, a sample matches no row that its file lacks.
   */
  List<FileEntry> listCopiedFiles(long startIndex) throws IOException {
    LongSet absentHashes = collectSampledHashes();
    rows.visitCells(
        startIndex,
        cells -> {
          absentHashes.remove(RowSummary.hashCells(cells));
          return !absentHashes.isEmpty();
        });
    List<String> entryKeys =
        listMatchingSummaries(absentHashes, 2).stream()
            .map(stored -> FileKeys.formatEntryKey(FileKeys.parseSourceHash(stored.key())))
            .toList();
    return entryKeys.stream().map(registry::readValue).map(FileKeys::parseEntry).toList();
  }

  /**
   * Returns whether the records with a complete id include a quarter of the sampled rows of another
   * file, once they lose the id fields that the rows of that file lack. At least {@code
   * minMatchCount} records must match the samples of such files.
   */
  boolean hasRowsWithAddedIds(int minMatchCount) throws IOException {
    int idFieldCount = RecordReader.ID_FIELDS.size();
    LongSet sampledHashes = collectSampledHashes();
    if (sampledHashes.isEmpty()) {
      return false;
    }
    Long2LongOpenHashMap recordCountsByHash = new Long2LongOpenHashMap();
    rows.visitIdentifiedCells(
        cells -> {
          long[] maskedCells = cells.clone();
          for (int absentMask = 1; absentMask < 1 << idFieldCount; absentMask++) {
            for (int idIndex = 0; idIndex < idFieldCount; idIndex++) {
              int field = cells.length - idFieldCount + idIndex;
              maskedCells[field] =
                  (absentMask & (1 << idIndex)) == 0 ? cells[field] : RecordReader.NO_ID;
            }
            long hash = RowSummary.hashCells(maskedCells);
            if (sampledHashes.contains(hash)) {
              recordCountsByHash.addTo(hash, 1);
            }
          }
          return true;
        });
    LongSet absentHashes = new LongOpenHashSet(sampledHashes);
    absentHashes.removeAll(recordCountsByHash.keySet());
    return listMatchingSummaries(absentHashes, 1).stream()
            .flatMap(stored -> stored.summary().getLeastHashesList().stream())
            .distinct()
            .mapToLong(hash -> recordCountsByHash.get(hash.longValue()))
            .sum()
        >= minMatchCount;
  }

  /** Returns the part of {@link #MAX_TOTAL_FILTER_BYTES} that is left for {@link FilterShards}. */
  long computeFreeBytes() {
    return MAX_TOTAL_FILTER_BYTES - SourceCommands.MAX_VALUE_BYTES - sumFilterBytes();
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
    long excessBytes = sumFilterBytes() - MAX_TOTAL_FILTER_BYTES;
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

  private List<StoredSummary> listCandidates(long startIndex) throws IOException {
    FileSummary excerpt = RowSummary.summarizeRows(rows, startIndex, hash -> {});
    return summaries.stream()
        .filter(stored -> RowSummary.mayContainRows(stored.summary(), excerpt))
        .toList();
  }

  /**
   * Returns the least false positive rate per row of the {@code candidates} whose filters match all
   * rows from {@code startIndex} on. An evicted filter matches every row.
   */
  private OptionalDouble findMinFalsePositiveRate(long startIndex, List<StoredSummary> candidates)
      throws IOException {
    Map<String, ByteString> valuesByKey =
        registry.readValues(
            candidates.stream().map(stored -> FileKeys.formatFilterKey(stored.key())).toList());
    Set<String> shardSetKeys =
        candidates.isEmpty() ? Set.of() : registry.listValues(FileKeys.SHARD_SET_PREFIX).keySet();
    List<FileFilters> matches = new ArrayList<>();
    valuesByKey.forEach(
        (key, value) -> {
          long sourceHash = FileKeys.parseSourceHash(key);
          matches.add(
              new FileFilters(
                  new RowFilter(value),
                  shardSetKeys.contains(FileKeys.formatShardSetKey(sourceHash))
                      ? new FilterShards(registry).readShards(sourceHash)
                      : List.of()));
        });
    rows.visitCells(
        startIndex,
        cells -> {
          long hash = RowSummary.hashCells(cells);
          matches.removeIf(filters -> !filters.mayContainHash(hash));
          return !matches.isEmpty();
        });
    return matches.isEmpty() && valuesByKey.size() < candidates.size()
        ? OptionalDouble.of(1)
        : matches.stream().mapToDouble(FileFilters::computeFalsePositiveRate).min();
  }

  private LongSet collectSampledHashes() {
    LongSet hashes = new LongOpenHashSet();
    summaries.forEach(stored -> hashes.addAll(stored.summary().getLeastHashesList()));
    return hashes;
  }

  private List<StoredSummary> listMatchingSummaries(LongSet absentHashes, int minMatchCount) {
    return summaries.stream()
        .filter(
            stored -> {
              List<Long> hashes = stored.summary().getLeastHashesList();
              return hashes.stream()
                      .filter(hash -> !absentHashes.contains(hash.longValue()))
                      .count()
                  >= Math.max(minMatchCount, hashes.size() / 4);
            })
        .toList();
  }

  private long sumFilterBytes() {
    return summaries.stream().mapToLong(stored -> stored.summary().getFilterBytes()).sum();
  }

  private long getNextOrdinal() {
    return summaries.isEmpty() ? 0 : summaries.get(summaries.size() - 1).summary().getOrdinal() + 1;
  }
}
