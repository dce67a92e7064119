package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.RunList;
import io.tallystream.table.RowHashTable;
import io.tallystream.worker.blob.StoredBlob;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds stored frames by record id. Each stream has a {@link FrameList} until the lists' overhead
 * takes a quarter of the limit. Further streams share the list of their hash bucket. Not
 * thread-safe.
 */
final class FrameIndex {
  private static final int HEAP_BYTES_PER_LIST = 176;
  private static final int INDEX_BYTES_PER_BUCKET = 2048;
  private static final int HEAP_BYTES_PER_BLOCK = 64;
  private static final long MIN_COMPACTION_BYTES = 1 << 20;
  private static final Schema STREAM_SCHEMA =
      Schema.of(Field.ofInteger("site_id"), Field.ofInteger("stream_id"));

  private record FoundFrame(long blockOrdinal, FrameRange records) {}

  /** Orders blocks from the oldest. A snapshot, since another thread may release the block. */
  private record EvictionKey(long releaseMillis, long ordinal) {
    static final EvictionKey MIN = new EvictionKey(Long.MIN_VALUE, Long.MIN_VALUE);
    static final Comparator<EvictionKey> ORDER =
        Comparator.comparingLong(EvictionKey::releaseMillis)
            .thenComparingLong(EvictionKey::ordinal);

    EvictionKey(StoredBlob block) {
      this(block.releaseMillis, block.ordinal);
    }

    boolean isReleased() {
      return releaseMillis != StoredBlob.UNRELEASED_MILLIS;
    }
  }

  private final long maxBytes;
  private final RowHashTable streams = new RowHashTable(STREAM_SCHEMA, 2);
  private final List<FrameList> framesByStreamRow = new ArrayList<>();
  private final Map<Long, FrameList> framesByBucket = new HashMap<>();
  private final Columns streamKeys = new Columns(STREAM_SCHEMA, 0);
  private final Long2ObjectMap<StoredBlob> blocksByOrdinal = new Long2ObjectOpenHashMap<>();
  private final RunList runs = new RunList();
  private long frameBytes;
  private long compactionBytes;
  private long evictionCount;

  /** Keeps the compiler from removing the loads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  /** The newest released block that was dropped to stay within {@link #maxBytes}. */
  private EvictionKey maxEvictedReleasedKey = EvictionKey.MIN;

  /** Likewise for unreleased blocks. One bound for both would exclude every later release. */
  private EvictionKey maxEvictedUnreleasedKey = EvictionKey.MIN;

  FrameIndex(long maxBytes) {
    this.maxBytes = maxBytes;
    compactionBytes = Math.min(maxBytes, MIN_COMPACTION_BYTES);
  }

  /** Returns whether the block is newer than any that the index had no room for. */
  boolean acceptsBlock(StoredBlob block) {
    EvictionKey key = new EvictionKey(block);
    EvictionKey maxEvictedKey = key.isReleased() ? maxEvictedReleasedKey : maxEvictedUnreleasedKey;
    return EvictionKey.ORDER.compare(key, maxEvictedKey) > 0;
  }

  boolean containsBlock(StoredBlob block) {
    return blocksByOrdinal.containsKey(block.ordinal);
  }

  /** Returns how often the oldest blocks were dropped to stay within the limit. */
  long getEvictionCount() {
    return evictionCount;
  }

  void addBlock(StoredBlob block, ByteSlice encodedRuns) {
    runs.clear();
    runs.readRuns(new ByteReader(encodedRuns));
    blocksByOrdinal.put(block.ordinal, block);
    // One lookup for the whole block overlaps the cache misses.
    int[] streamRows = new int[runs.getRunCount()];
    if (streams.getRowCount() + runs.getRunCount() <= maxBytes / 4 / HEAP_BYTES_PER_LIST) {
      streams.findOrAddRows(loadStreamKeys(runs), streamRows);
    } else {
      streams.findRows(loadStreamKeys(runs), streamRows);
    }
    while (framesByStreamRow.size() < streams.getRowCount()) {
      framesByStreamRow.add(new FrameList(/* shared= */ false));
    }
    for (int streamRow : streamRows) {
      if (streamRow != RowHashTable.ABSENT) {
        prefetchSum += framesByStreamRow.get(streamRow).loadLastByte();
      }
    }
    int recordIndex = 0;
    for (int runIndex = 0; runIndex < runs.getRunCount(); runIndex++) {
      long siteId = runs.getSiteId(runIndex);
      long streamId = runs.getStreamId(runIndex);
      FrameList frames =
          streamRows[runIndex] != RowHashTable.ABSENT
              ? framesByStreamRow.get(streamRows[runIndex])
              : framesByBucket.computeIfAbsent(
                  computeBucket(siteId, streamId), bucket -> new FrameList(/* shared= */ true));
      int count = Math.toIntExact(runs.getCount(runIndex));
      frameBytes -= frames.getByteCount();
      frames.addFrame(
          siteId, streamId, block.ordinal, recordIndex, runs.getFirstSequence(runIndex), count);
      frameBytes += frames.getByteCount();
      recordIndex += count;
    }
    if (estimateHeapBytes() > compactionBytes) {
      compactIndex();
    }
  }

  /**
   * Returns up to {@code maxCount} frames that have any of {@code ids}, in which the runs of a
   * stream are adjacent, ascending and disjoint. Of more frames it returns those of the oldest
   * blocks, since an original precedes its resends.
   */
  List<FrameRange> findFrames(RunList ids, int maxCount) {
    List<FoundFrame> found = new ArrayList<>();
    int[] streamRows = new int[ids.getRunCount()];
    streams.findRows(loadStreamKeys(ids), streamRows);
    int runIndex = 0;
    while (runIndex < ids.getRunCount()) {
      int firstRun = runIndex;
      long siteId = ids.getSiteId(firstRun);
      long streamId = ids.getStreamId(firstRun);
      while (runIndex < ids.getRunCount()
          && ids.getSiteId(runIndex) == siteId
          && ids.getStreamId(runIndex) == streamId) {
        runIndex++;
      }
      int endRun = runIndex;
      FrameList.Visitor visitor =
          (frameSiteId, frameStreamId, ordinal, recordIndex, firstSequence, count) -> {
            if (frameSiteId == siteId
                && frameStreamId == streamId
                && overlapsRuns(ids, firstRun, endRun, firstSequence, firstSequence + count - 1)
                && blocksByOrdinal.get(ordinal).isReadable()) {
              BlockKey key = BlockKey.decodeKey(blocksByOrdinal.get(ordinal).key);
              found.add(
                  new FoundFrame(
                      ordinal,
                      new FrameRange(
                          key.segment(),
                          key.index(),
                          recordIndex,
                          count,
                          siteId,
                          streamId,
                          firstSequence)));
              if (found.size() == 2L * maxCount) {
                retainOldestFrames(found, maxCount);
              }
            }
          };
      FrameList shared = framesByBucket.get(computeBucket(siteId, streamId));
      if (shared != null) {
        shared.visitFrames(visitor);
      }
      if (streamRows[firstRun] != RowHashTable.ABSENT) {
        framesByStreamRow.get(streamRows[firstRun]).visitFrames(visitor);
      }
    }
    retainOldestFrames(found, maxCount);
    return found.stream().map(FoundFrame::records).toList();
  }

  private static void retainOldestFrames(List<FoundFrame> frames, int maxCount) {
    if (frames.size() > maxCount) {
      frames.sort(Comparator.comparingLong(FoundFrame::blockOrdinal));
      frames.subList(maxCount, frames.size()).clear();
    }
  }

  /** A list's array is on average a third empty. */
  long estimateHeapBytes() {
    return frameBytes * 3 / 2
        + (long) HEAP_BYTES_PER_LIST * (streams.getRowCount() + framesByBucket.size())
        + (long) HEAP_BYTES_PER_BLOCK * blocksByOrdinal.size();
  }

  private static boolean overlapsRuns(
      RunList ids, int firstRun, int endRun, long first, long last) {
    int low = firstRun;
    int high = endRun;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (ids.getFirstSequence(middle) > last) {
        high = middle;
      } else if (ids.getFirstSequence(middle) + (ids.getCount(middle) - 1) < first) {
        low = middle + 1;
      } else {
        return true;
      }
    }
    return false;
  }

  /** Drops the deleted blocks, and then the oldest until a quarter of the limit is free. */
  private void compactIndex() {
    if (blocksByOrdinal.values().removeIf(block -> !block.isReadable())) {
      removeDroppedFrames();
    }
    while (!blocksByOrdinal.isEmpty() && estimateHeapBytes() > maxBytes / 4 * 3) {
      List<EvictionKey> keys =
          blocksByOrdinal.values().stream()
              .map(EvictionKey::new)
              .sorted(EvictionKey.ORDER)
              .toList();
      keys.subList(0, keys.size() / 4 + 1).forEach(this::evictBlock);
      evictionCount++;
      removeDroppedFrames();
    }
    compactionBytes = Math.min(maxBytes, Math.max(MIN_COMPACTION_BYTES, 2 * estimateHeapBytes()));
  }

  private void evictBlock(EvictionKey key) {
    blocksByOrdinal.remove(key.ordinal());
    if (key.isReleased()) {
      maxEvictedReleasedKey = key;
    } else {
      maxEvictedUnreleasedKey = key;
    }
  }

  private void removeDroppedFrames() {
    framesByStreamRow.replaceAll(this::copyIndexedFrames);
    framesByBucket.replaceAll((bucket, frames) -> copyIndexedFrames(frames));
    framesByBucket.values().removeIf(frames -> frames.getByteCount() == 0);
    for (int row = streams.getRowCount() - 1; row >= 0; row--) {
      if (framesByStreamRow.get(row).getByteCount() == 0) {
        streams.removeRow(row);
        Collections.swap(framesByStreamRow, row, streams.getRowCount());
        framesByStreamRow.remove(streams.getRowCount());
      }
    }
  }

  private FrameList copyIndexedFrames(FrameList frames) {
    FrameList remaining = frames.filterFrames(blocksByOrdinal::containsKey);
    frameBytes += remaining.getByteCount() - frames.getByteCount();
    return remaining;
  }

  private long computeBucket(long siteId, long streamId) {
    long hash = KeyHash.combineHash(KeyHash.combineHash(KeyHash.PARTITION_SEED, siteId), streamId);
    return Math.floorMod(hash, 1 + maxBytes / INDEX_BYTES_PER_BUCKET);
  }

  /** Returns the stream of each run, in a table that the next call overwrites. */
  private Columns loadStreamKeys(RunList source) {
    streamKeys.clear();
    streamKeys.addRows(source.getRunCount());
    for (int runIndex = 0; runIndex < source.getRunCount(); runIndex++) {
      streamKeys.setLong(0, runIndex, source.getSiteId(runIndex));
      streamKeys.setLong(1, runIndex, source.getStreamId(runIndex));
    }
    return streamKeys;
  }
}
