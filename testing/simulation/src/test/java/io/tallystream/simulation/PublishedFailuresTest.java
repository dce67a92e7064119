package io.tallystream.simulation;

import static io.tallystream.simulation.fault.Faults.listHosts;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.CommitRequest;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Envelope.BodyCase;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.MessageFaults;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.workload.TrafficProfile;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/**
 * Faults that other systems shipped, each named after its public report. {@link
 * SimulationRun#finishRun} compares the totals per key, before and after one more record per key.
 */
class PublishedFailuresTest extends ScenarioTestBase {
  /** SPARK-21525: input was acknowledged although the log write had failed. */
  @SeededTest
  void billsAcknowledgedRecordsAfterFailedWrites(long seed) {
    startCluster(seed);
    for (Role role : List.of(Role.WORKER, Role.COORDINATOR)) {
      ActiveFault failure = faults.failDisks(cluster.listNodes(role), 1, 0);
      simulator.runFor(20_000);
      ActiveFault outage = faults.killNodes(cluster.listNodes(role));
      failure.endFault();
      outage.endFault();
      run.waitForBatches(3);
    }
    run.finishRun();
    assertThat(getCount("write_failure")).isPositive();
  }

  /** nats-server 7564: messages were acknowledged before they were synced. */
  @SeededTest
  void billsLastAcknowledgedRecordAfterPowerLossEverywhere(long seed) {
    startCluster(seed);
    for (int round = 0; round < 5; round++) {
      int acknowledgedCount = getAcknowledgedCount();
      simulator.runUntil(
          "an acknowledgement", 60_000, () -> getAcknowledgedCount() > acknowledgedCount);
      faults.cutPower(cluster.listNodes()).endFault();
      run.waitForBatches(2);
    }
    run.finishRun();
  }

  /** Pulsar 5218: a retry was dropped as the duplicate of a write that had failed. */
  @SeededTest
  void acknowledgesNothingOnReceiverWithoutPeers(long seed) {
    startCluster(seed);
    List<SimulatedHost> receiver = List.of(getWorker(0).getHost());
    List<SimulatedHost> peers = new ArrayList<>(faults.listHosts(Role.WORKER));
    peers.removeAll(receiver);
    ActiveFault withoutPeers = faults.separateHosts(receiver, peers);
    ActiveFault withoutOtherReceivers = faults.separateHosts(run.getWorkload().listHosts(), peers);
    simulator.runFor(200);
    int acknowledgedCount = getAcknowledgedCount();
    simulator.runFor(15_000);
    assertThat(getAcknowledgedCount()).isEqualTo(acknowledgedCount);
    wipeNodes(List.of(getWorker(0)));
    withoutPeers.endFault();
    withoutOtherReceivers.endFault();
    run.finishRun();
  }

  /** BookKeeper 2614: a replaced writer could still commit. */
  @SeededTest
  void billsOnceWhatResumedReceiverAcknowledges(long seed) {
    startCluster(seed);
    Message write = waitForMessage(message -> message.envelope().getStorage().hasReplicateBlock());
    SimulatedNode receiver = cluster.getNode(write.sender());
    ActiveFault pause = faults.pauseNode(receiver);
    ActiveFault brokenLink =
        faults.blockLinks(
            List.of(receiver.getHost()), List.of(cluster.getNode(write.recipient()).getHost()));
    run.waitForBatches(100);
    pause.endFault();
    run.waitForBatches(10);
    brokenLink.endFault();
    run.finishRun();
  }

  /** BookKeeper 2908: damage was taken for the end of the log. */
  @SeededTest
  void waitsForIntactHolderWhenOtherCopyIsCorrupt(long seed) {
    shape.setWorkerCount(3);
    startCluster(seed);
    ActiveFault ledgerOutage = faults.killNodes(cluster.listNodes(Role.LEDGER));
    List<SimulatedHost> thirdReplica = List.of(getWorker(2).getHost());
    ActiveFault isolation = faults.separateHosts(thirdReplica, faults.listOtherHosts(thirdReplica));
    int acknowledgedCount = getAcknowledgedCount();
    run.waitUntil("input on two copies", () -> getAcknowledgedCount() > acknowledgedCount + 200);
    ActiveFault intactOutage = faults.killNodes(List.of(getWorker(0)));
    ActiveFault corruptOutage = faults.killNodes(List.of(getWorker(1)));
    recordDamage(getWorker(1));
    for (int count = 0; count < 20; count++) {
      getWorker(1).getHost().getDisk().flipRandomBit(name -> name.startsWith("block"));
    }
    List.of(corruptOutage, isolation, ledgerOutage).forEach(ActiveFault::endFault);
    simulator.runFor(60_000);
    intactOutage.endFault();
    run.finishRun();
    assertThat(getCount("block_log_damage_total")).isPositive();
  }

  /** SPARK-23991: memory changed before the log did, so a batch id got two contents. */
  @SeededTest
  void keepsOnePlanPerBatchWhenLeaderLogStallsOrFails(long seed) {
    startCluster(seed);
    for (int round = 0; round < 3; round++) {
      getLeader().getHost().getDisk().stallDisk(simulator.drawLogUniform(200, 2_000));
      run.waitForBatches(5);
      ActiveFault failure = faults.failDisks(List.of(getLeader()), 0.5, 0.5);
      simulator.runFor(1_000);
      failure.endFault();
      run.waitForBatches(5);
    }
    run.finishRun();
  }

  /** SPARK-6222: input was deleted before it was processed. */
  @SeededTest
  void billsBacklogAfterLongLedgerOutage(long seed) {
    startCluster(seed);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.LEDGER));
    int acknowledgedCount = getAcknowledgedCount();
    simulator.runFor(10 * CHECKPOINT_INTERVAL_MILLIS);
    assertThat(getAcknowledgedCount()).isGreaterThan(acknowledgedCount + 500);
    faults.killNodes(List.of(getLeader(), getWorker(0))).endFault();
    outage.endFault();
    run.finishRun();
  }

  /** SPARK-18905: a failed batch was recorded as finished. */
  @SeededTest
  void publishesNothingWhileOnePartitionCannotCommit(long seed) {
    startCluster(seed);
    long blockedBatch = run.getHistory().getPlannedBatch() + 1;
    MessageFaults messageFaults = cluster.getMessageFaults();
    MessageFaults.Interceptor interceptor =
        message -> {
          if (!message.envelope().hasCommitRequest()) {
            return false;
          }
          CommitRequest original = message.envelope().getCommitRequest();
          CommitRequest.Builder filtered = original.toBuilder().clearCommits();
          original.getCommitsList().stream()
              .filter(
                  commit ->
                      commit.getOutput().getPartition() != 0
                          || commit.getOutput().getBatch() < blockedBatch)
              .forEach(filtered::addCommits);
          Envelope envelope = Envelope.newBuilder().setCommitRequest(filtered).build();
          messageFaults.deliverMessage(
              new Message(message.sender(), message.recipient(), envelope));
          return true;
        };
    messageFaults.addInterceptor(interceptor);
    simulator.runFor(10_000);
    faults.killNodes(List.of(getLeader())).endFault();
    simulator.runFor(10_000);
    assertThat(run.getPublishedBatch()).isEqualTo(blockedBatch - 1);
    messageFaults.removeInterceptor(interceptor);
    run.finishRun();
  }

  /** SPARK-26734: the backlog broke the catch-up. */
  @Test
  void drainsTenMinuteBacklogInBoundedBatches() {
    int maxRunCount = 200;
    shape.putSetting(CoordinatorSettings.MAX_BATCH_RUNS, maxRunCount);
    traffic = new TrafficProfile(3, 30, 1, 100, 0, 0, 0, 0, false);
    startCluster(1);
    ActiveFault outage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    simulator.runFor(600_000);
    assertThat(run.countUnplannedRecords()).isGreaterThan(15_000);
    outage.endFault();
    for (long lag = run.countUnplannedRecords();
        lag > maxRunCount;
        lag = run.countUnplannedRecords()) {
      run.waitForBatches(10);
      assertThat(run.countUnplannedRecords()).isLessThan(lag);
    }
    run.finishRun();
    for (long batch = 1; batch <= run.getPublishedBatch(); batch++) {
      RunList runs =
          RunList.decodeRuns(run.getHistory().getPlan(batch).getManifest().getAcceptedRuns());
      // The limit is checked between blocks, and one block holds a few frames.
      assertThat(runs.getRunCount()).isLessThan(maxRunCount + 10);
    }
  }

  /** etcd 15247: a leader that was stuck on its disk kept leading. */
  @SeededTest
  void publishesWhileLeaderDiskIsStalled(long seed) {
    startCluster(seed);
    long startMillis = simulator.getNowMillis();
    getLeader().getHost().getDisk().stallDisk(30_000);
    run.waitForBatches(20);
    assertThat(simulator.getNowMillis() - startMillis).isLessThan(15_000);
    run.finishRun();
  }

  /** etcd 15247, second part: a link between any two roles fails in one direction. */
  @SeededTest
  void publishesWhileOneLinkIsBrokenInOneDirection(long seed) {
    startCluster(seed);
    for (Role sourceRole : Role.values()) {
      for (Role targetRole : Role.values()) {
        SimulatedNode source =
            sourceRole == Role.COORDINATOR ? getLeader() : cluster.listNodes(sourceRole).get(0);
        SimulatedNode target =
            targetRole == Role.COORDINATOR && sourceRole != Role.COORDINATOR
                ? getLeader()
                : cluster.listNodes(targetRole).stream()
                    .filter(node -> node != source)
                    .findFirst()
                    .orElseThrow();
        ActiveFault link = faults.blockLinks(List.of(source.getHost()), List.of(target.getHost()));
        long expectedBatch = run.getPublishedBatch() + 25;
        simulator.runUntil(
            "25 batches without the link from %s to %s".formatted(source, target),
            45_000,
            () -> run.getPublishedBatch() >= expectedBatch);
        link.endFault();
        run.waitUntil("fully_replicated", cluster::isFullyReplicated);
      }
    }
    run.finishRun();
  }

  /** Iceberg 16008: a commit was repeated after its reply was lost. */
  @SeededTest
  void keepsTotalsAfterLostRepliesAndRestartWithMoreWorkers(long seed) {
    startCluster(seed);
    waitForMessage(message -> message.envelope().hasPublish());
    MessageFaults.Interceptor dropReplies =
        message -> cluster.getNode(message.sender()).hasRole(Role.LEDGER);
    cluster.getMessageFaults().addInterceptor(dropReplies);
    simulator.runFor(1_500);
    ActiveFault outage = faults.killNodes(cluster.listNodes());
    cluster.getMessageFaults().removeInterceptor(dropReplies);
    ClusterSpec enlarged = cluster.addWorkerNode("added").getConfiguration();
    cluster.listNodes().forEach(node -> node.setConfiguration(enlarged));
    outage.endFault();
    run.waitForBatches(10);
    run.finishRun();
  }

  /** Jepsen on the Kafka protocol: a delayed message ended a later transaction. */
  @SeededTest
  void ignoresLedgerRequestsThatArriveThreeBatchesLate(long seed) {
    startCluster(seed);
    for (BodyCase type :
        List.of(
            BodyCase.FENCE,
            BodyCase.COMMIT_REQUEST,
            BodyCase.PUBLISH,
            BodyCase.DISCARD,
            BodyCase.BOOTSTRAP_REQUEST)) {
      List<Message> held = new ArrayList<>();
      MessageFaults.Interceptor holdFirst =
          message ->
              held.isEmpty() && message.envelope().getBodyCase() == type && held.add(message);
      cluster.getMessageFaults().addInterceptor(holdFirst);
      if (type == BodyCase.DISCARD || type == BodyCase.BOOTSTRAP_REQUEST) {
        run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() > 0);
        wipeNodes(cluster.listNodes(Role.LEDGER));
      }
      run.waitUntil("a held " + type, () -> !held.isEmpty());
      run.waitForBatches(3);
      cluster.getMessageFaults().deliverMessage(held.get(0));
      run.waitForBatches(3);
    }
    run.finishRun();
  }

  /** SPARK-23207: recomputation split the data differently. */
  @SeededTest
  void recomputesSameOutputsAfterSomePartitionsCommitted(long seed) {
    startCluster(seed);
    listHosts(cluster.listNodes(Role.WORKER))
        .forEach(host -> host.setSlowdownFactor((int) simulator.drawLogUniform(1, 30)));
    for (int round = 0; round < 8; round++) {
      waitForMessage(message -> message.envelope().hasCommitResponse());
      faults.killNodes(List.of(getWorker(round % 4), getWorker((round + 1) % 4))).endFault();
      run.waitForBatches(3);
    }
    run.finishRun();
    assertThat(getCount("partition_recoveries_total")).isPositive();
  }

  /** SPARK-23207, second part. */
  @Test
  void refusesRestartWithAnotherPartitionCount() {
    startCluster(1);
    ActiveFault outage = faults.killNodes(cluster.listNodes());
    ClusterSpec changed = shape.setPartitionCount(7).createSpec();
    List<String> errors = new ArrayList<>();
    for (SimulatedNode node : cluster.listNodes()) {
      node.setConfiguration(changed);
      node.getHost().setHaltHandler(cause -> errors.add(node + ": " + cause));
    }
    outage.endFault();
    assertThat(errors)
        .hasSameSizeAs(cluster.listNodes())
        .allMatch(error -> error.contains("partitions-6") && error.contains("partitions-7"));
    cluster.listNodes().forEach(node -> node.setConfiguration(cluster.getSpec()));
    run.finishRun();
  }

  /** The etcd 3.5 post-mortem: the progress marker was saved ahead of the data. */
  @SeededTest
  void staysExactThroughHundredsOfCrashesWithFrequentCheckpoints(long seed) {
    shape.useExternalSink();
    crashHundredsOfTimes(seed);
    assertThat(getCount("checkpoints_loaded_total")).isGreaterThan(20);
  }

  @SeededTest
  void staysExactThroughHundredsOfCrashesWithStatesFromLedger(long seed) {
    crashHundredsOfTimes(seed);
    assertThat(getCount("states_restored_total")).isGreaterThan(20);
  }

  private void crashHundredsOfTimes(long seed) {
    shape.putSetting(CoordinatorSettings.CHECKPOINT_INTERVAL, 100);
    startCluster(seed);
    List<SimulatedNode> nodes = cluster.listNodes();
    while (getCount("crash_in_task") < 200) {
      SimulatedHost host = nodes.get(simulator.getRandom().nextInt(nodes.size())).getHost();
      host.crashAtDiskCall(simulator.getRandom().nextInt(1, 8), simulator.drawChance(0.7));
      simulator.runFor(simulator.getRandom().nextInt(800));
    }
    nodes.forEach(node -> node.getHost().getDisk().cancelCrash());
    run.finishRun();
  }

  /** Twilio, 2013: charges were repeated after the balance store had lost its data. */
  @SeededTest
  void stopsWhenAllCoordinatorsLoseTheirDisks(long seed) {
    startCluster(seed);
    wipeNodes(cluster.listNodes(Role.COORDINATOR));
    long plannedBatch = run.getHistory().getPlannedBatch();
    assertThat(waitForAlarm("ahead of the metadata log")).contains("coordinators' data is missing");
    // Each election raises the term, which must not let the empty log overtake the ledger.
    for (int round = 0; round < 5; round++) {
      faults.killNodes(List.of(getLeader())).endFault();
      waitForAlarm("ahead of the metadata log");
    }
    assertThat(run.getHistory().getPlannedBatch()).isEqualTo(plannedBatch);
  }

  /** accel-ppp 97: two different reports shared an id. */
  @SeededTest
  void reportsReusedIdsAsConflicts(long seed) {
    traffic = new TrafficProfile(3, 30, 8, 100, 0.1, 0, 0.1, 0, false);
    startCluster(seed);
    waitForAlarm("sequence_conflict");
    run.finishRun();
    assertThat(run.getWorkload().getHistory().getConflicts()).isNotEmpty();
  }
}
