package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.sources.SourceController;
import io.tallystream.coordinator.log.MetadataLogSettings;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BillingHold;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.LogPage;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.SourcePage;
import io.tallystream.protocol.proto.SourceQuery;
import io.tallystream.simulation.cluster.ClusterShape;
import io.tallystream.simulation.cluster.LedgerRead;
import io.tallystream.simulation.cluster.LedgerReader;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.invariant.PublishedPlansNeverChange;
import io.tallystream.simulation.model.UsageTotalsModel;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.runtime.SimulatedDisk;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.simulation.workload.TrafficProfile;
import io.tallystream.simulation.workload.Workload;
import io.tallystream.worker.context.StorageSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Resolutions that may lose unpublished plans. Most invariants forbid that, so these tests count
 * the totals themselves.
 */
class ForkResolutionTest {
  private final ClusterShape shape =
      new ClusterShape().putSetting(StorageSettings.LOG_FILE_BYTES, 4_096);
  private Simulator simulator;
  private SimulatedCluster cluster;
  private Workload workload;
  private Faults faults;

  @SeededTest
  void keepsLedgerThatIsAheadOfRestoredCoordinatorsAndWorkers(long seed) {
    startCluster(seed, 1_000);
    produceRecords();
    var backup =
        ForkTest.copyDisks(
            cluster.listNodes().stream().filter(node -> !node.hasRole(Role.LEDGER)).toList());
    produceRecords();
    restoreDisks(backup);
    resolveFork(this::dismissLossOfRestoredWorkers);
    assertBilled(produceRecords());
  }

  @SeededTest
  void keepsConflictAlarmOfBatchAfterTheBackup(long seed) {
    startCluster(seed, 3_600_000);
    produceRecords();
    var backup = ForkTest.copyDisks(cluster.listNodes(Role.COORDINATOR));
    produceRecords();
    causeConflict();
    restoreDisks(backup);
    waitForFork();
    waitForResolution();
    produceRecords();
    assertThat(hasConflictAlarm()).isTrue();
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
  void refusesResolutionUntilTheLedgerThatWasSeenIsPutBack(long seed) {
    startCluster(seed, 1_000);
    produceRecords();
    var backup =
        ForkTest.copyDisks(
            cluster.listNodes().stream().filter(node -> !node.hasRole(Role.LEDGER)).toList());
    var ledgerBackup = ForkTest.copyDisks(cluster.listNodes(Role.LEDGER));
    produceRecords();
    restoreDisks(backup);
    faults.killNodes(List.of(waitForFork())).endFault();
    var original = ForkTest.copyDisks(cluster.listNodes(Role.LEDGER));
    restoreDisks(ledgerBackup);
    assertRefused();

    restoreDisks(original);
    resolveFork(this::dismissLossOfRestoredWorkers);
    assertBilled(produceRecords());
  }

  @SeededTest
  void continuesAfterCoordinatorsAreRolledBackUnderRunningWorkers(long seed) {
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
  void keepsAuditReplicasThatAreAheadOfTheLog(long seed) {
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
  void continuesAlthoughTheRestoredLogsCheckpointsAreDeleted(long seed) {
    startCluster(seed, 1_000);
    produceRecords();
    var backup = ForkTest.copyDisks(cluster.listNodes(Role.COORDINATOR));
    produceRecords();
    restoreDisks(backup);
    resolveFork();
    assertBilled(produceRecords());
  }

  @SeededTest
  void refusesResolutionIfOnlyWorkersSawTheBatchesAndFencesNothing(long seed) {
    startCluster(seed, 3_600_000);
    produceRecords();
    List<SimulatedNode> nodes =
        cluster.listNodes().stream().filter(node -> !node.hasRole(Role.WORKER)).toList();
    var backup = ForkTest.copyDisks(nodes);
    produceRecords();
    var original = ForkTest.copyDisks(nodes);
    faults.killNodes(cluster.listNodes(Role.WORKER)).endFault();
    restoreDisks(backup);
    assertRefused();

    restoreDisks(original);
    assertBilled(produceRecords());
  }

  @SeededTest
  void continuesAfterCoordinatorsAreEmptiedAtAnyInstant(long seed) {
    startUnderLoad(seed);
    emptyCoordinators();
    waitForFork();
    waitForResolution();
    assertBilled(produceRecords());
  }

  @SeededTest
  void readsSourceRegistryOnlyAfterTheResolution(long seed) {
    startUnderLoad(seed);
    emptyCoordinators();
    List<SourcePage> pages = new ArrayList<>();
    // Includes the time between the election and the detection of the fork.
    for (int elapsedMillis = 0; elapsedMillis < 5_000; elapsedMillis++) {
      simulator.runFor(1);
      readSourceRegistry(pages);
    }
    waitForFork();
    assertThat(pages.size()).isZero();

    waitForResolution();
    produceRecords();
    readSourceRegistry(pages);
    assertThat(pages).hasSize(1);
  }

  @SeededTest
  void continuesIfTheCopiesLackPlansAndARelease(long seed) {
    shape.setShardCount(1).useExternalSink();
    startUnderLoad(seed);
    ActiveFault delay = faults.withholdMessages(message -> message.envelope().hasLogCopyRequest());
    simulator.runFor(10_000);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.LEDGER));
    emptyCoordinators();
    delay.endFault();
    simulator.runFor(1_000);
    outage.endFault();
    waitForFork();
    waitForResolution();
    assertBilled(produceRecords());
  }

  @SeededTest
  void survivesPowerLossesDuringTheResolution(long seed) {
    shape.putSetting(MetadataLogSettings.SNAPSHOT_INTERVAL_BYTES, 1024);
    startUnderLoad(seed);
    emptyCoordinators();
    waitForFork();
    for (int index = 0; index < 6; index++) {
      SimulatedNode leader = cluster.findLeader().orElseThrow().node();
      leader.runOnCoordinator(role -> role.getTimelines().resolveFork(0));
      simulator.runFor(simulator.drawLogUniform(1, 100));
      faults.cutPower(index % 2 == 0 ? List.of(leader) : cluster.listNodes()).endFault();
      simulator.runFor(5_000);
    }
    waitForResolution();
    assertBilled(produceRecords());
    assertThat(cluster.isFullyReplicated()).isTrue();
  }

  @SeededTest
  void letsAPausedFollowerApplyTheAdoption(long seed) {
    shape.putSetting(MetadataLogSettings.SNAPSHOT_INTERVAL_BYTES, 1024);
    startUnderLoad(seed);
    emptyCoordinators();
    SimulatedNode leader = waitForFork();
    ActiveFault pause =
        faults.pauseNode(
            cluster.listNodes(Role.COORDINATOR).stream()
                .filter(node -> !node.equals(leader))
                .findFirst()
                .orElseThrow());
    waitForResolution();
    produceRecords();
    faults.killNodes(List.of(leader)).endFault();
    pause.endFault();
    assertBilled(produceRecords());
    assertThat(cluster.isFullyReplicated()).isTrue();
  }

  @SeededTest
  void ignoresReportOfAFollowerFromBeforeTheAdoption(long seed) {
    startUnderLoad(seed);
    emptyCoordinators();
    SimulatedNode leader = waitForFork();
    ActiveFault delay =
        faults.withholdMessages(
            message ->
                message.sender().startsWith("coordinator")
                    && message.envelope().hasTimelineReport());
    simulator.runFor(2_000);
    waitForResolution();
    simulator.runFor(100);
    delay.endFault();

    for (int elapsedMillis = 0; elapsedMillis < 2_000; elapsedMillis += 10) {
      simulator.runFor(10);
      boolean forked = leader.callCoordinator(role -> role.getTimelines().isForked());
      assertThat(forked).isFalse();
    }
    assertBilled(produceRecords());
  }

  @SeededTest
  void holdsEventTimeUntilTheLossOfWorkersRestoredWithoutAReleaseIsDismissed(long seed) {
    startCluster(seed, 3_600_000);
    produceRecords();
    ActiveFault outage = faults.killNodes(cluster.listNodes());
    var backup =
        ForkTest.copyDisks(
            cluster.listNodes().stream().filter(node -> !node.hasRole(Role.LEDGER)).toList());
    outage.endFault();
    produceRecords();
    long watermarkMillis = getLeaderMetadata().getLastHeader().getWatermarkMillis();
    // The restored workers follow the restored log until a ledger node shows the fork.
    ActiveFault ledgerOutage = faults.killNodes(cluster.listNodes(Role.LEDGER));
    restoreDisks(backup);
    simulator.runFor(8_000);
    ledgerOutage.endFault();
    SimulatedNode leader = waitForFork();
    waitForResolution();
    long resolvedBatch = getLeaderMetadata().getPlannedBatch();
    produceRecords();

    assertThat(cluster.findLeader().orElseThrow().status().alarms())
        .anyMatch(alarm -> alarm.startsWith("Possible loss 1"));
    assertThat(getLeaderMetadata().getIntentBatch()).isGreaterThan(resolvedBatch);
    assertThat(getLeaderMetadata().getLastHeader().getWatermarkMillis()).isEqualTo(watermarkMillis);

    leader.runOnCoordinator(role -> role.getMembers().dismissLoss(1, result -> {}));
    produceRecords();
    assertThat(getLeaderMetadata().getLastHeader().getWatermarkMillis())
        .isGreaterThan(watermarkMillis);
  }

  @SeededTest
  void reportsLossOfWorkersCopiedWithTheLogAfterShortUptime(long seed) {
    restoreCopiesAfterShortUptime(seed);
    waitForFork();
    waitForResolution();
    assertEventTimeHeldUntilDismissal();
  }

  @SeededTest
  void reportsLossOfCopiedWorkersAfterPowerLossDuringTheResolution(long seed) {
    restoreCopiesAfterShortUptime(seed);
    waitForFork();
    waitForResolution();
    simulator.runFor(simulator.getRandom().nextInt(2_000));
    faults.cutPower(cluster.listNodes()).endFault();
    assertEventTimeHeldUntilDismissal();
  }

  @SeededTest
  void reportsNoLossForCopiedCoordinatorsOrALaterCopyOfAllNodes(long seed) {
    startClusterWithCopyDetection(seed);
    var backup = ForkTest.copyDisks(cluster.listNodes(Role.COORDINATOR));
    produceRecords();
    restoreFileCopies(backup, 2);
    resolveFork();
    produceRecords();
    assertNoPossibleLoss();

    ActiveFault outage = faults.killNodes(cluster.listNodes());
    cluster.listNodes().forEach(node -> node.getHost().getDisk().setChangeTimeNanos(3));
    outage.endFault();
    produceRecords();
    assertNoPossibleLoss();
  }

  @SeededTest
  void stopsTheFormerQuorumWhateverItsTerm(long seed) {
    startUnderLoad(seed);
    var formerQuorum = ForkTest.copyDisks(cluster.listNodes(Role.COORDINATOR));
    emptyCoordinators();
    waitForFork();
    waitForResolution();
    restoreDisks(formerQuorum);
    raiseTerm();
    waitForFork();
    waitForResolution();
    assertBilled(produceRecords());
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

  @SeededTest
  void opensStoredHoldAsAPauseOfBillingAndThenOfEventTime(long seed) {
    startCluster(seed, 3_600_000);
    produceRecords();
    BatchHeader before = getLeaderMetadata().getLastHeader();
    long expiryTimeMillis = getLeaderMetadata().getExpiryTimeMillis();
    addHoldToFetchedLog();
    emptyCoordinators();
    waitForFork();
    waitForResolution();
    produceRecords();
    faults.killNodes(cluster.listNodes()).endFault();
    produceRecords();
    assertThat(getLeaderMetadata().getPlannedBatch()).isEqualTo(before.getBatch());

    cluster
        .findLeader()
        .orElseThrow()
        .node()
        .runOnCoordinator(role -> role.getTimelines().resumeBilling());
    produceRecords();
    BatchHeader resumed = getLeaderMetadata().getLastHeader();
    assertThat(resumed.getBatch()).isGreaterThan(before.getBatch());
    assertThat(resumed.getWatermarkMillis()).isEqualTo(before.getWatermarkMillis());
    assertThat(resumed.getTimes().getExpiryTimeMillis()).isEqualTo(expiryTimeMillis);

    cluster
        .findLeader()
        .orElseThrow()
        .node()
        .runOnCoordinator(role -> role.getTimelines().endHold());
    int acknowledgedCount = produceRecords();
    assertThat(getLeaderMetadata().getLastHeader().getWatermarkMillis())
        .isGreaterThan(before.getWatermarkMillis());
    assertBilled(acknowledgedCount);
  }

  /** Makes the next log copy that a leader reads end with a resolution of format 3. */
  private void addHoldToFetchedLog() {
    MetadataEntry entry =
        MetadataEntry.newBuilder()
            .setFormatVersion(3)
            .setLink(getLeaderMetadata().getTimeline().createLink(1))
            .setForkResolution(
                ForkResolution.newBuilder()
                    .setHistoryNumber(1)
                    .setHold(BillingHold.getDefaultInstance()))
            .build();
    LogPage page = LogPage.newBuilder().addEntries(entry.toByteString()).build();
    cluster
        .getMessageFaults()
        .addInterceptor(
            message -> {
              if (message.envelope().getLogCopyResponse().getPagesCount() == 0) {
                return false;
              }
              Envelope.Builder altered = message.envelope().toBuilder();
              altered.setLogCopyResponse(altered.getLogCopyResponse().toBuilder().addPages(page));
              cluster
                  .getMessageFaults()
                  .deliverMessage(
                      new Message(message.sender(), message.recipient(), altered.build()));
              return true;
            });
  }

  private void readSourceRegistry(List<SourcePage> pages) {
    Consumer<SourceController> read =
        sources ->
            sources.readPage(SourceQuery.getDefaultInstance(), page -> page.ifPresent(pages::add));
    cluster
        .listNodes(Role.COORDINATOR)
        .forEach(node -> node.runOnCoordinator(role -> role.findSources().ifPresent(read)));
  }

  private Metadata getLeaderMetadata() {
    return cluster.findLeader().orElseThrow().node().callCoordinator(Coordinator::getMetadata);
  }

  private void startClusterWithCopyDetection(long seed) {
    startCluster(seed, 3_600_000);
    ActiveFault outage = faults.killNodes(cluster.listNodes());
    cluster.listNodes().forEach(node -> node.getHost().getDisk().setChangeTimeNanos(1));
    outage.endFault();
    produceRecords();
  }

  /** The coordinators fail before they log a directory version above those of the backup. */
  private void restoreCopiesAfterShortUptime(long seed) {
    startClusterWithCopyDetection(seed);
    long backupBatch = getLeaderMetadata().getPlannedBatch();
    ActiveFault outage = faults.killNodes(cluster.listNodes());
    var backup =
        ForkTest.copyDisks(
            cluster.listNodes().stream().filter(node -> !node.hasRole(Role.LEDGER)).toList());
    outage.endFault();
    workload.setProducing(true);
    simulator.runUntil(
        "a batch after the backup",
        30_000,
        () ->
            cluster.findLeader().isPresent() && getLeaderMetadata().getIntentBatch() > backupBatch);
    simulator.runFor(50);
    ActiveFault coordinatorOutage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    simulator.runFor(1_000);
    workload.setProducing(false);
    coordinatorOutage.endFault();
    restoreFileCopies(backup, 2);
  }

  private void restoreFileCopies(
      Map<SimulatedNode, SimulatedDisk.Image> images, long changeTimeNanos) {
    ActiveFault outage = faults.killNodes(List.copyOf(images.keySet()));
    images.forEach(
        (node, image) -> {
          node.getHost().getDisk().restoreImage(image);
          node.getHost().getDisk().setChangeTimeNanos(changeTimeNanos);
        });
    outage.endFault();
  }

  /** After the dismissal, a restart of all nodes must report no further loss. */
  private void assertEventTimeHeldUntilDismissal() {
    simulator.runFor(20_000);
    assertThat(listLossAlarms()).singleElement().asString().startsWith("Possible loss 1");
    long watermarkMillis = getLeaderMetadata().getLastHeader().getWatermarkMillis();
    produceRecords();
    assertThat(getLeaderMetadata().getLastHeader().getWatermarkMillis()).isEqualTo(watermarkMillis);

    SimulatedNode leader = cluster.findLeader().orElseThrow().node();
    leader.runOnCoordinator(role -> role.getMembers().dismissLoss(1, result -> {}));
    produceRecords();
    assertThat(getLeaderMetadata().getLastHeader().getWatermarkMillis())
        .isGreaterThan(watermarkMillis);
    faults.killNodes(cluster.listNodes()).endFault();
    simulator.runFor(20_000);
    assertThat(listLossAlarms()).isEmpty();
  }

  private List<String> listLossAlarms() {
    return cluster.findLeader().orElseThrow().status().alarms().stream()
        .filter(alarm -> alarm.startsWith("Possible loss"))
        .toList();
  }

  private void assertNoPossibleLoss() {
    assertThat(cluster.findLeader().orElseThrow().status())
        .matches(status -> status.fullyReplicated() && status.alarms().isEmpty());
  }

  private void startUnderLoad(long seed) {
    startCluster(seed, 1_000);
    simulator.runFor(8_000 + simulator.getRandom().nextInt(2_000));
  }

  private void emptyCoordinators() {
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    cluster.listNodes(Role.COORDINATOR).forEach(node -> node.getHost().getDisk().wipeDisk());
    outage.endFault();
  }

  private void waitForResolution() {
    cluster
        .findLeader()
        .orElseThrow()
        .node()
        .runOnCoordinator(role -> role.getTimelines().resolveFork(0));
    simulator.runUntil(
        "the resolution",
        5_000,
        () ->
            cluster.listNodes(Role.COORDINATOR).stream()
                .map(SimulatedNode::findCoordinator)
                .anyMatch(
                    role ->
                        role != null
                            && role.getMetadata().getTimeline().getResolution().getHistoryNumber()
                                > 0));
  }

  private void assertRefused() {
    SimulatedNode leader = waitForFork();
    leader.runOnCoordinator(role -> role.getTimelines().resolveFork(0));
    simulator.runFor(2_000);
    List<TimelineStatus> statuses = new ArrayList<>();
    leader.runOnCoordinator(
        role -> role.getTimelines().readTimeline(status -> status.ifPresent(statuses::add)));
    simulator.runFor(1_000);
    assertThat(statuses.get(0).historyNumber()).isZero();
    assertThat(statuses.get(0).obstacle())
        .contains("No metadata log has the plan", "export-records");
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
    PublishedPlansNeverChange.checkCluster(cluster);
    cluster.startNodes();
    cluster.finalizeUpgrade();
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

  private void dismissLossOfRestoredWorkers() {
    var leader = cluster.findLeader().orElseThrow();
    assertThat(leader.status().alarms()).singleElement().asString().startsWith("Possible loss 1");
    leader.node().runOnCoordinator(role -> role.getMembers().dismissLoss(1, result -> {}));
    simulator.runFor(1_000);
  }

  private void resolveFork() {
    resolveFork(() -> {});
  }

  /** Restarts every node afterwards, because deleted checkpoints can reappear then. */
  private void resolveFork(Runnable afterResolution) {
    waitForFork().runOnCoordinator(role -> role.getTimelines().resolveFork(0));
    simulator.runFor(15_000);
    afterResolution.run();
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
