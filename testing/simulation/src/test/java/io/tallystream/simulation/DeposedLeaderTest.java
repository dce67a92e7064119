package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;

class DeposedLeaderTest extends ScenarioTestBase {
  @SeededTest
  void isolatedLeaderIsNotConfirmed(long seed) {
    startCluster(seed);
    SimulatedNode leader = getLeader();
    List<Boolean> results = new ArrayList<>();
    leader.runOnCoordinator(coordinator -> coordinator.confirmLeadership(results::add));
    simulator.runFor(1_000);

    separateFromOtherNodes(List.of(leader));
    leader.runOnCoordinator(coordinator -> coordinator.confirmLeadership(results::add));
    simulator.runFor(10_000);

    assertThat(results).containsExactly(true, false);
  }
}
