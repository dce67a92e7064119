package io.tallystream.protocol;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.protocol.config.EventTimeLimits;
import java.util.Arrays;

/**
 * A list of runs: consecutive sequences of one stream, with their latest event time. Encoded, it is
 * the run count as a varint followed by five packed columns; an empty list may be zero bytes.
 *
 * <p>The list of a block may be followed by a sixth column, the span of each run's event times.
 */
public final class RunList {
  /** The limit on the runs in one encoded list, unless it has at least a bit for each. */
  private static final int MAX_UNSIZED_RUN_COUNT = 1 << 22;

  private static final long[] NO_SPANS = {};

  private final Columns columns = new Columns(SinkManifest.RUN_SCHEMA, 8);

  /** By run, the latest minus the earliest event time. Runs beyond its length have 0. */
  private long[] timeSpans = NO_SPANS;

  public static RunList decodeRuns(ByteString encoded) {
    RunList runs = new RunList();
    if (!encoded.isEmpty()) {
      runs.readRuns(new ByteReader(ByteStrings.toSlice(encoded)));
    }
    return runs;
  }

  /** Returns an encoded list as rows of {@link SinkManifest#RUN_SCHEMA}, without decoding it. */
  public static PackedRows sliceRows(ByteString encoded) {
    if (encoded.isEmpty()) {
      return PackedRows.EMPTY;
    }
    ByteReader input = new ByteReader(ByteStrings.toSlice(encoded));
    int runCount = readRunCount(input);
    return new PackedRows(runCount, input.readSlice(input.getRemaining()));
  }

  public ByteString encodeRuns() {
    ByteWriter output = new ByteWriter(64 + 20 * getRunCount());
    writeRuns(output);
    return ByteStrings.wrapSlice(output.asSlice());
  }

  /** Appends the runs of one encoded list. */
  public void readRuns(ByteReader input) {
    columns.readRows(input, readRunCount(input));
  }

  public void writeRuns(ByteWriter output) {
    output.writeVarLong(getRunCount());
    columns.writeRows(0, getRunCount(), output);
  }

  /** Appends the spans, unless none exceeds {@link EventTimeLimits#CLOCK_TOLERANCE_MILLIS}. */
  public void writeTimeSpans(ByteWriter output) {
    if (timeSpans.length > 0) {
      BitPacking.writeColumn(Arrays.copyOf(timeSpans, getRunCount()), 0, getRunCount(), output);
    }
  }

  /** Replaces the content by a block's runs and their time spans. */
  public void readBlockRuns(ByteString encoded) {
    clear();
    ByteReader input = new ByteReader(ByteStrings.toSlice(encoded));
    readRuns(input);
    readTimeSpans(input);
  }

  /** Reads the spans of all runs, if {@code input} has any bytes left. */
  public void readTimeSpans(ByteReader input) {
    if (input.getRemaining() > 0) {
      timeSpans = new long[getRunCount()];
      BitPacking.readColumn(input, timeSpans, 0, getRunCount());
    }
  }

  /** Returns a time that no record of a run precedes, although short spans are not stored. */
  public long computeEventTimeLowerBound(int runIndex) {
    return Math.min(
        getMinEventTime(runIndex),
        getMaxEventTime(runIndex) - EventTimeLimits.CLOCK_TOLERANCE_MILLIS);
  }

  /** Sets the earliest event time of the last run. */
  public void setMinEventTime(long minEventTime) {
    int runIndex = getRunCount() - 1;
    long spanMillis = getMaxEventTime(runIndex) - minEventTime;
    if (spanMillis > EventTimeLimits.CLOCK_TOLERANCE_MILLIS) {
      if (runIndex >= timeSpans.length) {
        timeSpans = Arrays.copyOf(timeSpans, 2 * runIndex + 1);
      }
      timeSpans[runIndex] = spanMillis;
    }
  }

  public void addRun(
      long siteId, long streamId, long firstSequence, long count, long maxEventTime) {
    int runIndex = columns.addRows(1);
    columns.setLong(0, runIndex, siteId);
    columns.setLong(1, runIndex, streamId);
    columns.setLong(2, runIndex, firstSequence);
    columns.setLong(3, runIndex, count);
    columns.setLong(4, runIndex, maxEventTime);
  }

  public void clear() {
    columns.clear();
    timeSpans = NO_SPANS;
  }

  public int getRunCount() {
    return columns.getRowCount();
  }

  public long getSiteId(int runIndex) {
    return columns.getLong(0, runIndex);
  }

  public long getStreamId(int runIndex) {
    return columns.getLong(1, runIndex);
  }

  public long getFirstSequence(int runIndex) {
    return columns.getLong(2, runIndex);
  }

  public long getCount(int runIndex) {
    return columns.getLong(3, runIndex);
  }

  public long getMaxEventTime(int runIndex) {
    return columns.getLong(4, runIndex);
  }

  /** Returns the earliest event time, or the latest if the span is short or unknown. */
  public long getMinEventTime(int runIndex) {
    return getMaxEventTime(runIndex) - (runIndex < timeSpans.length ? timeSpans[runIndex] : 0);
  }

  /** Different runs take at least a bit each, so every list of accepted runs can be read. */
  private static int readRunCount(ByteReader input) {
    long maxCount = Math.max(MAX_UNSIZED_RUN_COUNT, 8L * input.getRemaining());
    return input.readCount((int) Math.min(Integer.MAX_VALUE, maxCount));
  }
}
