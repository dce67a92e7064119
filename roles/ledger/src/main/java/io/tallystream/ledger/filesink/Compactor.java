package io.tallystream.ledger.filesink;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.proto.HistoryEntry;
import io.tallystream.protocol.proto.SinkChange;
import io.tallystream.protocol.proto.StoredSnapshot;
import io.tallystream.runtime.Metrics;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Merges deltas into snapshots, trims the history and deletes unreferenced files, on one thread.
 */
final class Compactor {
  /** Bounds the index and the number of records that a lookup reads. */
  private static final int MAX_DELTA_COUNT = 1024;

  private static final int MIN_DUE_DELTA_COUNT = 16;

  /** The heap of a delta's entry in the index. An image of the index takes about as much again. */
  private static final int INDEXED_DELTA_BYTES = 80;

  /** The age at which final rows are sorted, however few they are. */
  private static final int MAX_UNSORTED_BATCHES = 256;

  /** Bounds the index when batches are tiny. */
  private static final int MAX_HISTORY_BATCHES = 250_000;

  /**
   * History is deleted while the free space is below both its own size and this many data files.
   */
  private static final int RESERVED_FILE_COUNT = 64;

  /** A cleanup visits every partition, which costs about as much as a merge. */
  private static final int STEPS_PER_CLEANUP = 8;

  /** A changelog takes under half the bytes per changed row that keyed rows do. */
  private static final int STATE_RATIO_DIVISOR = 2;

  /** The share of a merge's changes from which a reducer's image is worth its write. */
  private static final double MIN_IMAGE_SHARE = 0.7;

  /** While a reducer offers images, a merge waits for this many times the changes. */
  private static final int MERGE_DEFERRAL_FACTOR = 2;

  /** A due merge of the state or of the keyed rows, which have {@code snapshot} now. */
  private record Merge(
      long batch, PartitionIndex.Version version, StoredSnapshot snapshot, boolean ofState) {}

  private final IntFunction<VersionReader> readers;
  private final FileCleaner cleaner;
  private final ImageReceiver images;

  private final StoreContext context;
  private final FileSink.Options options;
  private final SinkFiles files;
  private final SinkIndex index;
  private final Metrics.Metric compactionCount;
  private final Metrics.Metric historyBytes;
  private final long dueDeltaCount;
  private int nextPartitionIndex;
  private long stepCount;

  Compactor(
      SinkSpec spec,
      StoreContext context,
      FileSink.Options options,
      SinkFiles files,
      IntFunction<VersionReader> readers) {
    this.readers = readers;
    images = new ImageReceiver(spec, files, context.metrics());
    cleaner = new FileCleaner(files, context.fileBytes(), images::getFirstFileId);
    this.context = context;
    this.options = options;
    this.files = files;
    index = files.index;
    long fittingDeltaCount =
        options.maxMergeBytes() / INDEXED_DELTA_BYTES / Math.max(1, spec.listPartitions().size());
    dueDeltaCount = Math.max(MIN_DUE_DELTA_COUNT, Math.min(MAX_DELTA_COUNT, fittingDeltaCount));
    compactionCount =
        context
            .metrics()
            .getMetric("ledger_compactions_total", "Partition snapshots that the ledger wrote.");
    historyBytes =
        context.metrics().getMetric("ledger_history_bytes", "Size of the ledger's row history.");
  }

  /** Returns whether a partition was merged or verified. */
  boolean runStep(Retention retention) throws IOException {
    trimHistory(retention);
    if (isDiskShort()) {
      cleaner.deleteUnreferencedFiles();
      cleaner.deleteRecycledFiles();
    }
    files.compactIndexIfDue();
    boolean merged = mergeNextPartition(retention);
    if (stepCount++ % STEPS_PER_CLEANUP == 0) {
      cleaner.deleteUnreferencedFiles();
    }
    return files.verifyNextPartition() || merged;
  }

  /**
   * Returns whether about half of the space is gone that {@link #trimHistory} tries to keep free.
   */
  boolean isDiskShort() throws IOException {
    long fileCount = Math.min(files.commitLog.listFileIds().size(), RESERVED_FILE_COUNT);
    return context.disk().getUsableBytes() < fileCount * context.fileBytes() / 2;
  }

  boolean storeImageChunk(ByteSlice chunk) throws IOException {
    return !isDiskShort()
        && images.storeChunk(
            chunk,
            header ->
                isImageDue(
                    index.getPartition(header.getPartition()), header.getBatch(), MIN_IMAGE_SHARE));
  }

  private boolean isImageDue(PartitionIndex partition, long batch, double thresholdFactor) {
    return cleaner.pinsStateFile(partition.state.getSnapshot())
        || areDeltasDue(
            partition.state,
            batch,
            thresholdFactor,
            options.compactionRatioPercent() / STATE_RATIO_DIVISOR);
  }

  private void trimHistory(Retention retention) throws IOException {
    long usableBytes = context.disk().getUsableBytes();
    long lastExpendableBatch = Math.min(retention.archivedBatch(), retention.floorBatch() - 1);
    synchronized (files) {
      long storedBytes = index.getHistoryBytes();
      historyBytes.set(storedBytes);
      long reservedBytes = Math.min(storedBytes, RESERVED_FILE_COUNT * context.fileBytes());
      long excessBytes =
          Math.max(storedBytes - retention.historyBytes(), reservedBytes - usableBytes);
      long firstBatch = index.getFirstHistoryBatch();
      for (Map.Entry<Long, HistoryEntry> entry :
          index.history.headMap(lastExpendableBatch, true).entrySet()) {
        if (excessBytes <= 0 && index.getPublishedBatch() - firstBatch < MAX_HISTORY_BATCHES) {
          break;
        }
        excessBytes -= entry.getValue().getByteCount();
        firstBatch++;
      }
      if (firstBatch > index.getFirstHistoryBatch()) {
        files.writeChange(SinkChange.newBuilder().setFirstHistoryBatch(firstBatch));
      }
    }
  }

  private boolean mergeNextPartition(Retention retention) throws IOException {
    long commitLogBytes = files.commitLog.listFileIds().size() * context.fileBytes();
    boolean honorsPin =
        commitLogBytes <= 2 * retention.historyBytes() + RESERVED_FILE_COUNT * context.fileBytes();
    long maxBatch = honorsPin ? retention.pinnedBatch() : retention.floorBatch();
    images.installImages(maxBatch);
    long generation;
    Merge merge;
    synchronized (index) {
      generation = index.getToken().generation();
      long batch = Math.min(index.getPublishedBatch(), maxBatch);
      merge = index.isRebuilding() ? null : findDueMerge(batch);
    }
    if (merge == null) {
      return false;
    }
    SinkChange.Builder change = SinkChange.newBuilder();
    if (merge.ofState()) {
      images.recordMerge(merge.version().partition());
      change.setCompactedState(
          options.decodeBudget().runMerge(merge.version(), () -> mergeState(merge)));
    } else {
      change.setCompacted(
          options.decodeBudget().runMerge(merge.version(), () -> mergeKeyedRows(merge)));
    }
    synchronized (files) {
      if (index.getToken().generation() == generation) {
        files.writeChange(change);
        compactionCount.increment();
      }
    }
    return true;
  }

  private StoredSnapshot mergeState(Merge merge) throws IOException {
    PartitionIndex.Version version = merge.version();
    return files.writeStateImage(
        version.partition(),
        merge.batch(),
        onRecord -> readers.apply(version.partition()).writeImage(version.state(), onRecord));
  }

  private StoredSnapshot mergeKeyedRows(Merge merge) throws IOException {
    VersionReader reader = readers.apply(merge.version().partition());
    KeyedRowCompactor keyedRows =
        new KeyedRowCompactor(reader, new RunWriter(reader.getSchemas(), files.snapshotLog));
    return merge.snapshot().getChunksCount() > 0
        ? keyedRows.sortChunks(merge.snapshot())
        : keyedRows
            .mergeRows(
                merge.version(), merge.snapshot(), cleaner.pinsSnapshotFile(merge.snapshot()))
            .setBatch(merge.batch())
            .build();
  }

  /** Lookups keep a filter for each unsorted delta, so their size must not grow with the runs'. */
  private boolean areFinalRowsDue(PartitionIndex partition, long batch, double stagger) {
    Layer oldest = partition.keyed.deltas.peekFirst();
    boolean hasState = partition.state.getSnapshotBytes() + partition.state.getDeltaBytes() > 0;
    return hasState
        && oldest != null
        && (batch - oldest.batch > stagger * MAX_UNSORTED_BATCHES
            || areDeltasDue(partition.keyed, batch, stagger, 0));
  }

  private @Nullable Merge findDueMerge(long batch) {
    List<PartitionIndex> partitions = index.listPartitions();
    for (int step = 0; step < partitions.size(); step++) {
      nextPartitionIndex = (nextPartitionIndex + 1) % partitions.size();
      PartitionIndex partition = partitions.get(nextPartitionIndex);
      StoredSnapshot keyedSnapshot = partition.keyed.getSnapshot();
      if (keyedSnapshot.getChunksCount() > 0) {
        return new Merge(
            keyedSnapshot.getBatch(),
            partition.getVersion(keyedSnapshot.getBatch()),
            keyedSnapshot,
            false);
      }
      if (partition.getFirstBatch() > batch) {
        continue;
      }
      // Partitions grow at the same rate, so equal thresholds would make them all due at once.
      double stagger = 0.7 + 0.6 * nextPartitionIndex / partitions.size();

      if (cleaner.pinsSnapshotFile(keyedSnapshot)
          || areFinalRowsDue(partition, batch, stagger)
          || areDeltasDue(partition.keyed, batch, stagger, options.compactionRatioPercent())) {
        return new Merge(batch, partition.getVersion(batch), keyedSnapshot, false);
      }
      boolean expectsImage = images.expectsImage(partition.keyed.getSnapshot().getPartition());
      if (isImageDue(partition, batch, stagger * (expectsImage ? MERGE_DEFERRAL_FACTOR : 1))) {
        return new Merge(batch, partition.getVersion(batch), partition.state.getSnapshot(), true);
      }
    }
    return null;
  }

  private boolean areDeltasDue(LayerStack stack, long batch, double stagger, long ratioPercent) {
    if (!stack.deltas.isEmpty()
        && stack.deltas.getFirst().batch < Math.min(batch + 1, index.getFirstHistoryBatch())) {
      return true; // They keep a file of the commit log that the history no longer needs.
    }
    double dueBytes =
        stagger
            * Math.max(options.compactionMinBytes(), stack.getSnapshotBytes() * ratioPercent / 100);
    double dueCount = stagger * dueDeltaCount;
    if (stack.getDeltaBytes() < dueBytes && stack.deltas.size() < dueCount) {
      return false;
    }
    // Deltas after the batch cannot be merged yet.
    List<Layer> deltas = stack.getLayers(batch).deltas();
    return Layer.sumLengths(deltas) >= dueBytes || deltas.size() >= dueCount;
  }
}
