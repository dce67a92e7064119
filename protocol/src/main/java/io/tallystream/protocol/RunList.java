package io.tallystream.protocol;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.SinkManifest;

/**
 * A list of runs: consecutive sequences of one stream, with their latest event time. Encoded, it is
 * the run count as a varint followed by five packed columns; an empty list may be zero bytes.
 */
public final class RunList {
  /** The limit on the runs in one encoded list, unless it has at least a bit for each. */
  private static final int MAX_UNSIZED_RUN_COUNT = 1 << 22;

  private final Columns columns = new Columns(SinkManifest.RUN_SCHEMA, 8);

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

  /** Different runs take at least a bit each, so every list of accepted runs can be read. */
  private static int readRunCount(ByteReader input) {
    long maxCount = Math.max(MAX_UNSIZED_RUN_COUNT, 8L * input.getRemaining());
    return input.readCount((int) Math.min(Integer.MAX_VALUE, maxCount));
  }
}
