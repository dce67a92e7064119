package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.RetainedBlockList;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.worker.blob.BlobStore;
import io.tallystream.worker.blob.StoredBlob;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.storage.WorkerStorage.Reader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A worker's own blocks and its replicas of other workers' blocks, in one log. */
final class BlockStore implements BlobStore.Owner {
  private static final class SegmentBlocks {
    /** Includes the blocks that are not synced yet. */
    final NavigableMap<Long, StoredBlob> recordsByIndex = new TreeMap<>();

    final IntervalSet syncedIndexes = new IntervalSet();

    /** The blocks that a read error keeps out of {@link #syncedIndexes}. */
    final IntervalSet unreadableIndexes = new IntervalSet();
  }

  private static final Logger LOGGER = LoggerFactory.getLogger(BlockStore.class);

  /** Long enough that a new leader finds the backlog of an outage in memory. */
  private static final long RUN_CACHE_AGE_MILLIS = Timeouts.HISTORY_MILLIS;

  private static final long CACHE_ENTRY_OVERHEAD_BYTES = 128;

  private final WorkerContext context;
  private final SegmentId ownSegment;
  private final Map<SegmentId, SegmentBlocks> segments = new TreeMap<>();
  private final BoundedCache<StoredBlob, ByteSlice> blockCache;
  private final BoundedCache<StoredBlob, ByteSlice> runCache;
  private final BlobStore store;
  private final RetainedBlocks retainedBlocks;
  private final DamagedBlocks damagedBlocks;
  private final UnindexedBlocks unindexedBlocks = new UnindexedBlocks();

  /** Recovers the log. Only blocks of {@code ownSegment} are cached. */
  BlockStore(WorkerContext context, SegmentId ownSegment) throws IOException {
    this.context = context;
    this.ownSegment = ownSegment;
    damagedBlocks = new DamagedBlocks(context.inputReporter());
    long cacheBytes = context.getBufferSetting(StorageSettings.BLOCK_CACHE_BYTES);
    blockCache = createCache(cacheBytes, context.cluster().batchIntervalMillis() + 1_000);
    runCache = createCache(cacheBytes / 8, RUN_CACHE_AGE_MILLIS);
    long syncDelayMillis = context.getSetting(StorageSettings.SYNC_DELAY_MILLIS);
    store = new BlobStore(context, "block", BlockKey.BYTES, syncDelayMillis, this);
    retainedBlocks = new RetainedBlocks(context, store);
    store.replayRecords();
    context.timeline().trackBlockLogEnd(store::getSyncedEnd);
    store.retainFiles(context.timeline()::requiresBlockFile);
    // In a new data directory, the directory version that this resets is already 0.
    if (store.hasRecoveredDamagedFile()
        || store.isIncomplete(context.timeline().getPreviousBlockLogEnd())) {
      context.inputReporter().recordDamagedBlock();
    }
    RetainedBlockList list = retainedBlocks.readList(context.environment().getDisk());
    long nowMillis = context.getMonotonicMillis();
    for (int index = 0; index < list.getBlocksCount(); index++) {
      releaseBlocks(
          list.getBlocks(index),
          nowMillis - RetainedBlocks.getListedAgeMillis(list.getReleaseAgesMillisList(), index));
    }
  }

  BlobStore getStore() {
    return store;
  }

  /**
   * Stores a block unless it is stored already. {@code onSynced} runs once the block is synced,
   * possibly within this call, even if it has been released in the meantime.
   *
   * @return false if the block is damaged; nothing is then stored or run
   */
  boolean storeBlock(SegmentId segment, long index, ByteSlice block, Runnable onSynced) {
    SegmentBlocks blocks = segments.computeIfAbsent(segment, id -> new SegmentBlocks());
    if (blocks.syncedIndexes.containsInterval(index, index + 1)) {
      onSynced.run();
      return true;
    }
    StoredBlob stored = blocks.recordsByIndex.get(index);
    if (stored != null && !stored.readFailed) {
      store.runAfterSync(onSynced);
      return true;
    }
    ByteSlice runs;
    try {
      runs = copyRuns(block);
    } catch (MalformedDataException damage) {
      LOGGER.warn("Refusing block {} of segment {}: {}", index, segment, damage.getMessage());
      return false;
    }
    if (stored != null) {
      store.rewriteRecord(stored, block);
      store.runAfterSync(onSynced);
      return true;
    }
    StoredBlob record = store.appendRecord(new BlockKey(segment, index).encodeKey(), block);
    blocks.recordsByIndex.put(index, record);
    long nowMillis = context.getMonotonicMillis();
    runCache.putValue(record, runs, nowMillis);
    if (segment.equals(ownSegment)) {
      blockCache.putValue(record, block, nowMillis);
    }
    store.runAfterSync(
        () -> {
          if (!record.deleted && !record.released) {
            blocks.syncedIndexes.addInterval(index, index + 1);
          }
          unindexedBlocks.addBlock(record, segment.equals(ownSegment));
          onSynced.run();
        });
    // Each interval brings one block from this worker and one from each of its two predecessors.
    if (store.getQueuedWriteCount() >= ClusterSpec.TARGET_COPY_COUNT) {
      store.syncNow();
    }
    return true;
  }

  private static BoundedCache<StoredBlob, ByteSlice> createCache(long maxBytes, long maxAgeMillis) {
    return new BoundedCache<>(
        maxBytes, maxAgeMillis, value -> CACHE_ENTRY_OVERHEAD_BYTES + value.array().length);
  }

  /** Returns a block's encoded runs in an array of their own, which does not retain the block. */
  static ByteSlice copyRuns(ByteSlice block) {
    return ByteSlice.wrap(Block.decodeBlock(block).encodedRuns().toByteArray());
  }

  RetainedBlocks getRetainedBlocks() {
    return retainedBlocks;
  }

  DamagedBlocks getDamagedBlocks() {
    return damagedBlocks;
  }

  UnindexedBlocks getUnindexedBlocks() {
    return unindexedBlocks;
  }

  /** Moves blocks from the inventory to the {@link RetainedBlocks}. */
  void releaseBlocks(List<BlockInterval> intervals) {
    long nowMillis = context.getMonotonicMillis();
    intervals.forEach(interval -> releaseBlocks(interval, nowMillis));
  }

  /** {@code releaseMillis} is the monotonic time at which the blocks were first released. */
  void releaseBlocks(BlockInterval interval, long releaseMillis) {
    damagedBlocks.releaseBlocks(interval);
    SegmentId segment = SegmentId.fromProto(interval.getSegment());
    removeBlocks(segment, interval.getStart(), interval.getEnd())
        .forEach(
            (index, record) ->
                retainedBlocks.addBlock(new BlockKey(segment, index), record, releaseMillis));
  }

  /** Removes blocks from the inventory, and returns their records by block index. */
  private Map<Long, StoredBlob> removeBlocks(SegmentId segment, long start, long end) {
    SegmentBlocks blocks = segments.get(segment);
    if (blocks == null || start >= end) {
      return Map.of();
    }
    Map<Long, StoredBlob> records = blocks.recordsByIndex.subMap(start, end);
    Map<Long, StoredBlob> removed = new TreeMap<>(records);
    for (StoredBlob record : records.values()) {
      blockCache.removeValue(record);
      runCache.removeValue(record);
    }
    records.clear();
    blocks.syncedIndexes.removeInterval(start, end);
    blocks.unreadableIndexes.removeInterval(start, end);
    if (blocks.recordsByIndex.isEmpty()) {
      segments.remove(segment);
    }
    return removed;
  }

  List<BlockInterval> listSyncedBlocks() {
    return listBlocks(blocks -> blocks.syncedIndexes);
  }

  List<BlockInterval> listUnreadableBlocks() {
    return listBlocks(blocks -> blocks.unreadableIndexes);
  }

  private List<BlockInterval> listBlocks(Function<SegmentBlocks, IntervalSet> selectIndexes) {
    List<BlockInterval> intervals = new ArrayList<>();
    segments.forEach(
        (segment, blocks) ->
            selectIndexes
                .apply(blocks)
                .listIntervals()
                .forEach(interval -> intervals.add(interval.toBlockInterval(segment))));
    return intervals;
  }

  /** Returns the first part of {@code interval} that is not synced here, or null. */
  @Nullable BlockInterval findMissingBlocks(BlockInterval interval) {
    SegmentId segment = SegmentId.fromProto(interval.getSegment());
    SegmentBlocks blocks = segments.getOrDefault(segment, new SegmentBlocks());
    List<IntervalSet.Interval> missing =
        blocks.syncedIndexes.listAbsent(interval.getStart(), interval.getEnd());
    return missing.isEmpty() ? null : missing.get(0).toBlockInterval(segment);
  }

  /** Returns the synced blocks with which {@code interval} starts, up to the first missing one. */
  Iterable<StoredBlob> getLeadingRecords(BlockInterval interval) {
    SegmentBlocks blocks = segments.get(SegmentId.fromProto(interval.getSegment()));
    if (blocks == null) {
      return List.of();
    }
    BlockInterval missing = findMissingBlocks(interval);
    long end = missing == null ? interval.getEnd() : missing.getStart();
    return blocks.recordsByIndex.subMap(interval.getStart(), end).values();
  }

  /** Like {@link #getLeadingRecords}, but takes retained blocks if the first one is released. */
  Iterable<StoredBlob> getLeadingCopies(BlockInterval interval) {
    Iterable<StoredBlob> unreleased = getLeadingRecords(interval);
    if (unreleased.iterator().hasNext()) {
      return unreleased;
    }
    SegmentId segment = SegmentId.fromProto(interval.getSegment());
    return LongStream.range(interval.getStart(), interval.getEnd())
        .mapToObj(index -> retainedBlocks.findRecord(new BlockKey(segment, index)))
        .takeWhile(Objects::nonNull)
        .toList();
  }

  @Nullable ByteSlice findCachedRuns(StoredBlob record) {
    return runCache.findValue(record);
  }

  Reader createReader(BlockInterval interval) {
    BlockInterval missing = findMissingBlocks(interval);
    if (missing == null) {
      return createReader(getLeadingRecords(interval));
    }
    return () -> {
      throw new IOException(
          "Block %d of segment %s is not stored on %s"
              .formatted(
                  missing.getStart(),
                  SegmentId.fromProto(missing.getSegment()),
                  context.node().name()));
    };
  }

  /** Returns a reader of one block, which may be released and retained. */
  Reader createReader(BlockKey key) {
    StoredBlob retained = retainedBlocks.findRecord(key);
    return retained != null
        ? createReader(List.of(retained))
        : createReader(
            new IntervalSet.Interval(key.index(), key.index() + 1).toBlockInterval(key.segment()));
  }

  Reader createReader(Iterable<StoredBlob> records) {
    StoredBlobReader reader = new StoredBlobReader(store);
    records.forEach(record -> reader.addRecord(record, blockCache.findValue(record)));
    return reader;
  }

  @Override
  public void recoverRecord(StoredBlob record) {
    BlockKey key = BlockKey.decodeKey(record.key);
    SegmentBlocks blocks = segments.computeIfAbsent(key.segment(), id -> new SegmentBlocks());
    StoredBlob earlierCopy = blocks.recordsByIndex.put(key.index(), record);
    if (earlierCopy != null) {
      store.deleteRecord(earlierCopy);
    }
    blocks.syncedIndexes.addInterval(key.index(), key.index() + 1);
    unindexedBlocks.addBlock(record, false);
  }

  @Override
  public void checkPayload(ByteSlice payload) throws CorruptDataException {
    try {
      Block.decodeBlock(payload);
    } catch (MalformedDataException damage) {
      throw new CorruptDataException(String.valueOf(damage.getMessage()));
    }
  }

  @Override
  public void handleDamage(StoredBlob record) {
    BlockKey key = BlockKey.decodeKey(record.key);
    if (record.released) {
      retainedBlocks.deleteBlock(key);
    } else {
      removeBlocks(key.segment(), key.index(), key.index() + 1)
          .values()
          .forEach(store::deleteRecord);
      damagedBlocks.addBlock(key);
    }
  }

  @Override
  public boolean hasPendingDamage() {
    return !damagedBlocks.listPendingBlocks().isEmpty();
  }

  @Override
  public void updateReadability(StoredBlob record) {
    BlockKey key = BlockKey.decodeKey(record.key);
    if (!record.readFailed) {
      unindexedBlocks.addBlock(record, key.segment().equals(ownSegment));
    }
    if (record.released) {
      retainedBlocks.updateReadability(key, record);
      return;
    }
    SegmentBlocks blocks = Objects.requireNonNull(segments.get(key.segment()));
    IntervalSet source = record.readFailed ? blocks.syncedIndexes : blocks.unreadableIndexes;
    IntervalSet target = record.readFailed ? blocks.unreadableIndexes : blocks.syncedIndexes;
    source.removeInterval(key.index(), key.index() + 1);
    target.addInterval(key.index(), key.index() + 1);
    if (record.readFailed) {
      context.inputReporter().recordLostBlock();
    }
  }
}
