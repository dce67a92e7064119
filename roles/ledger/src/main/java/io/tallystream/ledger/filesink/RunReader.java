package io.tallystream.ledger.filesink;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.ledger.store.DataLog;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.RunIndex;
import io.tallystream.protocol.proto.SortedRun;
import io.tallystream.runtime.log.RecordLocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Reads sorted runs, and caches a bounded number of their indexes. Thread-safe. */
final class RunReader {
  private static final long SORT_SEED = 0x3C6EF372FE94F82BL;
  private static final int INDEX_BYTES = 512;

  /** Includes the spare capacity of the parsed lists. */
  private static final int INDEX_BYTES_PER_BLOCK = 40;

  private final DataLog log;
  private final long maxCacheBytes;
  private final Map<RecordLocation, RunIndex> cachedIndexes = new LinkedHashMap<>(16, 0.75f, true);
  private long cacheBytes;

  RunReader(DataLog log, long maxCacheBytes) {
    this.log = log;
    this.maxCacheBytes = maxCacheBytes;
  }

  /** Returns for each row the hash by which runs are sorted, which is part of the stored format. */
  static int[] hashPartitionKeys(Columns rows, int partitionFieldCount) {
    long[] hashes = new long[rows.getRowCount()];
    KeyHash.hashRows(rows, partitionFieldCount, 0, hashes.length, SORT_SEED, hashes);
    int[] truncated = new int[hashes.length];
    Arrays.setAll(truncated, row -> (int) hashes[row]);
    return truncated;
  }

  /** Returns false if the ranges of the run's key fields exclude every match of {@code filter}. */
  static boolean mayMatch(SortedRun run, KeyFilter filter) {
    for (int field : filter.fieldIndexes()) {
      long value = filter.values().getLong(field, 0);
      if (filter.values().getSchema().getField(field).type() != FieldType.STRING
          && (value < run.getMinimums(field) || value > run.getMaximums(field))) {
        return false;
      }
    }
    return true;
  }

  /** Returns all blocks of {@code run}. It bypasses the cache, so that a scan evicts nothing. */
  static List<RecordReference> listBlocks(DataLog log, SortedRun run) throws IOException {
    RunIndex index = readIndex(log, run);
    return IntStream.range(0, index.getLastHashesCount())
        .mapToObj(block -> getBlock(index, block))
        .toList();
  }

  /** Returns the blocks of {@code run} that can have a partition key with {@code hash}. */
  List<RecordReference> findBlocks(SortedRun run, int hash) throws IOException {
    RunIndex index = getCachedIndex(run);
    int first = 0;
    for (int end = index.getLastHashesCount(); first < end; ) {
      int middle = (first + end) >>> 1;
      if (index.getLastHashes(middle) < hash) {
        first = middle + 1;
      } else {
        end = middle;
      }
    }
    List<RecordReference> blocks = new ArrayList<>(1);
    for (int block = first;
        block < index.getLastHashesCount()
            && (block == first || index.getLastHashes(block - 1) == hash);
        block++) {
      blocks.add(getBlock(index, block));
    }
    return blocks;
  }

  private RunIndex getCachedIndex(SortedRun run) throws IOException {
    RecordLocation location =
        new RecordLocation(
            run.getIndex().getFileId(), run.getIndex().getOffset(), run.getIndex().getLength());
    synchronized (this) {
      RunIndex cached = cachedIndexes.get(location);
      if (cached != null) {
        return cached;
      }
    }
    RunIndex index = readIndex(log, run);
    synchronized (this) {
      if (cachedIndexes.put(location, index) == null) {
        cacheBytes += estimateBytes(index);
      }
      for (Iterator<RunIndex> oldestFirst = cachedIndexes.values().iterator();
          cacheBytes > maxCacheBytes; ) {
        cacheBytes -= estimateBytes(oldestFirst.next());
        oldestFirst.remove();
      }
    }
    return index;
  }

  private static long estimateBytes(RunIndex index) {
    return INDEX_BYTES + (long) INDEX_BYTES_PER_BLOCK * index.getLastHashesCount();
  }

  private static RunIndex readIndex(DataLog log, SortedRun run) throws IOException {
    return ByteStrings.parseMessage(RunIndex.parser(), log.readBytes(run.getIndex()));
  }

  private static RecordReference getBlock(RunIndex index, int block) {
    return RecordReference.newBuilder()
        .setFileId(index.getFileIds(block))
        .setOffset(index.getOffsets(block))
        .setLength(index.getLengths(block))
        .setRowCount(index.getRowCounts(block))
        .build();
  }
}
