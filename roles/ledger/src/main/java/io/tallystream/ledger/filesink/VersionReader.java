package io.tallystream.ledger.filesink;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.ledger.filesink.LayerStack.Layers;
import io.tallystream.ledger.store.KeyRange;
import io.tallystream.ledger.store.RowMerger;
import io.tallystream.ledger.store.StateSink.TotalsPage;
import io.tallystream.protocol.changelog.StateContent;
import io.tallystream.protocol.changelog.StateReplica;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.table.RowStore;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;

/**
 * Reads one version of a partition. A key's total is its row in the state if that has an output,
 * and otherwise its latest keyed row. Damage throws {@link CorruptDataException}. Thread-safe.
 */
final class VersionReader {
  private static final int MAX_FIRST_MERGE_KEY_ESTIMATE = 100_000;
  private static final int CHUNK_ROW_COUNT = 2048;

  /** Below this share of an image, changes are cheaper to send as they are than to merge. */
  private static final int UNMERGED_DELTA_DIVISOR = 4;

  /** A merged key's share of the hash table, beside its fields. */
  private static final int KEY_OVERHEAD_BYTES = 24;

  private interface StateDecoder<T> {
    T decodeState() throws IOException;
  }

  private final JobSchemas schemas;
  private final SinkFiles files;
  private final long maxMergeBytes;
  private final KeyFilter everyKey;
  private final Metrics.Metric invalidChangelogs;

  VersionReader(JobSchemas schemas, SinkFiles files, Metrics metrics, long maxMergeBytes) {
    this.maxMergeBytes = maxMergeBytes;
    invalidChangelogs =
        metrics.getMetric(
            "ledger_invalid_changelogs_total",
            "Reads of intact changes that did not fit their state or its digest.");
    this.schemas = schemas;
    this.files = files;
    everyKey = new KeyFilter(List.of(), new Columns(schemas.outputSchema(), 0));
  }

  /**
   * Returns the range from {@code position} whose keyed rows can be merged in {@code
   * maxMergeBytes}.
   */
  KeyRange selectRange(PartitionIndex.Version version, long position) {
    Layers keyed = version.keyed();
    long rowCount = Layer.countRows(keyed.chunks()) + Layer.countRows(keyed.deltas());
    long storedBytes = Layer.sumLengths(keyed.chunks()) + Layer.sumLengths(keyed.deltas());
    return KeyRange.createPart(
        position, 1 + estimateHeapBytes(rowCount, storedBytes) / maxMergeBytes);
  }

  private long estimateHeapBytes(long rowCount, long storedBytes) {
    return rowCount * (KEY_OVERHEAD_BYTES + (long) Long.BYTES * schemas.keyFieldCount())
        + 3 * storedBytes;
  }

  /**
   * Returns all matches of {@code filter} as one page if they fit in {@code maxMergeBytes}, and
   * otherwise those of the range from {@code position}.
   */
  TotalsPage readTotalsPage(PartitionIndex.Version version, KeyFilter filter, long position)
      throws IOException {
    KeyRange range =
        filter.bindsPrefix(schemas.partitionFieldCount())
            ? KeyRange.ALL
            : selectRange(version, position);
    if (position == 0 && !range.equals(KeyRange.ALL) && !filter.fieldIndexes().isEmpty()) {
      Optional<List<PackedRows>> matches = readMatchesWithinLimit(version, filter);
      if (matches.isPresent()) {
        return new TotalsPage(matches.get(), 0);
      }
    }
    return new TotalsPage(readTotals(version, filter, range), range.getNextPosition());
  }

  private Optional<List<PackedRows>> readMatchesWithinLimit(
      PartitionIndex.Version version, KeyFilter filter) throws IOException {
    RowMerger merger = new RowMerger(schemas, 0);
    readStateRows(
        version.state(),
        filter,
        rows -> {
          if (!exceedsHeapBytes(merger, maxMergeBytes)) {
            merger.addOlderRows(rows, filter);
          }
        });
    addKeyedRows(version.keyed(), filter, merger, maxMergeBytes);
    return exceedsHeapBytes(merger, maxMergeBytes)
        ? Optional.empty()
        : Optional.of(merger.encodeChunks());
  }

  private boolean exceedsHeapBytes(RowMerger merger, long maxHeapBytes) {
    return estimateHeapBytes(merger.getRowCount(), merger.getEncodedBytes()) > maxHeapBytes;
  }

  /**
   * Returns the total of every key of {@code version} in {@code range} that passes {@code filter}.
   */
  List<PackedRows> readTotals(PartitionIndex.Version version, KeyFilter filter, KeyRange range)
      throws IOException {
    boolean unfiltered = filter.fieldIndexes().isEmpty();
    if (unfiltered && version.keyed().isEmpty() && range.equals(KeyRange.ALL)) {
      List<PackedRows> chunks = new ArrayList<>();
      readStateRows(version.state(), filter, rows -> chunks.add(PackedRows.encodeRows(rows)));
      return chunks;
    }
    RowMerger merger =
        new RowMerger(schemas, unfiltered ? estimateKeyCount(version.keyed(), range) : 0, range);
    readStateRows(version.state(), filter, rows -> merger.addOlderRows(rows, filter));
    addKeyedRows(version.keyed(), filter, merger, Long.MAX_VALUE);
    return merger.encodeChunks();
  }

  /** Returns the latest keyed row of every key in {@code range} whose total is not in the state. */
  List<PackedRows> mergeKeyedRows(PartitionIndex.Version version, KeyRange range)
      throws IOException {
    if (version.keyed().isEmpty()) {
      return List.of();
    }
    RowMerger merger = new RowMerger(schemas, estimateKeyCount(version.keyed(), range), range);
    readStateRows(version.state(), everyKey, rows -> merger.excludeKeys(rows, everyKey));
    addKeyedRows(version.keyed(), everyKey, merger, Long.MAX_VALUE);
    return merger.encodeChunks();
  }

  /** Returns the keyed rows for a copy's snapshot, in which the first row of a key counts. */
  List<PackedRows> readBootstrapRows(PartitionIndex.Version version) throws IOException {
    if (version.state().isEmpty() || selectRange(version, 0).equals(KeyRange.ALL)) {
      return mergeKeyedRows(version, KeyRange.ALL);
    }
    // Final rows seldom repeat a key, and take far less heap than the keys of a merge.
    List<PackedRows> rows = new ArrayList<>();
    for (Layer delta : version.keyed().deltas()) {
      rows.add(0, files.commitLog.readRows(delta.rows));
    }
    for (Layer chunk : version.keyed().chunks()) {
      rows.add(files.snapshotLog.readRows(chunk.rows));
    }
    return rows;
  }

  /** Returns an image of a state; none if {@code layers} hold no state. */
  List<ByteSlice> mergeState(Layers layers) throws IOException {
    return layers.isEmpty() ? List.of() : readContent(layers).writeImage();
  }

  /** Returns the state in {@code layers}, which must not be empty. */
  StateContent readContent(Layers layers) throws IOException {
    return decodeOrFail(() -> replayLayers(layers).getContent());
  }

  /** As {@link #mergeState}, but a few changes may follow the image. */
  List<ByteSlice> readState(Layers layers) throws IOException {
    if (Layer.sumLengths(layers.deltas())
        > Layer.sumLengths(layers.chunks()) / UNMERGED_DELTA_DIVISOR) {
      return mergeState(layers);
    }
    List<ByteSlice> records = new ArrayList<>();
    for (Layer chunk : layers.chunks()) {
      records.add(files.stateLog.readBytes(chunk.rows));
    }
    for (Layer delta : layers.deltas()) {
      records.add(files.commitLog.readBytes(delta.rows));
    }
    return records;
  }

  /**
   * Returns by batch the changed rows of the deltas from {@code firstBatch} on, up to about {@code
   * maxBytes}.
   */
  Map<Long, PackedRows> deriveChangedRows(Layers layers, long firstBatch, long maxBytes)
      throws IOException {
    return decodeOrFail(
        () -> {
          StateReplica replica = replayLayers(new Layers(layers.chunks(), List.of()));
          Map<Long, PackedRows> rowsByBatch = new TreeMap<>();
          Columns changed = new Columns(schemas.outputSchema(), 0);
          long byteCount = 0;
          for (int index = 0; index < layers.deltas().size() && byteCount <= maxBytes; index++) {
            Layer delta = layers.deltas().get(index);
            changed.clear();
            replica.applyChanges(
                files.commitLog.readBytes(delta.rows), delta.batch < firstBatch ? null : changed);
            if (changed.getRowCount() > 0) {
              PackedRows rows = PackedRows.encodeRows(changed);
              rowsByBatch.put(delta.batch, rows);
              byteCount += rows.bytes().array().length;
            }
          }
          return rowsByBatch;
        });
  }

  /**
   * Passes on, in reused chunks, the state's output rows or at least those that pass {@code
   * filter}.
   */
  private void readStateRows(Layers layers, KeyFilter filter, Consumer<Columns> onRows)
      throws IOException {
    if (layers.isEmpty()) {
      return;
    }
    if (filter.bindsPrefix(schemas.partitionFieldCount())) {
      onRows.accept(decodeOrFail(() -> trackRows(layers, filter)));
      return;
    }
    StateContent content = readContent(layers);
    RowStore rows = content.rows();
    Columns chunk = new Columns(schemas.outputSchema(), 0);
    int[] rowIndexes = new int[CHUNK_ROW_COUNT];
    int count = 0;
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      if (StateContent.hasOutput(content.shape(), rows, rowIndex)) {
        rowIndexes[count++] = rowIndex;
      }
      if (count == CHUNK_ROW_COUNT || (count > 0 && rowIndex == rows.getRowCount() - 1)) {
        chunk.clear();
        rows.gatherRows(rowIndexes, count, chunk);
        onRows.accept(chunk);
        count = 0;
      }
    }
  }

  private Columns trackRows(Layers layers, KeyFilter filter) throws IOException {
    RowTracker tracker = new RowTracker(filter, schemas.partitionFieldCount());
    for (Layer chunk : layers.chunks()) {
      tracker.applyLayer(chunk, files.stateLog);
    }
    for (Layer delta : layers.deltas()) {
      tracker.applyLayer(delta, files.commitLog);
    }
    Columns rows = new Columns(schemas.outputSchema(), 0);
    tracker.exportRows(rows);
    return rows;
  }

  private StateReplica replayLayers(Layers layers) throws IOException {
    StateReplica replica = new StateReplica();
    for (Layer chunk : layers.chunks()) {
      replica.applyChanges(files.stateLog.readBytes(chunk.rows), null);
    }
    for (Layer delta : layers.deltas()) {
      replica.applyChanges(files.commitLog.readBytes(delta.rows), null);
    }
    return replica;
  }

  /** Stops early once {@code merger} exceeds {@code maxHeapBytes}. */
  private void addKeyedRows(Layers layers, KeyFilter filter, RowMerger merger, long maxHeapBytes)
      throws IOException {
    boolean lookup = filter.bindsPrefix(schemas.partitionFieldCount());
    boolean singleKey = filter.bindsPrefix(schemas.keyFieldCount());
    long hash =
        lookup ? BloomFilter.hashKeys(filter.values(), schemas.partitionFieldCount())[0] : 0;
    int deltaCount = layers.deltas().size();
    for (int age = 0;
        age < deltaCount + layers.chunks().size()
            && (!singleKey || merger.isEmpty())
            && !exceedsHeapBytes(merger, maxHeapBytes);
        age++) {
      boolean delta = age < deltaCount;
      Layer layer =
          delta ? layers.deltas().get(deltaCount - 1 - age) : layers.chunks().get(age - deltaCount);
      BloomFilter keys = layer.keys;
      if (lookup && keys != null && !keys.mayContain(hash)) {
        continue;
      }
      Columns layerKeys =
          merger.addOlderRows(
              (delta ? files.commitLog : files.snapshotLog).readRows(layer.rows), filter);
      if (lookup && keys == null) {
        layer.keys =
            new BloomFilter(BloomFilter.hashKeys(layerKeys, schemas.partitionFieldCount()));
      }
    }
  }

  /** Changes that do not fit their state are as useless as damaged ones. */
  private <T> T decodeOrFail(StateDecoder<T> decoder) throws IOException {
    try {
      return decoder.decodeState();
    } catch (MalformedDataException mismatch) {
      invalidChangelogs.increment();
      throw new CorruptDataException("invalid changelog: " + mismatch.getMessage());
    }
  }

  /** Before the first snapshot, most rows of the deltas are new keys. */
  private static int estimateKeyCount(Layers layers, KeyRange range) {
    return layers.chunks().isEmpty()
        ? (int) Math.min(MAX_FIRST_MERGE_KEY_ESTIMATE, Layer.countRows(layers.deltas()))
        : (int) (range.getFraction() * (double) Layer.countRows(layers.chunks()));
  }
}
