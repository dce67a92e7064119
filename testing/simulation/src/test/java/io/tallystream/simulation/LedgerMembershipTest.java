package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.LedgerView;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.runtime.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** Changes of the ledger nodes and of coordinators' addresses under load. */
class LedgerMembershipTest extends ScenarioTestBase {
  private static final long MAX_STALL_MILLIS = 3_000;

  @SeededTest
  void growsFromThreeToSixNodesAndShrinksToTheAddedOnes(long seed) {
    shape.setShardCount(3).putSetting(ClusterSpec.SHARDS_PER_NODE, 2);
    startCluster(seed);
    List<SimulatedNode> firstNodes = cluster.listNodes(Role.LEDGER);
    for (int index = 0; index < 3; index++) {
      addNode("added-" + index);
    }
    assertThat(listPrimaries()).hasSize(6).doesNotHaveDuplicates();
    firstNodes.forEach(this::removeNode);
    assertThat(listPrimaries()).isSubsetOf("ledger-3", "ledger-4", "ledger-5");
    run.finishRun();
  }

  @SeededTest
  void secondNodeTakesOverTheOnlyShardWithoutRebuild(long seed) {
    shape.setShardCount(1);
    startCluster(seed);
    addNode("added");
    faults.cutPower(List.of(cluster.getNode("ledger-0")));
    faults.getResizer().removeLedgerNode(cluster.getNode("ledger-0"));
    run.finishRun();
    assertThat(listPrimaries()).containsExactly("ledger-1");
    assertThat(getCount("ledger_reseeds_total")).isZero();
  }

  @SeededTest
  void movesShardToNodeInTheDomainOfItsPrimary(long seed) {
    shape.putSetting(ClusterSpec.SHARDS_PER_NODE, 2);
    startCluster(seed);
    addNode(cluster.getNode("ledger-1").getSpec().domain());
    assertThat(listPrimaries()).containsExactly("ledger-0", "ledger-1", "ledger-0", "ledger-2");
    run.finishRun();
  }

  @SeededTest
  void keepsDrainingNodeWhileTheOtherIsDown(long seed) {
    startCluster(seed);
    Faults.ActiveFault outage = faults.killNodes(List.of(cluster.getNode("ledger-1")));
    faults.getResizer().removeLedgerNode(cluster.getNode("ledger-0"));
    run.waitForBatches(200);
    assertThat(faults.getResizer().isResizing()).isTrue();
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void removedNodeHaltsOnItsDiskFromBeforeTheRemoval(long seed) {
    startCluster(seed);
    SimulatedNode node = cluster.getNode("ledger-0");
    SimulatedDisk.Image backup = node.getHost().getDisk().copyImage();
    removeNode(node);
    node.recordDamage();
    node.getHost().getDisk().restoreImage(backup);
    List<Throwable> causes = new ArrayList<>();
    node.getHost().setHaltHandler(causes::add);
    node.getHost().restartProcess();
    run.waitUntil("the halt", () -> !causes.isEmpty());
    assertThat(causes.get(0)).hasMessageStartingWith("ledger-0 was removed");
    run.finishRun();
  }

  @SeededTest
  void rollsForwardFromLogThatKnowsOnlyRemovedNodes(long seed) {
    shape.setShardCount(1);
    startCluster(seed);
    List<SimulatedNode> coordinators = cluster.listNodes(Role.COORDINATOR);
    List<SimulatedDisk.Image> backups =
        coordinators.stream().map(node -> node.getHost().getDisk().copyImage()).toList();
    addNode("added");
    removeNode(cluster.getNode("ledger-0"));

    ForkPhase fork = new ForkPhase(run);
    simulator.recordFault("fork", coordinators);
    fork.waitForLogCopy();
    Faults.ActiveFault outage = faults.killNodes(cluster.listNodes());
    for (int index = 0; index < coordinators.size(); index++) {
      recordDamage(coordinators.get(index));
      coordinators.get(index).getHost().getDisk().restoreImage(backups.get(index));
    }
    outage.endFault();
    fork.resolveFork();
    run.finishRun();
    assertThat(listPrimaries()).containsExactly("ledger-1");
  }

  @SeededTest
  void movesEveryCoordinatorWhileTheOtherNodesKeepTheirFiles(long seed) {
    startCluster(seed);
    for (SimulatedNode coordinator : cluster.listNodes(Role.COORDINATOR)) {
      faults.getResizer().moveCoordinator(coordinator, 4);
      waitForChange();
      run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    }
    getWorker(0).setConfiguration(cluster.getSpec());
    faults.killNodes(List.of(getWorker(0))).endFault();
    run.waitForBatches(20);
    run.finishRun();
  }

  private void addNode(String domain) {
    faults.getResizer().addLedgerNode(domain, () -> {});
    waitForChange();
  }

  @SeededTest
  void preparesMoveOfTheLeaderThroughItsFollowers(long seed) {
    startCluster(seed);
    NodeSpec leader = getLeader().getSpec();
    NodeSpec moved =
        new NodeSpec(
            leader.name(),
            leader.role(),
            leader.domain(),
            "new-host",
            leader.nodePort(),
            leader.httpPort(),
            0);
    List<MembershipResult> results = new ArrayList<>();
    for (int attempt = 0; attempt < 100 && !results.contains(MembershipResult.DONE); attempt++) {
      for (SimulatedNode node : cluster.listNodes(Role.COORDINATOR)) {
        if (!node.getSpec().equals(leader)) {
          node.runOnCoordinator(
              role -> role.getMembers().prepareCoordinatorMove(moved, results::add));
        }
      }
      simulator.runFor(100);
    }
    assertThat(results).contains(MembershipResult.DONE);
    run.finishRun();
  }

  private void removeNode(SimulatedNode node) {
    faults.getResizer().removeLedgerNode(node);
    waitForChange();
  }

  private void waitForChange() {
    long deadlineMillis = simulator.getNowMillis() + 60_000;
    while (faults.getResizer().isResizing()) {
      assertThat(measureMaxStall(1)).isLessThan(MAX_STALL_MILLIS);
      assertThat(simulator.getNowMillis()).isLessThan(deadlineMillis);
    }
  }

  private List<String> listPrimaries() {
    LedgerView view = getLeader().callCoordinator(role -> role.getMetadata().getLedgerView());
    return IntStream.range(0, cluster.getSpec().getShardCount())
        .mapToObj(index -> LedgerViews.getPrimary(view, cluster.getSpec(), index).getNode())
        .toList();
  }
}
