package io.tallystream.simulation.invariant;

import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.simulation.cluster.DurableState;
import io.tallystream.simulation.model.BatchHistory;
import io.tallystream.simulation.workload.SentRecord;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Invariant 1: an acknowledged record is synced in two failure domains until a committed release
 * covers it. Once it is planned, {@link PlansAreCommittedAndDurable} checks its {@link PlanRange}.
 */
record AcknowledgedRecordsAreDurable(BatchHistory history) implements Invariant {
  @Override
  public void checkDurableState(DurableState state) {
    Map<SentRecord.Id, Set<String>> domainsById = new HashMap<>();
    state.visitBlockRuns(
        history::getPlannedBlocks,
        (domain, runs) ->
            BatchHistory.visitIds(
                runs,
                (id, maxEventTime) ->
                    domainsById.computeIfAbsent(id, key -> new HashSet<>()).add(domain)));
    for (SentRecord record : history.getRecords().getOriginals()) {
      if (record.isAcknowledged() && record.getBatch() == 0) {
        Set<String> domains = domainsById.getOrDefault(record.getId(), Set.of());
        if (!state.isDurable(domains)) {
          throw createViolation(
              "acknowledged record is synced only in domains=%s: %s".formatted(domains, record));
        }
      }
    }
  }
}
