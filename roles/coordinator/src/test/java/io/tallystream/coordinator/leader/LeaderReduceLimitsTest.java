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
    reportSizes(ReduceSizes.newBuilder().setBatch(1).setEmittedBytes(10 * (32 << 10)));

    assertThat(planBlocks(20, 1_024)).isEqualTo(4_096);
  }

  /** Each worker has one partition, so its other tasks have no buffers. */
  @ParameterizedTest
  @CsvSource({"4096, 4096", "48, 20480"})
  void boundsTheTouchedBytesOfABatchByTheHeap(long bytesPerRecord, long expectedRecordCount) {
    reportSizes(
        ReduceSizes.newBuilder()
            .setBatch(1)
            .setTouchedBytes(10 * bytesPerRecord)
            .setMaxTaskCount(32));

    assertThat(planBlocks(20, 1_024)).isEqualTo(expectedRecordCount);
  }

  @Test
  void countsTheTouchedBytesOfOnlyConcurrentTasksAmongManyPartitions() {
    FakeCluster largeCluster = new FakeCluster(3, 1, 300, Map.of());
    largeCluster.publishBatches(1);
    ReduceSizes sizes =
        ReduceSizes.newBuilder().setBatch(1).setTouchedBytes(10 * 400).setMaxTaskCount(4).build();
    for (FakeWorker worker : largeCluster.workers) {
      worker.reportChange =
          report -> {
            for (int index = 0; index < report.getAttemptsCount(); index++) {
              report.setAttempts(
                  index, report.getAttempts(index).toBuilder().setReduceSizes(sizes));
            }
          };
    }
    for (int count = 0; count < 40; count++) {
      largeCluster.writeBlock(1_000);
    }

    largeCluster.waitUntil("a plan", () -> largeCluster.getMetadata().hasPlan(2));

    assertThat(largeCluster.getMetadata().getPlan(2).getManifest().getRecordCount())
        .isEqualTo(11_000);
  }

  @ParameterizedTest
  @CsvSource({"true, 4096", "false, 20480"})
  void awaitsTheMeasurementOfEmittedRows(boolean emitsRows, long expectedRecordCount) {
    reportSizes(ReduceSizes.newBuilder().setEmitsRows(emitsRows));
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
    reportSizes(ReduceSizes.newBuilder().setBatch(2).setEmittedBytes(10 * (4 << 10)));
    cluster.setStalled(true);

    planBlocks(20, 1_024);
    cluster.simulator.runFor(3_000);

    assertThat(cluster.getMetadata().getPlans().countRecords(2, Long.MAX_VALUE)).isEqualTo(4_096);
  }

  @Test
  void plansInputForUnmeasuredPartitionsOnTinyHeaps() {
    reportSizes(ReduceSizes.newBuilder());
    for (FakeWorker worker : cluster.workers) {
      worker.reportChange = worker.reportChange.andThen(report -> report.setMaxHeapBytes(2_000));
    }

    assertThat(planBlocks(1, 10)).isEqualTo(10);
  }

  @Test
  void startsABacklogWithBatchesThatOneReducerCanReject() {
    reportSizes(ReduceSizes.newBuilder().setBatch(1));

    assertThat(planBlocks(40, 1 << 16)).isEqualTo(1 << 19);
  }

  @Test
  void plansFourTimesTheRecordsOfALargeMeasuredBatch() {
    planBlocks(5, 1 << 16);
    cluster.waitUntilPublished();
    reportSizes(ReduceSizes.newBuilder().setBatch(2));

    assertThat(planBlocks(40, 1 << 16)).isEqualTo(20 << 16);
  }

  @Test
  void plansNoInputWhileAPartitionAtItsLimitIsLoaded() {
    reportSizes(ReduceSizes.newBuilder(), 615 << 20);
    cluster.waitForAlarm("partition_too_large");
    changeProgress(
        progress -> progress.setReduceSizes(ReduceSizes.getDefaultInstance()).setLoading(true));

    cluster.writeBlock(10);
    cluster.simulator.runFor(3_000);

    assertThat(cluster.getMetadata().getPlans().countRecords(1, Long.MAX_VALUE)).isZero();
  }

  @Test
  void plansOnlyTheRecordsThatAGrowingPartitionCanHold() {
    reportSizes(ReduceSizes.newBuilder().setBatch(1).setStateGrowthBytes(10 << 10), 605 << 20);
    cluster.setStalled(true);

    planBlocks(40, 1_000);
    cluster.simulator.runFor(3_000);

    assertThat(cluster.getMetadata().getPlans().countRecords(1, Long.MAX_VALUE)).isEqualTo(10_000);
  }

  @Test
  void defersInputWithAnAlarmUntilTheHeapHoldsThePartition() {
    reportSizes(ReduceSizes.newBuilder(), 615 << 20);
    cluster.writeBlock(10);

    assertThat(cluster.waitForAlarm("partition_too_large").cause())
        .contains("takes 615 MiB", "allows 614 MiB");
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

  @Test
  void countsTheIndexReserveTowardsThePartitionLimit() {
    reportSizes(ReduceSizes.newBuilder().setIndexReserveBytes(40 << 20), 575 << 20);
    cluster.writeBlock(10);

    assertThat(cluster.waitForAlarm("partition_too_large").cause()).contains("takes 615 MiB");
    cluster.simulator.runFor(3_000);
    assertThat(cluster.getMetadata().getPlans().countRecords(1, Long.MAX_VALUE)).isZero();
  }

  @Test
  void plansEvictionBatchesWhileAPartitionAtItsLimitDefersInput() {
    reportSizes(ReduceSizes.newBuilder(), 615 << 20);
    cluster.writeBlock(10);
    cluster.waitForAlarm("partition_too_large");
    cluster.simulator.runFor(10_000);
    long previousBatch = cluster.getMetadata().getPlannedBatch();

    cluster.simulator.runFor(10_000);

    assertThat(cluster.getMetadata().getPlannedBatch() - previousBatch).isBetween(3L, 5L);
    assertThat(cluster.getMetadata().getPlans().countRecords(1, Long.MAX_VALUE)).isZero();
  }

  @Test
  void plansInputForALargePartitionOfAJobWithWindows() {
    reportSizes(ReduceSizes.newBuilder(), 700 << 20);
    for (FakeWorker worker : cluster.workers) {
      worker.reportChange = worker.reportChange.andThen(report -> report.setMaxWindowsPerRow(1));
    }

    assertThat(planBlocks(1, 10)).isEqualTo(10);
  }

  private void reportSizes(ReduceSizes.Builder sizes) {
    changeProgress(progress -> progress.setReduceSizes(sizes));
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
