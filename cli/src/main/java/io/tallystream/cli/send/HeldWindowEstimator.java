package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Transform;
import io.tallystream.api.job.Window;
import io.tallystream.engine.StatelessSteps;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;

/**
 * Estimates the state that a {@link WatermarkHolder} must keep so that no row of a file is late:
 * that of the windows which the sent rows would close, and which unsent rows keep open.
 */
final class HeldWindowEstimator implements AutoCloseable {
  /** One of this many pairs of key and window is counted. */
  private static final int SAMPLE_INTERVAL = 256;

  private static final int SLICE_ROW_COUNT = 256;
  private static final long CHUNK_TIMEOUT_SECONDS = 60;

  private final Pipeline pipeline;
  private final Window window;
  private final StatelessSteps steps;
  private final int timeField;
  private final long minValidMillis;
  private final long nowMillis;

  /** Runs the job's functions, which do not return for a poison record. */
  private final ExecutorService executor =
      Executors.newSingleThreadExecutor(
          task -> {
            Thread thread = new Thread(task, "window-estimator");
            thread.setDaemon(true);
            return thread;
          });

  /** Each window maps the hash of a sampled key to the bytes of its state. */
  private final NavigableMap<Long, Long2LongMap> samplesByWindowStart = new TreeMap<>();

  private long maxSentMillis = Long.MIN_VALUE;
  private volatile long peakBytes;

  HeldWindowEstimator(Pipeline pipeline, long minValidMillis, long nowMillis) {
    this.pipeline = pipeline;
    window = pipeline.window().orElseThrow();
    steps = new StatelessSteps(pipeline, nowMillis);
    timeField = pipeline.getSchemas().inputSchema().findEventTimeIndex();
    this.minValidMillis = minValidMillis;
    this.nowMillis = nowMillis;
  }

  /** Returns an upper bound of {@link #getPeakBytes} for the records of {@code spool}. */
  static long computeMaxBytes(Pipeline pipeline, ChunkSpool spool) {
    boolean mayEnlargeRecords =
        pipeline.source().getTransforms().stream()
            .anyMatch(
                step ->
                    step instanceof Transform.FlatMap
                        || step instanceof Transform.MapRow
                        || step instanceof Transform.WithString);
    return mayEnlargeRecords
        ? Long.MAX_VALUE
        : (spool.getRecordCount() * computeRowBytes(pipeline) + spool.getStringByteCount())
            * pipeline.window().orElseThrow().getMaxWindowsPerRow();
  }

  /**
   * Adds the next chunk in the order of sending. The estimate ends at a poison record, which is for
   * the cluster to reject.
   *
   * @param minUnsentMillis the earliest event time of {@code records} and all later chunks
   * @param acceptedCount the number of leading rows to omit, because resent rows add no state
   */
  void addChunk(Columns records, int acceptedCount, long minUnsentMillis) {
    if (executor.isShutdown()) {
      return;
    }
    try {
      CompletableFuture.runAsync(
              () -> sampleChunk(records, acceptedCount, minUnsentMillis), executor)
          .orTimeout(CHUNK_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    } catch (CompletionException poisonRecord) {
      close();
    }
  }

  /** Returns the estimate, without strings outside the key. It is 0 if no row needs the hold. */
  long getPeakBytes() {
    return peakBytes;
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  /** A row has a cell for each field, and about one more in the hash index. */
  private static long computeRowBytes(Pipeline pipeline) {
    return (pipeline.getStateSchema().getFieldCount() + 1L) * Long.BYTES;
  }

  private void sampleChunk(Columns records, int acceptedCount, long minUnsentMillis) {
    getClosedWindows(minUnsentMillis).clear();
    long watermarkMillis = maxSentMillis;
    for (int start = acceptedCount; start < records.getRowCount(); start += SLICE_ROW_COUNT) {
      for (int row = start; row < Math.min(records.getRowCount(), start + SLICE_ROW_COUNT); row++) {
        long timeMillis = records.getLong(timeField, row);
        if (timeMillis >= minValidMillis && timeMillis <= nowMillis) {
          steps.getInput().appendRow(records, row);
          maxSentMillis = Math.max(maxSentMillis, timeMillis);
        }
      }
      sampleKeys(steps.computeKeyedRows());
    }
    long sampleBytes =
        getClosedWindows(watermarkMillis).values().stream()
            .flatMapToLong(samples -> samples.values().longStream())
            .sum();
    peakBytes = Math.max(getPeakBytes(), sampleBytes * SAMPLE_INTERVAL);
  }

  private void sampleKeys(Columns rows) {
    Schema schema = rows.getSchema();
    int[] keyFields =
        pipeline.keyFields().stream().map(Field::name).mapToInt(schema::getFieldIndex).toArray();
    long rowBytes = computeRowBytes(pipeline);
    for (int row = 0; row < rows.getRowCount(); row++) {
      long keyHash = KeyHash.PARTITION_SEED;
      long stateBytes = rowBytes;
      for (int field : keyFields) {
        if (schema.getField(field).type() == FieldType.STRING) {
          keyHash = KeyHash.combineBytes(keyHash, rows.getUtf8(field, row));
          stateBytes += rows.getUtf8(field, row).length();
        } else {
          keyHash = KeyHash.combineHash(keyHash, rows.getLong(field, row));
        }
      }
      if (keyHash % SAMPLE_INTERVAL == 0) {
        long startMillis = rows.getLong(keyFields[keyFields.length - 1], row);
        samplesByWindowStart
            .computeIfAbsent(startMillis, absent -> new Long2LongOpenHashMap())
            .put(keyHash, stateBytes);
      }
    }
  }

  private NavigableMap<Long, Long2LongMap> getClosedWindows(long watermarkMillis) {
    return samplesByWindowStart.headMap(
        Math.max(0, watermarkMillis) - window.sizeMillis() - window.latenessMillis(), true);
  }
}
