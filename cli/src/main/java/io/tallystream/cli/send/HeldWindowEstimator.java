package io.tallystream.cli.send;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.api.job.Transform;
import io.tallystream.api.job.Window;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Estimates the state that a {@link WatermarkHold} must keep so that no row of a file is late: that
 * of the windows which the sent rows would close, and which unsent rows keep open.
 */
final class HeldWindowEstimator {
  /** One of this many pairs of key and window is counted. */
  private static final int SAMPLE_INTERVAL = 256;

  private final Window window;
  private final int timeField;
  private final int[] keyFields;
  private final long stateRowBytes;
  private final long nowMillis;

  /** Each window maps the hash of a sampled key to the bytes of its state. */
  private final NavigableMap<Long, Long2LongMap> samplesByWindowStart = new TreeMap<>();

  private long maxSentMillis = Long.MIN_VALUE;
  private long peakBytes;

  /** Requires {@link #supportsPipeline}. */
  HeldWindowEstimator(Pipeline pipeline, long nowMillis) {
    Schema schema = pipeline.getSchemas().inputSchema();
    window = pipeline.window().orElseThrow();
    timeField = schema.findEventTimeIndex();
    keyFields =
        listKeyFields(pipeline).stream().map(Field::name).mapToInt(schema::getFieldIndex).toArray();
    // A row has a cell for each field, and about one more in the hash index.
    stateRowBytes = (pipeline.getStateSchema().getFieldCount() + 1L) * Long.BYTES;
    this.nowMillis = nowMillis;
  }

  /** Returns whether a record's key and windows are known without running the job's functions. */
  static boolean supportsPipeline(Pipeline pipeline) {
    Schema schema = pipeline.getSchemas().inputSchema();
    return pipeline.window().isPresent()
        && schema.findEventTimeIndex() >= 0
        && schema.getField(schema.findEventTimeIndex()).equals(pipeline.window().get().timeField())
        && schema.fields().containsAll(listKeyFields(pipeline))
        && pipeline.source().getTransforms().stream()
            .noneMatch(
                step -> step instanceof Transform.MapRow || step instanceof Transform.FlatMap);
  }

  /** Returns whether the estimate is only an upper bound, because it counts filtered rows. */
  static boolean hasFilter(Pipeline pipeline) {
    return pipeline.source().getTransforms().stream().anyMatch(Transform.Filter.class::isInstance);
  }

  /**
   * Adds the next chunk in the order of sending.
   *
   * @param minUnsentMillis the earliest event time of {@code records} and all later chunks
   * @param acceptedCount the number of leading rows to omit, because resent rows add no state
   */
  void addChunk(Columns records, int acceptedCount, long minUnsentMillis) {
    getClosedWindows(minUnsentMillis).clear();
    long watermarkMillis = maxSentMillis;
    boolean requiresHold = false;
    for (int row = acceptedCount; row < records.getRowCount(); row++) {
      long timeMillis = records.getLong(timeField, row);
      if (timeMillis >= TimeOptions.DEFAULTS.minEventTimeMillis() && timeMillis <= nowMillis) {
        requiresHold |= window.isClosed(sampleWindows(records, row), watermarkMillis);
        maxSentMillis = Math.max(maxSentMillis, timeMillis);
      }
    }
    if (requiresHold) {
      long sampleBytes =
          getClosedWindows(watermarkMillis).values().stream()
              .flatMapToLong(samples -> samples.values().longStream())
              .sum();
      peakBytes = Math.max(peakBytes, sampleBytes * SAMPLE_INTERVAL);
    }
  }

  /** Returns the estimate, without strings outside the key. It is 0 if no row needs the hold. */
  long getPeakBytes() {
    return peakBytes;
  }

  /** Returns an upper bound of {@link #getPeakBytes} for the records of {@code spool}. */
  long computeMaxBytes(ChunkSpool spool) {
    return (spool.getRecordCount() * stateRowBytes + spool.getStringByteCount())
        * window.getMaxWindowsPerRow();
  }

  /** Samples the windows of {@code row}, and returns the start of the first. */
  private long sampleWindows(Columns records, int row) {
    long keyHash = KeyHash.PARTITION_SEED;
    long stateBytes = stateRowBytes;
    for (int field : keyFields) {
      if (records.getSchema().getField(field).type() == FieldType.STRING) {
        keyHash = KeyHash.combineBytes(keyHash, records.getUtf8(field, row));
        stateBytes += records.getUtf8(field, row).length();
      } else {
        keyHash = KeyHash.combineHash(keyHash, records.getLong(field, row));
      }
    }
    long timeMillis = records.getLong(timeField, row);
    long startMillis = window.getLastStart(timeMillis);
    for (; startMillis > timeMillis - window.sizeMillis(); startMillis -= window.slideMillis()) {
      if (KeyHash.combineHash(keyHash, startMillis) % SAMPLE_INTERVAL == 0) {
        samplesByWindowStart
            .computeIfAbsent(startMillis, absent -> new Long2LongOpenHashMap())
            .put(keyHash, stateBytes);
      }
    }
    return startMillis + window.slideMillis();
  }

  private NavigableMap<Long, Long2LongMap> getClosedWindows(long watermarkMillis) {
    return samplesByWindowStart.headMap(
        Math.max(0, watermarkMillis) - window.sizeMillis() - window.latenessMillis(), true);
  }

  /** Returns the key fields before {@link Window#START}. */
  private static List<Field> listKeyFields(Pipeline pipeline) {
    return pipeline.keyFields().subList(0, pipeline.keyFields().size() - 1);
  }
}
