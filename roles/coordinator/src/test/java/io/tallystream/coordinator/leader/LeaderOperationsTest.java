package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.status.ClusterStatus.WorkerStatus;
import io.tallystream.coordinator.status.MembershipResult;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.TimelineStatus;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BlockCopyCommand;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.IsolatedRunResult;
import io.tallystream.protocol.proto.IsolatedRunStatus;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.MembershipRequest;
import io.tallystream.protocol.proto.PoisonRecords;
import io.tallystream.protocol.proto.QuarantinedRecord;
import io.tallystream.protocol.proto.StorageInventory;
import io.tallystream.protocol.proto.SuspectBatch;
import io.tallystream.protocol.proto.TaskId;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.runtime.FeatureLevel;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The leader's handlers for membership changes, replans and forks. */
class LeaderOperationsTest {
  private final FakeCluster cluster =
      new FakeCluster(4, 1, 4, Map.of(CoordinatorSettings.CHECKPOINT_INTERVAL, 2_000));

  @BeforeEach
  void releaseFirstBatches() {
    cluster.publishBatches(2);
    cluster.waitUntil("a release", () -> cluster.getMetadata().getReleasedBatch() == 2);
    cluster.simulator.runFor(1_000);
  }

  @Test
  void removesWorkerOnceOthersHaveItsPartitionsAndCopies() {
    assertThat(removeWorker("w3")).isEqualTo(MembershipResult.PENDING);
    cluster.waitUntil("the removal", () -> cluster.getStatus().workers().size() == 3);
    assertThat(removeWorker("w3")).isEqualTo(MembershipResult.DONE);
    List<FakeWorker> remaining = cluster.workers.subList(0, 3);
    assertThat(remaining.stream().flatMap(worker -> worker.getPartitions().stream()))
        .containsExactlyInAnyOrder(0, 1, 2, 3);
    assertThat(remaining).allMatch(worker -> worker.checkpoints.size() == 4);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void removesWorkerWhileTargetsUseUpTheirReportedRetentionCapacity(boolean hasOtherSource) {
    BlockInterval retained = TestCluster.createBlocks(0, 2);
    Set<String> holders = new HashSet<>(hasOtherSource ? Set.of("w0", "w3") : Set.of("w3"));
    for (FakeWorker worker : cluster.workers) {
      worker.reportChange =
          report -> {
            // Each report has capacity, but none is left when a command arrives.
            StorageInventory.Builder storage =
                report.getStorage().toBuilder().setHasRetentionCapacity(true);
            if (worker.lastPoll.getStorage().getRetainedBlockCopiesList().stream()
                .anyMatch(BlockCopyCommand::getEvictsOlderBlocks)) {
              holders.add(worker.name);
            }
            if (holders.contains(worker.name)) {
              storage.addRetainedBlocks(retained);
            }
            report.setStorage(storage);
          };
    }
    cluster.waitUntil(
        "a copy command",
        () -> cluster.getWorker(1).lastPoll.getStorage().getRetainedBlockCopiesCount() > 0);
    cluster.simulator.runFor(5_000);
    assertThat(holders).as("the holders before the drain").hasSize(hasOtherSource ? 2 : 1);

    assertThat(removeWorker("w3")).isEqualTo(MembershipResult.PENDING);

    cluster.waitUntil("the removal", () -> cluster.getStatus().workers().size() == 3);
    assertThat(holders).contains("w0", "w1", "w2");
  }

  @Test
  void refusesRemovalOfUnknownWorkerAndOfSecondDomain() {
    assertThat(removeWorker("w9").refusal()).isEqualTo("the cluster has no worker named w9");
    for (String name : List.of("w3", "w2")) {
      assertThat(removeWorker(name)).isEqualTo(MembershipResult.PENDING);
      cluster.simulator.runFor(200);
    }
    assertThat(removeWorker("w1").refusal())
        .startsWith("without w1 the workers would span 1 failure domains");
  }

  @Test
  void addsWorkerUnlessItsNameIsTaken() {
    assertThat(addWorker(TestCluster.createNode("l0", Role.WORKER)).refusal())
        .contains("another role");
    assertThat(addWorker(new NodeSpec("w0", Role.WORKER, "other", "w0", 1, 2, 3)).refusal())
        .contains("another address or domain");
    NodeSpec node = TestCluster.createNode("w4", Role.WORKER);
    cluster.workers.add(
        new FakeWorker(
            cluster,
            cluster.spec.withNodes(
                Stream.concat(cluster.spec.nodes().stream(), Stream.of(node)).toList()),
            "w4"));
    assertThat(addWorker(node)).isEqualTo(MembershipResult.PENDING);
    cluster.simulator.runFor(2_000);
    assertThat(addWorker(node)).isEqualTo(MembershipResult.DONE);
  }

  @Test
  void raisesAlarmOnlyWhileLeaderSupportsHigherFeatureLevel() {
    cluster.simulator.runFor(2 * Timeouts.LOSS_MILLIS);
    assertThat(cluster.listAlarmCodes()).isEmpty();

    cluster.coordinatorHost.installRelease(FeatureLevel.BUILD_LEVEL + 1);
    cluster.restartCoordinator();

    assertThat(cluster.waitForAlarm("upgrade_unfinalized").nextStep()).contains("finalize-upgrade");
  }

  @Test
  void refusesDomainThatOnlyWorkersFileChanges() {
    sendMembershipRequest(new NodeSpec("w1", Role.WORKER, "other", "w1", 1, 2, 3), List.of());
    assertThat(cluster.waitForAlarm("node_edit_refused").subject()).isEqualTo("w1");
    assertThat(cluster.getStatus().workers().get(1).domain()).isEqualTo("w1");
    assertThat(cluster.getStatus().fullyReplicated()).isFalse();
  }

  @Test
  void drainsRemovedWorkerAgainOnlyForBlocksThatNoMemberHas() {
    removeWorker("w1");
    cluster.waitUntil("the removal", () -> cluster.getStatus().workers().size() == 3);
    for (long end : List.of(2L, 3L)) {
      sendMembershipRequest(
          TestCluster.createNode("w1", Role.WORKER), List.of(TestCluster.createBlocks(0, end)));
      cluster.simulator.runFor(500);
      assertThat(cluster.getStatus().workers())
          .filteredOn(WorkerStatus::draining)
          .hasSize(end > 2 ? 1 : 0);
    }
  }

  @Test
  void defersRemovalOfRefusedWorkerUntilItsOnlyCopyIsReplicated() {
    FakeWorker refusedWorker = cluster.getWorker(1);
    refusedWorker.dropsMessages = true;
    cluster.writeFrame(20, 10, List.of(refusedWorker));
    // The new leader has no inventory of w1, and learns of block 2 only from membership requests.
    cluster.restartCoordinator();
    assertThat(removeWorker("w1")).isEqualTo(MembershipResult.PENDING);
    for (int requestIndex = 0; requestIndex < 120; requestIndex++) {
      sendMembershipRequest(
          new NodeSpec("w1", Role.WORKER, "other", "w1", 1, 2, 3),
          List.of(TestCluster.createBlocks(2, 3)));
      cluster.simulator.runFor(500);
    }
    // A request after a removal starts another drain, so the current state could hide the removal.
    assertThat(cluster.getMetric("membership_changes_total")).isEqualTo(1);
    assertThat(removeWorker("w1")).isEqualTo(MembershipResult.PENDING);

    refusedWorker.dropsMessages = false;
    cluster.waitUntil("the removal", () -> cluster.getStatus().workers().size() == 3);
    cluster.waitUntil("publication", () -> cluster.ledger.getPublishedBatch() == 3);
    assertThat(cluster.getMetadata().getPlans().countRecords(2, 3)).isEqualTo(10);
  }

  @Test
  void quarantinesRecordOnceTwoWorkersHaveFoundIt() {
    TaskId task = planFailingBatch(false);
    reportIsolatedRun(0, IsolatedRunStatus.newBuilder().setTask(task).setFailed(true));
    cluster.waitUntil(
        "isolated runs on the replicas",
        () ->
            cluster.workers.subList(0, 3).stream()
                .allMatch(
                    worker ->
                        worker.received.stream()
                            .anyMatch(envelope -> envelope.getBatchLaunch().hasMaxPoisonCount())));
    reportIsolatedRun(0, createFinding(task));
    cluster.simulator.runFor(30_000);
    assertThat(cluster.getMetadata().getPlans().getReplanCount()).isZero();
    assertThat(cluster.listAlarmCodes()).contains("job_error");
    reportIsolatedRun(1, createFinding(task));
    cluster.waitUntil("a replan", () -> cluster.getMetadata().getPlans().getReplanCount() == 1);
    assertThat(cluster.getMetadata().getPlan(3).getRanges(0).getQuarantinedRecordsList())
        .extracting(QuarantinedRecord::getRecordIndex)
        .containsExactly(4);
    cluster.setStalled(false);
    cluster.waitUntilPublished();
    assertThat(cluster.listAlarmCodes()).isEmpty();
  }

  @Test
  void startsSecondAttemptToConfirmFindingOfReduceTask() {
    TaskId task = planFailingBatch(true);
    FakeWorker owner =
        cluster.workers.stream()
            .filter(worker -> worker.getPartitions().contains(0))
            .findFirst()
            .orElseThrow();
    reportIsolatedRun(cluster.workers.indexOf(owner), createFinding(task));
    cluster.simulator.runFor(2_000);
    assertThat(cluster.workers).filteredOn(worker -> worker.getPartitions().contains(0)).hasSize(2);
    assertThat(owner.lastPoll.getSuspectBatchesList())
        .extracting(SuspectBatch::getPlanHash)
        .containsExactly(task.getPlanHash());
  }

  @Test
  void replansWithUpgradeWhenJobFailsWidely() {
    IsolatedRunStatus.Builder isolatedRun =
        IsolatedRunStatus.newBuilder()
            .setTask(planFailingBatch(false))
            .setResult(IsolatedRunResult.newBuilder().setOverLimit(true));
    reportIsolatedRun(0, isolatedRun);
    reportIsolatedRun(1, isolatedRun);
    assertThat(cluster.waitForAlarm("job_fails_widely").cause())
        .startsWith("Batch 3 is not published");
    ControlCommand upgrade =
        JobCommands.createUpgrade(
            "u", JobUpgrade.newBuilder().setVersion(JobVersion.newBuilder().setNumber(1)).build());
    OptionalLong batch =
        cluster.requestResult(
            (coordinator, onResult) -> coordinator.getJobs().submitCommand(upgrade, onResult));
    assertThat(batch).hasValue(3);
    assertThat(cluster.getMetadata().getHeader(3).getJobVersion().getNumber()).isEqualTo(1);
  }

  @Test
  void stopsWhileWorkerHasSeenEntriesThatLogLacks() {
    cluster.getWorker(1).reportChange =
        report -> report.setTimelineMark(report.getTimelineMark().toBuilder().setBatch(50));
    assertThat(cluster.waitForAlarm("history_forked").cause())
        .contains("w1 has seen entries that the log lacks, up to batch=50");
    cluster.writeBlock(10);
    cluster.simulator.runFor(5_000);
    assertThat(cluster.getMetadata().getPlannedBatch()).isEqualTo(2);
    assertThat(cluster.getWorker(0).lastPoll.getTimeline().getForked()).isTrue();
    assertThat(cluster.ledger.fences.get(cluster.ledger.fences.size() - 1).getForked()).isTrue();
    cluster.getWorker(1).reportChange = report -> {};
    cluster.simulator.runFor(5_000);
    assertThat(readTimeline().forked()).as("after the worker has forgotten batch 50").isTrue();
    resolveFork();
    cluster.waitUntil("publication", () -> cluster.ledger.getPublishedBatch() == 3);
  }

  @Test
  void continuesOnceWorkerAgreesIfNoBatchWasLost() {
    cluster.getWorker(1).reportChange =
        report -> report.setTimelineMark(report.getTimelineMark().toBuilder().setEntryCount(500));
    cluster.waitForAlarm("history_forked");
    cluster.writeBlock(10);
    cluster.simulator.runFor(5_000);
    assertThat(cluster.getMetadata().getPlannedBatch()).isEqualTo(2);
    cluster.getWorker(1).reportChange = report -> {};
    cluster.waitUntil("publication", () -> cluster.ledger.getPublishedBatch() == 3);
  }

  @Test
  void refusesResolutionIfNoLogHasThePublishedBatch() {
    cluster.publishBatches(1);
    cluster.ledger.statuses.get(0).setPublishedBatch(50);
    assertThat(cluster.waitForAlarm("history_forked").cause())
        .contains("l0 is ahead of the metadata log");
    assertThat(readTimeline().obstacle()).isEmpty();
    resolveFork();

    assertThat(readTimeline().historyNumber()).isZero();
    assertThat(readTimeline().obstacle()).contains("batch=50, which l0 saw published");
    assertThat(cluster.ledger.fences).noneMatch(Fence::getRebuild);
  }

  private void resolveFork() {
    cluster.callCoordinator(
        coordinator -> {
          coordinator.getTimelines().resolveFork(0);
          return true;
        });
    cluster.simulator.runFor(1_000);
  }

  private TimelineStatus readTimeline() {
    return cluster
        .<Optional<TimelineStatus>>requestResult(
            (role, onResult) -> role.getTimelines().readTimeline(onResult))
        .orElseThrow();
  }

  private TaskId planFailingBatch(boolean reduce) {
    cluster.setStalled(true);
    cluster.planBatch(10);
    return TaskId.newBuilder()
        .setBatch(3)
        .setPlanHash(cluster.getMetadata().getHeader(3).getPlanHash())
        .setReduce(reduce)
        .build();
  }

  private static IsolatedRunStatus.Builder createFinding(TaskId task) {
    return IsolatedRunStatus.newBuilder()
        .setTask(task)
        .setResult(
            IsolatedRunResult.newBuilder()
                .addRecords(PoisonRecords.newBuilder().setReason("timeout").addRecordIndexes(4)));
  }

  private void reportIsolatedRun(int workerIndex, IsolatedRunStatus.Builder isolatedRun) {
    cluster.getWorker(workerIndex).reportChange = report -> report.addIsolatedRuns(isolatedRun);
  }

  private void sendMembershipRequest(NodeSpec node, List<BlockInterval> heldBlocks) {
    cluster
        .getWorker(1)
        .sendToLeader(
            Envelope.newBuilder()
                .setMembershipRequest(
                    MembershipRequest.newBuilder()
                        .setNode(Members.toMember(node, WorkerMember.State.ACTIVE))
                        .putAllDefinition(cluster.getMetadata().getMembership().getDefinitionMap())
                        .addAllHeldBlocks(heldBlocks)));
  }

  private MembershipResult addWorker(NodeSpec node) {
    return cluster.requestResult(
        (coordinator, onResult) -> coordinator.getMembers().addWorker(node, onResult));
  }

  private MembershipResult removeWorker(String name) {
    return cluster.requestResult(
        (coordinator, onResult) -> coordinator.getMembers().removeWorker(name, onResult));
  }
}
