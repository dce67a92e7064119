package io.tallystream.simulation.fault;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.runtime.FeatureLevel;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.runtime.Simulator;
import java.util.List;

/** An operator who installs the next release, rolls it back, and finalizes at any time. */
final class Upgrades {
  private static final int NEXT_LEVEL = FeatureLevel.BUILD_LEVEL + 1;
  private static final int FINALIZE_ATTEMPT_COUNT = 3;

  private Upgrades() {}

  /** Restarts {@code group} or all nodes, one by one, with the next release or the present one. */
  static void changeRelease(SimulatedCluster cluster, Faults faults, List<SimulatedNode> group) {
    Simulator simulator = cluster.getSimulator();
    boolean rollsBack = simulator.drawChance(0.3);
    long delayMillis = 0;
    for (SimulatedNode node :
        rollsBack || simulator.drawChance(0.4) ? group : cluster.listNodes()) {
      simulator.schedule(
          delayMillis,
          () -> {
            node.getHost().installRelease(rollsBack ? FeatureLevel.BUILD_LEVEL : NEXT_LEVEL);
            faults.killNodes(List.of(node)).endFault();
          });
      delayMillis += simulator.drawLogUniform(1, 100);
    }
    for (int attempt = 0; attempt < FINALIZE_ATTEMPT_COUNT; attempt++) {
      simulator.schedule(
          simulator.drawLogUniform(100, 10_000),
          () ->
              cluster
                  .findLeader()
                  .ifPresent(
                      leader ->
                          leader
                              .node()
                              .runOnCoordinator(
                                  coordinator -> requestFinalization(coordinator, simulator))));
    }
  }

  private static void requestFinalization(Coordinator coordinator, Simulator simulator) {
    coordinator
        .getMembers()
        .finalizeUpgrade(
            NEXT_LEVEL,
            result -> {
              if (!result.refusal().isEmpty()) {
                simulator.countOccurrence("finalization_refused");
              }
            });
  }
}
