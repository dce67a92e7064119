package io.tallystream.cli.send;

import io.tallystream.api.job.Window;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.protocol.StreamKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * An order of a chunk's rows in which none closes a window of a later one, even if no stream holds
 * the watermark. Each stream keeps its own order, so no sequence gap opens.
 *
 * @param order that of the file, whose streams' disorder is at most the window's lateness
 */
record WindowOrder(Window window, EventTimeOrder order) {
  /** Splits the runs into intervals of event time, and returns them interval after interval. */
  List<Run> interleaveRuns(Chunk chunk) {
    long[] intervalIndexes = computeIntervalIndexes(chunk);
    NavigableMap<Long, List<Run>> runsByInterval = new TreeMap<>();
    for (Run run : chunk.runs()) {
      int endRow = run.firstRow() + run.rowCount();
      int row = run.firstRow();
      while (row < endRow) {
        int firstRow = row;
        while (row < endRow && intervalIndexes[row] == intervalIndexes[firstRow]) {
          row++;
        }
        runsByInterval
            .computeIfAbsent(intervalIndexes[firstRow], absent -> new ArrayList<>())
            .add(
                new Run(
                    run.siteId(),
                    run.streamId(),
                    run.firstSequence() + (firstRow - run.firstRow()),
                    firstRow,
                    row - firstRow));
      }
    }
    return runsByInterval.values().stream().flatMap(List::stream).toList();
  }

  /**
   * A row belongs to the interval of the earliest valid time from it to the end of its stream. An
   * interval starts at the end of a window, and none of its rows closes the next one.
   */
  private long[] computeIntervalIndexes(Chunk chunk) {
    long unusedLatenessMillis = window.latenessMillis() - order.streamDisorderMillis();
    long intervalMillis = window.slideMillis() * (1 + unusedLatenessMillis / window.slideMillis());
    long[] times = chunk.records().getColumn(chunk.records().getSchema().findEventTimeIndex());
    long[] intervalIndexes = new long[chunk.records().getRowCount()];
    Map<StreamKey, Long> minTimesByStream = new HashMap<>();
    for (int runIndex = chunk.runs().size() - 1; runIndex >= 0; runIndex--) {
      Run run = chunk.runs().get(runIndex);
      StreamKey stream = new StreamKey(run.siteId(), run.streamId());
      long minMillis = minTimesByStream.getOrDefault(stream, Long.MAX_VALUE);
      for (int row = run.firstRow() + run.rowCount() - 1; row >= run.firstRow(); row--) {
        if (times[row] >= order.minMillis()) {
          minMillis = Math.min(minMillis, times[row]);
        }
        intervalIndexes[row] = Math.floorDiv(minMillis - window.sizeMillis(), intervalMillis);
      }
      minTimesByStream.put(stream, minMillis);
    }
    return intervalIndexes;
  }
}
