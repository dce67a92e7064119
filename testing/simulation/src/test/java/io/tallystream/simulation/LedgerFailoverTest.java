package io.tallystream.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.http.HttpResponse;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.CommitRequest;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LedgerProcess;
import io.tallystream.protocol.proto.LedgerProcessClaim;
import io.tallystream.protocol.proto.PartitionCommit;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.runtime.NodeRefusedException;
import io.tallystream.simulation.cluster.HttpExchange;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.fault.Faults;
import io.tallystream.simulation.fault.Faults.ActiveFault;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** The ledger survives the loss of any one node. The stall bounds are in simulated time. */
class LedgerFailoverTest extends ScenarioTestBase {
  private static final long MAX_STALL_MILLIS = 2_000;
  private static final long MAX_RETURN_STALL_MILLIS = 1_000;

  /** Below the worker timeout, which a new leader would otherwise wait for. */
  private static final long MAX_TAKEOVER_MILLIS = 250;

  private static final long DISK_STALL_MILLIS = 8_000;

  @SeededTest
  void publishesWithoutOneNodeAndTakesItBack(long seed) {
    startProtectedCluster(seed, 3);
    for (int kind = 0; kind < 4; kind++) {
      int index = (int) ((seed + kind) % 3);
      SimulatedNode node = getLedgerNode(index);
      List<SimulatedHost> side = List.of(node.getHost());
      ActiveFault fault =
          switch (kind) {
            case 0 -> faults.cutPower(List.of(node));
            case 1 -> faults.pauseNode(node);
            case 2 -> faults.separateHosts(side, faults.listOtherHosts(side));
            default -> {
              node.getHost().getDisk().stallDisk(DISK_STALL_MILLIS);
              yield () -> {};
            }
          };
      assertThat(measureMaxStall(15)).as("fault %d", kind).isLessThan(MAX_STALL_MILLIS);
      assertThat(getPrimaryName(index)).isNotEqualTo(node.toString());
      fault.endFault();
      for (int batchCount = 0; !getPrimaryName(index).equals(node.toString()); batchCount++) {
        assertThat(batchCount).as("batches until the node holds its shard again").isLessThan(200);
        assertThat(measureMaxStall(1)).as("return %d", kind).isLessThan(MAX_RETURN_STALL_MILLIS);
      }
      assertThat(measureMaxStall(5)).as("failback %d", kind).isLessThan(MAX_RETURN_STALL_MILLIS);
      run.waitUntil("fully_replicated", cluster::isFullyReplicated);
    }
    assertThat(getCount("attempts_redriven_total")).as("replays of lineage").isZero();
    finishWithCompleteChanges();
  }

  @SeededTest
  void publishesWithoutLeaderAndLedgerNode(long seed) {
    startProtectedCluster(seed, 3);
    ActiveFault outage = faults.cutPower(List.of(getLeader(), getLedgerNode(1), getWorker(0)));
    assertThat(measureMaxStall(30)).isLessThan(MAX_STALL_MILLIS);
    outage.endFault();
    finishWithCompleteChanges();
  }

  /** Each domain is a machine with a coordinator, a ledger node and a worker. */
  @SeededTest
  void detectsTheRestOfLostMachineDuringTheElection(long seed) {
    shape.setDomainCount(3).setWorkerCount(3);
    startProtectedCluster(seed, 3);
    String domain = getLeader().getSpec().domain();

    ActiveFault outage =
        faults.cutPower(
            Stream.of(Role.values())
                .flatMap(role -> cluster.listNodes(role).stream())
                .filter(node -> node.getSpec().domain().equals(domain))
                .toList());
    getLeader();
    long electionMillis = simulator.getNowMillis();
    run.waitUntil("a recovery", () -> getCount("partition_recoveries_total") > 0);

    assertThat(simulator.getNowMillis() - electionMillis).isLessThan(MAX_TAKEOVER_MILLIS);
    outage.endFault();
    finishWithCompleteChanges();
  }

  @SeededTest
  void spreadsTheShardsOfLostNodeOverAllOthers(long seed) {
    shape.setPartitionCount(13).putSetting(ClusterSpec.SHARDS_PER_NODE, 3);
    startProtectedCluster(seed, 4);

    destroyNodeAndAwaitCopies();

    assertThat(Stream.of(0, 4, 8).map(this::getPrimaryName))
        .containsExactly("ledger-1", "ledger-2", "ledger-3");
    finishWithCompleteChanges();
  }

  @SeededTest
  void restoresCopiesAndSurvivesAnotherLoss(long seed) {
    startProtectedCluster(seed, 4);
    destroyNodeAndAwaitCopies();
    destroyNodeAndAwaitCopies();
    assertThat(getPrimaryName(0)).isEqualTo("ledger-2");
    finishWithCompleteChanges();
  }

  @SeededTest
  void seedsNewCopyWhenTheHistoryIsDeleted(long seed) {
    shape.putSetting(LedgerSettings.HISTORY_BYTES, 0);
    startProtectedCluster(seed, 4);
    simulator.runFor(10_000);
    destroyNodeAndAwaitCopies();
    assertThat(getCount("ledger_copy_seeds_total")).isPositive();
    destroyNodeAndAwaitCopies();
    run.finishRun();
    assertThat(getCount("ledger_reseeds_total")).isZero();
  }

  @SeededTest
  void releasesAndRaisesAlarmWhileNoNodeCanKeepCopy(long seed) {
    startProtectedCluster(seed, 2);
    ActiveFault outage = faults.cutPower(List.of(getLedgerNode(0)));
    assertThat(waitForAlarm("has no standby")).contains("ledger-1");
    assertThat(cluster.isFullyReplicated()).isFalse();
    long publishedBatch = run.getPublishedBatch();
    run.waitUntil("a release", () -> run.getHistory().getReleasedBatch() > publishedBatch);
    outage.endFault();
    finishWithCompleteChanges();
  }

  /** The reader keeps asking the deposed primary, which one coordinator still confirms. */
  @SeededTest
  void deposedPrimaryAnswersNoRead(long seed) {
    startProtectedCluster(seed, 3);
    SimulatedNode leader = getLeader();
    SimulatedNode follower =
        cluster.listNodes(Role.COORDINATOR).stream()
            .filter(node -> node != leader)
            .findFirst()
            .orElseThrow();
    List<SimulatedHost> side = Faults.listHosts(List.of(getLedgerNode(0), follower));
    List<SimulatedHost> others = new ArrayList<>(faults.listHosts(Role.COORDINATOR));
    others.removeAll(side);
    ActiveFault partition = faults.separateHosts(side, others);
    run.waitForBatches(60);
    assertThat(getCount("ledger_read_status_503")).isPositive();
    partition.endFault();
    finishWithCompleteChanges();
  }

  @SeededTest
  void releasesNothingThatTheCopyLacks(long seed) {
    startProtectedCluster(seed, 3);
    ActiveFault lag = faults.withholdMessages(LedgerFailoverTest::isCopyQuery);
    simulator.runFor(6 * CHECKPOINT_INTERVAL_MILLIS);
    getLedgerNode(0).retireNode();
    lag.endFault();
    run.waitForBatches(10);
    finishWithCompleteChanges();
  }

  @SeededTest
  void keepsTheDetailsOfBatchThatIsCommittedAgain(long seed) {
    startProtectedCluster(seed, 3);
    ActiveFault lag =
        faults.withholdMessages(
            message ->
                isCopyQuery(message) || message.envelope().getLedger().hasAuditReplicaRequest());
    run.waitForBatches(2);
    long batch = run.getPublishedBatch();
    String details = readBatchDetails(batch);

    getLedgerNode(0).retireNode();
    simulator.runFor(1_000);
    lag.endFault();
    run.waitForBatches(10);

    assertThat(readBatchDetails(batch)).isEqualTo(details);
    run.finishRun();
  }

  @SeededTest
  void publishesOnlyTheOutputThatTheIntentNames(long seed) {
    startProtectedCluster(seed, 3);
    ActiveFault lag = faults.withholdMessages(LedgerFailoverTest::isCopyQuery);
    run.waitForBatches(2);
    long batch = run.getPublishedBatch();
    getLedgerNode(0).retireNode();
    cluster.getMessageFaults().addInterceptor(message -> alterResentCommit(message, batch));
    lag.endFault();
    waitForAlarm("differs from the output that was published");
    run.waitForBatches(10);
    run.finishRun();
  }

  @SeededTest
  void copyKeepsItsRowHistoryWhenBothStartAndThePrimaryIsEmpty(long seed) {
    startProtectedCluster(seed, 2);
    ActiveFault outage = faults.killNodes(List.of(getLedgerNode(1)));
    wipeNodes(List.of(getLedgerNode(0)));
    outage.endFault();

    run.waitForBatches(10);
    finishWithCompleteChanges();
  }

  @SeededTest
  void lateCopyServesItsRowHistoryAfterRebuildOfPrimary(long seed) {
    ActiveFault outage = wipeIdlePrimaryWhileCopyIsDown(seed);
    run.getWorkload().setProducing(true);
    simulator.runFor(50_000);
    assertThat(getCount("ledger_reseeds_total")).isPositive();
    outage.endFault();

    finishWithRowsOfFirstBatch();
  }

  @SeededTest
  void lateCopyServesItsRowHistoryAfterRebuildAndLeaderChange(long seed) {
    ActiveFault outage = wipeIdlePrimaryWhileCopyIsDown(seed);
    run.getWorkload().setProducing(true);
    simulator.runFor(50_000);
    assertThat(getCount("ledger_reseeds_total")).isEqualTo(2);
    faults.killNodes(List.of(getLeader())).endFault();
    run.waitForBatches(5);
    outage.endFault();

    finishWithRowsOfFirstBatch();
  }

  @SeededTest
  void lateCopyServesItsRowHistoryAfterRebuiltPrimaryRestartedWithoutACommit(long seed) {
    ActiveFault outage = wipeIdlePrimaryWhileCopyIsDown(seed);
    simulator.runFor(50_000);
    assertThat(getCount("ledger_reseeds_total")).isEqualTo(2);
    faults.killNodes(List.of(getLedgerNode(0))).endFault();
    run.getWorkload().setProducing(true);
    run.waitForBatches(5);
    outage.endFault();

    finishWithRowsOfFirstBatch();
  }

  @SeededTest
  void lateCopyServesItsRowHistoryAfterRebuildAndRestartOfEveryNode(long seed) {
    ActiveFault outage = wipeIdlePrimaryWhileCopyIsDown(seed);
    run.getWorkload().setProducing(true);
    simulator.runFor(50_000);
    assertThat(getCount("ledger_reseeds_total")).isEqualTo(2);
    faults.cutPower(cluster.listNodes()).endFault();
    outage.endFault();

    finishWithRowsOfFirstBatch();
  }

  /** Returns the outage of the copy. */
  private ActiveFault wipeIdlePrimaryWhileCopyIsDown(long seed) {
    startProtectedCluster(seed, 2);
    run.getWorkload().setProducing(false);
    simulator.runFor(5_000);
    run.waitUntil(
        "a full release", () -> run.getHistory().getReleasedBatch() == run.getPublishedBatch());
    ActiveFault outage = faults.killNodes(List.of(getLedgerNode(1)));
    wipeNodes(List.of(getLedgerNode(0)));
    return outage;
  }

  private void finishWithRowsOfFirstBatch() {
    simulator.runFor(30_000);
    assertThat(readResource(getLedgerNode(1), "/v1/batches/1/rows").status()).isEqualTo(200);
    run.finishRun();
  }

  /** The replacement is scripted, since a simulated host runs one process of a name. */
  @SeededTest
  void replacedProcessAnswersNoReadAndHalts(long seed) {
    startProtectedCluster(seed, 1);
    SimulatedNode node = getLedgerNode(0);
    List<Throwable> haltCauses = new ArrayList<>();
    node.getHost().setHaltHandler(haltCauses::add);
    Message report = waitForMessage(message -> message.envelope().hasShardStatus());
    ActiveFault partition = separateFromOtherNodes(List.of(node));

    ShardStatus status = report.envelope().getShardStatus();
    LedgerProcess former = status.getProcessClaim().getProcess();
    LedgerProcessClaim.Builder claim =
        LedgerProcessClaim.newBuilder()
            .setReplacedStartNumber(former.getStartNumber())
            .setProcess(former.toBuilder().setStartNumber(former.getStartNumber() + 1).setNonce(1));
    cluster
        .getMessageFaults()
        .deliverMessage(
            new Message(
                report.sender(),
                report.recipient(),
                Envelope.newBuilder()
                    .setShardStatus(status.toBuilder().setProcessClaim(claim))
                    .build()));
    simulator.runFor(1_000);
    assertThat(readResource(node, "/v1/totals").status()).isEqualTo(503);

    partition.endFault();
    run.waitUntil("the halt", () -> !haltCauses.isEmpty());
    run.finishRun();
    assertThat(haltCauses).singleElement().isInstanceOf(NodeRefusedException.class);
  }

  @SeededTest
  void answersReadsWhileARestartedCoordinatorAwaitsALostOne(long seed) {
    startProtectedCluster(seed, 1 + (int) (seed % 2));
    List<SimulatedNode> coordinators = cluster.listNodes(Role.COORDINATOR);
    ActiveFault outage = faults.killNodes(coordinators.subList(0, 1));
    faults.killNodes(coordinators.subList(1, 2)).endFault();
    simulator.runFor(10_000);

    assertThat(cluster.findLeader()).isEmpty();
    assertThat(readResource(getLedgerNode(0), "/v1/totals").status()).isEqualTo(200);
    outage.endFault();
    run.finishRun();
  }

  @SeededTest
  void raisesAlarmWhileEveryWriteOfALedgerNodeFails(long seed) {
    startProtectedCluster(seed, 3);
    ActiveFault failure = faults.failDisks(List.of(getLedgerNode(0)), 1, 1);

    assertThat(waitForAlarm("keeps failing")).contains("ledger-0");
    failure.endFault();
    run.finishRun();
  }

  @SeededTest
  void raisesNoAlarmAfterTwoIsolatedWriteFailures(long seed) {
    startProtectedCluster(seed, 3);
    for (int index = 0; index < 2; index++) {
      long failureCount = getCount("ledger_storage_failures_total");
      ActiveFault failure = faults.failDisks(List.of(getLedgerNode(0)), 1, 1);
      run.waitUntil(
          "a storage failure", () -> getCount("ledger_storage_failures_total") > failureCount);
      failure.endFault();
      simulator.runFor(15_000);
    }

    assertThat(cluster.findLeader().orElseThrow().status().alarms())
        .noneMatch(alarm -> alarm.contains("keeps failing"));
    run.finishRun();
  }

  @SeededTest
  void answersReadsOnOneSideOfABrokenLinkBetweenLedgerNodes(long seed) {
    startProtectedCluster(seed, 2);
    ActiveFault partition =
        faults.separateHosts(
            List.of(getLedgerNode(0).getHost()), List.of(getLedgerNode(1).getHost()));
    simulator.runFor(30_000);

    assertThat(readResource(getLedgerNode(0), "/v1/totals").status()).isEqualTo(200);
    assertThat(waitForAlarm("does not reach every other ledger node")).contains("ledger-1");
    partition.endFault();
    run.finishRun();
  }

  /** The coordinators may have been restored to before the running node lost its shards. */
  @SeededTest
  void startedNodeAnswersNoReadBeforeTheComparisonWithWorkers(long seed) {
    startProtectedCluster(seed, 2);
    ActiveFault ledgerOutage = faults.killNodes(List.of(getLedgerNode(1)));
    run.waitUntil("a failover", () -> getPrimaryName(1).equals("ledger-0"));
    run.waitForBatches(5);
    ActiveFault workerOutage = faults.killNodes(cluster.listNodes(Role.WORKER));
    ActiveFault coordinatorOutage = faults.killNodes(cluster.listNodes(Role.COORDINATOR));
    simulator.runFor(3_000);
    long readCount = getCount("ledger_read_status_200");

    coordinatorOutage.endFault();
    simulator.runFor(12_000);
    ledgerOutage.endFault();
    run.waitUntil("the return of the shard", () -> getPrimaryName(1).equals("ledger-1"));
    simulator.runFor(3_000);
    assertThat(readResource(getLedgerNode(1), "/v1/totals").status()).isEqualTo(503);
    assertThat(getLedgerNode(1).isLedgerReady()).isFalse();
    assertThat(getCount("ledger_read_status_200")).isEqualTo(readCount);

    workerOutage.endFault();
    run.waitUntil("the readiness of ledger-1", getLedgerNode(1)::isLedgerReady);
    run.finishRun();
  }

  /** As after a certificate has expired, which leaves the open foreground connection intact. */
  @SeededTest
  void answersScansWhileOnlyTheBackgroundConnectionBetweenLedgerNodesFails(long seed) {
    startProtectedCluster(seed, 2);
    ActiveFault linkFault =
        faults.withholdMessages(
            message ->
                message.sender().startsWith("ledger-")
                    && message.recipient().startsWith("ledger-")
                    && (message.envelope().getLinkProbe().getBackground()
                        || message.envelope().getLedger().getQueryRequest().getQuery().getKind()
                            == ShardQuery.Kind.TOTALS));
    simulator.runFor(30_000);

    assertThat(readResource(getLedgerNode(0), "/v1/totals").status()).isEqualTo(200);
    assertThat(getLedgerNode(0).isLedgerReady()).isTrue();
    assertThat(getLedgerNode(1).isLedgerReady()).isFalse();
    assertThat(waitForAlarm("does not reach every other ledger node")).contains("ledger-1");
    linkFault.endFault();
    run.waitUntil("the readiness of ledger-1", getLedgerNode(1)::isLedgerReady);
    run.finishRun();
  }

  @SeededTest
  void nodeWithoutShardsIsNotReadyWhileOnlyHeartbeatsReachIt(long seed) {
    startProtectedCluster(seed, 2);
    ActiveFault linkFault =
        faults.withholdMessages(
            message -> message.sender().equals("ledger-1") && isCopyQuery(message));
    ActiveFault outage = faults.killNodes(List.of(getLedgerNode(1)));
    run.waitUntil("a failover", () -> getPrimaryName(1).equals("ledger-0"));
    run.waitForBatches(5);
    outage.endFault();
    waitForMessage(message -> message.sender().equals("ledger-1") && isCopyQuery(message));
    simulator.runFor(10_000);

    for (int sampleIndex = 0; sampleIndex < 150; sampleIndex++) {
      simulator.runFor(200);
      assertThat(getLedgerNode(0).isLedgerReady()).isTrue();
      assertThat(getLedgerNode(1).isLedgerReady()).isFalse();
    }
    linkFault.endFault();
    run.waitUntil("the readiness of ledger-1", getLedgerNode(1)::isLedgerReady);
    run.finishRun();
  }

  private boolean alterResentCommit(Message message, long batch) {
    CommitRequest request = message.envelope().getCommitRequest();
    for (int index = 0; index < request.getCommitsCount(); index++) {
      PartitionCommit commit = request.getCommits(index);
      if (!cluster.hasAlteredOutput()
          && message.recipient().equals("ledger-1")
          && commit.getOutput().getPartition() == 0
          && commit.getOutput().getBatch() == batch) {
        cluster.recordAlteredOutput();
        CommitRequest.Builder altered =
            request.toBuilder()
                .setCommits(
                    index,
                    commit.toBuilder()
                        .setOutput(commit.getOutput().toBuilder().clearRows().setOutputHash(1)));
        cluster
            .getMessageFaults()
            .deliverMessage(
                new Message(
                    message.sender(),
                    message.recipient(),
                    Envelope.newBuilder().setCommitRequest(altered).build()));
        return true;
      }
    }
    return false;
  }

  private String readBatchDetails(long batch) {
    HttpResponse response = readResource(getLedgerNode(1), "/v1/batches/" + batch);
    assertThat(response.status()).isEqualTo(200);
    return new String(response.body().toByteArray(), StandardCharsets.UTF_8);
  }

  private HttpResponse readResource(SimulatedNode node, String path) {
    List<HttpResponse> responses = new ArrayList<>();
    HttpExchange.getResource(node, path, responses::add);
    run.waitUntil("the response for " + path, () -> !responses.isEmpty());
    return responses.get(0);
  }

  private static boolean isCopyQuery(Message message) {
    return message.envelope().getLedger().getQueryRequest().getQuery().getKind()
        == ShardQuery.Kind.COPY_COMMITS;
  }

  private void startProtectedCluster(long seed, int ledgerNodeCount) {
    shape.setShardCount(ledgerNodeCount);
    startCluster(seed);
    simulator.runFor(5_000);
    run.waitUntil("fully_replicated", cluster::isFullyReplicated);
  }

  private void destroyNodeAndAwaitCopies() {
    getLedgerNode(0).retireNode();
    assertThat(measureMaxStall(60)).isLessThan(MAX_STALL_MILLIS);
    assertThat(cluster.isFullyReplicated()).isTrue();
  }

  private void finishWithCompleteChanges() {
    run.finishRun();
    assertThat(getCount("ledger_reseeds_total")).isZero();
    assertThat(getCount("ledger_read_status_410")).isZero();
  }

  private SimulatedNode getLedgerNode(int index) {
    return cluster.listNodes(Role.LEDGER).get(index);
  }

  private String getPrimaryName(int shardIndex) {
    return getLeader()
        .callCoordinator(
            leader ->
                LedgerViews.getPrimary(
                        leader.getMetadata().getLedgerView(), cluster.getSpec(), shardIndex)
                    .getNode());
  }
}
