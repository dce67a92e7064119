package io.tallystream.coordinator.metadata.timelines;

import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.proto.LateRuns;
import io.tallystream.protocol.proto.MissedWindows;
import java.util.List;
import java.util.function.BiConsumer;

/** An immutable index of the {@code late_runs} of all fork resolutions. */
public final class LateIds {
  private record Group(MissedWindows windows, RecordIdSet ids) {}

  private final List<Group> groups;
  private final RecordIdSet allIds;

  LateIds(List<LateRuns> lateRuns) {
    groups =
        lateRuns.stream()
            .map(
                late ->
                    new Group(
                        late.getMissedWindows(),
                        RecordIdSet.decodeRunLists(List.of(late.getRuns()))))
            .toList();
    allIds = RecordIdSet.decodeRunLists(lateRuns.stream().map(LateRuns::getRuns).toList());
  }

  /** Visits the late ids of a run, as offsets from {@code firstSequence}. */
  public void visitOffsets(
      long siteId,
      long streamId,
      long firstSequence,
      long count,
      BiConsumer<IntervalSet.Interval, MissedWindows> visitor) {
    if (allIds.listOffsets(siteId, streamId, firstSequence, count).isEmpty()) {
      return;
    }
    for (Group group : groups) {
      group
          .ids
          .listOffsets(siteId, streamId, firstSequence, count)
          .forEach(offsets -> visitor.accept(offsets, group.windows));
    }
  }
}
