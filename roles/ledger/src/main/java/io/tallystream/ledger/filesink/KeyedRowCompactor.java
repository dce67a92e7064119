package io.tallystream.ledger.filesink;

import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.ledger.filesink.LayerStack.Layers;
import io.tallystream.ledger.filesink.PartitionIndex.Version;
import io.tallystream.ledger.store.KeyRange;
import io.tallystream.ledger.store.RowMerger;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.SortedRun;
import io.tallystream.protocol.proto.StoredSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Merges a partition's keyed rows into sorted runs. Beside a state, they are final and seldom
 * repeat a key, so new rows are merged only with the small runs of their month. All runs are
 * rewritten only if that frees a quarter of the rows. See journal/sorted-final-rows.md.
 */
record KeyedRowCompactor(VersionReader reader, RunWriter writer) {
  /** New rows absorb a run of at most this many times their number. */
  private static final int SIZE_RATIO = 2;

  /** Returns the synced snapshot of {@code version}, which replaces {@code previous}. */
  StoredSnapshot.Builder mergeRows(Version version, StoredSnapshot previous, boolean rewritesAll)
      throws IOException {
    StoredSnapshot.Builder snapshot =
        writeRows(version, previous.getCheckedRowCount(), rewritesAll || version.state().isEmpty());
    writer.log().sync();
    return snapshot.setPartition(version.partition());
  }

  /** Returns {@code snapshot} with as many of its unsorted chunks in runs as one merge can hold. */
  StoredSnapshot sortChunks(StoredSnapshot snapshot) throws IOException {
    List<Layer> chunks = new ArrayList<>();
    long rowCount = 0;
    long byteCount = 0;
    for (RecordReference chunk : snapshot.getChunksList()) {
      rowCount += chunk.getRowCount();
      byteCount += chunk.getLength();
      if (!chunks.isEmpty() && !reader.fitsInMerge(rowCount, byteCount)) {
        break;
      }
      chunks.add(new Layer(0, chunk));
    }
    StoredSnapshot.Builder sorted =
        snapshot.toBuilder()
            .clearChunks()
            .addAllChunks(
                snapshot.getChunksList().subList(chunks.size(), snapshot.getChunksCount()));
    Version unsorted =
        new Version(snapshot.getPartition(), new Layers(chunks, List.of()), Layers.NONE);
    for (Map.Entry<Long, Columns> month :
        writer.groupByMonth(reader.mergeKeyedRows(unsorted, KeyRange.ALL)).entrySet()) {
      sorted.addRuns(writer.writeRun(month.getKey(), month.getValue()));
    }
    writer.log().sync();
    return sorted.build();
  }

  private StoredSnapshot.Builder writeRows(
      Version version, long checkedRowCount, boolean rewritesAll) throws IOException {
    Layers keyed = version.keyed();
    StoredSnapshot.Builder snapshot =
        StoredSnapshot.newBuilder().setCheckedRowCount(checkedRowCount);
    if (rewritesAll || keyed.countRows() >= 2 * checkedRowCount) {
      // The first range is a random sample of the keys.
      KeyRange range = reader.selectRange(version, 0);
      List<PackedRows> sample = reader.mergeKeyedRows(version, range);
      long mergedRowCount =
          Math.round(
              (double) sample.stream().mapToLong(PackedRows::rowCount).sum() / range.getFraction());
      // Rows that are merged without a state may be superseded by one later.
      snapshot.setCheckedRowCount(version.state().isEmpty() ? 0 : mergedRowCount);
      if (rewritesAll || 4 * mergedRowCount <= 3 * keyed.countRows()) {
        return snapshot.addAllRuns(writeRanges(version, sample, List.of()));
      }
    }
    Version added =
        new Version(version.partition(), new Layers(List.of(), keyed.deltas()), Layers.NONE);
    keyed.chunks().forEach(chunk -> snapshot.addChunks(chunk.rows));
    return snapshot.addAllRuns(
        writeRanges(
            added, reader.mergeKeyedRows(added, reader.selectRange(added, 0)), keyed.runs()));
  }

  /** Puts {@code firstRows}, and each later range of {@code version}, before {@code olderRuns}. */
  private List<SortedRun> writeRanges(
      Version version, List<PackedRows> firstRows, List<SortedRun> olderRuns) throws IOException {
    List<SortedRun> runs = new ArrayList<>(olderRuns);
    prependRows(firstRows, runs);
    KeyRange range = reader.selectRange(version, 0);
    while (range.getNextPosition() != 0) {
      range = reader.selectRange(version, range.getNextPosition());
      prependRows(reader.mergeKeyedRows(version, range), runs);
    }
    return runs;
  }

  /** {@code chunks} have distinct keys, so they can be sorted in groups that fit in a merge. */
  private void prependRows(List<PackedRows> chunks, List<SortedRun> runs) throws IOException {
    int start = 0;
    long rowCount = 0;
    long byteCount = 0;
    for (int end = 1; end <= chunks.size(); end++) {
      rowCount += chunks.get(end - 1).rowCount();
      byteCount += chunks.get(end - 1).bytes().length();
      if (end == chunks.size() || !reader.fitsInMerge(rowCount, byteCount)) {
        prependGroup(chunks.subList(start, end), runs);
        start = end;
        rowCount = 0;
        byteCount = 0;
      }
    }
  }

  private void prependGroup(List<PackedRows> chunks, List<SortedRun> runs) throws IOException {
    for (Map.Entry<Long, Columns> month : writer.groupByMonth(chunks).entrySet()) {
      Columns rows = absorbSmallRuns(month.getKey(), month.getValue(), runs);
      runs.add(0, writer.writeRun(month.getKey(), rows));
    }
  }

  /**
   * Removes the newest runs of {@code month} from {@code runs}, and merges them with {@code rows}.
   */
  private Columns absorbSmallRuns(long month, Columns rows, List<SortedRun> runs)
      throws IOException {
    RowMerger merger = new RowMerger(writer.schemas(), 0);
    KeyFilter everyKey = new KeyFilter(List.of(), rows);
    long rowCount = rows.getRowCount();
    long byteCount = rows.getStringByteCount();
    for (SortedRun run :
        runs.stream().filter(candidate -> candidate.getMonth() == month).toList()) {
      byteCount += run.getByteCount();
      if (run.getRowCount() > Math.max(RowMerger.MIN_CHUNK_ROW_COUNT, SIZE_RATIO * rowCount)
          || !reader.fitsInMerge(rowCount + run.getRowCount(), byteCount)) {
        break;
      }
      if (merger.isEmpty()) {
        merger.addOlderRows(rows, everyKey);
      }
      for (RecordReference block : RunReader.listBlocks(writer.log(), run)) {
        merger.addOlderRows(writer.log().readRows(block), everyKey);
      }
      rowCount = merger.getRowCount();
      runs.remove(run);
    }
    return writer.groupByMonth(merger.encodeChunks()).getOrDefault(month, rows);
  }
}
