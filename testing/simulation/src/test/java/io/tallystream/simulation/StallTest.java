package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.util.List;

/**
 * Publication continues while one worker or the leader is out. The bound is in simulated time with
 * the default timeouts, so it covers detection and protocol rounds, and not the cost of a replay.
 */
class StallTest extends ScenarioTestBase {
  private static final long MAX_STALL_MILLIS = 2_000;

  @SeededTest
  void publishesWithoutOneWorker(long seed) {
    startCluster(seed);
    for (int kind = 0; kind < 4; kind++) {
      checkStall(getWorker(kind), kind);
    }
    run.finishRun();
  }

  @SeededTest
  void publishesWithoutLeader(long seed) {
    startCluster(seed);
    for (int kind = 0; kind < 4; kind++) {
      checkStall(getLeader(), kind);
    }
    run.finishRun();
  }

  private void checkStall(SimulatedNode node, int kind) {
    List<SimulatedHost> side = List.of(node.getHost());
    ActiveFault fault =
        switch (kind) {
          case 0 -> faults.killNodes(List.of(node));
          case 1 -> faults.cutPower(List.of(node));
          case 2 -> faults.pauseNode(node);
          default -> faults.separateHosts(side, faults.listOtherHosts(side));
        };
    assertThat(measureMaxStall(30)).as("%s, fault %d", node, kind).isLessThan(MAX_STALL_MILLIS);
    fault.endFault();
    assertThat(measureMaxStall(30)).as("%s, return %d", node, kind).isLessThan(MAX_STALL_MILLIS);
    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
  }
}
