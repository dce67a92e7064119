package io.tallystream.coordinator.leader.planning;

import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RunList;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds the blocks in which a sender has resent a record whose correction a resolution keeps. Such
 * a block must follow the one that rejects the record's id.
 */
final class CorrectedIdFilter {
  private record StreamKey(long siteId, long streamId) {}

  /** Holds each sequence minus 1, so that an exclusive end cannot overflow. */
  private final Map<StreamKey, IntervalSet> idsByStream = new HashMap<>();

  CorrectedIdFilter(RunList correctedRuns) {
    for (int index = 0; index < correctedRuns.getRunCount(); index++) {
      long start = correctedRuns.getFirstSequence(index) - 1;
      idsByStream
          .computeIfAbsent(getKey(correctedRuns, index), absent -> new IntervalSet())
          .addInterval(start, start + correctedRuns.getCount(index));
    }
  }

  /** The run of that reject has only corrected ids, and the event time 0. */
  boolean hasResend(RunList runs) {
    for (int index = 0; index < runs.getRunCount(); index++) {
      IntervalSet ids = idsByStream.get(getKey(runs, index));
      long start = runs.getFirstSequence(index) - 1;
      long end = start + runs.getCount(index);
      if (ids != null
          && !ids.listPresent(start, end).isEmpty()
          && (runs.getMaxEventTime(index) != 0 || !ids.containsInterval(start, end))) {
        return true;
      }
    }
    return false;
  }

  private static StreamKey getKey(RunList runs, int index) {
    return new StreamKey(runs.getSiteId(index), runs.getStreamId(index));
  }
}
