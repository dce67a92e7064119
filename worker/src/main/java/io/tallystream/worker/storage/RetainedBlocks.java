package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.RetainedBlockList;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.log.AtomicFiles;
import io.tallystream.worker.blob.BlobStore;
import io.tallystream.worker.blob.StoredBlob;
import io.tallystream.worker.context.HistoryWitness;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Released blocks that stay in the block log, as originals to compare resends with. The oldest are
 * deleted first. They are in no inventory, and are neither scrubbed nor repaired.
 */
final class RetainedBlocks {
  /**
   * Lists the retained blocks, so that after a start they do not count against the bound on input
   * until a leader releases them again.
   */
  private static final String FILE_NAME = "retained-blocks";

  private static final Logger LOGGER = LoggerFactory.getLogger(RetainedBlocks.class);

  /** The heap that the log's and this class's indexes take for one block. */
  static final int HEAP_BYTES_PER_BLOCK = 320;

  private final BlobStore store;
  private final HistoryWitness history;
  private final long maxBytes;
  private final long maxBlockCount;
  private final long maxUnlistedBytes;
  private final Metric bytesGauge;
  private final Map<BlockKey, StoredBlob> recordsByKey = new LinkedHashMap<>();

  /** The blocks that history {@link #historyNumber} released. A later one may plan them again. */
  private final Map<SegmentId, IntervalSet> indexesBySegment = new TreeMap<>();

  private int historyNumber;
  private long unlistedBytes;

  RetainedBlocks(WorkerContext context, BlobStore store) {
    this.store = store;
    history = context.history();
    maxBytes = context.getScaledSetting(StorageSettings.RETAINED_BLOCK_BYTES);
    maxBlockCount = StorageSettings.getFrameIndexBytes(context) / 2 / HEAP_BYTES_PER_BLOCK;
    maxUnlistedBytes = context.getSetting(StorageSettings.MAX_LOG_BYTES) / 32;
    bytesGauge =
        context.getMetric("retained_block_bytes", "Released blocks kept to compare resends with.");
  }

  /** Returns the blocks that an earlier start listed in the current history. Blocks. */
  List<BlockInterval> readList(Disk disk) {
    try {
      ByteSlice encoded = AtomicFiles.readFile(disk, FILE_NAME).orElse(ByteSlice.EMPTY);
      RetainedBlockList list = ByteStrings.parseMessage(RetainedBlockList.parser(), encoded);
      return list.getHistoryNumber() == history.getMark().getHistoryNumber()
          ? list.getBlocksList()
          : List.of();
    } catch (IOException | MalformedDataException failure) {
      LOGGER.warn(
          "Ignoring {}, which the leader's releases replace: {}", FILE_NAME, failure.toString());
      return List.of();
    }
  }

  void addBlock(BlockKey key, StoredBlob record) {
    discardAbandonedReleases();
    indexesBySegment
        .computeIfAbsent(key.segment(), id -> new IntervalSet())
        .addInterval(key.index(), key.index() + 1);
    if (recordsByKey.putIfAbsent(key, record) != null) {
      store.deleteRecord(record);
      return;
    }
    store.releaseRecord(record);
    unlistedBytes += record.getStoredBytes();
  }

  @Nullable StoredBlob findRecord(BlockKey key) {
    return recordsByKey.get(key);
  }

  void deleteBlock(BlockKey key) {
    store.deleteRecord(Objects.requireNonNull(recordsByKey.remove(key)));
    indexesBySegment.computeIfPresent(
        key.segment(),
        (segment, indexes) -> {
          indexes.removeInterval(key.index(), key.index() + 1);
          return indexes.isEmpty() ? null : indexes;
        });
  }

  /** Deletes the oldest blocks until the rest fit the settings and {@code spareDiskBytes}. */
  void runMaintenance(long spareDiskBytes) {
    while (!recordsByKey.isEmpty()
        && (store.getReleasedBytes() > Math.min(maxBytes, spareDiskBytes)
            || recordsByKey.size() > maxBlockCount)) {
      deleteBlock(recordsByKey.keySet().iterator().next());
    }
    bytesGauge.set(store.getReleasedBytes());
    if (Math.min(unlistedBytes, store.getReleasedBytes()) > maxUnlistedBytes) {
      writeList();
    }
  }

  private void discardAbandonedReleases() {
    if (historyNumber != history.getMark().getHistoryNumber()) {
      historyNumber = history.getMark().getHistoryNumber();
      indexesBySegment.clear();
    }
  }

  private void writeList() {
    discardAbandonedReleases();
    RetainedBlockList.Builder list = RetainedBlockList.newBuilder().setHistoryNumber(historyNumber);
    indexesBySegment.forEach(
        (segment, indexes) ->
            indexes
                .listIntervals()
                .forEach(blocks -> list.addBlocks(blocks.toBlockInterval(segment))));
    unlistedBytes = 0;
    store.writeFile(FILE_NAME, () -> ByteSlice.wrap(list.build().toByteArray()));
  }
}
