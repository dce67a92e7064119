package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * Redistributes a spool into buckets of ascending event time, in a second temporary file. The
 * watermark never passes the latest time that was sent, so no bucket makes a later one late,
 * however long its streams have been idle.
 */
final class EventTimeSorter implements Closeable {
  private static final int SAMPLES_PER_BUCKET = 128;

  /** Fewer consecutive records than this that are dated ahead do not delay the ones after them. */
  private static final int LOOKAHEAD_ROW_COUNT = 16;

  private final ChunkSpool source;
  private final ChunkSpool parts;
  private final int timeField;
  private final int bucketRowCount;
  private final long nowMillis;
  private final NavigableMap<Integer, LongArrayFIFOQueue> partPositionsByBucket = new TreeMap<>();

  /** The schema of {@code source} must have an event time. */
  EventTimeSorter(ChunkSpool source, int bucketRowCount, long nowMillis) throws IOException {
    this.source = source;
    this.bucketRowCount = bucketRowCount;
    this.nowMillis = nowMillis;
    timeField = source.getSchema().findEventTimeIndex();
    parts = new ChunkSpool(source.getSchema());
  }

  /** Reads all of the source. Call it once, before {@link #readChunk}. */
  void distributeRecords() throws IOException {
    long[] boundaries = selectBoundaries();
    source.restartReading();
    while (source.hasNextChunk()) {
      Chunk chunk = source.readChunk();
      for (Map.Entry<Integer, List<Run>> bucket : splitRuns(chunk, boundaries).entrySet()) {
        Chunk part = createEmptyChunk();
        appendRuns(chunk.records(), bucket.getValue(), part);
        partPositionsByBucket
            .computeIfAbsent(bucket.getKey(), absent -> new LongArrayFIFOQueue())
            .enqueue(parts.writeChunk(part));
      }
    }
  }

  boolean hasNextChunk() {
    return !partPositionsByBucket.isEmpty();
  }

  /** Returns the next bucket, or a part of one that is too large, grouped by stream. */
  Chunk readChunk() throws IOException {
    LongArrayFIFOQueue positions = partPositionsByBucket.firstEntry().getValue();
    Chunk chunk = createEmptyChunk();
    while (!positions.isEmpty()
        && chunk.records().getRowCount() < 2 * bucketRowCount
        && chunk.records().getStringByteCount() < RecordReader.MAX_CHUNK_STRING_BYTES) {
      Chunk part = parts.readChunkAt(positions.dequeueLong());
      appendRuns(part.records(), part.runs(), chunk);
    }
    if (positions.isEmpty()) {
      partPositionsByBucket.pollFirstEntry();
    }
    chunk
        .runs()
        .sort(
            Comparator.comparingLong(Run::siteId)
                .thenComparingLong(Run::streamId)
                .thenComparingLong(Run::firstSequence));
    return chunk;
  }

  @Override
  public void close() throws IOException {
    parts.close();
  }

  /** Returns the least key of each bucket but the first. A very frequent key gets its own. */
  private long[] selectBoundaries() throws IOException {
    int sampleInterval = Math.max(1, bucketRowCount / SAMPLES_PER_BUCKET);
    SplittableRandom random = new SplittableRandom(0);
    LongArrayList samples = new LongArrayList();
    source.restartReading();
    while (source.hasNextChunk()) {
      for (long key : computeSortKeys(source.readChunk())) {
        if (random.nextInt(sampleInterval) == 0) {
          samples.add(key);
        }
      }
    }
    samples.sort(null);
    int step = bucketRowCount / sampleInterval;
    LongStream.Builder boundaries = LongStream.builder();
    for (int index = step; index < samples.size(); index += step) {
      long key = samples.getLong(index);
      boundaries.add(key);
      if (key == samples.getLong(index - step)) {
        boundaries.add(key + 1);
      }
    }
    return boundaries.build().distinct().toArray();
  }

  private Map<Integer, List<Run>> splitRuns(Chunk chunk, long[] boundaries) {
    long[] keys = computeSortKeys(chunk);
    Map<Integer, List<Run>> runsByBucket = new TreeMap<>();
    for (Run run : chunk.runs()) {
      int endRow = run.firstRow() + run.rowCount();
      int row = run.firstRow();
      while (row < endRow) {
        int firstRow = row;
        int bucket = findBucket(boundaries, keys[row]);
        while (row < endRow && findBucket(boundaries, keys[row]) == bucket) {
          row++;
        }
        runsByBucket
            .computeIfAbsent(bucket, absent -> new ArrayList<>())
            .add(
                new Run(
                    run.siteId(),
                    run.streamId(),
                    run.firstSequence() + (firstRow - run.firstRow()),
                    firstRow,
                    row - firstRow));
      }
    }
    return runsByBucket;
  }

  /**
   * Returns each row's event time, smoothed so that it never falls within a stream. Sorting by the
   * time itself would cut a stream with jitter into many frames and gaps. Rows in the future go
   * last.
   */
  private long[] computeSortKeys(Chunk chunk) {
    long[] times = chunk.records().getColumn(timeField);
    long[] keys = new long[chunk.records().getRowCount()];
    List<Run> runs = chunk.runs();
    int firstRunIndex = 0;
    for (int runIndex = 0; runIndex < runs.size(); runIndex++) {
      Run run = runs.get(runIndex);
      if (runIndex + 1 < runs.size()
          && runs.get(runIndex + 1).siteId() == run.siteId()
          && runs.get(runIndex + 1).streamId() == run.streamId()) {
        continue;
      }
      int endRow = run.firstRow() + run.rowCount();
      long key = Long.MIN_VALUE;
      for (int row = runs.get(firstRunIndex).firstRow(); row < endRow; row++) {
        long leastMillis = times[row];
        for (int next = row + 1; next < Math.min(endRow, row + LOOKAHEAD_ROW_COUNT); next++) {
          leastMillis = Math.min(leastMillis, times[next]);
        }
        if (leastMillis <= nowMillis) {
          key = Math.max(key, leastMillis);
        }
        keys[row] = leastMillis <= nowMillis ? key : nowMillis;
      }
      firstRunIndex = runIndex + 1;
    }
    return keys;
  }

  private static int findBucket(long[] boundaries, long key) {
    return Math.abs(Arrays.binarySearch(boundaries, key) + 1);
  }

  private Chunk createEmptyChunk() {
    return new Chunk(new Columns(source.getSchema(), 0), new ArrayList<>());
  }

  private static void appendRuns(Columns records, List<Run> runs, Chunk target) {
    for (Run run : runs) {
      target
          .runs()
          .add(
              new Run(
                  run.siteId(),
                  run.streamId(),
                  run.firstSequence(),
                  target.records().getRowCount(),
                  run.rowCount()));
      for (int index = 0; index < run.rowCount(); index++) {
        target.records().appendRow(records, run.firstRow() + index);
      }
    }
  }
}
