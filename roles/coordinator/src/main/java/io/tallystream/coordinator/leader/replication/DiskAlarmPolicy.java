package io.tallystream.coordinator.leader.replication;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.ClearAlarm;
import io.tallystream.coordinator.leader.state.Command.RaiseAlarm;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.proto.DiskLevel;
import io.tallystream.protocol.proto.StorageInventory;
import java.util.ArrayList;
import java.util.List;

/** Raises an alarm for each worker whose report shows a problem of its disk. */
public record DiskAlarmPolicy(ClusterState state) implements Policy {
  static final AlarmType DISK_UNREADABLE =
      new AlarmType(
          "disk_unreadable", "See \"A disk is lost, rolled back or corrupt\" in the runbook.");

  static final AlarmType WORKER_DISK_FULL =
      new AlarmType("worker_disk_full", "See \"A log or disk is full\" in the runbook.");

  @Override
  public List<Command> planCommands() {
    List<Command> commands = new ArrayList<>();
    boolean mayHideOnlyCopy =
        WorkerRegistry.countUnreadableDomains(state.workers.getWorkers())
            >= state.cluster.getDurableDomainCount();
    for (WorkerView worker : state.workers.getWorkers()) {
      StorageInventory storage = worker.getReport().getStorage();
      commands.add(
          worker.isLive() && storage.hasUnreadable()
              ? new RaiseAlarm(
                  DISK_UNREADABLE,
                  worker.name,
                  "Reads fail on %s, which keeps the data: %s.%s"
                      .formatted(
                          worker.name,
                          storage.getUnreadable().getError(),
                          describeRisk(worker, mayHideOnlyCopy)))
              : new ClearAlarm(DISK_UNREADABLE, worker.name));
      commands.add(
          worker.isLive()
                  && !WorkerRegistry.isDiskBelow(worker, DiskLevel.DISK_LEVEL_NO_SPARE_COPIES)
              ? new RaiseAlarm(
                  WORKER_DISK_FULL,
                  worker.name,
                  "Too little disk space or heap is free on %s for %s."
                      .formatted(
                          worker.name,
                          WorkerRegistry.isDiskBelow(worker, DiskLevel.DISK_LEVEL_NO_CHECKPOINTS)
                              ? "input and replicas"
                              : "input, replicas and checkpoints"))
              : new ClearAlarm(WORKER_DISK_FULL, worker.name));
    }
    return commands;
  }

  private String describeRisk(WorkerView worker, boolean mayHideOnlyCopy) {
    if (mayHideOnlyCopy) {
      return " It may be the only copy of acknowledged records, so keep this disk.";
    }
    if (!worker.hasBadSector() || !state.repair.isComplete()) {
      return "";
    }
    return worker.mayHideUnknownBlocks()
        ? " Every known block has been repaired, but fully_replicated stays false until this disk is readable or replaced."
        : " Repair has replaced every block that the bad sector can hold.";
  }
}
