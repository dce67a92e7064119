package io.tallystream.cli.send;

import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.Closeable;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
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

  /**
   * Limits the runs that reordering within streams adds to a file. Each may open a sequence gap,
   * which counts toward {@code max_site_openings_per_hour}.
   */
  private static final int MAX_EXTRA_RUN_COUNT = 40_000;

  private static final int BASE_EXTRA_RUN_COUNT = 16;
  private static final int MIN_ROWS_PER_EXTRA_RUN = 256;

  private final ChunkSpool source;
  private final ChunkBuckets buckets;
  private final int timeField;
  private final int bucketRowCount;
  private final long minValidMillis;
  private final long nowMillis;
  private final NavigableMap<Integer, Long> minTimesByBucket = new TreeMap<>();
  private int remainingExtraRunCount = MAX_EXTRA_RUN_COUNT;
  private long firstOrderedMillis = Long.MIN_VALUE;
  private long lastOrderedMillis = Long.MAX_VALUE;

  /** The schema of {@code source} must have an event time. */
  EventTimeSorter(ChunkSpool source, int bucketRowCount, long minValidMillis, long nowMillis)
      throws IOException {
    this.source = source;
    this.bucketRowCount = bucketRowCount;
    this.minValidMillis = minValidMillis;
    this.nowMillis = nowMillis;
    timeField = source.getSchema().findEventTimeIndex();
    buckets = new ChunkBuckets(source.getSchema(), bucketRowCount);
  }

  /**
   * Sorts a row whose time is outside the valid times of {@code order}, and breaks the order of its
   * stream, like an adjacent valid row. Call it before {@link #distributeRecords}.
   */
  void setOrder(EventTimeOrder order) {
    firstOrderedMillis = order.minMillis();
    lastOrderedMillis = order.minMillis() + order.spanMillis();
  }

  /** Reads all of the source. Call it once, before {@link #readChunk}. */
  void distributeRecords() throws IOException {
    long[] boundaries = selectBoundaries();
    source.restartReading();
    while (source.hasNextChunk()) {
      Chunk chunk = source.readChunk();
      for (Map.Entry<Integer, List<Run>> bucket : splitRuns(chunk, boundaries).entrySet()) {
        Chunk part = buckets.addPart(bucket.getKey(), chunk.records(), bucket.getValue());
        minTimesByBucket.merge(bucket.getKey(), findMinValidMillis(part), Math::min);
      }
    }
  }

  boolean hasNextChunk() {
    return buckets.hasNextChunk();
  }

  /** Returns a lower bound of the valid event times that are left, while {@link #hasNextChunk}. */
  long findMinRemainingMillis() {
    return Collections.min(minTimesByBucket.tailMap(buckets.getNextBucket()).values());
  }

  private long findMinValidMillis(Chunk chunk) {
    return Arrays.stream(chunk.records().getColumn(timeField), 0, chunk.records().getRowCount())
        .filter(timeMillis -> timeMillis >= minValidMillis)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the next bucket, or a part of one that is too large, grouped by stream. */
  Chunk readChunk() throws IOException {
    Chunk chunk = buckets.readChunk();
    chunk.runs().sort(ChunkBuckets.ID_ORDER);
    return chunk;
  }

  @Override
  public void close() throws IOException {
    buckets.close();
  }

  /** Returns the least key of each bucket but the first. A very frequent key gets its own. */
  private long[] selectBoundaries() throws IOException {
    int sampleInterval = Math.max(1, bucketRowCount / SAMPLES_PER_BUCKET);
    SplittableRandom random = new SplittableRandom(0);
    LongArrayList samples = new LongArrayList();
    source.restartReading();
    while (source.hasNextChunk()) {
      for (long timeMillis : mapStreamTimes(source.readChunk(), times -> times)) {
        if (random.nextInt(sampleInterval) == 0) {
          samples.add(Math.min(timeMillis, nowMillis));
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
    long[] keys = computeSortKeys(chunk, boundaries);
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

  /** Returns the time at which to send each row. Rows in the future go last. */
  private long[] computeSortKeys(Chunk chunk, long[] boundaries) {
    return mapStreamTimes(chunk, times -> selectStreamKeys(times, boundaries));
  }

  /** Applies {@code mapper} to the times of each stream, and returns its results by row. */
  private long[] mapStreamTimes(Chunk chunk, UnaryOperator<long[]> mapper) {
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
      int firstRow = runs.get(firstRunIndex).firstRow();
      long[] streamTimes = Arrays.copyOfRange(times, firstRow, run.firstRow() + run.rowCount());
      replaceInvalidTimes(streamTimes);
      long[] streamKeys = mapper.apply(streamTimes);
      System.arraycopy(streamKeys, 0, keys, firstRow, streamKeys.length);
      firstRunIndex = runIndex + 1;
    }
    return keys;
  }

  /** Early times at the start and late ones at the end stay, since the cluster may accept them. */
  private void replaceInvalidTimes(long[] times) {
    long nextMillis = Long.MAX_VALUE;
    for (int row = times.length - 1; row >= 0; row--) {
      if (times[row] > lastOrderedMillis) {
        times[row] = Math.min(times[row], nextMillis);
      } else if (times[row] >= firstOrderedMillis) {
        nextMillis = times[row];
      }
    }
    for (int row = 1; row < times.length; row++) {
      if (times[row] < firstOrderedMillis && times[row - 1] >= firstOrderedMillis) {
        times[row] = times[row - 1];
      }
    }
  }

  /**
   * Returns the keys closest to one stream's {@code times} that fit its share of {@link
   * #MAX_EXTRA_RUN_COUNT}. The times themselves would cut a stream with jitter into many runs.
   */
  private long[] selectStreamKeys(long[] times, long[] boundaries) {
    long[] monotonicKeys = computeMonotonicKeys(times);
    double maxErrorMillis = 0;
    for (int row = 0; row < times.length; row++) {
      double errorMillis = (double) Math.min(times[row], nowMillis) - (double) monotonicKeys[row];
      maxErrorMillis = Math.max(maxErrorMillis, Math.abs(errorMillis));
    }
    int monotonicRunCount = countRuns(monotonicKeys, boundaries);
    // Half of the limit is shared by row count, and the other half covers the base allowances.
    long rowsPerExtraRun =
        Math.max(MIN_ROWS_PER_EXTRA_RUN, 2 * source.getRecordCount() / MAX_EXTRA_RUN_COUNT);
    long allowedRunCount =
        Math.min(remainingExtraRunCount, BASE_EXTRA_RUN_COUNT + times.length / rowsPerExtraRun);
    for (double toleranceMillis = 0;
        toleranceMillis < maxErrorMillis / 2;
        toleranceMillis = Math.max(16, 2 * toleranceMillis)) {
      long[] keys = computeKeysWithinTolerance(times, (long) toleranceMillis);
      int extraRunCount = Math.max(0, countRuns(keys, boundaries) - monotonicRunCount);
      if (extraRunCount <= allowedRunCount) {
        remainingExtraRunCount -= extraRunCount;
        return keys;
      }
    }
    return monotonicKeys;
  }

  /**
   * Returns the running maximum, which restarts at a time over {@code toleranceMillis} below it.
   */
  private long[] computeKeysWithinTolerance(long[] times, long toleranceMillis) {
    long[] keys = new long[times.length];
    long key = Long.MIN_VALUE;
    for (int row = 0; row < times.length; row++) {
      if (times[row] <= nowMillis && (times[row] > key || key - times[row] > toleranceMillis)) {
        key = times[row];
      }
      keys[row] = times[row] <= nowMillis ? key : nowMillis;
    }
    return keys;
  }

  /**
   * Returns {@code times}, smoothed so that they never fall. The keys follow the longest ordered
   * subsequence, so that rows that are dated ahead or behind do not move the others.
   */
  private long[] computeMonotonicKeys(long[] times) {
    BitSet orderedRows = findLongestOrderedRows(times);
    long[] keys = new long[times.length];
    int nextOrderedRow = orderedRows.nextSetBit(0);
    long key = nextOrderedRow < 0 ? nowMillis : times[nextOrderedRow];
    for (int row = 0; row < times.length; row++) {
      long leastMillis = times[row];
      for (int next = row + 1; next < Math.min(times.length, row + LOOKAHEAD_ROW_COUNT); next++) {
        leastMillis = Math.min(leastMillis, times[next]);
      }
      if (times[row] <= nowMillis) {
        key = Math.max(key, Math.min(times[row], nextOrderedRow < 0 ? key : times[nextOrderedRow]));
      }
      if (row == nextOrderedRow) {
        nextOrderedRow = orderedRows.nextSetBit(row + 1);
      }
      keys[row] = leastMillis <= nowMillis ? key : nowMillis;
    }
    return keys;
  }

  /** Returns the rows of a longest non-decreasing subsequence of the times up to now. */
  private BitSet findLongestOrderedRows(long[] times) {
    int[] lastRowsByLength = new int[times.length + 1];
    int[] previousRows = new int[times.length];
    lastRowsByLength[0] = -1;
    int maxLength = 0;
    for (int row = 0; row < times.length; row++) {
      if (times[row] > nowMillis) {
        continue;
      }
      int prefixLength = 0;
      for (int upperBound = maxLength; prefixLength < upperBound; ) {
        int length = (prefixLength + upperBound + 1) >>> 1;
        if (times[lastRowsByLength[length]] <= times[row]) {
          prefixLength = length;
        } else {
          upperBound = length - 1;
        }
      }
      previousRows[row] = lastRowsByLength[prefixLength];
      lastRowsByLength[prefixLength + 1] = row;
      maxLength = Math.max(maxLength, prefixLength + 1);
    }
    BitSet rows = new BitSet(times.length);
    for (int row = lastRowsByLength[maxLength]; row >= 0; row = previousRows[row]) {
      rows.set(row);
    }
    return rows;
  }

  private static int countRuns(long[] keys, long[] boundaries) {
    int runCount = 0;
    int previousBucket = -1;
    for (long key : keys) {
      int bucket = findBucket(boundaries, key);
      if (bucket != previousBucket) {
        runCount++;
      }
      previousBucket = bucket;
    }
    return runCount;
  }

  private static int findBucket(long[] boundaries, long key) {
    return Math.abs(Arrays.binarySearch(boundaries, key) + 1);
  }
}
