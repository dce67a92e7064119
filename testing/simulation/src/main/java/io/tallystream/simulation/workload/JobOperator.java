package io.tallystream.simulation.workload;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.status.ClusterStatus.LeaderStatus;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.RejectFilter;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.model.JobModel;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.runtime.Simulator;
import java.util.List;
import java.util.OptionalLong;

/**
 * Submits the job's control commands and dismissals at random times, sometimes two that conflict.
 */
public final class JobOperator {
  private static final double DISMISSAL_PROBABILITY = 0.25;

  private static final double RACE_PROBABILITY = 0.02;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final JobModel model;
  private boolean stopped;

  public JobOperator(SimulatedCluster cluster, JobModel model) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.model = model;
    if (model.canFail()) {
      cluster.getMessageFaults().addDeliveryListener(this::raceWithIntent);
    }
    if (model.hasCommands()) {
      scheduleCommand();
    }
  }

  /** In some runs, also dismisses the rejects of random batches. */
  public void startDismissals() {
    if (simulator.drawChance(DISMISSAL_PROBABILITY)) {
      scheduleDismissal();
    }
  }

  /** From now on, submits only the upgrades that end a stall. */
  public void stopCommands() {
    stopped = true;
  }

  public boolean isStopped() {
    return stopped;
  }

  private void scheduleCommand() {
    simulator.schedule(
        simulator.drawLogUniform(20, 10_000),
        () -> {
          cluster
              .findLeader()
              .ifPresent(leader -> leader.node().runOnCoordinator(this::submitCommand));
          scheduleCommand();
        });
  }

  /** Sometimes submits an upgrade just as the leader learns that a batch can be published. */
  private void raceWithIntent(Message message) {
    if (message.envelope().hasCommitResponse() && simulator.drawChance(RACE_PROBABILITY)) {
      simulator.schedule(
          simulator.getRandom().nextInt(5),
          () ->
              cluster
                  .findLeader()
                  .ifPresent(leader -> leader.node().runOnCoordinator(this::submitCommand)));
    }
  }

  private void scheduleDismissal() {
    simulator.schedule(
        simulator.drawLogUniform(200, 10_000),
        () -> {
          if (!stopped) {
            cluster
                .findLeader()
                .ifPresent(leader -> leader.node().runOnCoordinator(this::submitDismissal));
            scheduleDismissal();
          }
        });
  }

  private void submitDismissal(Coordinator coordinator) {
    long lastBatch =
        simulator.getRandom().nextLong(coordinator.getMetadata().getPlannedBatch() + 2);
    ControlCommand command =
        RejectFilters.createDismissal(
            "dismissal-" + simulator.getNowMillis(),
            RejectFilter.newBuilder().setFirstBatch(lastBatch / 2).setLastBatch(lastBatch).build());
    coordinator.getJobs().submitCommand(command, batch -> countOutcome(command, batch));
  }

  private void submitCommand(Coordinator coordinator) {
    Metadata metadata = coordinator.getMetadata();
    long nextBatch = metadata.getIntentBatch() + 1;
    List<String> alarms =
        coordinator.getStatus().leaderStatus().map(LeaderStatus::alarms).orElse(List.of());
    boolean stalled =
        alarms.stream().anyMatch(alarm -> alarm.contains("over 1% of its"))
            || (!alarms.isEmpty()
                && metadata.hasPlan(nextBatch)
                && model.needsUpgrade(metadata.getHeader(nextBatch).getJobVersion()));
    if (stopped && !stalled) {
      return;
    }
    ControlCommand command =
        model.drawCommand(
            simulator.getRandom(),
            coordinator.getMetadata().getJobRegistry(),
            cluster.getSpec().partitionCount());
    coordinator.getJobs().submitCommand(command, batch -> countOutcome(command, batch));
  }

  private void countOutcome(ControlCommand command, OptionalLong batch) {
    if (batch.isPresent()) {
      String outcome = batch.getAsLong() == JobCommands.REFUSED_BATCH ? "_refused" : "_planned";
      simulator.countOccurrence(command.getType() + outcome);
    }
  }
}
