package io.tallystream.cli.send;

import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * An order of a chunk's runs in which grouping by stream makes no record late. A stream holds the
 * watermark only from its first record on, so these go ahead of all others.
 *
 * @param firstRecords the first record of each stream, by event time
 */
record WatermarkOrder(List<Run> firstRecords, List<Run> remainingRuns) {
  static WatermarkOrder splitChunk(Chunk chunk) {
    List<Run> firstRecords = new ArrayList<>();
    List<Run> remainingRuns = new ArrayList<>();
    Run previous = null;
    for (Run run : chunk.runs()) {
      if (previous != null
          && previous.siteId() == run.siteId()
          && previous.streamId() == run.streamId()) {
        remainingRuns.add(run);
      } else {
        firstRecords.add(
            new Run(run.siteId(), run.streamId(), run.firstSequence(), run.firstRow(), 1));
        if (run.rowCount() > 1) {
          remainingRuns.add(
              new Run(
                  run.siteId(),
                  run.streamId(),
                  run.firstSequence() + 1,
                  run.firstRow() + 1,
                  run.rowCount() - 1));
        }
      }
      previous = run;
    }
    int timeField = chunk.records().getSchema().findEventTimeIndex();
    if (timeField >= 0) {
      firstRecords.sort(
          Comparator.comparingLong(run -> chunk.records().getLong(timeField, run.firstRow())));
    }
    return new WatermarkOrder(firstRecords, remainingRuns);
  }
}
