package io.tallystream.simulation.invariant;

import io.tallystream.coordinator.ClusterStatus.LeaderStatus;
import io.tallystream.ledger.LedgerSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.workload.RecordHistory;

/** Within the fault model, the only alarm is the one for ids that a site really reused. */
record AlarmsAreJustified(SimulatedCluster cluster, RecordHistory records) implements Invariant {
  @Override
  public void checkLeaderStatus(LeaderStatus status) {
    for (String alarm : status.alarms()) {
      if (!isJustified(alarm)) {
        throw createViolation(alarm);
      }
    }
  }

  private boolean isJustified(String alarm) {
    if (alarm.startsWith("The configuration file of")) {
      return cluster.hasHadFileError();
    }
    if (alarm.contains("PlantedError")) {
      return cluster.canJobFail();
    }
    if (alarm.contains("clock")) {
      return cluster.listNodes(Role.COORDINATOR).stream()
          .anyMatch(node -> node.getHost().getMaxClockErrorMillis() > 0);
    }
    if (alarm.contains(LedgerSettings.REJECT_BYTES.name())) {
      return cluster.getSpec().settings().containsKey(LedgerSettings.REJECT_BYTES.name());
    }
    if (alarm.contains("sequence_conflict")) {
      return !records.getConflicts().isEmpty();
    }
    return alarm.contains("deterministic")
        ? cluster.hasAlteredOutput()
        : cluster.getDamagedDomains().size() > 1;
  }
}
