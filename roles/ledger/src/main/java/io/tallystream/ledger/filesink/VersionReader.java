package io.tallystream.ledger.filesink;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.ledger.filesink.LayerStack.Layers;
import io.tallystream.ledger.store.KeyMinimum;
import io.tallystream.ledger.store.KeyRange;
import io.tallystream.ledger.store.RowMerger;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.ledger.store.StateSink.PublishedState;
import io.tallystream.ledger.store.StateSink.TotalsPage;
import io.tallystream.protocol.changelog.StateContent;
import io.tallystream.protocol.changelog.StateReplica;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.SortedRun;
import io.tallystream.protocol.proto.StatePosition;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.table.RowHashTable;
import io.tallystream.table.RowStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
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

  /** The cached indexes of runs take this fraction of the heap for a merge. */
  private static final int INDEX_CACHE_DIVISOR = 8;

  /** Plus a key position, where a scan continues after the state. */
  private static final long FIRST_KEYED_POSITION = 2 * StateSink.FIRST_SLOT_POSITION;

  private interface StateDecoder<T> {
    T decodeState() throws IOException;
  }

  private final JobSchemas schemas;
  private final SinkFiles files;
  private final long maxMergeBytes;

  /** One partition's share of the heap for the filters of states. */
  private final long maxFilterBytes;

  private final KeyFilter everyKey;
  private final Schema partitionKeySchema;
  private final RunReader runs;
  private final DecodeBudget decodeBudget;
  private final Metrics.Metric invalidChangelogs;

  VersionReader(JobSchemas schemas, SinkFiles files, Metrics metrics, FileSink.Options options) {
    maxMergeBytes = options.maxMergeBytes();
    decodeBudget = options.decodeBudget();
    maxFilterBytes = maxMergeBytes / Math.max(1, files.index.listPartitions().size());
    invalidChangelogs =
        metrics.getMetric(
            "ledger_invalid_changelogs_total",
            "Reads of intact changes that did not fit their state or its digest.");
    this.schemas = schemas;
    this.files = files;
    partitionKeySchema =
        new Schema(schemas.outputSchema().fields().subList(0, schemas.partitionFieldCount()));
    runs =
        new RunReader(
            files.snapshotLog, maxMergeBytes / INDEX_CACHE_DIVISOR / schemas.getStageCount());
    everyKey = new KeyFilter(List.of(), new Columns(schemas.outputSchema(), 0));
  }

  /**
   * Returns the range from {@code position} whose keyed rows can be merged in {@code
   * maxMergeBytes}.
   */
  KeyRange selectRange(PartitionIndex.Version version, long position) {
    Layers keyed = version.keyed();
    return KeyRange.createPart(
        position, 1 + estimateHeapBytes(keyed.countRows(), keyed.countBytes()) / maxMergeBytes);
  }

  /** Sorting also holds the decoded rows, in columns that grow by doubling. */
  boolean fitsInMerge(long rowCount, long storedBytes) {
    long decodedBytes = 3 * rowCount * Long.BYTES * schemas.outputSchema().getFieldCount();
    return estimateHeapBytes(rowCount, storedBytes) + decodedBytes <= maxMergeBytes;
  }

  JobSchemas getSchemas() {
    return schemas;
  }

  private long estimateHeapBytes(long rowCount, long storedBytes) {
    return rowCount * (KEY_OVERHEAD_BYTES + (long) Long.BYTES * schemas.keyFieldCount())
        + 3 * storedBytes;
  }

  /**
   * Returns all matches of {@code filter} as one page if they fit in {@code maxMergeBytes}, and
   * otherwise those of the range from {@code position}. A scan from {@link
   * StateSink#FIRST_SLOT_POSITION} bounds the rows of the state too.
   */
  TotalsPage readTotalsPage(
      PartitionIndex.Version stored, KeyFilter filter, KeyMinimum minimum, long position)
      throws IOException {
    PartitionIndex.Version version =
        new PartitionIndex.Version(
            stored.partition(), selectRuns(stored.keyed(), filter, minimum), stored.state());
    if (filter.bindsPrefix(schemas.partitionFieldCount())) {
      return new TotalsPage(readTotals(version, filter, KeyRange.ALL), 0);
    }
    if (position >= FIRST_KEYED_POSITION) {
      return readKeyedPage(version, filter, position - FIRST_KEYED_POSITION);
    }
    if (position >= StateSink.FIRST_SLOT_POSITION) {
      return readStatePage(version, filter, (int) (position - StateSink.FIRST_SLOT_POSITION));
    }
    KeyRange range = selectRange(version, position);
    if (position == 0 && !range.equals(KeyRange.ALL) && !filter.fieldIndexes().isEmpty()) {
      Optional<List<PackedRows>> matches = readMatchesWithinLimit(version, filter);
      if (matches.isPresent()) {
        return new TotalsPage(matches.get(), 0);
      }
    }
    return new TotalsPage(readTotals(version, filter, range), range.getNextPosition());
  }

  /** The rows of a state have distinct keys, so they need no merge. */
  private TotalsPage readStatePage(PartitionIndex.Version version, KeyFilter filter, int firstSlot)
      throws IOException {
    StateRecords records = getRecords(version.state());
    boolean hasKeyedRows = !version.keyed().isEmpty();
    if (firstSlot == 0
        && hasKeyedRows
        && records.fitsInHeap()
        && (!filter.fieldIndexes().isEmpty() || selectRange(version, 0).equals(KeyRange.ALL))) {
      Optional<List<PackedRows>> matches = readMatchesWithinLimit(version, filter);
      if (matches.isPresent()) {
        return new TotalsPage(matches.get(), 0);
      }
    }
    List<PackedRows> chunks = new ArrayList<>();
    Consumer<Columns> onRows =
        rows -> {
          BitSet omitted = new BitSet();
          omitted.set(0, rows.getRowCount());
          for (int row = filter.findMatch(rows, 0);
              row >= 0;
              row = filter.findMatch(rows, row + 1)) {
            omitted.clear(row);
          }
          appendChunk(rows, omitted, chunks);
        };
    int nextSlot =
        version.state().isEmpty()
            ? 0
            : decodeOrFail(
                () -> records.visitRange(firstSlot, range -> visitOutputRows(range, onRows)));
    if (nextSlot != 0) {
      return new TotalsPage(chunks, StateSink.FIRST_SLOT_POSITION + nextSlot);
    }
    return new TotalsPage(chunks, hasKeyedRows ? FIRST_KEYED_POSITION : 0);
  }

  private TotalsPage readKeyedPage(
      PartitionIndex.Version version, KeyFilter filter, long keyPosition) throws IOException {
    KeyRange range = selectRange(version, keyPosition);
    if (keyPosition == 0 && !range.equals(KeyRange.ALL) && !filter.fieldIndexes().isEmpty()) {
      Optional<List<PackedRows>> matches =
          readMatchesWithinLimit(
              new PartitionIndex.Version(version.partition(), version.keyed(), Layers.NONE),
              filter);
      if (matches.isPresent()) {
        return new TotalsPage(removeStateKeys(matches.get(), version.state()), 0);
      }
    }
    return new TotalsPage(
        removeStateKeys(readKeyedRows(version.keyed(), filter, range), version.state()),
        range.getNextPosition() == 0 ? 0 : FIRST_KEYED_POSITION + range.getNextPosition());
  }

  /** Returns the totals of a lookup, given the matching rows of the state. */
  List<PackedRows> mergeLookup(Columns stateRows, Layers keyed, KeyFilter filter)
      throws IOException {
    if (keyed.isEmpty()) {
      return List.of(PackedRows.encodeRows(stateRows));
    }
    RowMerger merger = new RowMerger(schemas, 0);
    merger.addOlderRows(stateRows, everyKey);
    addKeyedRows(selectRuns(keyed, filter, KeyMinimum.NONE), filter, merger, Long.MAX_VALUE);
    return merger.encodeChunks();
  }

  private static Layers selectRuns(Layers keyed, KeyFilter filter, KeyMinimum minimum) {
    List<SortedRun> selected = new ArrayList<>(keyed.runs());
    selected.removeIf(
        run ->
            run.getMaximums(minimum.fieldIndex()) < minimum.value()
                || !RunReader.mayMatch(run, filter));
    return new Layers(keyed.chunks(), keyed.deltas(), selected);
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
    return removeStateKeys(readKeyedRows(version.keyed(), everyKey, range), version.state());
  }

  private List<PackedRows> readKeyedRows(Layers keyed, KeyFilter filter, KeyRange range)
      throws IOException {
    int keyCount = filter.fieldIndexes().isEmpty() ? estimateKeyCount(keyed, range) : 0;
    RowMerger merger = new RowMerger(schemas, keyCount, range);
    addKeyedRows(keyed, filter, merger, Long.MAX_VALUE);
    return merger.encodeChunks();
  }

  /**
   * Drops the rows whose total is in {@code state}. Only the keys of {@code chunks}, which are
   * distinct, are held, because the state may have any number.
   */
  private List<PackedRows> removeStateKeys(List<PackedRows> chunks, Layers state)
      throws IOException {
    if (chunks.isEmpty() || state.isEmpty()) {
      return chunks;
    }
    RowHashTable keys = new RowHashTable(schemas.getKeySchema(), schemas.keyFieldCount());
    keys.reserveRows(chunks.stream().mapToInt(PackedRows::rowCount).sum());
    for (PackedRows chunk : chunks) {
      keys.findOrAddRows(decodeKeys(chunk, keys.getSchema()), new int[chunk.rowCount()]);
    }
    BitSet superseded = new BitSet();
    Consumer<Columns> onRows =
        rows -> {
          int[] matches = new int[rows.getRowCount()];
          keys.findRows(rows, matches);
          Arrays.stream(matches).filter(row -> row != RowHashTable.ABSENT).forEach(superseded::set);
        };
    decodeOrFail(
        () -> {
          getRecords(state).visitRowsOfKeys(keys, part -> visitOutputRows(part, onRows));
          return state;
        });
    List<PackedRows> remaining = new ArrayList<>();
    Columns rows = new Columns(schemas.outputSchema(), 0);
    int firstRow = 0;
    for (PackedRows chunk : chunks) {
      BitSet omitted = superseded.get(firstRow, firstRow + chunk.rowCount());
      firstRow += chunk.rowCount();
      if (omitted.isEmpty()) {
        remaining.add(chunk);
      } else {
        chunk.decodeInto(rows);
        appendChunk(rows, omitted, remaining);
      }
    }
    return remaining;
  }

  /** Encodes those of {@code rows} that are not in {@code omitted}, if there are any. */
  private static void appendChunk(Columns rows, BitSet omitted, List<PackedRows> chunks) {
    Columns kept = rows;
    if (!omitted.isEmpty()) {
      kept = new Columns(rows.getSchema(), 0);
      for (int row = omitted.nextClearBit(0);
          row < rows.getRowCount();
          row = omitted.nextClearBit(row + 1)) {
        kept.appendRow(rows, row);
      }
    }
    if (kept.getRowCount() > 0) {
      chunks.add(PackedRows.encodeRows(kept));
    }
  }

  /** Returns an image of a state; none if {@code layers} hold no state. */
  List<ByteSlice> mergeState(Layers layers) throws IOException {
    List<ByteSlice> image = new ArrayList<>();
    writeImage(layers, image::add);
    return image;
  }

  /** As {@link #mergeState}, but retains no record. */
  void writeImage(Layers layers, Consumer<ByteSlice> onRecord) throws IOException {
    decodeOrFail(
        () -> {
          getRecords(layers).writeImage(onRecord);
          return layers;
        });
  }

  /**
   * Returns a page of an image and the changes after it; no chunks if {@code position} is outdated.
   */
  PublishedState readState(Layers layers, long outputHash, StatePosition position)
      throws IOException {
    StateRecords records = getRecords(layers);
    int firstIndex = position.getRecordIndex();
    if (firstIndex < 0
        || (firstIndex > 0 && !position.equals(records.createPosition(firstIndex)))) {
      return new PublishedState(outputHash, List.of(), Optional.empty());
    }
    if (firstIndex == 0
        && records.fitsInHeap()
        && Layer.sumLengths(layers.deltas())
            > Layer.sumLengths(layers.chunks()) / UNMERGED_DELTA_DIVISOR) {
      return new PublishedState(outputHash, mergeState(layers), Optional.empty());
    }
    List<ByteSlice> page = records.readPage(firstIndex);
    int endIndex = firstIndex + page.size();
    return new PublishedState(
        outputHash,
        page,
        endIndex < records.countRecords()
            ? Optional.of(records.createPosition(endIndex))
            : Optional.empty());
  }

  /**
   * Returns by batch the changed rows of the deltas from {@code firstBatch} on, up to about {@code
   * maxBytes}. For a state that exceeds the heap, it returns only those of {@code firstBatch}.
   */
  Map<Long, PackedRows> deriveChangedRows(Layers layers, long firstBatch, long maxBytes)
      throws IOException {
    return decodeOrFail(
        () -> {
          Map<Long, PackedRows> rowsByBatch = new TreeMap<>();
          Columns changed = new Columns(schemas.outputSchema(), 0);
          if (getRecords(layers).isOversized()) {
            List<Layer> deltas =
                layers.deltas().stream().filter(delta -> delta.batch <= firstBatch).toList();
            if (!deltas.isEmpty() && deltas.get(deltas.size() - 1).batch == firstBatch) {
              getRecords(new Layers(layers.chunks(), deltas)).appendChangedRows(changed);
            }
            if (changed.getRowCount() > 0) {
              rowsByBatch.put(firstBatch, PackedRows.encodeRows(changed));
            }
            return rowsByBatch;
          }
          StateReplica replica = getRecords(new Layers(layers.chunks(), List.of())).replayRecords();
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
    decodeOrFail(
        () -> {
          getRecords(layers).visitRanges((range, firstSlot) -> visitOutputRows(range, onRows));
          return layers;
        });
  }

  private void visitOutputRows(StateContent content, Consumer<Columns> onRows) {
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
    tracker.limitFilterBytes(
        maxFilterBytes
            - Layer.sumFilterBytes(layers.chunks())
            - Layer.sumFilterBytes(layers.deltas()));
    tracker.applyLayers(layers.chunks(), files.stateLog, decodeBudget);
    tracker.applyLayers(layers.deltas(), files.commitLog, decodeBudget);
    Columns rows = new Columns(schemas.outputSchema(), 0);
    tracker.exportRows(rows);
    return rows;
  }

  private StateRecords getRecords(Layers layers) {
    return new StateRecords(files, layers, maxMergeBytes);
  }

  /** Stops early once {@code merger} exceeds {@code maxHeapBytes}. */
  private void addKeyedRows(Layers layers, KeyFilter filter, RowMerger merger, long maxHeapBytes)
      throws IOException {
    boolean lookup = filter.bindsPrefix(schemas.partitionFieldCount());
    boolean singleKey = filter.bindsPrefix(schemas.keyFieldCount());
    BooleanSupplier isComplete =
        () -> (singleKey && !merger.isEmpty()) || exceedsHeapBytes(merger, maxHeapBytes);
    long hash =
        lookup ? BloomFilter.hashKeys(filter.values(), schemas.partitionFieldCount())[0] : 0;
    for (int index = layers.deltas().size() - 1;
        index >= 0 && !isComplete.getAsBoolean();
        index--) {
      Layer delta = layers.deltas().get(index);
      BloomFilter keys = delta.keys;
      if (!lookup) {
        addRows(files.commitLog.readRows(delta.rows), filter, merger);
      } else if (keys == null || keys.mayContain(hash)) {
        delta.keys = decodeBudget.runDecoding(delta.rows, () -> lookUpDelta(delta, filter, merger));
      }
    }
    int sortHash =
        lookup ? RunReader.hashPartitionKeys(filter.values(), schemas.partitionFieldCount())[0] : 0;
    for (int index = 0; index < layers.runs().size() && !isComplete.getAsBoolean(); index++) {
      SortedRun run = layers.runs().get(index);
      addBlocks(
          lookup ? runs.findBlocks(run, sortHash) : RunReader.listBlocks(files.snapshotLog, run),
          filter,
          merger,
          isComplete);
    }
    addBlocks(
        layers.chunks().stream().map(chunk -> chunk.rows).toList(), filter, merger, isComplete);
  }

  /** Adds the matches of a delta of keyed rows, and returns its filter. */
  private BloomFilter lookUpDelta(Layer delta, KeyFilter filter, RowMerger merger)
      throws IOException {
    PackedRows rows = files.commitLog.readRows(delta.rows);
    addRows(rows, filter, merger);
    BloomFilter keys = delta.keys;
    return keys != null
        ? keys
        : new BloomFilter(
            BloomFilter.hashKeys(
                decodeKeys(rows, partitionKeySchema), schemas.partitionFieldCount()));
  }

  private void addBlocks(
      List<RecordReference> blocks, KeyFilter filter, RowMerger merger, BooleanSupplier isComplete)
      throws IOException {
    for (int index = 0; index < blocks.size() && !isComplete.getAsBoolean(); index++) {
      RecordReference block = blocks.get(index);
      DecodeBudget.Task<RowMerger> task =
          () -> {
            addRows(files.snapshotLog.readRows(block), filter, merger);
            return merger;
          };
      // A merge has its own reservation.
      if (filter.bindsPrefix(schemas.partitionFieldCount())) {
        decodeBudget.runDecoding(block, task);
      } else {
        task.runTask();
      }
    }
  }

  /**
   * A lookup decodes only the partition keys, and the other fields of the rows that have its own.
   */
  private void addRows(PackedRows rows, KeyFilter filter, RowMerger merger) {
    int fieldCount = schemas.partitionFieldCount();
    if (!filter.bindsPrefix(fieldCount)) {
      merger.addOlderRows(rows, filter);
      return;
    }
    Columns keys = decodeKeys(rows, partitionKeySchema);
    KeyFilter partitionKey =
        new KeyFilter(filter.fieldIndexes().subList(0, fieldCount), filter.values());
    IntList matches = new IntArrayList();
    for (int row = partitionKey.findMatch(keys, 0);
        row >= 0;
        row = partitionKey.findMatch(keys, row + 1)) {
      matches.add(row);
    }
    if (!matches.isEmpty()) {
      Columns selected = new Columns(schemas.outputSchema(), matches.size());
      selected.readSelectedRows(
          new ByteReader(rows.bytes()), rows.rowCount(), matches.toIntArray(), matches.size());
      merger.addOlderRows(selected, filter);
    }
  }

  private static Columns decodeKeys(PackedRows rows, Schema keySchema) {
    Columns keys = new Columns(keySchema, rows.rowCount());
    keys.readRows(new ByteReader(rows.bytes()), rows.rowCount());
    return keys;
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
    long snapshotRowCount = layers.countRows() - Layer.countRows(layers.deltas());
    return snapshotRowCount == 0
        ? (int) Math.min(MAX_FIRST_MERGE_KEY_ESTIMATE, Layer.countRows(layers.deltas()))
        : (int) (range.getFraction() * (double) snapshotRowCount);
  }
}
