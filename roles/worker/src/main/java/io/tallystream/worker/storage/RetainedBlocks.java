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
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.TimelineStore;
import io.tallystream.worker.context.WorkerContext;
import java.io.IOException;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Released blocks that stay in the block log, as originals to compare resends with. The oldest are
 * deleted first. They are repaired, but not scrubbed.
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

  /** A drain ends only once a report has the expiries of all its segments, however many. */
  private static final long MIN_EXPIRY_REPORT_MILLIS = 600_000;

  /** Capacity that stays free for this long is no fluctuation of the unreleased log. */
  private static final long STABLE_CAPACITY_MILLIS = 300_000;

  /** The list has the age of about this many blocks, which stand for their predecessors. */
  private static final int LISTED_AGE_COUNT = 1_024;

  private static final Comparator<StoredBlob> RELEASE_ORDER =
      Comparator.<StoredBlob>comparingLong(record -> record.releaseMillis)
          .thenComparingLong(record -> record.ordinal);

  private record Expiry(long end, long updateMillis, long capacityBytes) {}

  private static final class RetainedSegment {
    final NavigableMap<Long, StoredBlob> recordsByIndex = new TreeMap<>();
    final IntervalSet readableIndexes = new IntervalSet();
  }

  private final WorkerContext context;
  private final BlobStore store;
  private final TimelineStore timeline;
  private final long maxBytes;
  private final long maxBlockCount;
  private final long maxUnlistedBytes;
  private final Metric bytesGauge;
  private final Map<SegmentId, RetainedSegment> segments = new TreeMap<>();

  /** The end of the blocks that a limit has deleted. The least recently changed is first. */
  private final Map<SegmentId, Expiry> expiries = new LinkedHashMap<>();

  /** The blocks that timeline {@link #historyNumber} released. A later one may plan them again. */
  private final Map<SegmentId, IntervalSet> indexesBySegment = new TreeMap<>();

  private int historyNumber;
  private int blockCount;
  private long unlistedBytes;
  private boolean hasUnlistedRepair;
  private long capacityBytes;
  private long lastAtLimitMillis;

  RetainedBlocks(WorkerContext context, BlobStore store) {
    this.context = context;
    this.store = store;
    timeline = context.timeline();
    maxBytes = context.getScaledSetting(StorageSettings.RETAINED_BLOCK_BYTES);
    capacityBytes = maxBytes;
    maxBlockCount = StorageSettings.getFrameIndexBytes(context) / 2 / HEAP_BYTES_PER_BLOCK;
    maxUnlistedBytes = context.getSetting(StorageSettings.MAX_LOG_BYTES) / 32;
    bytesGauge =
        context.getMetric("retained_block_bytes", "Released blocks kept to compare resends with.");
  }

  /** Returns the blocks that an earlier start listed in the current timeline. Blocks. */
  RetainedBlockList readList(Disk disk) {
    try {
      ByteSlice encoded = AtomicFiles.readFile(disk, FILE_NAME).orElse(ByteSlice.EMPTY);
      RetainedBlockList list = ByteStrings.parseMessage(RetainedBlockList.parser(), encoded);
      return list.getHistoryNumber() == getHistoryNumber()
          ? list
          : RetainedBlockList.getDefaultInstance();
    } catch (IOException | MalformedDataException failure) {
      LOGGER.warn(
          "Ignoring {}, which the leader's releases replace: {}", FILE_NAME, failure.toString());
      return RetainedBlockList.getDefaultInstance();
    }
  }

  /** Returns 0 if {@code agesMillis} has no such {@code index}, as in a list of format 2. */
  static long getListedAgeMillis(List<Long> agesMillis, int index) {
    return index < agesMillis.size() ? agesMillis.get(index) : 0;
  }

  long getAgeMillis(StoredBlob record) {
    return context.getMonotonicMillis() - record.releaseMillis;
  }

  void addBlock(BlockKey key, StoredBlob record, long releaseMillis) {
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
    } else {
      blockCount++;
    }
    NavigableMap<Long, StoredBlob> records =
        segments.computeIfAbsent(key.segment(), id -> new RetainedSegment()).recordsByIndex;
    // A start recovers deleted blocks, whose second release must not make them the newest.
    Map.Entry<Long, StoredBlob> successor = records.higherEntry(key.index());
    record.releaseMillis =
        successor == null
            ? releaseMillis
            : Math.min(releaseMillis, successor.getValue().releaseMillis);
    records.put(key.index(), record);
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

  /** Returns the end of the leading blocks of {@code segment} that a limit has deleted. */
  long getExpiredEnd(SegmentId segment) {
    Expiry expiry = expiries.get(segment);
    return expiry == null ? 0 : expiry.end();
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
        && blockCount < maxBlockCount / 16 * 15;
  }

  int getHistoryNumber() {
    return timeline.getMark().getHistoryNumber();
  }

  void addToInventory(StorageInventory.Builder inventory) {
    segments.forEach(
        (id, segment) ->
            segment
                .readableIndexes
                .listIntervals()
                .forEach(blocks -> inventory.addRetainedBlocks(blocks.toBlockInterval(id))));
    expiries.forEach(
        (id, expiry) ->
            inventory.addExpiredBlocks(new Interval(0, expiry.end()).toBlockInterval(id)));
    inventory.setHasRetentionCapacity(hasCapacity());
  }

  void deleteBlock(BlockKey key) {
    RetainedSegment retained = Objects.requireNonNull(segments.get(key.segment()));
    store.deleteRecord(Objects.requireNonNull(retained.recordsByIndex.remove(key.index())));
    retained.readableIndexes.removeInterval(key.index(), key.index() + 1);
    if (retained.recordsByIndex.isEmpty()) {
      segments.remove(key.segment());
    }
    blockCount--;
    indexesBySegment.computeIfPresent(
        key.segment(),
        (segment, indexes) -> {
          indexes.removeInterval(key.index(), key.index() + 1);
          return indexes.isEmpty() ? null : indexes;
        });
  }

  /** Makes the list due, because the log has repaired blocks out of the order of their release. */
  void recordRepair() {
    hasUnlistedRepair = true;
  }

  /** Deletes the oldest blocks until the rest fit the settings and {@code diskSpace}. */
  void runMaintenance(DiskSpace diskSpace) {
    capacityBytes = Math.min(maxBytes, diskSpace.getSpareBytes());
    if (hasCapacity()) {
      // Repair restores what a disk shortage deleted, unless the capacity merely fluctuates.
      long thresholdBytes =
          context.getMonotonicMillis() - lastAtLimitMillis > STABLE_CAPACITY_MILLIS
              ? capacityBytes / 16 * 15
              : capacityBytes / 2;
      expiries.values().removeIf(expiry -> expiry.capacityBytes() < thresholdBytes);
    } else {
      lastAtLimitMillis = context.getMonotonicMillis();
    }
    expireOldestBlocks();
    bytesGauge.set(store.getReleasedBytes());
    if (Math.min(unlistedBytes, store.getReleasedBytes()) > maxUnlistedBytes
        || (hasUnlistedRepair && !diskSpace.isNearReserve())) {
      writeList();
    }
  }

  /** Deletes the oldest blocks until the rest fit the limits of the last maintenance. */
  void expireOldestBlocks() {
    if (!exceedsLimit()) {
      return;
    }
    Queue<SegmentId> oldestFirst =
        new PriorityQueue<>(
            Comparator.comparing((SegmentId id) -> getFirstBlock(id).getValue(), RELEASE_ORDER));
    oldestFirst.addAll(segments.keySet());
    while (exceedsLimit() && !oldestFirst.isEmpty()) {
      SegmentId segment = oldestFirst.remove();
      expireFirstBlock(segment);
      if (segments.containsKey(segment)) {
        oldestFirst.add(segment);
      }
    }
  }

  private boolean exceedsLimit() {
    return store.getReleasedBytes() > capacityBytes || blockCount > maxBlockCount;
  }

  private Map.Entry<Long, StoredBlob> getFirstBlock(SegmentId segment) {
    return Objects.requireNonNull(segments.get(segment)).recordsByIndex.firstEntry();
  }

  private void expireFirstBlock(SegmentId segment) {
    long index = getFirstBlock(segment).getKey();
    deleteBlock(new BlockKey(segment, index));
    long end = Math.max(getExpiredEnd(segment), index + 1);
    long nowMillis = context.getMonotonicMillis();
    expiries.remove(segment);
    expiries.put(segment, new Expiry(end, nowMillis, capacityBytes));
    while (expiries.size() > MAX_EXPIRED_SEGMENT_COUNT
        && nowMillis - expiries.values().iterator().next().updateMillis()
            > MIN_EXPIRY_REPORT_MILLIS) {
      expiries.remove(expiries.keySet().iterator().next());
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
            indexes.listIntervals().forEach(blocks -> addToList(list, segment, blocks)));
    unlistedBytes = 0;
    hasUnlistedRepair = false;
    store.writeFile(FILE_NAME, () -> ByteSlice.wrap(list.build().toByteArray()));
  }

  private void addToList(RetainedBlockList.Builder list, SegmentId segment, Interval blocks) {
    int step = blockCount / LISTED_AGE_COUNT + 1;
    for (long start = blocks.start(); start < blocks.end(); start += step) {
      long end = Math.min(start + step, blocks.end());
      StoredBlob last = Objects.requireNonNull(findRecord(new BlockKey(segment, end - 1)));
      list.addBlocks(new Interval(start, end).toBlockInterval(segment))
          .addReleaseAgesMillis(getAgeMillis(last));
    }
  }
}
