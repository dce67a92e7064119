package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.formats.RepeatedIdCheck;
import io.tallystream.protocol.site.IdRange;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads each id of a spool once. If its chunks may share ids, it sorts those in temporary files.
 */
final class DistinctIds implements Closeable {
  private static final int MAX_TRACKED_STREAM_COUNT = 1 << 20;

  private final ChunkSpool ids = new ChunkSpool(Schema.of());
  private final IdSorter sorter;
  private boolean chunksMayOverlap;
  private long distinctCount;

  DistinctIds(ChunkSpool spool, int bucketIdCount) throws IOException {
    sorter = new IdSorter(ids, bucketIdCount);
    Long2LongOpenHashMap lastSequencesByStreamHash = new Long2LongOpenHashMap();
    lastSequencesByStreamHash.defaultReturnValue(-1);
    spool.restartReading();
    while (spool.hasNextChunk()) {
      List<Run> runs = spool.readChunk().runs();
      Columns emptyRows = new Columns(Schema.of(), 0);
      emptyRows.addRows(runs.stream().mapToInt(Run::rowCount).sum());
      ids.writeChunk(new Chunk(emptyRows, runs));
      if (!chunksMayOverlap) {
        for (IdRange range : mergeRuns(List.of(), runs)) {
          long streamHash =
              KeyHash.combineHash(KeyHash.combineHash(0, range.siteId()), range.streamId());
          chunksMayOverlap |=
              lastSequencesByStreamHash.put(streamHash, range.firstSequence() + range.count() - 1)
                  >= range.firstSequence();
        }
        chunksMayOverlap |= lastSequencesByStreamHash.size() > MAX_TRACKED_STREAM_COUNT;
      }
    }
    if (chunksMayOverlap) {
      sorter.distributeRecords();
    }
  }

  /** Refuses two different records with one id in any chunks of {@code spool}. */
  static void checkRepeatedIds(ChunkSpool spool, int bucketRowCount) throws IOException {
    try (DistinctIds ids = new DistinctIds(spool, bucketRowCount)) {
      while (ids.chunksMayOverlap && ids.hasNextPage()) {
        ids.readPage();
      }
      if (!ids.chunksMayOverlap || ids.getRepeatCount() == 0) {
        return;
      }
    }
    try (IdSorter sorter = new IdSorter(spool, bucketRowCount)) {
      sorter.distributeRecords();
      while (sorter.hasNextChunk()) {
        RepeatedIdCheck check = new RepeatedIdCheck();
        int bucket = sorter.getNextBucket();
        while (sorter.hasNextChunk() && sorter.getNextBucket() == bucket) {
          check.addChunk(sorter.readChunk());
        }
      }
    }
  }

  boolean hasNextPage() throws IOException {
    return chunksMayOverlap ? sorter.hasNextChunk() : ids.hasNextChunk();
  }

  List<IdRange> readPage() throws IOException {
    List<IdRange> page = List.of();
    if (chunksMayOverlap) {
      int bucket = sorter.getNextBucket();
      while (sorter.hasNextChunk() && sorter.getNextBucket() == bucket) {
        page = mergeRuns(page, sorter.readChunk().runs());
      }
    } else {
      page = mergeRuns(page, ids.readChunk().runs());
    }
    distinctCount += page.stream().mapToLong(IdRange::count).sum();
    return page;
  }

  /** Returns the number of records that repeat an id, once all pages are read. */
  long getRepeatCount() {
    return ids.getRecordCount() - distinctCount;
  }

  @Override
  public void close() throws IOException {
    try (ids) {
      sorter.close();
    }
  }

  /** Returns the union as disjoint ranges in ascending order. */
  private static List<IdRange> mergeRuns(List<IdRange> ranges, List<Run> runs) {
    List<IdRange> sorted = new ArrayList<>(ranges);
    runs.forEach(
        run ->
            sorted.add(
                new IdRange(run.siteId(), run.streamId(), run.firstSequence(), run.rowCount())));
    sorted.sort(IdRange.ID_ORDER);
    List<IdRange> merged = new ArrayList<>();
    for (IdRange range : sorted) {
      IdRange last = merged.isEmpty() ? null : merged.get(merged.size() - 1);
      if (last != null
          && last.hasSameStream(range)
          && range.firstSequence() - last.firstSequence() <= last.count()) {
        long count =
            Math.max(last.count(), range.firstSequence() - last.firstSequence() + range.count());
        merged.set(
            merged.size() - 1,
            new IdRange(last.siteId(), last.streamId(), last.firstSequence(), count));
      } else {
        merged.add(range);
      }
    }
    return merged;
  }
}
