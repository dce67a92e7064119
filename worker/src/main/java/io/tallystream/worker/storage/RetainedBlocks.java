package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.RetainedBlockList;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.log.AtomicFiles;
import io.tallystream.worker.blob.BlobStore;
import io.tallystream.worker.blob.StoredBlob;
import io.tallystream.worker.context.HistoryWitness;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Released blocks that stay in the block log, as originals to compare resends with. The oldest are
 * deleted first. They are repaired into free capacity, but not scrubbed.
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

  /** Forgetting a segment's expiry costs at most one needless copy of its blocks. */
  private static final int MAX_EXPIRED_SEGMENT_COUNT = 16;

  private static final class RetainedSegment {
    final NavigableMap<Long, StoredBlob> recordsByIndex = new TreeMap<>();
    final IntervalSet readableIndexes = new IntervalSet();
  }

  private final BlobStore store;
  private final HistoryWitness history;
  private final long maxBytes;
  private final long maxBlockCount;
  private final long maxUnlistedBytes;
  private final Metric bytesGauge;
  private final Map<SegmentId, RetainedSegment> segments = new TreeMap<>();

  /**
   * Has one entry per block. An entry deletes the first, and so the oldest, block of its segment.
   */
  private final Deque<SegmentId> deletionOrder = new ArrayDeque<>();

  /** The end of the blocks that a limit has deleted. The least recently changed is first. */
  private final Map<SegmentId, Long> expiredEnds = new LinkedHashMap<>();

  /** The blocks that history {@link #historyNumber} released. A later one may plan them again. */
  private final Map<SegmentId, IntervalSet> indexesBySegment = new TreeMap<>();

  private int historyNumber;
  private long unlistedBytes;
  private long capacityBytes;

  RetainedBlocks(WorkerContext context, BlobStore store) {
    this.store = store;
    history = context.history();
    maxBytes = context.getScaledSetting(StorageSettings.RETAINED_BLOCK_BYTES);
    capacityBytes = maxBytes;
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
      return list.getHistoryNumber() == getHistoryNumber() ? list.getBlocksList() : List.of();
    } catch (IOException | MalformedDataException failure) {
      LOGGER.warn(
          "Ignoring {}, which the leader's releases replace: {}", FILE_NAME, failure.toString());
      return List.of();
    }
  }

  /** A {@code repaired} block may be of any age, so it is deleted before those released here. */
  void addBlock(BlockKey key, StoredBlob record, boolean repaired) {
    discardAbandonedReleases();
    indexesBySegment
        .computeIfAbsent(key.segment(), id -> new IntervalSet())
        .addInterval(key.index(), key.index() + 1);
    StoredBlob earlierCopy = findRecord(key);
    if (earlierCopy != null && !earlierCopy.readFailed) {
      store.deleteRecord(record);
      return;
    }
    if (earlierCopy != null) {
      store.deleteRecord(earlierCopy);
    } else if (repaired) {
      deletionOrder.addFirst(key.segment());
    } else {
      deletionOrder.addLast(key.segment());
    }
    segments
        .computeIfAbsent(key.segment(), id -> new RetainedSegment())
        .recordsByIndex
        .put(key.index(), record);
    updateReadability(key, record);
    store.releaseRecord(record);
    unlistedBytes += record.getStoredBytes();
  }

  @Nullable StoredBlob findRecord(BlockKey key) {
    RetainedSegment segment = segments.get(key.segment());
    return segment == null ? null : segment.recordsByIndex.get(key.index());
  }

  /** Returns the parts of {@code blocks} that are not retained or not readable, ascending. */
  List<Interval> listMissingBlocks(BlockInterval blocks) {
    return segments
        .getOrDefault(SegmentId.fromProto(blocks.getSegment()), new RetainedSegment())
        .readableIndexes
        .listAbsent(blocks.getStart(), blocks.getEnd());
  }

  void updateReadability(BlockKey key, StoredBlob record) {
    IntervalSet indexes = Objects.requireNonNull(segments.get(key.segment())).readableIndexes;
    if (record.readFailed) {
      indexes.removeInterval(key.index(), key.index() + 1);
    } else {
      indexes.addInterval(key.index(), key.index() + 1);
    }
  }

  /**
   * The margin keeps a worker that deletes as fast as it releases from being a target of repair.
   */
  boolean hasCapacity() {
    return store.getReleasedBytes() < capacityBytes / 16 * 15
        && deletionOrder.size() < maxBlockCount / 16 * 15;
  }

  int getHistoryNumber() {
    return history.getMark().getHistoryNumber();
  }

  void addToInventory(StorageInventory.Builder inventory) {
    segments.forEach(
        (id, segment) ->
            segment
                .readableIndexes
                .listIntervals()
                .forEach(blocks -> inventory.addRetainedBlocks(blocks.toBlockInterval(id))));
    expiredEnds.forEach(
        (id, end) -> inventory.addExpiredBlocks(new Interval(0, end).toBlockInterval(id)));
    inventory.setHasRetentionCapacity(hasCapacity());
  }

  void deleteBlock(BlockKey key) {
    RetainedSegment retained = Objects.requireNonNull(segments.get(key.segment()));
    store.deleteRecord(Objects.requireNonNull(retained.recordsByIndex.remove(key.index())));
    retained.readableIndexes.removeInterval(key.index(), key.index() + 1);
    if (retained.recordsByIndex.isEmpty()) {
      segments.remove(key.segment());
    }
    deletionOrder.removeFirstOccurrence(key.segment());
    indexesBySegment.computeIfPresent(
        key.segment(),
        (segment, indexes) -> {
          indexes.removeInterval(key.index(), key.index() + 1);
          return indexes.isEmpty() ? null : indexes;
        });
  }

  /** Deletes the oldest blocks until the rest fit the settings and {@code spareDiskBytes}. */
  void runMaintenance(long spareDiskBytes) {
    capacityBytes = Math.min(maxBytes, spareDiskBytes);
    while (!deletionOrder.isEmpty()
        && (store.getReleasedBytes() > capacityBytes || deletionOrder.size() > maxBlockCount)) {
      expireFirstBlock(deletionOrder.getFirst());
    }
    bytesGauge.set(store.getReleasedBytes());
    if (Math.min(unlistedBytes, store.getReleasedBytes()) > maxUnlistedBytes) {
      writeList();
    }
  }

  private void expireFirstBlock(SegmentId segment) {
    long index = Objects.requireNonNull(segments.get(segment)).recordsByIndex.firstKey();
    deleteBlock(new BlockKey(segment, index));
    long previousEnd = Objects.requireNonNullElse(expiredEnds.remove(segment), 0L);
    expiredEnds.put(segment, Math.max(previousEnd, index + 1));
    if (expiredEnds.size() > MAX_EXPIRED_SEGMENT_COUNT) {
      expiredEnds.remove(expiredEnds.keySet().iterator().next());
    }
  }

  private void discardAbandonedReleases() {
    if (historyNumber != getHistoryNumber()) {
      historyNumber = getHistoryNumber();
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
