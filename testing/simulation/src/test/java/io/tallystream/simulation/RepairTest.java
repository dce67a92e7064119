package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.protocol.config.Role;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.model.WindowedUsageModel;
import io.tallystream.simulation.runtime.MessageFaults;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.worker.context.StorageSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Nodes that come back on an old or empty disk, or never, need no manual repair. */
class RepairTest extends ScenarioTestBase {
  /** The time for the leader to see that a connection has closed. */
  private static final long DISCONNECT_MILLIS = 100;

  @SeededTest
  void survivesNextDiskLossAsSoonAsFullyReplicated(long seed) {
    startCluster(seed);
    Map<SimulatedNode, SimulatedDisk.Image> oldImages = new HashMap<>();
    List<SimulatedNode> nodes = cluster.listNodes();
    nodes.forEach(node -> oldImages.put(node, node.getHost().getDisk().copyImage()));
    for (int round = 0; round < 40; round++) {
      run.getWorkload().setProducing(simulator.drawChance(0.6));
      SimulatedNode node = nodes.get(simulator.getRandom().nextInt(nodes.size()));
      SimulatedDisk disk = node.getHost().getDisk();
      ActiveFault outage = faults.killNodes(List.of(node));
      SimulatedDisk.Image oldImage = oldImages.put(node, disk.copyImage());
      recordDamage(node);
      if (simulator.drawChance(0.5)) {
        disk.wipeDisk();
      } else {
        disk.restoreImage(oldImage);
      }
      simulator.runFor(DISCONNECT_MILLIS);
      outage.endFault();
      simulator.runFor(1);
      run.waitUntil("fully_replicated", cluster::isFullyReplicated);
      cluster.getDamagedDomains().clear();
      run.auditDurableState();
    }
    run.finishRun();
  }

  @SeededTest
  void requestedScrubFindsAllCorruptionUnderRunningWorker(long seed) {
    shape.setWorkerCount(2).putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 3_600_000);
    shape.putSetting(StorageSettings.SCRUB_INTERVAL_MILLIS, 3_600_000);
    startCluster(seed);
    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    recordDamage(getWorker(0));
    for (int flipCount = 0; flipCount < 300; flipCount++) {
      getWorker(0).getHost().getDisk().flipRandomBit(name -> name.startsWith("block-"));
    }

    run.waitUntil("the scrub", () -> getLeader().callCoordinator(role -> role.requestScrub(1)));

    assertThat(getCount("block_log_damage_total")).isPositive();
    cluster.getDamagedDomains().clear();
    wipeNodes(List.of(getWorker(1)));
    run.finishRun();
  }

  @SeededTest
  void findsAllCorruptionBeforeFullyReplicated(long seed) {
    shape.setWorkerCount(3).putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 30_000);
    startCluster(seed);
    for (SimulatedNode worker : cluster.listNodes(Role.WORKER)) {
      ActiveFault outage = faults.killNodes(List.of(worker));
      recordDamage(worker);
      for (int flipCount = 0; flipCount < 300; flipCount++) {
        worker.getHost().getDisk().flipRandomBit(name -> name.startsWith("block-"));
      }
      simulator.runFor(DISCONNECT_MILLIS);
      outage.endFault();
      simulator.runFor(1);
      run.waitUntil("fully_replicated", cluster::isFullyReplicated);
      long damageCount = getCount("block_log_damage_total");
      simulator.runFor(7_000);
      assertThat(getCount("block_log_damage_total")).isPositive().isEqualTo(damageCount);
      cluster.getDamagedDomains().clear();
    }
    run.finishRun();
  }

  @SeededTest
  void replacesWorkersThatNeverReturn(long seed) {
    startCluster(seed);
    for (int round = 0; round < 4; round++) {
      SimulatedNode lost = getWorker(1);
      faults.cutPower(List.of(lost));
      recordDamage(lost);
      lost.getHost().getDisk().wipeDisk();
      run.waitForBatches(5);
      faults.getResizer().addWorker("replacement-" + round);
      waitForResize();
      faults.getResizer().removeWorker(lost);
      waitForResize();
      run.waitUntil("fully_replicated", cluster::isFullyReplicated);
      cluster.getDamagedDomains().clear();
      run.auditDurableState();
    }
    run.finishRun();
  }

  @SeededTest
  void removesWorkerWhileNewBlocksLackTheirThirdCopy(long seed) {
    shape.setWorkerCount(4);
    startCluster(seed);
    ActiveFault lag =
        faults.withholdMessages(
            message ->
                message.envelope().getStorage().hasReplicateBlock()
                    && message.recipient().equals("worker-0"));
    faults.getResizer().removeWorker(getWorker(3));
    waitForResize();
    lag.endFault();
    run.auditDurableState();
    run.finishRun();
  }

  /** One seed only, since the load may last for the whole liveness timeout. */
  @Test
  void repairsBlocksThatReplicasKeepRefusing() {
    traffic = new TrafficProfile(4, 2, 14, 36, 0, 0, 0, 0, false);
    shape
        .setWorkerCount(3)
        .putSetting(StorageSettings.MAX_UNSYNCED_BYTES, 1_257)
        .putSetting(StorageSettings.LOG_FILE_BYTES, 372)
        .putSetting(StorageSettings.SYNC_DELAY_MILLIS, 46);
    startCluster(2);
    run.waitForFullReplication();
    assertThat(getCount("replica_refusals_total")).isPositive();
    wipeNodes(List.of(getWorker(0)));
    run.finishRun();
  }

  /** Random slowdowns end within 10 s, so no random seed blocks a recovery for this long. */
  @SeededTest
  void resumesAfterDiskBlocksRecoveryForMinutes(long seed) {
    startCluster(seed);
    for (SimulatedNode node :
        List.of(getWorker(0), getLeader(), cluster.listNodes(Role.LEDGER).get(0))) {
      ActiveFault outage = faults.killNodes(List.of(node));
      node.getHost().getDisk().stallDisk(150_000);
      outage.endFault();
      cluster.getSimulator().runFor(150_000);
      run.waitForBatches(3);
      run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    }
    run.finishRun();
  }

  /** The node's main loop keeps answering while its disk threads are blocked. */
  @SeededTest
  void publishesWhileDiskOfRunningNodeBlocksForMinutes(long seed) {
    startCluster(seed);
    for (Role role : List.of(Role.WORKER, Role.COORDINATOR, Role.LEDGER)) {
      SimulatedNode node = role == Role.COORDINATOR ? getLeader() : cluster.listNodes(role).get(0);
      node.getHost().getDisk().stallDisk(150_000);
      simulator.runFor(30_000);
      long publishedBatch = run.getPublishedBatch();
      simulator.runFor(110_000);
      if (role != Role.LEDGER) {
        assertThat(run.getPublishedBatch())
            .as("with a blocked %s", role)
            .isGreaterThan(publishedBatch + 20);
      }
      simulator.runFor(10_000);
      run.waitForBatches(3);
      run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    }
    run.finishRun();
  }

  @SeededTest
  void refusesMembershipChangeOnlyWithQuorum(long seed) {
    startCluster(seed);
    SimulatedNode leader = getLeader();
    List<MembershipResult> results = new ArrayList<>();
    Consumer<Coordinator> request =
        coordinator -> coordinator.getMembers().removeWorker("unknown", results::add);
    leader.runOnCoordinator(request);
    run.waitUntil("an answer with a quorum", () -> !results.isEmpty());
    assertThat(results.remove(0).refusal()).contains("unknown");
    ActiveFault outage =
        faults.killNodes(
            cluster.listNodes(Role.COORDINATOR).stream().filter(node -> node != leader).toList());
    assertThat(leader.callCoordinator(Coordinator::isLeading)).isTrue();

    leader.runOnCoordinator(request);
    run.waitUntil("an answer without a quorum", () -> !results.isEmpty());

    assertThat(results).containsExactly(MembershipResult.PENDING);
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void confirmsMembershipAfterRestartWithoutLeader(long seed) {
    shape.setWorkerCount(2);
    startCluster(seed);
    faults.getResizer().addWorker("added");
    waitForResize();
    faults.getResizer().removeWorker(getWorker(1));
    waitForResize();
    // The restart gate keeps the other two coordinators from electing a leader.
    ActiveFault outage = faults.killNodes(List.of(getLeader()));
    faults.cutPower(cluster.listNodes()).endFault();
    int acknowledgedCount = getAcknowledgedCount();
    run.waitUntil("input without a leader", () -> getAcknowledgedCount() > acknowledgedCount + 200);
    assertThat(cluster.findLeader()).isEmpty();
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void releasesWholeLogOnceInputStops(long seed) {
    shape.putSetting(StorageSettings.RETAINED_BLOCK_BYTES, 0);
    startCluster(seed);
    faults.killNodes(List.of(getWorker(0), getLeader())).endFault();
    run.waitForBatches(100);
    run.finishRun();
    run.waitUntil(
        "a full release", () -> run.getHistory().getReleasedBatch() == run.getPublishedBatch());
    simulator.runFor(2_000);
    assertThat(cluster.listNodes(Role.WORKER))
        .allMatch(
            worker ->
                worker.getHost().getDisk().listFiles().stream()
                        .filter(name -> name.startsWith("block") && name.endsWith(".log"))
                        .count()
                    == 1);
  }

  @SeededTest
  void releasesLogWhileCoordinatorIsDown(long seed) {
    startCluster(seed);
    run.waitUntil("a first release", () -> run.getHistory().getReleasedBatch() > 0);
    ActiveFault outage = faults.killNodes(List.of(getLeader()));
    // Longer than the timeout after which a shard considers the coordinator's audit replica
    // unreachable.
    simulator.runFor(5_000);
    long publishedBatch = run.getPublishedBatch();
    run.waitUntil("a later release", () -> run.getHistory().getReleasedBatch() > publishedBatch);
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void recoversRelaysOfLargeCluster(long seed) {
    shape
        .setWorkerCount(50)
        .setPartitionCount(100)
        .putSetting(CoordinatorSettings.RELAY_WORKER_COUNT, 4);
    startCluster(seed);
    for (int round = 0; round < 4; round++) {
      String relay = waitForMessage(message -> message.envelope().hasRelayMessage()).recipient();
      List<SimulatedNode> victim = List.of(cluster.getNode(relay));
      ActiveFault outage = round % 2 == 0 ? faults.killNodes(victim) : faults.cutPower(victim);
      run.waitForBatches(6);
      outage.endFault();
    }
    run.finishRun();
    assertThat(getCount("map_retries_total")).isPositive();
  }

  @SeededTest
  void repairsMetadataFilesOfIdleCoordinators(long seed) {
    startCluster(seed);
    run.getWorkload().setProducing(false);
    simulator.runFor(10_000);
    List<SimulatedNode> coordinators = cluster.listNodes(Role.COORDINATOR);
    for (String prefix : List.of("metadata-log", "metadata-snapshot")) {
      for (SimulatedNode coordinator : coordinators) {
        for (int partIndex = 0; partIndex < 4; partIndex++) {
          coordinator
              .getHost()
              .getDisk()
              .flipRandomBit(name -> name.startsWith(prefix), partIndex, 8);
        }
      }
      simulator.runFor(125_000);
    }

    faults.killNodes(coordinators).endFault();

    run.getWorkload().setProducing(true);
    run.waitForBatches(5);
    run.finishRun();
  }

  /** One timeout per incomplete batch would exceed the liveness timeout. */
  @Test
  void retriesLostSlicesOfLongReplayAfterOneTimeout() {
    shape
        .useExternalSink()
        .putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 3_600_000)
        .putSetting(CoordinatorSettings.STRAGGLER_TIMEOUT, 2_000);
    startCluster(1);
    run.waitForBatches(100);
    MessageFaults.Interceptor dropSlices =
        message ->
            message.envelope().hasShuffleMessage()
                && message.sender().equals(getWorker(1).toString());
    cluster.getMessageFaults().addInterceptor(dropSlices);
    faults.killNodes(List.of(getWorker(0))).endFault();
    simulator.runFor(1_000);
    cluster.getMessageFaults().removeInterceptor(dropSlices);
    run.waitForBatches(10);
    run.finishRun();
    assertThat(getCount("map_retries_total")).isGreaterThan(60);
  }

  @SeededTest
  void continuesSweepOfFinalRowsAfterWorkersRestart(long seed) {
    shape.setPartitionCount(2).putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 100);
    traffic = new TrafficProfile(3, 10_000, 8, 100, 0.1, 0.05, 0, 0.01, false);
    model = new WindowedUsageModel(shape.getPartitionCount());
    startCluster(seed);
    run.getWorkload().sendRecordPerSubscriber();
    run.waitUntil(
        "a sweep over several batches", () -> run.getHistory().countUnfinishedSweeps() > 2);
    faults.killNodes(cluster.listNodes(Role.WORKER)).endFault();
    run.waitForBatches(10);
    run.finishRun();
  }

  private void waitForResize() {
    run.waitUntil("the end of the resize", () -> !faults.getResizer().isResizing());
  }
}
