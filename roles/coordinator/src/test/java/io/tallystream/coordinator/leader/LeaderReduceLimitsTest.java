package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.ReduceSizes;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The limits that follow from the reducers' sizes. Each worker has one partition and 1 GiB. */
class LeaderReduceLimitsTest {
  private final FakeCluster cluster = new FakeCluster(3, 1, 3, Map.of());

  @BeforeEach
  void publishBatchOfTenRecords() {
    cluster.publishBatches(1);
  }

  @Test
  void boundsTheEmittedBytesOfABatchByTheHeap() {
    reportSizes(ReduceSizes.newBuilder().setBatch(1).setEmittedBytes(10 * (32 << 10)), 0);

    assertThat(planBlocks(20, 1_024)).isEqualTo(4_096);
  }

  @ParameterizedTest
  @CsvSource({"true, 0, 4096", "false, 100, 4096", "false, 1, 20480"})
  void awaitsTheMeasurementOfEmittedRowsOrALargeState(
      boolean emitsRows, long stateMebibytes, long expectedRecordCount) {
    reportSizes(ReduceSizes.newBuilder().setEmitsRows(emitsRows), stateMebibytes << 20);
    cluster.setStalled(true);

    planBlocks(20, 1_024);
    cluster.simulator.runFor(3_000);

    assertThat(cluster.getMetadata().getPlans().countRecords(1, Long.MAX_VALUE))
        .isEqualTo(expectedRecordCount);
  }

  @Test
  void boundsTheEmittedBytesOfUnpublishedBatchesByTheLedgersHeap() {
    cluster.ledger.statuses.get(0).setMaxHeapBytes(96 << 20);
    cluster.publishBatches(1);
    reportSizes(ReduceSizes.newBuilder().setBatch(2).setEmittedBytes(10 * (4 << 10)), 0);
    cluster.setStalled(true);

    planBlocks(20, 1_024);
    cluster.simulator.runFor(3_000);

    assertThat(cluster.getMetadata().getPlans().countRecords(2, Long.MAX_VALUE)).isEqualTo(4_096);
  }

  @Test
  void plansNoInputWhileAPartitionAtItsLimitIsLoaded() {
    reportSizes(ReduceSizes.newBuilder(), 410 << 20);
    cluster.waitForAlarm("partition_too_large");
    changeProgress(
        progress -> progress.setReduceSizes(ReduceSizes.getDefaultInstance()).setLoading(true));

    cluster.writeBlock(10);
    cluster.simulator.runFor(3_000);

    assertThat(cluster.getMetadata().getPlans().countRecords(1, Long.MAX_VALUE)).isZero();
  }

  @Test
  void startsABacklogWithBatchesThatOneReducerCanReject() {
    reportSizes(ReduceSizes.newBuilder().setBatch(1), 0);

    assertThat(planBlocks(40, 1 << 16)).isEqualTo(1 << 19);
  }

  @Test
  void plansFourTimesTheRecordsOfALargeMeasuredBatch() {
    planBlocks(5, 1 << 16);
    cluster.waitUntilPublished();
    reportSizes(ReduceSizes.newBuilder().setBatch(2), 0);

    assertThat(planBlocks(40, 1 << 16)).isEqualTo(20 << 16);
  }

  @Test
  void plansOnlyTheRecordsThatAGrowingPartitionCanHold() {
    reportSizes(ReduceSizes.newBuilder().setBatch(1).setStateGrowthBytes(10 << 10), 400 << 20);
    cluster.setStalled(true);

    planBlocks(40, 1_000);
    cluster.simulator.runFor(3_000);

    assertThat(cluster.getMetadata().getPlans().countRecords(1, Long.MAX_VALUE)).isEqualTo(10_000);
  }

  @Test
  void defersInputWithAnAlarmUntilTheHeapHoldsThePartition() {
    reportSizes(ReduceSizes.newBuilder(), 410 << 20);
    cluster.writeBlock(10);

    assertThat(cluster.waitForAlarm("partition_too_large").cause())
        .contains("takes 410 MiB", "allows 409 MiB");
    cluster.simulator.runFor(10_000);
    assertThat(cluster.getMetadata().getPlans().countRecords(1, Long.MAX_VALUE)).isZero();

    for (FakeWorker worker : cluster.workers) {
      worker.reportChange = worker.reportChange.andThen(report -> report.setMaxHeapBytes(2L << 30));
    }
    cluster.waitUntil(
        "the plan of the deferred block",
        () -> cluster.getMetadata().getPlans().countRecords(1, Long.MAX_VALUE) == 10);
    cluster.waitUntil(
        "the end of the alarm", () -> !cluster.listAlarmCodes().contains("partition_too_large"));
  }

  private void reportSizes(ReduceSizes.Builder sizes, long stateBytes) {
    changeProgress(progress -> progress.setReduceSizes(sizes).setStateBytes(stateBytes));
  }

  private void changeProgress(UnaryOperator<AttemptProgress.Builder> change) {
    for (FakeWorker worker : cluster.workers) {
      worker.reportChange =
          report -> {
            for (int index = 0; index < report.getAttemptsCount(); index++) {
              report.setAttempts(index, change.apply(report.getAttempts(index).toBuilder()));
            }
          };
    }
  }

  /** Writes the blocks at once, and returns the record count of their first batch. */
  private long planBlocks(int blockCount, int blockRecordCount) {
    long batch = cluster.getMetadata().getPlannedBatch() + 1;
    for (int count = 0; count < blockCount; count++) {
      cluster.writeBlock(blockRecordCount);
    }
    cluster.waitUntil("a plan", () -> cluster.getMetadata().hasPlan(batch));
    return cluster.getMetadata().getPlan(batch).getManifest().getRecordCount();
  }
}
