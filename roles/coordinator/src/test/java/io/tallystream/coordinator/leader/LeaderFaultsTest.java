package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.status.ClusterStatus.WorkerStatus;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LinkWait;
import io.tallystream.protocol.proto.MapExpansion;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.ShardPrimary;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.simulation.runtime.SimulatedHost;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leader's handlers and commands, when a node fails or is slow. */
class LeaderFaultsTest {
  private final FakeCluster cluster =
      new FakeCluster(4, 2, 4, Map.of(CoordinatorSettings.CHECKPOINT_INTERVAL, 2_000));

  @BeforeEach
  void releaseFirstBatches() {
    cluster.publishBatches(3);
    cluster.waitUntil("a release", () -> cluster.getMetadata().getReleasedBatch() == 3);
    cluster.waitUntilFullyReplicated();
  }

  @Test
  void recoversAndRepairsAfterCrashThenMovesPartitionBack() {
    cluster.planBatch(10);
    cluster.getWorker(1).host.killProcess();
    cluster.publishBatches(2);
    assertThat(cluster.getMetric("partition_recoveries_total")).isEqualTo(1);
    assertThat(cluster.getStatus().workers())
        .extracting(WorkerStatus::live)
        .containsExactly(true, false, true, true);
    assertThat(cluster.getStatus().fullyReplicated()).isFalse();
    cluster.getWorker(1).host.restartProcess();
    cluster.waitUntil(
        "even load",
        () ->
            cluster.workers.stream().allMatch(worker -> worker.getPartitions().size() == 1)
                && cluster.getMetric("partition_moves_total") == 1);
    cluster.waitUntilFullyReplicated();
  }

  @Test
  void copiesBlocksAndCheckpointsThatWorkerLost() {
    cluster.setStalled(true);
    cluster.planBatch(10);
    cluster.getWorker(1).blocks.removeInterval(0, Long.MAX_VALUE);
    cluster.getWorker(1).checkpoints.clear();
    cluster.simulator.runFor(3_000);
    assertThat(cluster.workers)
        .filteredOn(worker -> worker.blocks.containsInterval(3, 4))
        .hasSize(3);
    for (int partition : List.of(0, 1, 2, 3)) {
      assertThat(cluster.workers)
          .filteredOn(
              worker ->
                  worker.checkpoints.stream()
                      .anyMatch(checkpoint -> checkpoint.getPartition() == partition))
          .hasSizeGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void raisesAlarmWhenDurableUnplannedBlockLosesEveryCopy() {
    cluster.ledger.hosts.forEach(SimulatedHost::killProcess);
    cluster.restartCoordinator();
    cluster.writeFrame(500, 10, cluster.workers.subList(0, 3));
    cluster.simulator.runFor(3_000);
    assertThat(cluster.getMetadata().getPlannedBatch()).isEqualTo(3);

    cluster.workers.forEach(worker -> worker.blocks.removeInterval(0, Long.MAX_VALUE));

    assertThat(cluster.waitForAlarm("input_lost").cause())
        .contains("10 from site_id=7, stream_id=1, sequence=500");
    cluster.getWorker(1).blocks.addInterval(3, 4);
    cluster.waitUntil("the alarm's end", () -> !cluster.listAlarmCodes().contains("input_lost"));
  }

  @Test
  void suspectsPausedWorkerAfterTimeoutOnly() {
    SimulatedHost host = cluster.getWorker(2).host;
    for (long pauseMillis : List.of(150L, 600L)) {
      host.setPaused(true);
      cluster.simulator.runFor(pauseMillis);
      host.setPaused(false);
      cluster.simulator.runFor(5_000);
      assertThat(cluster.getMetric("worker_suspicions_total")).isEqualTo(pauseMillis > 300 ? 1 : 0);
    }
    assertThat(cluster.workers).allMatch(worker -> worker.getPartitions().size() == 1);
  }

  @Test
  void speculatesBesideStalledAttempt() {
    cluster.simulator.runFor(5_000);
    cluster.getWorker(3).stalled = true;
    cluster.publishBatches(1);
    assertThat(cluster.getMetric("speculative_attempts_total")).isEqualTo(1);
    assertThat(cluster.getStatus().batches().get(3).speculativeAttemptCount()).isEqualTo(1);
  }

  @Test
  void adoptsAttemptsAfterRestartOfLeader() {
    cluster.restartCoordinator();
    cluster.publishBatches(1);
    assertThat(cluster.getMetric("attempts_adopted_total")).isEqualTo(4);
    assertThat(cluster.getMetric("partition_recoveries_total")).isZero();
  }

  @Test
  void movesShardOfCrashedLedgerNode() {
    cluster.ledger.hosts.get(0).killProcess();
    cluster.simulator.runFor(20);
    assertThat(cluster.getStatus().waitingFor()).contains("l0, which is unreachable");
    cluster.publishBatches(1);
    assertThat(cluster.getMetadata().getLedgerView().getPrimariesList())
        .contains(ShardPrimary.newBuilder().setViewNumber(1).setNode("l1").build());
    assertThat(cluster.waitForAlarm("ledger_copy_missing").cause()).contains("the loss of l1");
  }

  @Test
  void reseedsShardThatLostReleasedBatches() {
    cluster.ledger.statuses.get(1).setPublishedBatch(0).clearPublishedPlanHash();
    cluster.ledger.dropCommits(1, 0);
    cluster.publishBatches(1);
    assertThat(cluster.getMetric("ledger_reseed_requests_total")).isEqualTo(1);
    assertThat(
            cluster.workers.stream()
                .flatMap(
                    worker ->
                        worker
                            .listReceived(Envelope::hasWorkerPoll, Envelope::getWorkerPoll)
                            .stream())
                .flatMap(poll -> poll.getAssignment().getAttemptsList().stream())
                .filter(AttemptSpec::getBootstrap)
                .map(AttemptSpec::getPartition))
        .containsOnly(1, 3);
  }

  @Test
  void withholdsAndRecomputesBatchWhoseTotalsLackRecord() {
    cluster.ledger.lostRecordCount = 1;
    cluster.planBatch(10);
    assertThat(cluster.waitForAlarm("control_totals").cause())
        .contains("account for 9 of 10 records");
    cluster.simulator.runFor(12_000);
    assertThat(cluster.getMetadata().getIntentBatch()).isEqualTo(3);
    assertThat(cluster.getMetric("ledger_discard_requests_total")).isEqualTo(4);
    assertThat(cluster.callCoordinator(role -> role.getJobs().findJobStall()).orElseThrow())
        .startsWith("batch 4 has been stalled for 12 s");
    cluster.ledger.lostRecordCount = 0;
    cluster.waitUntilPublished();
  }

  @Test
  void showsAlarmOfShardWhileItIsReported() {
    cluster
        .ledger
        .statuses
        .get(0)
        .addAlarms(
            new AlarmType("disk_low", "Add space.").createAlarm("l0", "The disk is nearly full."));
    assertThat(cluster.waitForAlarm("disk_low").subject()).isEqualTo("l0");
    cluster.ledger.statuses.get(0).clearAlarms();
    cluster.simulator.runFor(500);
    assertThat(cluster.listAlarmCodes()).isEmpty();
  }

  @Test
  void avoidsWorkerWithSlowDiskUntilItPassesLoadTest() {
    FakeWorker slow = cluster.getWorker(2);
    slow.reportChange =
        report -> report.setHealth(report.getHealth().toBuilder().setDiskWaitMillis(5_000));
    assertThat(cluster.waitForAlarm("slow_disk").subject()).isEqualTo("w2");
    assertThat(slow.getPartitions()).isEmpty();
    assertThat(cluster.getWorker(0).lastPoll.getHealth().getDegradedWorkersList())
        .containsExactly("w2");
    slow.reportChange = report -> {};
    cluster.waitUntil(
        "a load test", () -> slow.lastPoll.getHealth().getLoadTest().getDiskBytes() > 0);
    cluster.waitUntil("its return", () -> slow.getPartitions().size() == 1);
    assertThat(cluster.listAlarmCodes()).isEmpty();
  }

  @Test
  void evacuatesWorkerWithSlowLinks() {
    cluster.getWorker(2).reportChange = LeaderFaultsTest::addSlowLinks;
    assertThat(cluster.waitForAlarm("slow_link").cause())
        .startsWith("The link between w2 and w0, w1 is slow");
    assertThat(cluster.getMetric("attempts_evacuated_total")).isEqualTo(1);
    assertThat(cluster.getWorker(2).getPartitions()).isEmpty();
  }

  @Test
  void crashDuringLoadTestRaisesNoSlowLinkAlarm() {
    FakeWorker worker = cluster.getWorker(2);
    worker.reportChange = LeaderFaultsTest::addSlowLinks;
    cluster.waitUntil("its degradation", () -> worker.lastPoll.getHealth().hasDegradation());
    worker.reportChange = report -> {};
    cluster.waitUntil("a load test", () -> worker.lastPoll.getHealth().hasLoadTest());

    worker.host.killProcess();
    cluster.simulator.runFor(15_000);

    assertThat(cluster.listAlarmCodes()).doesNotContain("slow_link");
    worker.host.restartProcess();
    cluster.waitUntilFullyReplicated();
  }

  @Test
  void lowersShareOfBusyMachineAndMovesItsSites() {
    for (FakeWorker worker : cluster.workers) {
      int percent = worker.name.equals("w0") ? 100 : 30;
      worker.reportChange =
          report ->
              report
                  .setTotalCpuTicks(100 * cluster.simulator.getNowMillis())
                  .setBusyCpuTicks(percent * cluster.simulator.getNowMillis())
                  .setReceivedRecordCount(500 * cluster.simulator.getNowMillis());
    }
    FakeWorker busy = cluster.getWorker(0);
    cluster.waitUntil("a lower share", () -> busy.lastPoll.getLoadSharePercent() > 0);
    assertThat(busy.lastPoll.getLoadSharePercent()).isBetween(60, 80);
    cluster.waitUntil("a transfer", () -> busy.lastPoll.hasSiteTransfer());
    assertThat(busy.lastPoll.getSiteTransfer().getReceiver()).isIn("w1:3", "w2:3", "w3:3");
  }

  @Test
  void recoversLostPartitionThatFitsNoHeap() {
    cluster.workers.forEach(
        worker -> worker.reportChange = report -> setStateBytes(report, 400 << 20));
    assertThat(cluster.waitForAlarm("state_memory_low").cause()).contains("takes 1600 MiB");
    cluster.getWorker(3).host.killProcess();
    assertThat(cluster.waitForAlarm("state_memory_full").cause())
        .contains("takes 800 MiB", "spilled to disk");
    cluster.planBatch(10);
    cluster.waitUntilPublished();
  }

  @Test
  void scalesRangesToTheSmallestHeap() {
    FakeCluster cluster = new FakeCluster(3, 1, 3, Map.of());
    reportState(cluster, 0);
    cluster.getWorker(0).reportChange = report -> report.setMaxHeapBytes(256 << 20);
    cluster.publishBatches(2);

    for (int count = 0; count < 6; count++) {
      cluster.writeBlock(1 << 15);
    }
    cluster.waitUntil("a plan", () -> cluster.getMetadata().getPlannedBatch() > 2);

    assertThat(cluster.getMetadata().getLastHeader().getRangeCount()).isEqualTo(3);
  }

  @Test
  void countsEachSlidingWindowOfAnUnpublishedRecordAsAKey() {
    // The limit is 768 MiB, and a block adds 120,000 keys of 100 bytes.
    assertThat(countUnpublishedBlocks(300 << 20, 120, 1_000)).isEqualTo(68);
  }

  @Test
  void countsLongUnpublishedRecordsByTheirBytes() {
    // The limit is 768 MiB, and a block of 1 MiB adds 3 MiB to each of 3 windows.
    assertThat(countUnpublishedBlocks(300 << 20, 3, 1 << 20)).isEqualTo(86);
  }

  @Test
  void limitsUnpublishedBlockBytes() {
    assertThat(countUnpublishedBlocks(0, 0, 8 << 20)).isEqualTo(16);
  }

  @ParameterizedTest
  @CsvSource({"620, 60, 4000", "3000, 1000, 4000", "3000, 1, 60000", "3000, 0, 60000"})
  void plansTheWholeBacklogBeyondTheStateLimit(
      long partitionMebibytes, int windowsPerRow, int blockRecordCount) {
    FakeCluster cluster = new FakeCluster(3, 1, 3, Map.of());
    cluster.publishBatches(1);
    reportState(cluster, partitionMebibytes << 20);
    extendReports(cluster, report -> report.setMaxWindowsPerRow(windowsPerRow));
    cluster.waitForAlarm("state_memory_full");

    for (int count = 0; count < 200; count++) {
      cluster.writeBlock(blockRecordCount);
    }
    cluster.simulator.runFor(120_000);

    assertThat(
            cluster
                .getMetadata()
                .getPlans()
                .getPlannedBlocks()
                .getBlocks(TestCluster.SEGMENT)
                .listIntervals())
        .containsExactly(new Interval(0, 201));
  }

  @Test
  void keepsTheOutputLimitOfARangeOfWideRecords() {
    FakeCluster cluster = new FakeCluster(3, 1, 3, Map.of());
    reportState(cluster, 0);
    extendReports(cluster, report -> report.setMapExpansion(MapExpansion.newBuilder().setBatch(1)));
    cluster.publishBatches(2);
    cluster.setStalled(true);
    cluster.blockBytes = 1 << 20;

    for (int count = 0; count < 32; count++) {
      cluster.writeBlock(100);
    }
    cluster.waitUntil("a plan", () -> cluster.getMetadata().hasPlan(3));

    assertThat(cluster.getMetadata().getPlan(3).getRangesList())
        .extracting(PlanRange::getRecordCount, PlanRange::getOutputLimitBytes)
        .containsExactly(tuple(800, 64L << 20));
  }

  private static void extendReports(FakeCluster cluster, Consumer<WorkerReport.Builder> change) {
    cluster.workers.forEach(worker -> worker.reportChange = worker.reportChange.andThen(change));
  }

  /**
   * Writes 100 blocks while no batch is published, and checks that all are published afterwards.
   */
  private static long countUnpublishedBlocks(
      long partitionBytes, int windowsPerRow, int blockBytes) {
    FakeCluster cluster =
        new FakeCluster(3, 1, 3, Map.of(CoordinatorSettings.MAX_BACKLOG_MILLIS, 60_000));
    cluster.publishBatches(1);
    reportState(cluster, partitionBytes);
    extendReports(cluster, report -> report.setMaxWindowsPerRow(windowsPerRow));
    cluster.simulator.runFor(3_000);
    Metadata metadata = cluster.getMetadata();
    long firstBatch = metadata.getPlannedBatch();
    cluster.setStalled(true);
    cluster.blockBytes = blockBytes;
    for (int count = 0; count < 100; count++) {
      cluster.writeBlock(1_000);
    }
    cluster.simulator.runFor(5_000);
    long blockCount =
        metadata.getPlans().countRecords(firstBatch, metadata.getPlannedBatch()) / 1_000;
    cluster.setStalled(false);
    cluster.waitUntil(
        "the plans of all blocks",
        () ->
            metadata
                .getPlans()
                .getPlannedBlocks()
                .getBlocks(TestCluster.SEGMENT)
                .containsInterval(0, 101));
    cluster.waitUntilPublished();
    return blockCount;
  }

  private static void reportState(FakeCluster cluster, long partitionBytes) {
    for (FakeWorker worker : cluster.workers) {
      worker.reportChange =
          report -> {
            report.setMaxHeapBytes(1 << 30);
            for (int index = 0; index < report.getAttemptsCount(); index++) {
              report.setAttempts(
                  index, report.getAttempts(index).toBuilder().setStateBytes(partitionBytes));
            }
          };
    }
  }

  @Test
  void confirmsNoBatchToAWorkerWhoseCommitWasDiscarded() {
    FakeCluster discarding = new FakeCluster(4, 1, 4, Map.of());
    discarding.publishBatches(1);
    discarding.ledger.lostRecordCount = 1;
    discarding.planBatch(10);
    discarding.waitForAlarm("control_totals");
    FakeWorker worker = discarding.getWorker(3);
    assertThat(worker.getPartitions()).isNotEmpty();
    worker.dropsMessages = true;
    discarding.waitUntil("a discard", () -> discarding.ledger.statuses.get(0).getGeneration() > 0);
    discarding.ledger.lostRecordCount = 0;
    discarding.waitUntilPublished();

    worker.received.clear();
    worker.dropsMessages = false;
    discarding.waitUntil("the confirmation", () -> worker.lastPoll.getPublishedBatch() == 2);

    assertThat(
            worker.listReceived(Envelope::hasWorkerPoll, Envelope::getWorkerPoll).stream()
                .takeWhile(poll -> !poll.hasAssignment()))
        .isNotEmpty()
        .allMatch(poll -> poll.getPublishedBatch() < 2);
  }

  private static void setStateBytes(WorkerReport.Builder report, long byteCount) {
    for (int index = 0; index < report.getAttemptsCount(); index++) {
      report.setAttempts(index, report.getAttempts(index).toBuilder().setStateBytes(byteCount));
    }
  }

  private static void addSlowLinks(WorkerReport.Builder report) {
    report.setHealth(
        report.getHealth().toBuilder()
            .addLinks(LinkWait.newBuilder().setPeer("w0").setWaitMillis(5_000))
            .addLinks(LinkWait.newBuilder().setPeer("w1").setWaitMillis(5_000)));
  }
}
