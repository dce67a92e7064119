package io.tallystream.coordinator.metadata.timelines;

import com.google.protobuf.ByteString;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RunList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An immutable set of an abandoned history's ids, such as those of its corrected rejects. */
public final class CorrectedIds {
  private record StreamKey(long siteId, long streamId) {}

  /** Holds each sequence minus 1, so that an exclusive end cannot overflow. */
  private final Map<StreamKey, IntervalSet> idsByStream = new HashMap<>();

  public CorrectedIds(List<ByteString> encodedRunLists) {
    for (ByteString encodedRuns : encodedRunLists) {
      RunList runs = RunList.decodeRuns(encodedRuns);
      for (int index = 0; index < runs.getRunCount(); index++) {
        long start = runs.getFirstSequence(index) - 1;
        idsByStream
            .computeIfAbsent(
                new StreamKey(runs.getSiteId(index), runs.getStreamId(index)),
                absent -> new IntervalSet())
            .addInterval(start, start + runs.getCount(index));
      }
    }
  }

  /** Returns the corrected ids of a run, as offsets from {@code firstSequence}. */
  public List<IntervalSet.Interval> listOffsets(
      long siteId, long streamId, long firstSequence, long count) {
    IntervalSet ids =
        idsByStream.isEmpty() ? null : idsByStream.get(new StreamKey(siteId, streamId));
    if (ids == null) {
      return List.of();
    }
    long start = firstSequence - 1;
    return ids.listPresent(start, start + count).stream()
        .map(present -> new IntervalSet.Interval(present.start() - start, present.end() - start))
        .toList();
  }
}
