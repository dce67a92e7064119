package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.protocol.HistoryStatus;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BillingHold;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.HoldStage;
import io.tallystream.simulation.cluster.ClusterShape;
import io.tallystream.simulation.cluster.LedgerRead;
import io.tallystream.simulation.cluster.LedgerReader;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.model.UsageTotalsModel;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.simulation.workload.Workload;
import io.tallystream.worker.context.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * After a resolution the cluster bills exactly what the continuing history and the workers hold.
 * The invariants assume one history, so these tests count the totals themselves.
 */
class ForkResolutionTest {
  private final ClusterShape shape =
      new ClusterShape().putSetting(StorageSettings.LOG_FILE_BYTES, 4_096);
  private Simulator simulator;
  private SimulatedCluster cluster;
  private Workload workload;
  private Faults faults;

  @SeededTest
  void abandonsLedgerThatIsAheadOfRestoredCoordinatorsAndWorkers(long seed) {
    startCluster(seed, 1_000);
    int backupCount = produceRecords();
    var backup =
        ForkTest.copyDisks(
            cluster.listNodes().stream().filter(node -> !node.hasRole(Role.LEDGER)).toList());
    int abandonedCount = produceRecords() - backupCount;
    restoreDisks(backup);
    resolveFork();
    assertBilled(produceRecords() - abandonedCount);
  }

  @SeededTest
  void endsConflictAlarmOfAbandonedBatch(long seed) {
    startCluster(seed, 3_600_000);
    resolveForkOfCoordinators(
        () -> {
          produceRecords();
          causeConflict();
        });
    produceRecords();
    produceRecords();

    assertThat(hasConflictAlarm()).isFalse();
  }

  @SeededTest
  void keepsConflictAlarmOfBatchBeforeTheFork(long seed) {
    startCluster(seed, 3_600_000);
    causeConflict();
    var backup = ForkTest.copyDisks(cluster.listNodes(Role.COORDINATOR));
    produceRecords();
    restoreDisks(backup);
    waitForFork().runOnCoordinator(role -> role.getTimelines().resolveFork(0));
    simulator.runFor(15_000);
    faults.killNodes(cluster.listNodes()).endFault();
    produceRecords();

    assertThat(hasConflictAlarm()).isTrue();
  }

  @SeededTest
  void requiresResolutionAlthoughTheLedgerIsRestoredFromTheSameBackup(long seed) {
    startCluster(seed, 1_000);
    int backupCount = produceRecords();
    var backup =
        ForkTest.copyDisks(
            cluster.listNodes().stream().filter(node -> !node.hasRole(Role.LEDGER)).toList());
    var ledgerBackup = ForkTest.copyDisks(cluster.listNodes(Role.LEDGER));
    int abandonedCount = produceRecords() - backupCount;
    restoreDisks(backup);
    faults.killNodes(List.of(waitForFork())).endFault();
    restoreDisks(ledgerBackup);
    resolveFork();
    assertBilled(produceRecords() - abandonedCount);
  }

  @SeededTest
  void replansBlocksAfterCoordinatorsAreRolledBackUnderRunningWorkers(long seed) {
    startCluster(seed, 3_600_000);
    simulator.runFor(3_000);
    var backup = ForkTest.copyDisks(cluster.listNodes(Role.COORDINATOR));
    faults.killNodes(cluster.listNodes(Role.COORDINATOR)).endFault();
    produceRecords();
    restoreDisks(backup);
    resolveFork();
    assertBilled(produceRecords());
  }

  @SeededTest
  void truncatesAuditReplicasThatAreAheadOfTheLog(long seed) {
    startCluster(seed, 3_600_000);
    produceRecords();
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    cluster
        .listNodes(Role.COORDINATOR)
        .forEach(
            node -> node.getHost().getDisk().deleteFiles(name -> name.startsWith("metadata-")));
    outage.endFault();
    resolveFork();
    assertBilled(produceRecords());
  }

  @SeededTest
  void refusesToContinueHistoryWhoseCheckpointsAreDeleted(long seed) {
    startCluster(seed, 1_000);
    produceRecords();
    var backup = ForkTest.copyDisks(cluster.listNodes(Role.COORDINATOR));
    produceRecords();
    restoreDisks(backup);
    SimulatedNode leader = waitForFork();
    leader.runOnCoordinator(role -> role.getTimelines().resolveFork(0));
    simulator.runFor(2_000);
    List<HistoryStatus> statuses = new ArrayList<>();
    leader.runOnCoordinator(
        role -> role.getTimelines().readHistory(status -> status.ifPresent(statuses::add)));
    simulator.runFor(1_000);
    assertThat(statuses.get(0).historyNumber()).isZero();
    assertThat(statuses.get(0).obstacle()).contains("no worker has the checkpoint");
  }

  @SeededTest
  void keepsTheTrueLogWhenItIsPutBackOneCoordinatorAtATime(long seed) {
    startCluster(seed, 3_600_000);
    List<SimulatedNode> coordinators = cluster.listNodes(Role.COORDINATOR);
    produceRecords();
    var backup = ForkTest.copyDisks(coordinators);
    produceRecords();
    var original = ForkTest.copyDisks(coordinators);
    restoreDisks(backup);
    raiseTerm();
    waitForFork();

    for (SimulatedNode node : coordinators) {
      restoreDisks(Map.of(node, original.get(node)));
      simulator.runFor(5_000);
    }
    assertBilled(produceRecords());
  }

  @SeededTest
  void discardsAbandonedLogWithHigherTermAtRestartOfAllNodes(long seed) {
    startCluster(seed, 3_600_000);
    var abandoned = resolveForkOfCoordinators(this::raiseTerm);
    ActiveFault outage = faults.killNodes(cluster.listNodes());
    abandoned.forEach((node, image) -> node.getHost().getDisk().restoreImage(image));
    outage.endFault();

    assertBilled(produceRecords());
    assertThat(cluster.isFullyReplicated()).isTrue();
  }

  @SeededTest
  void discardsAbandonedLogWithReusedTermBesideRunningLeader(long seed) {
    startCluster(seed, 3_600_000);
    restoreDisks(
        resolveForkOfCoordinators(
            () -> faults.killNodes(cluster.listNodes(Role.COORDINATOR)).endFault()));

    assertBilled(produceRecords());
    assertThat(cluster.isFullyReplicated()).isTrue();
  }

  @SeededTest
  void acceptsButPlansNoInputUntilTheHoldEnds(long seed) {
    startCluster(seed, 3_600_000);
    produceRecords();
    var backup = ForkTest.copyDisks(cluster.listNodes(Role.COORDINATOR));
    produceRecords();
    restoreDisks(backup);
    SimulatedNode forkedLeader = waitForFork();
    long plannedBatch = forkedLeader.callCoordinator(role -> role.getMetadata().getPlannedBatch());
    forkedLeader.runOnCoordinator(
        role ->
            role.getTimelines()
                .resolveFork(
                    0,
                    ForkResolution.newBuilder().setHold(BillingHold.getDefaultInstance()).build()));
    produceRecords();
    faults.killNodes(cluster.listNodes()).endFault();
    int acknowledgedCount = produceRecords();

    SimulatedNode leader = cluster.findLeader().orElseThrow().node();
    assertThat(leader.<Long>callCoordinator(role -> role.getMetadata().getPlannedBatch()))
        .isEqualTo(plannedBatch);
    leader.runOnCoordinator(role -> role.getTimelines().endHold());
    assertBilled(acknowledgedCount);
  }

  @SeededTest
  void keepsTheStagesOfAHoldAtASecondFork(long seed) {
    startCluster(seed, 3_600_000);
    produceRecords();
    var backup = ForkTest.copyDisks(cluster.listNodes(Role.COORDINATOR));
    produceRecords();
    restoreDisks(backup);
    BillingHold hold =
        BillingHold.newBuilder()
            .addStages(HoldStage.getDefaultInstance())
            .addStages(HoldStage.newBuilder().setClosedThrough("2024-03-01"))
            .setAwaitsCloses(true)
            .build();
    waitForFork()
        .runOnCoordinator(
            role ->
                role.getTimelines()
                    .resolveFork(0, ForkResolution.newBuilder().setHold(hold).build()));
    produceRecords();
    var backupDuringHold = ForkTest.copyDisks(cluster.listNodes(Role.COORDINATOR));
    faults.killNodes(cluster.listNodes()).endFault();
    int acknowledgedCount = produceRecords();
    restoreDisks(backupDuringHold);

    waitForFork().runOnCoordinator(role -> role.getTimelines().resolveFork(1));
    simulator.runFor(8_000);

    SimulatedNode leader = cluster.findLeader().orElseThrow().node();
    ForkResolution resolution =
        leader.callCoordinator(role -> role.getMetadata().getHistory().getResolution());
    assertThat(resolution.getHistoryNumber()).isEqualTo(2);
    assertThat(resolution.getHold().getStagesList()).isEqualTo(hold.getStagesList());
    leader.runOnCoordinator(role -> role.getTimelines().endHold());
    assertBilled(acknowledgedCount);
  }

  @SeededTest
  void billsInputUnderFixedWatermarkUntilTheHoldEnds(long seed) {
    startCluster(seed, 3_600_000);
    produceRecords();
    long backupExpiryTimeMillis =
        cluster
            .findLeader()
            .orElseThrow()
            .node()
            .callCoordinator(role -> role.getMetadata().getExpiryTimeMillis());
    var backup = ForkTest.copyDisks(cluster.listNodes(Role.COORDINATOR));
    produceRecords();
    restoreDisks(backup);
    SimulatedNode leader = waitForFork();
    long restoredExpiryTimeMillis =
        leader.callCoordinator(role -> role.getMetadata().getExpiryTimeMillis());
    assertThat(restoredExpiryTimeMillis).isEqualTo(backupExpiryTimeMillis);
    leader.runOnCoordinator(
        role ->
            role.getTimelines()
                .resolveFork(
                    0,
                    ForkResolution.newBuilder().setHold(BillingHold.getDefaultInstance()).build()));
    produceRecords();
    BatchHeader before = getLastHeader();

    cluster
        .findLeader()
        .orElseThrow()
        .node()
        .runOnCoordinator(role -> role.getTimelines().resumeBilling());
    produceRecords();

    assertThat(getLastHeader().getBatch()).isGreaterThan(before.getBatch());
    assertThat(getLastHeader().getWatermarkMillis()).isEqualTo(before.getWatermarkMillis());
    assertThat(getLastHeader().getTimes().getExpiryTimeMillis())
        .isEqualTo(restoredExpiryTimeMillis);
    cluster
        .findLeader()
        .orElseThrow()
        .node()
        .runOnCoordinator(role -> role.getTimelines().endHold());
    int acknowledgedCount = produceRecords();
    assertThat(getLastHeader().getWatermarkMillis()).isGreaterThan(before.getWatermarkMillis());
    assertBilled(acknowledgedCount);
  }

  @SeededTest
  void removesWorkerWhoseRemovalWasAbandoned(long seed) {
    shape.setWorkerCount(4);
    startCluster(seed, 3_600_000);
    produceRecords();
    var backup = ForkTest.copyDisks(cluster.listNodes(Role.COORDINATOR));
    removeLastWorker();
    faults.killNodes(cluster.listNodes(Role.WORKER).subList(3, 4));
    produceRecords();
    restoreDisks(backup);
    // A request between the resolution and the first poll would raise the version.
    faults.withholdMessages(
        message ->
            !message.sender().startsWith("coordinator")
                && message.envelope().hasMembershipRequest());
    waitForFork().runOnCoordinator(role -> role.getTimelines().resolveFork(0));
    simulator.runFor(5_000);

    removeLastWorker();
  }

  private void causeConflict() {
    AlteredOutputTest.alterNextCommit(
        cluster, output -> output.toBuilder().setPreviousHash(1).build());
    produceRecords();
    assertThat(hasConflictAlarm()).isTrue();
  }

  private boolean hasConflictAlarm() {
    return cluster.findLeader().orElseThrow().status().alarms().stream()
        .anyMatch(alarm -> alarm.contains("Two attempts produced different output"));
  }

  private void removeLastWorker() {
    List<MembershipResult> results = new ArrayList<>();
    for (int attempt = 0; attempt < 60 && !results.contains(MembershipResult.DONE); attempt++) {
      cluster
          .findLeader()
          .orElseThrow()
          .node()
          .runOnCoordinator(role -> role.getMembers().removeLostWorker("worker-3", results::add));
      simulator.runFor(1_000);
    }
    assertThat(results).contains(MembershipResult.DONE);
  }

  private BatchHeader getLastHeader() {
    return cluster
        .findLeader()
        .orElseThrow()
        .node()
        .callCoordinator(role -> role.getMetadata().getLastHeader());
  }

  /** Returns one coordinator's disk of the abandoned history. */
  private Map<SimulatedNode, SimulatedDisk.Image> resolveForkOfCoordinators(Runnable afterBackup) {
    List<SimulatedNode> coordinators = cluster.listNodes(Role.COORDINATOR);
    produceRecords();
    var backup = ForkTest.copyDisks(coordinators);
    afterBackup.run();
    produceRecords();
    var abandoned = ForkTest.copyDisks(coordinators.subList(2, 3));
    restoreDisks(backup);
    resolveFork();
    produceRecords();
    return abandoned;
  }

  private void raiseTerm() {
    for (int index = 0; index < 8; index++) {
      faults.killNodes(cluster.listNodes(Role.COORDINATOR)).endFault();
      simulator.runFor(3_000);
    }
  }

  private void startCluster(long seed, long checkpointIntervalMillis) {
    simulator = new Simulator(seed);
    shape.putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, checkpointIntervalMillis);
    cluster = new SimulatedCluster(simulator, shape.createSpec(), new UsageTotalsModel());
    workload = new Workload(cluster, new TrafficProfile(3, 30, 8, 100, 0, 0, 0, 0, false));
    faults = new Faults(cluster, workload.listHosts());
    cluster.startNodes();
  }

  /** Returns the number of records that were ever acknowledged, once all are published. */
  private int produceRecords() {
    workload.setProducing(true);
    simulator.runFor(8_000);
    workload.setProducing(false);
    simulator.runUntil(
        "all acknowledgements", 60_000, () -> workload.getHistory().getUnacknowledgedCount() == 0);
    simulator.runFor(8_000);
    return workload.getHistory().getAcknowledgedCount();
  }

  private void restoreDisks(Map<SimulatedNode, SimulatedDisk.Image> images) {
    ActiveFault outage = faults.killNodes(List.copyOf(images.keySet()));
    images.forEach((node, image) -> node.getHost().getDisk().restoreImage(image));
    outage.endFault();
  }

  private SimulatedNode waitForFork() {
    simulator.runFor(8_000);
    SimulatedNode leader = cluster.findLeader().orElseThrow().node();
    boolean forked = leader.callCoordinator(role -> role.getTimelines().isForked());
    assertThat(forked).isTrue();
    return leader;
  }

  /** Restarts every node afterwards, because deleted checkpoints can reappear then. */
  private void resolveFork() {
    waitForFork().runOnCoordinator(role -> role.getTimelines().resolveFork(0));
    simulator.runFor(15_000);
    assertThat(cluster.findLeader().orElseThrow().status())
        .matches(status -> status.fullyReplicated() && status.alarms().isEmpty());
    faults.killNodes(cluster.listNodes()).endFault();
  }

  private void assertBilled(long expectedCount) {
    // The rebuild takes final rows and rejects from the audit replicas, which must hold this
    // history.
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.LEDGER));
    cluster.listNodes(Role.LEDGER).forEach(node -> node.getHost().getDisk().wipeDisk());
    outage.endFault();
    simulator.runFor(20_000);
    List<LedgerRead> reads = new ArrayList<>();
    new LedgerReader(cluster, () -> 0, reads::add);
    simulator.runFor(5_000);
    assertThat(reads)
        .filteredOn(read -> read.kind() == LedgerRead.Kind.TOTALS)
        .isNotEmpty()
        .allSatisfy(
            read ->
                assertThat(
                        read.rows().stream().mapToLong(row -> (Long) row.get(row.size() - 1)).sum())
                    .isEqualTo(expectedCount));
    assertThat(cluster.findLeader().orElseThrow().status().alarms()).isEmpty();
  }
}
