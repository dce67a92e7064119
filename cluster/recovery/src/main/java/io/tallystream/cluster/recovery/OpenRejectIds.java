package io.tallystream.cluster.recovery;

import io.tallystream.cluster.recovery.RecordIdSet.StreamKey;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.LateRuns;
import io.tallystream.protocol.proto.MissedWindows;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Makes a resolution reject the open rejects of the abandoned batches again. One that has become
 * valid would otherwise be billed beside a correction that was exported before the fork.
 */
final class OpenRejectIds {
  private static final String LATE_REASON = "late";
  private static final MissedWindows ALL_WINDOWS =
      MissedWindows.newBuilder().setWindowCount(Integer.MAX_VALUE).build();

  private final RecordIdSet quarantinedIds = new RecordIdSet();
  private final Map<MissedWindows, RecordIdSet> lateIdsByWindows = new LinkedHashMap<>();

  /** Adds a reject that has its own id, and whose {@code reason} shows no counted part. */
  void addWholeReject(int planVersion, String reason, StreamKey stream, long sequence) {
    // A reject of release 0.1 may be partly counted. A repeated correction must keep its reason,
    // or its export would be billed.
    if (planVersion == 0 || reason.equals(CorrectionIds.REPEATED_REASON)) {
      return;
    }
    (reason.equals(LATE_REASON) ? getLateIds(ALL_WINDOWS) : quarantinedIds)
        .addIds(stream, sequence, 1);
  }

  void addPartlyLateReject(MissedWindows windows, StreamKey stream, long sequence) {
    getLateIds(windows).addIds(stream, sequence, 1);
  }

  /**
   * Adds the ids that {@code resolution} lacks, or returns false if they are too many. Call it
   * once.
   */
  boolean addToResolution(ForkResolution.Builder resolution, boolean hasWindows) {
    if (!hasWindows) {
      quarantinedIds.addRuns(getLateIds(ALL_WINDOWS).listRuns());
      lateIdsByWindows.remove(ALL_WINDOWS);
    }
    for (LateRuns closed : resolution.getLateRunsList()) {
      getLateIds(closed.getMissedWindows())
          .removeRuns(RecordIdSet.decodeRuns(closed.getRuns()).listRuns());
    }
    List<RecordIdSet> idSets = new ArrayList<>(lateIdsByWindows.values());
    idSets.add(quarantinedIds);
    resolution.getCorrectedRunsList().stream()
        .map(encodedRuns -> RecordIdSet.decodeRuns(encodedRuns).listRuns())
        .forEach(closedRuns -> idSets.forEach(ids -> ids.removeRuns(closedRuns)));
    if (idSets.stream().mapToLong(ids -> ids.listRuns().getRowCount()).sum()
        > AbandonedBatches.MAX_REJECT_RUN_COUNT) {
      return false;
    }
    if (!quarantinedIds.isEmpty()) {
      resolution.addCorrectedRuns(quarantinedIds.encodeRuns());
    }
    lateIdsByWindows.values().removeIf(RecordIdSet::isEmpty);
    lateIdsByWindows.forEach(
        (windows, ids) ->
            resolution.addLateRuns(
                LateRuns.newBuilder().setMissedWindows(windows).setRuns(ids.encodeRuns())));
    return true;
  }

  private RecordIdSet getLateIds(MissedWindows windows) {
    return lateIdsByWindows.computeIfAbsent(windows, absent -> new RecordIdSet());
  }
}
