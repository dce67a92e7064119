package io.tallystream.coordinator.metadata.ids;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.CorrectionIds.CorrectionId;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.StreamKey;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the corrections of one allocation whose reject already has a correction. A reject has two
 * correction ids if a fork abandoned its batch of release 0.1, and a later release planned it
 * again.
 */
public final class RepeatedCorrections {
  /** A run of a correction stream that the allocation added to the index. */
  public record AcceptedRun(
      int rangeIndex, int recordIndex, StreamKey stream, long firstSequence, long count) {}

  private final SequenceIndex index;

  /** The XOR of each value's sequence with that of a correction gives the other id's sequence. */
  private final Map<StreamKey, Set<CorrectionId>> alternativesByStream = new HashMap<>();

  /** The ids of the runs that have not been passed to {@link #findOffsets}. */
  private final RecordIdSet laterIds = new RecordIdSet();

  /** An id of release 0.1 cannot be inverted, so this visits every stream of the runs' sites. */
  public RepeatedCorrections(SequenceIndex index, List<AcceptedRun> runs) {
    this.index = index;
    for (AcceptedRun run : runs) {
      alternativesByStream.put(run.stream(), new HashSet<>());
      laterIds.addIds(run.stream(), run.firstSequence(), run.count());
    }
    index.visitStreams(
        runs.stream().map(run -> run.stream().siteId()).collect(Collectors.toSet()),
        stream -> {
          List<CorrectionId> ids = CorrectionIds.listPossibleIds(stream.streamId(), 0);
          addAlternative(stream.siteId(), ids.get(0), ids.get(1));
          addAlternative(stream.siteId(), ids.get(1), ids.get(0));
        });
  }

  /** Returns the offsets of the repeated corrections in {@code run}. Call it in plan order. */
  public IntervalSet findOffsets(AcceptedRun run) {
    laterIds.removeIds(run.stream(), run.firstSequence(), run.count());
    IntervalSet offsets = new IntervalSet();
    for (CorrectionId alternative : alternativesByStream.getOrDefault(run.stream(), Set.of())) {
      StreamKey stream = new StreamKey(run.stream().siteId(), alternative.streamId());
      for (long offset = 0; offset < run.count(); offset++) {
        long sequence = (run.firstSequence() + offset) ^ alternative.sequence();
        if (index.countIds(stream.siteId(), stream.streamId(), sequence, 1) > 0
            && !laterIds.containsId(stream, sequence)) {
          offsets.addInterval(offset, offset + 1);
        }
      }
    }
    return offsets;
  }

  private void addAlternative(long siteId, CorrectionId id, CorrectionId otherId) {
    Set<CorrectionId> alternatives = alternativesByStream.get(new StreamKey(siteId, id.streamId()));
    if (alternatives != null && index.containsStream(siteId, otherId.streamId())) {
      alternatives.add(new CorrectionId(otherId.streamId(), id.sequence() ^ otherId.sequence()));
    }
  }
}
