package io.tallystream.simulation.invariant;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.time.PlanClock;
import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.workload.RecordHistory;
import io.tallystream.worker.ingest.IngestSettings;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** An alarm is raised only after the fault that it describes. */
record AlarmsAreJustified(SimulatedCluster cluster, RecordHistory records) implements Invariant {
  private static final List<String> CLOCK_ALARM_PREFIXES =
      List.of(
          "The clock of",
          "Plan time has reached",
          "The coordinators' clocks jumped",
          "No majority of the coordinators' clocks");
  private static final List<String> LINK_FAULTS =
      List.of(
          "link_block",
          "link_bandwidth",
          "large_packet_loss",
          "partition",
          "fault_slow_link",
          "withheld_messages",
          "message_loss");
  private static final List<String> NODE_FAULTS =
      List.of(
          "kill",
          "halt",
          "power_loss",
          "pause",
          "straggler",
          "disk_slow",
          "disk_stall",
          "disk_bandwidth",
          "read_failure",
          "fault_full_disk");

  @Override
  public void checkLeaderStatus(LeaderStatus status) {
    for (String alarm : status.alarms()) {
      if (!isJustified(alarm)) {
        throw createViolation(alarm);
      }
    }
  }

  private boolean hasOccurred(List<String> faultNames) {
    return !Collections.disjoint(faultNames, cluster.getSimulator().getOccurrenceCounts().keySet());
  }

  private boolean isJustified(String alarm) {
    if (alarm.startsWith("The configuration file of")) {
      return cluster.hasHadFileError();
    }
    if (alarm.contains("PlantedError")
        || alarm.startsWith("The job fails in batch")
        || alarm.contains("over 1% of its")) {
      return cluster.canJobFail();
    }
    if (alarm.startsWith("The cluster has feature_level=")) {
      int level = Integer.parseInt(alarm.replaceFirst(".*feature_level=(\\d+).*", "$1"));
      return cluster.listNodes(Role.COORDINATOR).stream()
          .anyMatch(node -> node.getHost().getMaxInstalledLevel() > level);
    }
    if (alarm.startsWith("The disk of")) {
      return cluster.listNodes().stream()
          .anyMatch(
              node ->
                  alarm.startsWith("The disk of %s ".formatted(node.getSpec().name()))
                      && node.getHost().getDisk().wasSlowed());
    }
    if (alarm.startsWith("The storage of")) {
      return hasOccurred(List.of("write_failure", "sync_failure", "read_failure"))
          || !cluster.getDamagedDomains().isEmpty()
          || cluster.listNodes(Role.LEDGER).stream()
              .anyMatch(node -> node.getHost().getDisk().wasCapacityLimited());
    }
    if (alarm.startsWith("Windows stay open for")) {
      return hasOccurred(List.of("watermark_hold"));
    }
    if (alarm.startsWith("Possible loss")) {
      return Stream.of(alarm.substring(alarm.indexOf('[') + 1, alarm.indexOf(']')).split(", ", -1))
              .map(cluster::getNode)
              .filter(
                  node ->
                      node.isLossAccepted()
                          || cluster.getDamagedDomains().contains(node.getSpec().domain()))
              .map(node -> node.getSpec().domain())
              .distinct()
              .count()
          >= cluster.getSpec().getDurableDomainCount();
    }
    if (alarm.startsWith("Publication waits for the archive")
        || alarm.contains("the senders' confirmations wait for it")) {
      return hasOccurred(List.of("archive_fault"))
          || hasOccurred(LINK_FAULTS)
          || hasOccurred(NODE_FAULTS)
          || cluster.hasHadFileError();
    }
    if (alarm.startsWith("A restore would fail")) {
      return hasOccurred(List.of("archive_object_loss"));
    }
    if (alarm.startsWith("The archive is paused")) {
      return hasOccurred(List.of("archive_pause"));
    }
    if (alarm.startsWith("The object manifests/")) {
      return hasOccurred(List.of("archive_claim"));
    }
    if (alarm.startsWith("Reads fail on")) {
      return hasOccurred(List.of("read_failure"));
    }
    if (alarm.startsWith("Too little disk space")) {
      // The worker may have been removed since the alarm was last raised.
      String workerName = alarm.replaceFirst(".* is free on (\\S+) .*", "$1");
      return cluster.getNode(workerName).getHost().getDisk().wasCapacityLimited();
    }
    if (alarm.startsWith("The link between")
        || alarm.contains("does not reach every other ledger")) {
      // A node refuses the connections of a peer whose file disagrees.
      return hasOccurred(LINK_FAULTS) || cluster.hasHadFileError();
    }
    if (alarm.startsWith("No batch has been released")) {
      return hasOccurred(LINK_FAULTS) || hasOccurred(NODE_FAULTS);
    }
    if (alarm.startsWith("Acknowledged records may exist only")
        || alarm.startsWith("No other failure domain has copied")) {
      return hasOccurred(LINK_FAULTS) || hasOccurred(NODE_FAULTS) || cluster.hasHadFileError();
    }
    if (alarm.startsWith("Most workers' clocks")) {
      return cluster.listNodes().stream()
          .anyMatch(
              node -> node.getHost().getMaxClockErrorMillis() > PlanClock.TOLERANCE_MILLIS / 2);
    }
    if (alarm.startsWith("Most sites send event times in the future")) {
      long nowMillis =
          SimulatedHost.START_WALL_CLOCK_MILLIS + cluster.getSimulator().getNowMillis();
      return records.streamRecords().anyMatch(record -> record.getUsage().eventTime() > nowMillis)
          || cluster.listNodes(Role.COORDINATOR).stream()
              .anyMatch(
                  node -> node.getHost().getMaxClockErrorMillis() > PlanClock.TOLERANCE_MILLIS / 2);
    }
    if (alarm.startsWith("Started nodes refuse") || alarm.startsWith("The alarms of shard")) {
      return hasOccurred(LINK_FAULTS) || hasOccurred(NODE_FAULTS) || cluster.hasHadFileError();
    }
    if (alarm.contains("has no standby")) {
      return (cluster.getSpec().getNodes(Role.LEDGER).size() > 1
              || cluster.listNodes(Role.LEDGER).size() > 1
              || hasOccurred(List.of("ledger_node_added")))
          && (hasOccurred(LINK_FAULTS)
              || hasOccurred(NODE_FAULTS)
              || cluster.hasHadFileError()
              || !cluster.getDamagedDomains().isEmpty());
    }
    if (CLOCK_ALARM_PREFIXES.stream().anyMatch(alarm::startsWith)) {
      // Two errors in opposite directions add up.
      return cluster.listNodes(Role.COORDINATOR).stream()
          .anyMatch(
              node -> node.getHost().getMaxClockErrorMillis() > PlanClock.TOLERANCE_MILLIS / 2);
    }
    if (alarm.contains(LedgerSettings.REJECT_BYTES.name())) {
      return cluster.getSpec().settings().containsKey(LedgerSettings.REJECT_BYTES.name());
    }
    if (alarm.contains("input has been limited")) {
      return cluster
          .getSpec()
          .settings()
          .containsKey(CoordinatorSettings.MIN_ADMISSION_RATE.name());
    }
    if (alarm.contains("site ids may take")) {
      return cluster.listNodes(Role.LEDGER).stream()
          .anyMatch(node -> node.getHost().getMaxHeapBytes() < SimulatedHost.DEFAULT_HEAP_BYTES);
    }
    if (alarm.startsWith("The unreleased plans")) {
      return cluster.listNodes(Role.COORDINATOR).stream()
          .anyMatch(node -> node.getHost().getMaxHeapBytes() < SimulatedHost.DEFAULT_HEAP_BYTES);
    }
    if (alarm.contains("job's state")) {
      return cluster.listNodes(Role.WORKER).stream()
          .anyMatch(node -> node.getHost().getMaxHeapBytes() < SimulatedHost.DEFAULT_HEAP_BYTES);
    }
    if (alarm.contains(IngestSettings.MAX_OPENINGS_PER_HOUR.name())) {
      // The simulated sites stay far below the default, but not below an injected limit.
      return !alarm.contains("=" + IngestSettings.MAX_OPENINGS_PER_HOUR.defaultValue());
    }
    if (alarm.contains("sequence_conflict")) {
      return !records.getConflicts().isEmpty();
    }
    if (alarm.startsWith("The history has forked") && cluster.isForkInjected()) {
      // After a resize, all nodes may share one failure domain.
      return true;
    }
    return alarm.contains("deterministic")
        ? cluster.hasAlteredOutput()
        : cluster.getDamagedDomains().size() > 1;
  }
}
