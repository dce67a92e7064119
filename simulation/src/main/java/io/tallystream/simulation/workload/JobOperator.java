package io.tallystream.simulation.workload;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.model.JobModel;
import io.tallystream.simulation.runtime.Simulator;
import java.util.OptionalLong;

/** Submits the job's control commands at random times, sometimes two that conflict. */
public final class JobOperator {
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

  public void stopCommands() {
    stopped = true;
  }

  private void scheduleCommand() {
    simulator.schedule(
        simulator.drawLogUniform(20, 10_000),
        () -> {
          if (!stopped) {
            cluster
                .findLeader()
                .ifPresent(leader -> leader.node().callCoordinator(this::submitCommand));
            scheduleCommand();
          }
        });
  }

  private ControlCommand submitCommand(Coordinator coordinator) {
    ControlCommand command =
        model.drawCommand(
            simulator.getRandom(),
            coordinator.getMetadata().getJobRegistry(),
            cluster.getSpec().partitionCount());
    coordinator.submitCommand(command, batch -> countOutcome(command, batch));
    return command;
  }

  private void countOutcome(ControlCommand command, OptionalLong batch) {
    if (batch.isPresent()) {
      String outcome = batch.getAsLong() == JobCommands.REFUSED_BATCH ? "_refused" : "_planned";
      simulator.countOccurrence(command.getType() + outcome);
    }
  }
}
