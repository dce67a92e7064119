package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.transport.BusyNotifier;
import io.tallystream.simulation.cluster.SimulatedNode;
import java.util.List;

/** Main event loops whose actions outlast the failure timeouts, as on a machine with little CPU. */
class BusyEventLoopTest extends ScenarioTestBase {
  private static final String ELECTION_COUNTER = "epochs_led_total";

  @SeededTest
  void keepsABusyLeader(long seed) {
    startCluster(seed);
    assertUnchangedWhileBusy(ELECTION_COUNTER, List.of(getLeader()));
  }

  @SeededTest
  void keepsALeaderWithBusyFollowers(long seed) {
    startCluster(seed);
    SimulatedNode leader = getLeader();
    assertUnchangedWhileBusy(
        ELECTION_COUNTER,
        cluster.listNodes(Role.COORDINATOR).stream().filter(node -> !node.equals(leader)).toList());
  }

  @SeededTest
  void keepsTheShardOfABusyLedgerNode(long seed) {
    shape.setShardCount(2);
    startCluster(seed);
    simulator.runFor(6_000);
    assertUnchangedWhileBusy(
        "ledger_failovers_total", cluster.listNodes(Role.LEDGER).subList(0, 1));
  }

  @SeededTest
  void replacesABusyLeaderThatIsPausedWithinTheUsualTimeout(long seed) {
    startCluster(seed);
    SimulatedNode leader = getLeader();
    leader.getHost().occupyEventLoop(4_000);
    simulator.runFor(500);
    leader.getHost().setPaused(true);
    waitForElection(1_000);
    leader.getHost().setPaused(false);
    run.finishRun();
  }

  @SeededTest
  void replacesALeaderWhoseActionDoesNotEnd(long seed) {
    startCluster(seed);
    getLeader().getHost().occupyEventLoop(2 * BusyNotifier.MAX_BUSY_MILLIS);
    waitForElection(BusyNotifier.MAX_BUSY_MILLIS + 1_000);
    run.finishRun();
  }

  private void waitForElection(long timeoutMillis) {
    long electionCount = getCount(ELECTION_COUNTER);
    simulator.runFor(timeoutMillis);
    assertThat(getCount(ELECTION_COUNTER)).isGreaterThan(electionCount);
  }

  private void assertUnchangedWhileBusy(String counter, List<SimulatedNode> nodes) {
    long count = getCount(counter);
    for (int round = 0; round < 10; round++) {
      nodes.forEach(
          node -> node.getHost().occupyEventLoop(simulator.getRandom().nextInt(500, 2_000)));
      simulator.runFor(2_200);
    }
    assertThat(getCount(counter)).isEqualTo(count);
    run.finishRun();
  }
}
