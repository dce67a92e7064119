package io.tallystream.worker.execution;

import static io.tallystream.worker.execution.ExecutorCluster.KEY_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.JobCompiler;
import io.tallystream.engine.PartitionState;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.CheckpointCommand;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.CommitStatus;
import io.tallystream.protocol.proto.LookupTablePage;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.ReduceSizes;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.proto.TimelineUpdate;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.runtime.Principal;
import io.tallystream.worker.execution.ExecutorCluster.LedgerRequest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.NullSource;

/** An attempt's writes to the ledger, and its checkpoints. */
class ExecutorCommitTest {
  private final ExecutorCluster cluster = new ExecutorCluster();

  @BeforeEach
  void assignAttempts() {
    cluster.assignBothPartitions();
  }

  @ParameterizedTest
  @NullSource
  @EnumSource(names = {"COMMIT_STATUS_RETRY", "COMMIT_STATUS_STALE_EPOCH"})
  void repeatsCommitUntilItIsConfirmed(CommitStatus firstAnswer) {
    cluster.commitStatus = firstAnswer;
    cluster.runBatch(1, 5);
    assertThat(cluster.pollWorker(0).getAttempts(0).getCommittedBatch()).isZero();
    cluster.commitStatus = CommitStatus.COMMIT_STATUS_DUPLICATE;
    cluster.simulator.runFor(3_000);
    assertThat(cluster.pollWorker(0).getAttempts(0).getCommittedBatch()).isEqualTo(1);
    cluster.writes.clear();
    cluster.simulator.runFor(10_000);
    assertThat(cluster.writes).isEmpty();
  }

  @Test
  void runsAheadOfItsCommitsOnlyWhileTheOutputsFitTheHeap() {
    cluster.commitStatus = null;
    cluster.runBatch(1, 5);
    cluster.runBatch(2, 5);
    assertThat(cluster.pollWorker(0).getAttempts(0).getAppliedBatch()).isEqualTo(2);

    cluster.getWorker(0).host.setMaxHeapBytes(64);
    cluster.runBatch(3, 5);
    assertThat(cluster.pollWorker(0).getAttempts(0).getAppliedBatch()).isEqualTo(2);

    cluster.commitStatus = CommitStatus.COMMIT_STATUS_DUPLICATE;
    cluster.simulator.runFor(10_000);
    assertThat(cluster.pollWorker(0).getAttempts(0).getCommittedBatch()).isEqualTo(3);
  }

  @Test
  void reportsTheSizesOfTheLatestBatchFromFeatureLevel5() {
    cluster.runBatch(1, Long.MAX_VALUE);
    assertThat(cluster.pollWorker(0).getAttempts(0).hasReduceSizes()).isFalse();

    cluster.getWorker(0).host.getEnvironment().getFeatureLevel().raiseLevel(5);
    ReduceSizes newKeys = cluster.pollWorker(0).getAttempts(0).getReduceSizes();
    cluster.runBatch(2, 1);
    ReduceSizes overflows = cluster.pollWorker(0).getAttempts(0).getReduceSizes();

    assertThat(newKeys.getBatch()).isEqualTo(1);
    assertThat(newKeys.getEmittedBytes()).isZero();
    assertThat(newKeys.getTouchedBytes()).isPositive();
    assertThat(newKeys.getMaxTaskCount()).isPositive();
    assertThat(overflows.getBatch()).isEqualTo(2);
    assertThat(overflows.getEmittedBytes()).isPositive();
  }

  @Test
  void resendsUnconfirmedCommitUnderNewEpoch() {
    AttemptSpec.Builder spec = cluster.createSpec(0);
    cluster.assignAttempt(0, spec);
    cluster.commitStatus = null;
    cluster.runBatch(1, 5);
    cluster.writes.clear();
    cluster.commonPoll.setEpoch(2);
    cluster.assignAttempt(0, spec);
    assertThat(cluster.writes)
        .extracting(write -> write.envelope().getCommitRequest().getEpoch())
        .contains(2L);
  }

  @Test
  void failsAttemptWhoseOutputConflicts() {
    cluster.commitStatus = CommitStatus.COMMIT_STATUS_CHECKSUM_CONFLICT;
    cluster.runBatch(1, 5);
    assertThat(cluster.pollWorker(0).getAttemptsList()).isEmpty();
    assertThat(cluster.getWorker(0).getMetric("attempt_failures_total")).isEqualTo(1);
  }

  @Test
  void sendsNewPrimaryTheOutputsThatItsCopyLacked() {
    AttemptSpec.Builder spec = cluster.createSpec(0);
    cluster.commonPoll.setStandbyBatch(1);
    cluster.assignAttempt(0, spec);
    cluster.runBatch(1, 5);
    cluster.runBatch(2, 7);
    cluster.writes.clear();
    cluster.assignAttempt(0, spec.setViewNumber(1).setLedgerNode("l1"));
    assertThat(cluster.writes).extracting(LedgerRequest::node).containsOnly("l1");
    assertThat(cluster.writes.get(0).envelope().getCommitRequest().getEpoch()).isEqualTo(2);
    assertThat(cluster.listOutputs(1)).isEmpty();
    assertThat(cluster.listTotals(2)).containsOnly(12L);
  }

  @Test
  void storesCheckpointOnlyOnceItsBatchIsPublished() {
    cluster.runBatch(1, 5);
    requestCheckpoint();
    cluster.simulator.runFor(1_000);
    assertThat(cluster.pollWorker(0).getAttempts(0).getCheckpointing()).isTrue();
    assertThat(listCheckpoints(3)).isEmpty();
    publishBatch(1);
    assertThat(listCheckpoints(3)).extracting(CheckpointRef::getBatch).containsExactly(1L);
    assertThat(cluster.pollWorker(0).getAttempts(0).getCheckpointing()).isFalse();
  }

  @Test
  void spillsALargeStateForItsImageOnceItsBatchIsPublished() {
    TestExecutor worker = assignStateOf500Mebibytes();
    cluster.runBatch(1, 5);
    requestCheckpoint();
    cluster.runBatch(2, 5);
    assertThat(cluster.pollWorker(0).getAttempts(0).getAppliedBatch()).isEqualTo(1);
    assertThat(worker.getMetric("state_spills_total")).isZero();

    publishBatch(1);

    assertThat(worker.getMetric("state_spills_total")).isPositive();
    assertThat(listCheckpoints(3)).extracting(CheckpointRef::getBatch).containsExactly(1L);
    assertThat(cluster.listTotals(2)).hasSize(KEY_COUNT).containsOnly(10L);
  }

  @Test
  void keepsALargeStateInTheHeapAgainAfterItsCheckpoint() {
    TestExecutor worker = assignStateOf500Mebibytes();
    cluster.runBatch(1, 5);
    requestCheckpoint();
    publishBatch(1);
    assertThat(worker.getMetric("state_spills_total")).isEqualTo(1);

    cluster.runBatch(2, 5);
    cluster.runBatch(3, 5);

    assertThat(cluster.listTotals(3)).hasSize(KEY_COUNT).containsOnly(15L);
    assertThat(worker.getMetric("state_spills_total")).isEqualTo(1);
    assertThat(worker.getMetric("spilled_state_bytes")).isZero();
  }

  @Test
  void loadsNoLargeStateBesideALargeImageInTransit() {
    TestExecutor worker = assignStateOf500Mebibytes();
    cluster.runBatch(1, 5);
    worker.storageOverrides.replaceMethod("getOfferedCheckpointBytes", arguments -> 500L << 20);
    requestCheckpoint();
    publishBatch(1);
    cluster.runBatch(2, 5);
    assertThat(cluster.pollWorker(0).getAttempts(0).getAppliedBatch()).isEqualTo(1);

    worker.storageOverrides.restoreMethod("getOfferedCheckpointBytes");
    publishBatch(1);

    assertThat(cluster.listTotals(2)).hasSize(KEY_COUNT).containsOnly(10L);
  }

  @Test
  void continuesFromLatestCheckpointAndReplaysWithoutOutput() {
    for (long batch = 1; batch <= 2; batch++) {
      cluster.runBatch(batch, 5);
      requestCheckpoint();
      publishBatch(batch);
    }
    CheckpointRef latest =
        Collections.max(listCheckpoints(0), Comparator.comparingLong(CheckpointRef::getBatch));
    cluster.assignAttempt(0, cluster.createSpec(0).setCheckpoint(latest).setCommitAfterBatch(3));
    cluster.runBatch(3, 1);
    cluster.runBatch(4, 1);
    assertThat(cluster.listOutputs(3)).extracting(PartitionOutput::getPartition).containsExactly(1);
    assertThat(cluster.listTotals(4)).hasSize(KEY_COUNT).containsOnly(12L);
  }

  @Test
  void failsAttemptWhoseCheckpointIsMissing() {
    cluster.assignAttempt(
        0, cluster.createSpec(0).setCheckpoint(CheckpointRef.newBuilder().setBatch(4)));
    WorkerReport report = cluster.pollWorker(0);
    assertThat(report.getAttemptsList()).isEmpty();
    assertThat(report.getJobError()).isEmpty();
  }

  @Test
  void reducesNothingUntilItsSeedIsConfirmed() {
    cluster.runBatch(1, 5);
    requestCheckpoint();
    publishBatch(1);
    cluster.commitStatus = null;
    cluster.writes.clear();
    cluster.assignAttempt(
        0, cluster.createSpec(0).setCheckpoint(listCheckpoints(0).get(0)).setBootstrap(true));
    assertThat(
            ExecutorCluster.decodeTotals(
                cluster.writes.get(0).envelope().getBootstrapRequest().getRows()))
        .containsOnly(5L);
    cluster.runBatch(2, 7);
    assertThat(cluster.pollWorker(0).getAttempts(0).getAppliedBatch()).isEqualTo(1);
    cluster.commitStatus = CommitStatus.COMMIT_STATUS_COMMITTED;
    cluster.simulator.runFor(5_000);
    assertThat(cluster.pollWorker(0).getAttempts(0).getCommittedBatch()).isEqualTo(2);
  }

  @Test
  void servesBatchAndRowCountOfItsOwnPartitions() {
    cluster.runBatch(1, 5);
    LookupTablePage expected =
        LookupTablePage.newBuilder()
            .addPartitions(LookupTablePage.Partition.newBuilder().setBatch(1))
            .build();
    assertThat(readPage(Map.of("name", List.of("rates")))).isEqualTo(expected);
    assertThat(readPage(Map.of("name", List.of("rates"), "partition", List.of("0"))))
        .isEqualTo(expected);
    assertThat(
            readPage(Map.of("name", List.of("rates"), "partition", List.of("1")))
                .getPartitionsList())
        .isEmpty();
    assertThat(requestLookupTable(Map.of("partition", List.of("0"))).status()).isEqualTo(400);
    cluster.runBatch(2, 7);
    assertThat(cluster.listTotals(2))
        .as("after the read has released the state")
        .hasSize(KEY_COUNT);
  }

  @Test
  void servesLookupTablesAfterForkResolution() {
    cluster.commonPoll.setTimeline(
        TimelineUpdate.newBuilder().setMark(TimelineMark.newBuilder().setHistoryNumber(1)));
    cluster.pollWorker(0);
    cluster.assignBothPartitions();
    assertThat(readPage(Map.of("name", List.of("rates"))).getPartitionsList()).hasSize(1);
  }

  private LookupTablePage readPage(Map<String, List<String>> query) {
    return ByteStrings.parseMessage(LookupTablePage.parser(), requestLookupTable(query).body());
  }

  private HttpResponse requestLookupTable(Map<String, List<String>> query) {
    List<HttpResponse> responses = new ArrayList<>();
    CallOverrides responder = new CallOverrides();
    responder.replaceMethod(
        "sendResponse", arguments -> responses.add((HttpResponse) arguments[0]));
    HttpRequest request =
        new HttpRequest(
            "GET",
            JobCommands.LOOKUP_TABLE_PATH,
            Map.of(),
            query,
            Map.of(),
            ByteSlice.EMPTY,
            Principal.LOCAL);
    cluster
        .getWorker(0)
        .routes
        .findMatches(request.path())
        .get(0)
        .handler()
        .handleRequest(request, responder.wrapObject(HttpResponder.class, null));
    cluster.simulator.runUntil("a response", 1_000, () -> !responses.isEmpty());
    return responses.get(0);
  }

  /** Returns the state's worker, which has a heap of 1 GiB. */
  private TestExecutor assignStateOf500Mebibytes() {
    TestExecutor worker = cluster.getWorker(0);
    worker.host.setMaxHeapBytes(1 << 30);
    CallOverrides stateOverrides = new CallOverrides();
    stateOverrides.replaceMethod("getRetainedBytes", arguments -> 500L << 20);
    worker.jobOverrides.replaceMethod(
        "createState",
        arguments ->
            stateOverrides.wrapObject(
                PartitionState.class,
                JobCompiler.compileJob(ExecutorCluster.JOB, 2).createState(0)));
    cluster.assignAttempt(0, cluster.createSpec(0));
    return worker;
  }

  private void requestCheckpoint() {
    cluster.pollWorker(
        0,
        poll ->
            poll.addCheckpointCommands(
                CheckpointCommand.newBuilder().addAllReplicas(List.of("w0", "w3"))));
  }

  private void publishBatch(long batch) {
    cluster.commonPoll.setPublishedBatch(batch);
    cluster.pollWorker(0);
    cluster.simulator.runFor(1_000);
  }

  private List<CheckpointRef> listCheckpoints(int workerIndex) {
    return cluster.pollWorker(workerIndex).getStorage().getCheckpointsList();
  }
}
