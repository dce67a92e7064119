package io.tallystream.ledger.audit;

import io.tallystream.protocol.IntervalSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The accepted sequences of one stream. Extending the latest run, the usual case, allocates
 * nothing. Intervals hold {@code sequence - 1}, so that the end of a run at 2^63-1 does not
 * overflow.
 */
final class StreamCoverage {
  final long siteId;
  final long streamId;

  /** The site's row in the table of site counters. */
  final int siteRow;

  private long latestStart = -1;
  private long latestEnd = -1;
  private @Nullable IntervalSet earlier;

  StreamCoverage(long siteId, long streamId, int siteRow) {
    this.siteId = siteId;
    this.streamId = streamId;
    this.siteRow = siteRow;
  }

  /** Returns the sequence after the run that was added last. */
  long getNextSequence() {
    return latestEnd + 1;
  }

  void addRun(long firstSequence, long count) {
    if (firstSequence != getNextSequence()) {
      if (latestStart < latestEnd) {
        earlier = mergeIntervals();
      }
      latestStart = firstSequence - 1;
    }
    latestEnd = firstSequence - 1 + count;
  }

  boolean containsSequence(long sequence) {
    return mergeIntervals().containsInterval(sequence - 1, sequence);
  }

  List<IntervalSet.Interval> listAbsentParts(IntervalSet.Interval interval) {
    return mergeIntervals().listAbsent(interval.start(), interval.end());
  }

  int countIntervals() {
    return earlier == null ? 1 : listIntervals().size();
  }

  /** Returns the accepted runs in ascending order, as intervals of {@code sequence - 1}. */
  List<IntervalSet.Interval> listIntervals() {
    return mergeIntervals().listIntervals();
  }

  private IntervalSet mergeIntervals() {
    IntervalSet merged = earlier == null ? new IntervalSet() : earlier;
    merged.addInterval(latestStart, latestEnd);
    return merged;
  }
}
