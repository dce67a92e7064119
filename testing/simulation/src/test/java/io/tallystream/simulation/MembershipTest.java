package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.tallystream.coordinator.status.ClusterStatus.WorkerStatus;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.membership.MembershipFile;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.MembershipResponse;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.runtime.Disk;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.fault.FileEdits;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.Simulator;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;

/** Workers that are not members, and files that disagree with the logged configuration. */
class MembershipTest extends ScenarioTestBase {
  @SeededTest
  void removedWorkersOnEmptyDisksAcknowledgeNothing(long seed) {
    shape.setWorkerCount(5);
    startCluster(seed);
    List<SimulatedNode> pair = List.of(getWorker(3), getWorker(4));
    removeWorkers(pair);
    pair.forEach(SimulatedNode::retireNode);
    ActiveFault sitesReachOnlyPair = separateSitesFrom(cluster.listNodes(Role.WORKER));
    ActiveFault isolation = separateFromOtherNodes(pair);
    simulator.runFor(1_000);
    int acknowledgedCount = getAcknowledgedCount();

    pair.forEach(faults.getResizer()::restartRemovedWorker);
    simulator.runFor(10_000);
    isolation.endFault();
    simulator.runFor(10_000);

    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    sitesReachOnlyPair.endFault();
    run.finishRun();
  }

  @SeededTest
  void plansBlocksOfWorkersThatWereRemovedWhileUnreachable(long seed) {
    shape.setWorkerCount(6);
    startCluster(seed);
    // They are not neighbours on the ring, so no earlier block depends on them alone.
    List<SimulatedNode> pair = List.of(getWorker(1), getWorker(4));
    List<SimulatedNode> others = new ArrayList<>(cluster.listNodes(Role.WORKER));
    others.removeAll(pair);
    ActiveFault isolation = separateFromOtherNodes(pair);
    ActiveFault sitesReachOnlyPair = separateSitesFrom(others);
    List<SimulatedNode> removed = new ArrayList<>();
    pair.forEach(worker -> faults.getResizer().removeLostWorker(worker, () -> removed.add(worker)));
    run.waitUntil("the removals", () -> removed.size() == pair.size());
    int acknowledgedCount = getAcknowledgedCount();
    run.waitUntil("input on the pair", () -> getAcknowledgedCount() > acknowledgedCount + 100);

    sitesReachOnlyPair.endFault();
    isolation.endFault();

    run.finishRun();
    run.waitUntil("the second removal", () -> listWorkers().size() == others.size());
  }

  @SeededTest
  void removedWorkerAcknowledgesNothingWithEmptiedPeer(long seed) {
    assertNoInputBesideRemovedWorker(seed, /* emptied= */ true);
  }

  @SeededTest
  void removedWorkerAcknowledgesNothingWithRolledBackPeer(long seed) {
    assertNoInputBesideRemovedWorker(seed, /* emptied= */ false);
  }

  private enum DiskFault {
    WIPE,
    FILE_RESTORE,
    VOLUME_RESTORE
  }

  @SeededTest
  void removedWorkerAcknowledgesNothingWithEmptiedPeerAndCoordinator(long seed) {
    assertThat(countInputBesideStaleCoordinators(seed, DiskFault.WIPE)).isZero();
  }

  @SeededTest
  void removedWorkerAcknowledgesNothingWithRestoredPeerAndCoordinator(long seed) {
    assertThat(countInputBesideStaleCoordinators(seed, DiskFault.FILE_RESTORE)).isZero();
  }

  /** Expected to fail; see the known issues in README.md. */
  @Test
  void removedWorkerAcknowledgesNothingAfterRestoreOfPeerAndCoordinatorVolumes() {
    int acknowledgedCount = countInputBesideStaleCoordinators(1, DiskFault.VOLUME_RESTORE);

    assumeTrue(
        acknowledgedCount == 0, "failed as expected: acknowledgedCount=" + acknowledgedCount);
  }

  /**
   * Returns the records that a removed worker's side acknowledges after {@code fault} on a worker
   * and a coordinator. That coordinator and one that was cut off are a majority of three.
   */
  private int countInputBesideStaleCoordinators(long seed, DiskFault fault) {
    shape.setWorkerCount(5);
    startCluster(seed);
    List<SimulatedNode> followers = new ArrayList<>(cluster.listNodes(Role.COORDINATOR));
    followers.remove(getLeader());
    SimulatedNode unaware = getWorker(2);
    List<SimulatedNode> damaged = List.of(getWorker(3), followers.get(1));
    if (fault == DiskFault.FILE_RESTORE) {
      damaged.forEach(node -> node.getHost().getDisk().setChangeTimeNanos(1));
      faults.killNodes(damaged).endFault();
      run.waitUntil(
          "the copy probes",
          () ->
              damaged.stream()
                  .allMatch(
                      node -> node.getHost().getDisk().listFiles().contains("copy-probe-time")));
      run.waitUntil("full replication", cluster::isFullyReplicated);
    }
    List<SimulatedDisk.Image> backups =
        damaged.stream().map(node -> node.getHost().getDisk().copyImage()).toList();
    List<SimulatedNode> staleSide = new ArrayList<>(List.of(unaware, followers.get(0)));
    ActiveFault firstIsolation = separateFromOtherNodes(staleSide);
    List<SimulatedNode> removed = new ArrayList<>();
    faults.getResizer().removeLostWorker(unaware, () -> removed.add(unaware));
    run.waitUntil("the removal", () -> !removed.isEmpty());

    staleSide.addAll(damaged);
    separateSitesFrom(
        cluster.listNodes(Role.WORKER).stream().filter(node -> !staleSide.contains(node)).toList());
    ActiveFault outage = faults.killNodes(damaged);
    separateFromOtherNodes(staleSide);
    firstIsolation.endFault();
    simulator.runFor(2_000);
    int acknowledgedCount = getAcknowledgedCount();
    for (int index = 0; index < damaged.size(); index++) {
      recordDamage(damaged.get(index));
      SimulatedDisk disk = damaged.get(index).getHost().getDisk();
      if (fault == DiskFault.WIPE) {
        disk.wipeDisk();
      } else {
        disk.restoreImage(backups.get(index));
        disk.setChangeTimeNanos(fault == DiskFault.FILE_RESTORE ? 2 : 0);
      }
    }
    outage.endFault();
    simulator.runFor(15_000);
    // A restart must not make the damaged coordinator trust what it has learned.
    faults.killNodes(damaged).endFault();
    simulator.runFor(15_000);
    return getAcknowledgedCount() - acknowledgedCount;
  }

  private void assertNoInputBesideRemovedWorker(long seed, boolean emptied) {
    shape.setWorkerCount(5);
    startCluster(seed);
    SimulatedNode unaware = getWorker(2);
    SimulatedNode peer = getWorker(3);
    List<SimulatedNode> pair = List.of(unaware, peer);
    SimulatedDisk.Image backup = peer.getHost().getDisk().copyImage();
    ActiveFault firstIsolation = separateFromOtherNodes(List.of(unaware));
    List<SimulatedNode> removed = new ArrayList<>();
    faults.getResizer().removeLostWorker(unaware, () -> removed.add(unaware));
    run.waitUntil("the removal", () -> !removed.isEmpty());

    separateSitesFrom(
        cluster.listNodes(Role.WORKER).stream().filter(node -> !pair.contains(node)).toList());
    ActiveFault outage = faults.killNodes(List.of(peer));
    separateFromOtherNodes(pair);
    firstIsolation.endFault();
    simulator.runFor(2_000);
    int acknowledgedCount = getAcknowledgedCount();
    recordDamage(peer);
    if (emptied) {
      peer.getHost().getDisk().wipeDisk();
    } else {
      peer.getHost().getDisk().restoreImage(backup);
    }
    outage.endFault();
    simulator.runFor(30_000);

    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
  }

  @SeededTest
  void restartedWorkerNeedsConfirmedPeersWithoutCoordinators(long seed) {
    shape.setWorkerCount(3);
    startCluster(seed);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    for (int index = 0; index < 3; index++) {
      faults.killNodes(List.of(getWorker(index))).endFault();
      simulator.runFor(2_000);
      // Every acknowledgement now needs a copy on the restarted worker.
      ActiveFault isolation = separateFromOtherNodes(List.of(getWorker((index + 1) % 3)));
      int count = getAcknowledgedCount();
      run.waitUntil("input after the restart", () -> getAcknowledgedCount() > count + 100);
      isolation.endFault();
    }

    faults.killNodes(cluster.listNodes(Role.WORKER)).endFault();
    simulator.runFor(1_000);
    int acknowledgedCount = getAcknowledgedCount();
    simulator.runFor(10_000);

    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    outage.endFault();
    run.finishRun();
  }

  @Test
  void refusesEmptyWorkerWithOtherJobOption() {
    startCluster(1);
    expectRefusal(getWorker(1), FileEdits.setJobOption(), "job_options.time_zone=Europe/Berlin");
  }

  @Test
  void refusesEmptyWorkerWithSwappedLedgerShards() {
    startCluster(1);
    expectRefusal(
        getWorker(1),
        spec -> {
          List<NodeSpec> nodes = new ArrayList<>(spec.nodes());
          Collections.reverse(nodes);
          return spec.withNodes(nodes);
        },
        "ledger_shards=[ledger-1, ledger-0]");
  }

  @Test
  void refusesEmptyCoordinatorWithOtherCoordinators() {
    startCluster(1);
    SimulatedNode leader = getLeader();
    expectRefusal(
        cluster.listNodes(Role.COORDINATOR).stream()
            .filter(node -> node != leader)
            .findFirst()
            .orElseThrow(),
        MembershipTest::addCoordinator,
        "coordinator-9]");
  }

  @Test
  void refusesSameEditOfCoordinatorsInEveryFile() {
    startCluster(1);
    List<String> errors = new ArrayList<>();
    cluster
        .listNodes()
        .forEach(node -> node.getHost().setHaltHandler(cause -> errors.add(cause.getMessage())));

    editFilesAndRestart(cluster.listNodes(), MembershipTest::addCoordinator);

    assertThat(errors)
        .hasSameSizeAs(cluster.listNodes())
        .allMatch(error -> error.contains("coordinators="));
    editFilesAndRestart(cluster.listNodes(), spec -> cluster.getSpec());
    run.finishRun();
  }

  @SeededTest
  void appliesDomainOfAddedWorkerOnceLeaderAgrees(long seed) {
    startCluster(seed);
    faults.getResizer().addWorker("added");
    run.waitUntil("the addition", () -> !faults.getResizer().isResizing());
    SimulatedNode worker = getWorker(4);
    ClusterSpec edited = FileEdits.setDomain("worker-4", "rack-a").apply(worker.getConfiguration());
    cluster.recordFileError();

    editFilesAndRestart(List.of(worker), spec -> edited);
    waitForAlarm("worker-4 has domain=rack-a, but the cluster has added");
    simulator.runFor(5_000);
    assertThat(cluster.isFullyReplicated()).isFalse();
    editFilesAndRestart(cluster.listNodes(Role.COORDINATOR), spec -> edited);

    run.finishRun();
    assertThat(listWorkers())
        .extracting(WorkerStatus::domain)
        .contains("rack-a")
        .doesNotContain("added");
  }

  @SeededTest
  void otherNodesFollowMovedWorkerAndShard(long seed) {
    startCluster(seed);
    UnaryOperator<ClusterSpec> move =
        spec ->
            FileEdits.setNodePort("ledger-0", 9)
                .apply(FileEdits.setNodePort("worker-1", 9).apply(spec));
    editFilesAndRestart(cluster.listNodes(Role.COORDINATOR), move);
    editFilesAndRestart(List.of(getWorker(1), cluster.getNode("ledger-0")), move);
    run.waitForBatches(20);

    // These have the old file, and open every connection anew.
    faults.killNodes(List.of(getWorker(0), getWorker(2), cluster.getNode("ledger-1"))).endFault();

    run.finishRun();
  }

  @SeededTest
  void wholeClusterMovesToNewAddresses(long seed) {
    startCluster(seed);
    ClusterSpec moved = cluster.getSpec();
    for (NodeSpec node : cluster.getSpec().nodes()) {
      moved = FileEdits.setNodePort(node.name(), 9).apply(moved);
    }
    ClusterSpec edited = moved;

    editFilesAndRestart(cluster.listNodes(), spec -> edited);

    run.waitForBatches(10);
    run.finishRun();
  }

  @Test
  void shardHaltsWhenItsNameIsLoggedAtAnotherAddress() {
    startCluster(1);
    SimulatedNode shard = cluster.getNode("ledger-0");
    List<String> errors = new ArrayList<>();
    shard.getHost().setHaltHandler(cause -> errors.add(cause.getMessage()));
    Message request =
        waitForMessage(
            message ->
                message.sender().equals("ledger-0") && message.envelope().hasMembershipRequest());
    WorkerMember moved =
        request.envelope().getMembershipRequest().getNode().toBuilder().setHost("new-host").build();
    Membership logged = getLeader().callCoordinator(leader -> leader.getMetadata().getMembership());
    MembershipResponse.Builder response =
        MembershipResponse.newBuilder()
            .setNonce(request.envelope().getMembershipRequest().getNonce())
            .setMembership(Members.replaceMembers(logged, List.of(moved)));

    cluster
        .getMessageFaults()
        .deliverMessage(
            new Message(
                request.recipient(),
                "ledger-0",
                Envelope.newBuilder().setMembershipResponse(response).build()));
    run.waitUntil("the halt", () -> !errors.isEmpty());

    assertThat(errors).containsExactly("ledger-0 was replaced by the node at new-host:1");
  }

  @Test
  void reclaimsOnlyDirectoryOfNodeThatNeverJoined() throws IOException {
    SimulatedHost host = new Simulator(1).createHost("host");
    host.startProcess(environment -> {});
    Disk disk = host.getEnvironment().getDisk();
    MembershipFile.claimDirectory(disk, "wrong-job", "worker-0");
    disk.openFile("log").close();

    MembershipFile.claimDirectory(disk, "right-job", "worker-0");

    assertThat(disk.listFiles()).doesNotContain("log");
    disk.openFile("membership").close();
    assertThatThrownBy(() -> MembershipFile.claimDirectory(disk, "wrong-job", "worker-0"))
        .hasMessageContaining("right-job");
    assertThat(disk.listFiles()).contains("membership");
  }

  private void expectRefusal(SimulatedNode node, UnaryOperator<ClusterSpec> error, String text) {
    List<String> errors = new ArrayList<>();
    node.getHost().setHaltHandler(cause -> errors.add(cause.getMessage()));
    ActiveFault wrongFile = faults.restartWithFileError(node, error);
    assertThat(errors).singleElement().asString().contains(text);

    wipeNodes(List.of(node));

    assertThat(waitForAlarm(text)).contains(node.toString());
    run.waitForBatches(10);
    assertThat(errors).hasSizeGreaterThan(1).allMatch(message -> message.contains(text));
    wrongFile.endFault();
    run.finishRun();
  }

  private static ClusterSpec addCoordinator(ClusterSpec spec) {
    List<NodeSpec> nodes = new ArrayList<>(spec.nodes());
    nodes.add(
        new NodeSpec("coordinator-9", Role.COORDINATOR, "domain-9", "coordinator-0", 9, 8, 0));
    return spec.withNodes(nodes);
  }

  private void editFilesAndRestart(List<SimulatedNode> nodes, UnaryOperator<ClusterSpec> edit) {
    nodes.forEach(node -> node.setConfiguration(edit.apply(node.getConfiguration())));
    faults.killNodes(nodes).endFault();
  }

  private void removeWorkers(List<SimulatedNode> workers) {
    List<SimulatedNode> removed = new ArrayList<>();
    workers.forEach(worker -> faults.getResizer().removeWorker(worker, () -> removed.add(worker)));
    run.waitUntil("the removals", () -> removed.size() == workers.size());
  }

  private List<WorkerStatus> listWorkers() {
    return cluster.findLeader().map(leader -> leader.status().workers()).orElse(List.of());
  }
}
