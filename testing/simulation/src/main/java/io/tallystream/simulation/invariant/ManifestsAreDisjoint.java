package io.tallystream.simulation.invariant;

import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.Exclusion;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.workload.SentRecord;
import java.util.HashSet;
import java.util.Set;

/**
 * Invariant 2: no record is in two manifests, and every record of a planned range is in that plan's
 * manifest or an earlier one.
 */
record ManifestsAreDisjoint(BatchHistory history) implements Invariant {
  @Override
  public void checkNewPlan(BatchPlan plan) {
    Manifest manifest = plan.getManifest();
    long batch = manifest.getHeader().getBatch();
    Set<SentRecord.Id> acceptedIds = new HashSet<>();
    BatchHistory.visitIds(
        manifest.getAcceptedRuns(),
        (id, maxEventTime) -> {
          if (getSentRecord(id).getBatch() != 0 || !acceptedIds.add(id)) {
            throw createViolation("batch=%d accepts %s a second time".formatted(batch, id));
          }
        });
    BatchHistory.visitIds(
        manifest.getExcludedRuns(),
        (id, maxEventTime) -> {
          if (getSentRecord(id).getBatch() == 0 && !acceptedIds.contains(id)) {
            throw createViolation(
                "batch=%d excludes %s, which no manifest holds".formatted(batch, id));
          }
        });
    long rangeRecordCount =
        plan.getRangesList().stream()
            .filter(range -> !range.getRejectsOnly())
            .mapToLong(PlanRange::getRecordCount)
            .sum();
    long excludedCount =
        plan.getRangesList().stream()
            .filter(range -> !range.getRejectsOnly())
            .flatMap(range -> range.getExclusionsList().stream())
            .mapToLong(Exclusion::getRecordCount)
            .sum();
    if (manifest.getRecordCount() != acceptedIds.size()
        || manifest.getRecordCount() + excludedCount != rangeRecordCount) {
      throw createViolation(
          "batch=%d has recordCount=%d and excludedCount=%d, but %d accepted ids and %d records in its ranges"
              .formatted(
                  batch,
                  manifest.getRecordCount(),
                  excludedCount,
                  acceptedIds.size(),
                  rangeRecordCount));
    }
  }

  private SentRecord getSentRecord(SentRecord.Id id) {
    SentRecord record = history.getRecords().findOriginal(id);
    if (record == null) {
      throw createViolation("a plan names %s, which no site produced".formatted(id));
    }
    return record;
  }
}
