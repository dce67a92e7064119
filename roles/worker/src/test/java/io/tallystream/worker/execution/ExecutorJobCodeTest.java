package io.tallystream.worker.execution;

import static io.tallystream.worker.execution.ExecutorCluster.KEY_COUNT;
import static io.tallystream.worker.execution.ExecutorCluster.createHeader;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.engine.JobSandbox;
import io.tallystream.engine.JobSandbox.Limit;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.IsolatedRunRequest;
import io.tallystream.protocol.proto.IsolatedRunResult;
import io.tallystream.protocol.proto.JobSampleStatus;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.PoisonRecords;
import io.tallystream.protocol.proto.SuspectBatch;
import io.tallystream.worker.storage.WorkerStorage;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Job code that fails, differs between workers, or has yet to be fetched. */
class ExecutorJobCodeTest {
  private static final IsolatedRunResult POISON =
      IsolatedRunResult.newBuilder()
          .addRecords(PoisonRecords.newBuilder().addRecordIndexes(3))
          .build();

  private final ExecutorCluster cluster = new ExecutorCluster();

  @BeforeEach
  void assignAttempts() {
    cluster.assignBothPartitions();
  }

  @Test
  void reportsExceptionOfEngineButNotOfStorage() {
    cluster
        .getWorker(2)
        .jobOverrides
        .replaceMethod(
            "mapRange",
            arguments -> {
              throw new IllegalStateException("secret value");
            });
    cluster
        .getWorker(3)
        .storageOverrides
        .replaceMethod(
            "createBlockReader",
            arguments ->
                (WorkerStorage.Reader)
                    () -> {
                      throw new IOException("damaged");
                    });
    cluster.runBatch(1, 5);
    cluster.launchMaps(3, cluster.createLaunch(createHeader(1, 1), 0, 5));
    assertThat(cluster.pollWorker(2).getJobError())
        .startsWith("java.lang.IllegalStateException at ")
        .doesNotContain("secret");
    assertThat(cluster.pollWorker(3).getJobError()).isEmpty();
    assertThat(cluster.getWorker(3).getMetric("map_task_failures_total")).isEqualTo(1);
  }

  @Test
  void blocksStoppedMapTaskUntilIsolatedRunFindsItClean() {
    BatchLaunch.Builder launch = failMapTask();
    cluster.launchMaps(2, launch);
    assertThat(cluster.writes).isEmpty();
    isolateRange(launch);
    cluster.launchMaps(2, launch);
    assertThat(cluster.listTotals(1)).hasSize(KEY_COUNT).containsOnly(5L);
    assertThat(cluster.getWorker(2).limits).endsWith(Limit.VERIFIED);
    cluster.runBatch(2, 1);
    assertThat(cluster.getWorker(2).limits).endsWith(Limit.TOLERANT);
  }

  @Test
  void neverRerunsMapTaskWithPoisonRecord() {
    BatchLaunch.Builder launch = failMapTask();
    cluster.getWorker(2).isolatedRunResult = POISON;
    isolateRange(launch);
    isolateRange(launch);
    cluster.simulator.runFor(60_000);
    cluster.launchMaps(2, launch);
    assertThat(cluster.pollWorker(2).getIsolatedRuns(0).getResult()).isEqualTo(POISON);
    assertThat(cluster.getWorker(2).isolatedRuns)
        .extracting(IsolatedRunRequest::getMaxPoisonCount)
        .containsExactly(9);
    assertThat(cluster.writes).isEmpty();
  }

  @Test
  void rerunsTaskAfterDelayIfIsolatedRunFailsTwice() {
    BatchLaunch.Builder launch = failMapTask();
    cluster.getWorker(2).isolatedRunResult = null;
    isolateRange(launch);
    assertThat(cluster.getWorker(2).isolatedRuns).hasSize(2);
    cluster.launchMaps(2, launch);
    assertThat(cluster.writes).isEmpty();
    cluster.simulator.runFor(10_000);
    cluster.launchMaps(2, launch);
    assertThat(cluster.listTotals(1)).hasSize(KEY_COUNT);
  }

  @Test
  void screensReduceTasksOfSuspectBatchBeforeItRunsThem() {
    cluster.getWorker(1).isolatedRunResult = POISON;
    cluster.commonPoll.addSuspectBatches(
        SuspectBatch.newBuilder().setPlanHash(createHeader(1, 1).getPlanHash()));
    cluster.pollWorker(0);
    cluster.pollWorker(1);
    cluster.runBatch(1, 5);
    assertThat(cluster.getWorker(0).isolatedRuns).hasSize(1);
    assertThat(cluster.listOutputs(1)).extracting(PartitionOutput::getPartition).containsExactly(0);
    assertThat(cluster.pollWorker(1).getIsolatedRuns(0).getTask().getReduce()).isTrue();
  }

  @Test
  void reportsMatchOfPeersSample() {
    cluster.workers.forEach(TestExecutor::sampleJob);
    cluster.runBatch(1, 5);
    JobSampleStatus status = cluster.pollWorker(1).getJobSamples();
    assertThat(status.getMatchedBatch()).isEqualTo(1);
    assertThat(status.hasMismatch()).isFalse();
  }

  @Test
  void reportsMismatchOfPeersSample() {
    cluster.workers.forEach(TestExecutor::sampleJob);
    cluster.getWorker(1).jobOverrides.replaceMethod("computeSampleDigest", arguments -> 12_345L);
    cluster.runBatch(1, 5);
    assertThat(cluster.pollWorker(1).getJobSamples().getMismatch().getCause())
        .contains("different results on w2 and w1");
  }

  @Test
  void stopsSamplingVersionWhoseSampleExceededItsLimit() {
    cluster.workers.forEach(TestExecutor::sampleJob);
    cluster
        .getWorker(2)
        .jobOverrides
        .replaceMethod(
            "createSample",
            arguments -> {
              throw new JobSandbox.LimitError("map");
            });
    cluster.runBatch(1, 5);
    cluster.getWorker(2).jobOverrides.restoreMethod("createSample");
    cluster.runBatch(2, 5);
    assertThat(cluster.workers)
        .allMatch(worker -> worker.getMetric("job_samples_compared_total") == 0);
    assertThat(cluster.listTotals(2)).hasSize(KEY_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"jar, 16", "'', 0"})
  void holdsLaunchUntilLeaderAnswersForItsJar(String content, long expectedMappedCount) {
    CallOverrides job = cluster.getWorker(2).jobOverrides;
    job.replaceMethod("hasJar", arguments -> false);
    job.replaceMethod(
        "addJar",
        arguments -> {
          job.restoreMethod("hasJar");
          return true;
        });
    cluster.runBatch(1, 5);
    assertThat(cluster.writes).isEmpty();
    Envelope request =
        cluster.leaderMessages.stream().filter(Envelope::hasJarRequest).findFirst().orElseThrow();
    cluster.answerRequest(
        "c0",
        "w2",
        request,
        Envelope.newBuilder()
            .setJarResponse(
                request.getJarRequest().toBuilder().setContent(ByteString.copyFromUtf8(content))));
    assertThat(cluster.getWorker(2).getMetric("mapped_records_total"))
        .isEqualTo(expectedMappedCount);
  }

  /** Returns the launch of a map task that the sandbox has stopped once. */
  private BatchLaunch.Builder failMapTask() {
    TestExecutor mapper = cluster.getWorker(2);
    mapper.sampleJob();
    mapper.jobOverrides.replaceMethod(
        "mapRange",
        arguments -> {
          throw new JobSandbox.LimitError("map did not return");
        });
    BatchLaunch.Builder launch = cluster.createLaunch(createHeader(1, 1), 0, 5);
    cluster.launchMaps(2, launch);
    mapper.jobOverrides.restoreMethod("mapRange");
    assertThat(mapper.limits).containsOnly(Limit.STRICT);
    assertThat(cluster.pollWorker(2).getIsolatedRuns(0).getFailed()).isTrue();
    return launch;
  }

  private void isolateRange(BatchLaunch.Builder launch) {
    cluster.sendMessage(
        "c0", "w2", Envelope.newBuilder().setBatchLaunch(launch.clone().setMaxPoisonCount(9)));
  }
}
