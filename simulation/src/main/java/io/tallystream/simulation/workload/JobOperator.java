package io.tallystream.simulation.workload;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.RejectFilter;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.model.JobModel;
import io.tallystream.simulation.runtime.Simulator;
import java.util.OptionalLong;

/**
 * Submits the job's control commands and dismissals at random times, sometimes two that conflict.
 */
public final class JobOperator {
  private static final double DISMISSAL_PROBABILITY = 0.25;

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final JobModel model;
  private boolean stopped;

  public JobOperator(SimulatedCluster cluster, JobModel model) {
    this.cluster = cluster;
    this.simulator = cluster.getSimulator();
    this.model = model;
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
    coordinator.submitCommand(command, batch -> countOutcome(command, batch));
  }

  private void submitCommand(Coordinator coordinator) {
    Metadata metadata = coordinator.getMetadata();
    long nextBatch = metadata.getIntentBatch() + 1;
    boolean stalled =
        coordinator
                .getStatus()
                .leaderStatus()
                .filter(status -> !status.alarms().isEmpty())
                .isPresent()
            && metadata.hasPlan(nextBatch)
            && model.needsUpgrade(metadata.getHeader(nextBatch).getJobVersion());
    if (stopped && !stalled) {
      return;
    }
    ControlCommand command =
        model.drawCommand(
            simulator.getRandom(),
            coordinator.getMetadata().getJobRegistry(),
            cluster.getSpec().partitionCount());
    coordinator.submitCommand(command, batch -> countOutcome(command, batch));
  }

  private void countOutcome(ControlCommand command, OptionalLong batch) {
    if (batch.isPresent()) {
      String outcome = batch.getAsLong() == JobCommands.REFUSED_BATCH ? "_refused" : "_planned";
      simulator.countOccurrence(command.getType() + outcome);
    }
  }
}
