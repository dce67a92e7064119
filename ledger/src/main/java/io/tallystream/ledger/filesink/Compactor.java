package io.tallystream.ledger.filesink;

import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.api.sink.Retention;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.proto.HistoryEntry;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.SinkChange;
import io.tallystream.protocol.proto.StoredSnapshot;
import io.tallystream.runtime.Metrics;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * Merges deltas into snapshots, trims the history and deletes unreferenced files, on one thread.
 */
final class Compactor {
  /** Bounds the index and the number of records that a lookup reads. */
  private static final int MAX_DELTA_COUNT = 1024;

  /** Bounds the index when batches are tiny. */
  private static final int MAX_HISTORY_BATCHES = 250_000;

  /**
   * History is deleted while the free space is below both its own size and this many data files.
   */
  private static final int RESERVED_FILE_COUNT = 64;

  /** A cleanup visits every partition, which costs about as much as a merge. */
  private static final int STEPS_PER_CLEANUP = 8;

  private final SinkSpec spec;
  private final StoreContext context;
  private final FileSink.Options options;
  private final SinkFiles files;
  private final SinkIndex index;
  private final Metrics.Metric compactionCount;
  private final Metrics.Metric historyBytes;
  private int nextPartitionIndex;
  private long stepCount;

  /** Snapshots in earlier files are rewritten, because the snapshot log is mostly garbage. */
  private long firstDenseSnapshotFileId;

  Compactor(SinkSpec spec, StoreContext context, FileSink.Options options, SinkFiles files) {
    this.spec = spec;
    this.context = context;
    this.options = options;
    this.files = files;
    index = files.index;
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
    files.compactIndexIfDue();
    boolean merged = mergeNextPartition(retention);
    if (stepCount++ % STEPS_PER_CLEANUP == 0) {
      deleteUnreferencedFiles();
    }
    return files.verifyNextPartition() || merged;
  }

  private void trimHistory(Retention retention) throws IOException {
    long usableBytes = context.disk().getUsableBytes();
    long lastExpendableBatch = Math.min(retention.archivedBatch(), retention.floorBatch() - 1);
    synchronized (files) {
      historyBytes.set(index.getHistoryBytes());
      long reservedBytes =
          Math.min(index.getHistoryBytes(), RESERVED_FILE_COUNT * context.fileBytes());
      long excessBytes =
          Math.max(index.getHistoryBytes() - retention.historyBytes(), reservedBytes - usableBytes);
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
    long generation;
    long batch;
    PartitionIndex.Version version;
    synchronized (index) {
      generation = index.getToken().generation();
      batch =
          Math.min(
              index.getPublishedBatch(),
              honorsPin ? retention.pinnedBatch() : retention.floorBatch());
      version = index.isReseeding() ? null : findDueVersion(batch);
    }
    if (version == null) {
      return false;
    }
    KeyFilter everyKey = new KeyFilter(List.of(), new Columns(spec.schemas().outputSchema(), 0));
    StoredSnapshot snapshot =
        files.writeSnapshot(version.partition(), batch, files.mergeVersion(version, everyKey));
    synchronized (files) {
      if (index.getToken().generation() == generation) {
        files.writeChange(SinkChange.newBuilder().setCompacted(snapshot));
        compactionCount.increment();
      }
    }
    return true;
  }

  private PartitionIndex.@Nullable Version findDueVersion(long batch) {
    List<PartitionIndex> partitions = index.listPartitions();
    for (int step = 0; step < partitions.size(); step++) {
      nextPartitionIndex = (nextPartitionIndex + 1) % partitions.size();
      PartitionIndex partition = partitions.get(nextPartitionIndex);
      if (partition.getSnapshot().getBatch() > batch) {
        continue;
      }
      // Partitions grow at the same rate, so equal thresholds would make them all due at once.
      double stagger = 0.7 + 0.6 * nextPartitionIndex / partitions.size();
      double dueBytes =
          stagger
              * Math.max(
                  options.compactionMinBytes(),
                  partition.getSnapshotBytes() * options.compactionRatioPercent() / 100);
      double dueCount = stagger * MAX_DELTA_COUNT;
      List<RecordReference> chunks = partition.listSnapshotChunks();
      boolean pinsSnapshotFile =
          !chunks.isEmpty() && chunks.get(0).getFileId() < firstDenseSnapshotFileId;
      boolean pinsCommitFile =
          !partition.deltas.isEmpty()
              && partition.deltas.getFirst().batch
                  < Math.min(batch + 1, index.getFirstHistoryBatch());
      if (pinsSnapshotFile || pinsCommitFile) {
        return partition.getVersion(batch);
      }
      if (partition.getDeltaBytes() >= dueBytes || partition.deltas.size() >= dueCount) {
        // Deltas after the batch cannot be merged yet.
        PartitionIndex.Version version = partition.getVersion(batch);
        if (version.deltas().stream().mapToLong(delta -> delta.rows.getLength()).sum() >= dueBytes
            || version.deltas().size() >= dueCount) {
          return version;
        }
      }
    }
    return null;
  }

  private void deleteUnreferencedFiles() throws IOException {
    long firstCommitFileId;
    long activeSnapshotFileId;
    long snapshotBytes = 0;
    TreeSet<Long> snapshotFileIds = new TreeSet<>();
    // Under the write lock, no write is between appending its records and storing their references.
    synchronized (files) {
      firstCommitFileId =
          index.history.isEmpty()
              ? files.commitLog.getActiveFileId()
              : index.history.firstEntry().getValue().getFirstFileId();
      activeSnapshotFileId = files.snapshotLog.getActiveFileId();
      for (PartitionIndex partition : index.listPartitions()) {
        firstCommitFileId = Math.min(firstCommitFileId, partition.getFirstCommitFileId());
        snapshotBytes += partition.getSnapshotBytes();
        long previousFileId = 0;
        for (RecordReference chunk : partition.listSnapshotChunks()) {
          if (chunk.getFileId() != previousFileId) {
            previousFileId = chunk.getFileId();
            snapshotFileIds.add(previousFileId);
          }
        }
      }
    }
    files.commitLog.deleteFilesBefore(firstCommitFileId);
    for (long fileId : files.snapshotLog.listFileIds()) {
      if (fileId < activeSnapshotFileId
          && fileId != files.getImageFileId()
          && !snapshotFileIds.contains(fileId)) {
        files.snapshotLog.deleteFile(fileId);
      }
    }
    boolean sparse = snapshotFileIds.size() > 4 + 3 * snapshotBytes / context.fileBytes();
    firstDenseSnapshotFileId = sparse ? snapshotFileIds.first() + 1 : 0;
  }
}
