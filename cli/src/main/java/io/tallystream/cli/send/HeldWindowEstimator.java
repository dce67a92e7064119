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
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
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
  private final NavigableMap<Long, LongSet> samplesByWindowStart = new TreeMap<>();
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
                step ->
                    step instanceof Transform.Filter
                        || step instanceof Transform.MapRow
                        || step instanceof Transform.FlatMap);
  }

  /**
   * Adds the next chunk in the order of sending.
   *
   * @param minUnsentMillis the earliest event time of {@code records} and all later chunks
   */
  void addChunk(Columns records, long minUnsentMillis) {
    getClosedWindows(minUnsentMillis).clear();
    long watermarkMillis = maxSentMillis;
    boolean requiresHold = false;
    for (int row = 0; row < records.getRowCount(); row++) {
      long timeMillis = records.getLong(timeField, row);
      if (timeMillis >= TimeOptions.DEFAULTS.minEventTimeMillis() && timeMillis <= nowMillis) {
        requiresHold |= window.isClosed(sampleWindows(records, row), watermarkMillis);
        maxSentMillis = Math.max(maxSentMillis, timeMillis);
      }
    }
    if (requiresHold) {
      long sampleCount =
          getClosedWindows(watermarkMillis).values().stream().mapToLong(LongSet::size).sum();
      peakBytes = Math.max(peakBytes, sampleCount * SAMPLE_INTERVAL * stateRowBytes);
    }
  }

  /** Returns the estimate, without the bytes of strings. It is 0 if no row needs the hold. */
  long getPeakBytes() {
    return peakBytes;
  }

  /** Returns an upper bound of {@link #getPeakBytes} for {@code recordCount} records. */
  long computeMaxBytes(long recordCount) {
    return recordCount * window.getMaxWindowsPerRow() * stateRowBytes;
  }

  /** Samples the windows of {@code row}, and returns the start of the first. */
  private long sampleWindows(Columns records, int row) {
    long keyHash = KeyHash.PARTITION_SEED;
    for (int field : keyFields) {
      keyHash =
          records.getSchema().getField(field).type() == FieldType.STRING
              ? KeyHash.combineBytes(keyHash, records.getUtf8(field, row))
              : KeyHash.combineHash(keyHash, records.getLong(field, row));
    }
    long timeMillis = records.getLong(timeField, row);
    long startMillis = window.getLastStart(timeMillis);
    for (; startMillis > timeMillis - window.sizeMillis(); startMillis -= window.slideMillis()) {
      if (KeyHash.combineHash(keyHash, startMillis) % SAMPLE_INTERVAL == 0) {
        samplesByWindowStart
            .computeIfAbsent(startMillis, absent -> new LongOpenHashSet())
            .add(keyHash);
      }
    }
    return startMillis + window.slideMillis();
  }

  private NavigableMap<Long, LongSet> getClosedWindows(long watermarkMillis) {
    return samplesByWindowStart.headMap(
        Math.max(0, watermarkMillis) - window.sizeMillis() - window.latenessMillis(), true);
  }

  /** Returns the key fields before {@link Window#START}. */
  private static List<Field> listKeyFields(Pipeline pipeline) {
    return pipeline.keyFields().subList(0, pipeline.keyFields().size() - 1);
  }
}
