package io.tallystream.cli.send;

import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.protocol.StreamKey;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * How the valid event times of a spool are ordered.
 *
 * @param minMillis the earliest time, or {@link Long#MAX_VALUE} if there is none
 * @param spanMillis the difference between the latest time and the earliest
 * @param streamDisorderMillis how far a row can be behind one of its stream that is sent before it
 */
record EventTimeOrder(long minMillis, long spanMillis, long streamDisorderMillis, long runCount) {
  /** Bounds the heap. A spool with more streams counts as unordered. */
  private static final int MAX_STREAM_COUNT = 100_000;

  private record StreamEnd(long lastSequence, long latestMillis) {}

  static EventTimeOrder scanSpool(ChunkSpool spool, long minValidMillis, long maxValidMillis)
      throws IOException {
    int timeField = spool.getSchema().findEventTimeIndex();
    Map<StreamKey, StreamEnd> endsByStream = new HashMap<>();
    long minMillis = Long.MAX_VALUE;
    long maxMillis = minValidMillis;
    long disorderMillis = 0;
    long runCount = 0;
    boolean hasOrderedIds = true;
    spool.restartReading();
    while (spool.hasNextChunk()) {
      Chunk chunk = spool.readChunk();
      for (Run run : chunk.runs()) {
        StreamKey stream = new StreamKey(run.siteId(), run.streamId());
        StreamEnd end = endsByStream.getOrDefault(stream, new StreamEnd(-1, minValidMillis));
        long latestMillis = end.latestMillis();
        for (int row = run.firstRow(); row < run.firstRow() + run.rowCount(); row++) {
          long timeMillis = chunk.records().getLong(timeField, row);
          if (timeMillis >= minValidMillis && timeMillis <= maxValidMillis) {
            minMillis = Math.min(minMillis, timeMillis);
            latestMillis = Math.max(latestMillis, timeMillis);
            disorderMillis = Math.max(disorderMillis, latestMillis - timeMillis);
          }
        }
        maxMillis = Math.max(maxMillis, latestMillis);
        hasOrderedIds &=
            run.firstSequence() > end.lastSequence() && endsByStream.size() < MAX_STREAM_COUNT;
        if (hasOrderedIds) {
          endsByStream.put(
              stream, new StreamEnd(run.firstSequence() + run.rowCount() - 1, latestMillis));
        }
        runCount++;
      }
    }
    long spanMillis = minMillis > maxMillis ? 0 : maxMillis - minMillis;
    return new EventTimeOrder(
        minMillis, spanMillis, hasOrderedIds ? disorderMillis : spanMillis, runCount);
  }
}
