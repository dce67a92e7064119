package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.entry;

import io.tallystream.coordinator.Coordinator;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.status.ClusterStatus.BatchTiming;
import io.tallystream.coordinator.status.TimeStatus;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.config.Setting;
import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.RecordLookup;
import io.tallystream.protocol.proto.RefusedSites;
import io.tallystream.protocol.proto.Routes;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The leader's handlers and commands, from a stored block to its release. */
class LeaderBatchesTest {
  private static final Map<Setting, Integer> FREQUENT_CHECKPOINTS =
      Map.of(CoordinatorSettings.CHECKPOINT_INTERVAL, 1_000);

  @Test
  void publishesBlockThenReleasesItAndItsOlderCheckpoints() {
    FakeCluster cluster = new FakeCluster(3, 1, 3, FREQUENT_CHECKPOINTS);
    assertThat(cluster.getStatus().waitingFor()).isEqualTo("Batch 1 is waiting for input.");
    cluster.publishBatches(3);
    cluster.simulator.runFor(5_000);
    assertThat(cluster.getMetadata().getReleasedBatch()).isEqualTo(3);
    assertThat(cluster.getStatus().batches())
        .extracting(BatchTiming::recordCount)
        .containsExactly(10L, 10L, 10L);
    for (FakeWorker worker : cluster.workers) {
      assertThat(worker.getPartitions()).hasSize(1);
      assertThat(worker.blocks.isEmpty()).isTrue();
      assertThat(worker.checkpoints)
          .extracting(CheckpointRef::getBatch)
          .containsExactly(3L, 3L, 3L);
    }
  }

  @Test
  void plansBlockOnlyOnceTwoDomainsHoldIt() {
    FakeCluster cluster = new FakeCluster(3, 1, 3, Map.of());
    cluster.writeFrame(0, 10, List.of(cluster.getWorker(0)));
    cluster.getWorker(1).reportChange =
        report -> report.setStorage(report.getStorage().toBuilder().clearBlocks());
    cluster.getWorker(2).reportChange = cluster.getWorker(1).reportChange;
    cluster.simulator.runFor(5_000);
    assertThat(cluster.getMetadata().getPlannedBatch()).isZero();
    assertThat(cluster.callCoordinator(Coordinator::findPendingRecords).orElseThrow().countBySite())
        .containsExactly(entry(7L, 10L));
    cluster.getWorker(1).reportChange = report -> {};
    cluster.waitUntil("publication", () -> cluster.ledger.getPublishedBatch() == 1);
  }

  @Test
  void splitsBacklogIntoBatchesAndRanges() {
    FakeCluster cluster =
        new FakeCluster(
            3,
            1,
            3,
            Map.of(
                CoordinatorSettings.MAX_BATCH_RECORDS,
                40,
                CoordinatorSettings.MAX_RANGE_RECORDS,
                20));
    IntStream.range(0, 6).forEach(index -> cluster.writeBlock(10));
    cluster.waitUntil("publication", () -> cluster.ledger.getPublishedBatch() == 2);
    assertThat(cluster.getMetadata().getPlan(1).getRangesList())
        .extracting(PlanRange::getRecordCount)
        .containsExactly(20, 20);
    assertThat(cluster.getMetadata().getPlan(2).getRangesList())
        .extracting(PlanRange::getRecordCount)
        .containsExactly(20);
  }

  @Test
  void sendsHeartbeatsWhileNothingIsPending() {
    FakeCluster cluster = new FakeCluster(3, 1, 3, Map.of());
    cluster.simulator.runFor(3_000);
    cluster.getWorker(0).received.clear();
    cluster.simulator.runFor(10_000);
    List<Boolean> heartbeats =
        cluster
            .getWorker(0)
            .listReceived(
                Envelope::hasWorkerPoll, envelope -> envelope.getWorkerPoll().getHeartbeat());
    assertThat(Collections.frequency(heartbeats, true))
        .isGreaterThan(3 * Collections.frequency(heartbeats, false));
  }

  @Test
  void routesLargeShuffleThroughRowsOfRelays() {
    FakeCluster cluster =
        new FakeCluster(4, 1, 4, Map.of(CoordinatorSettings.RELAY_WORKER_COUNT, 2));
    cluster.publishBatches(2);
    List<BatchLaunch> launches =
        cluster.getWorker(0).listReceived(Envelope::hasBatchLaunch, Envelope::getBatchLaunch);
    assertThat(launches)
        .extracting(launch -> launch.getRelay().getRelay())
        .containsExactly("w0", "w0");
    assertThat(launches).extracting(BatchLaunch::hasRoutes).containsExactly(true, false);
    assertThat(
            ByteStrings.parseMessage(
                    Routes.parser(), ByteStrings.toSlice(launches.get(0).getRoutes()))
                .getRowsList())
        .extracting(Routes.Row::getDestinationsCount)
        .containsExactly(2, 2);
  }

  @Test
  void forwardsLookupOfRejectedRecordsToReplica() {
    FakeCluster cluster = new FakeCluster(4, 1, 4, Map.of());
    cluster.publishBatches(1);
    cluster.getWorker(3).reportChange =
        report -> report.addRecordLookups(RecordLookup.newBuilder().setBatch(1));
    cluster.simulator.runFor(1_000);
    assertThat(cluster.getWorker(3).received).noneMatch(Envelope::hasRecordLookup);
    assertThat(
            cluster.workers.stream()
                .flatMap(
                    worker ->
                        worker
                            .listReceived(Envelope::hasRecordLookup, Envelope::getRecordLookup)
                            .stream()))
        .containsOnly(
            RecordLookup.newBuilder()
                .setBatch(1)
                .setRequester("w3")
                .setBlocks(TestCluster.createBlocks(0, 1))
                .build());
  }

  @Test
  void countsResendAsDuplicateAfterComparison() {
    FakeCluster cluster = new FakeCluster(3, 1, 3, Map.of());
    cluster.publishBatches(1);
    cluster.writeFrame(4, 10, cluster.workers);
    cluster.waitUntil(
        "the comparison result's batch", () -> cluster.ledger.getPublishedBatch() == 3);
    assertThat(cluster.getMetadata().getPlan(2).getManifest().getRecordCount()).isEqualTo(4);
    assertThat(cluster.getMetric("duplicate_records_total")).isEqualTo(6);
    assertThat(cluster.getMetric("unverified_duplicates_total")).isZero();
  }

  @Test
  void rejectsResendAsUnverifiedOnlyAfterEveryWorkerWasSearched() {
    FakeCluster cluster = new FakeCluster(4, 1, 3, FREQUENT_CHECKPOINTS);
    cluster.publishBatches(1);
    cluster.waitUntil(
        "deletion", () -> cluster.workers.stream().allMatch(worker -> worker.blocks.isEmpty()));
    cluster.getWorker(3).host.killProcess();
    cluster.writeFrame(0, 10, cluster.workers.subList(0, 3));
    cluster.simulator.runFor(20_000);
    assertThat(cluster.getStatus().waitingFor()).contains("the comparison of 10 resent records");
    cluster.getWorker(3).host.restartProcess();
    cluster.waitUntil(
        "the comparison result", () -> cluster.getMetric("unverified_duplicates_total") == 10);
    assertThat(cluster.getMetric("duplicate_records_total")).isZero();
  }

  @Test
  void plansRepeatedControlCommandOnce() {
    FakeCluster cluster = new FakeCluster(3, 1, 3, Map.of());
    ControlCommand command =
        ControlCommand.newBuilder().setId("a").setType(JobCommands.ACCEPT_CLOCKS).build();
    for (int attempt = 0; attempt < 2; attempt++) {
      OptionalLong batch =
          cluster.requestResult(
              (coordinator, onResult) -> coordinator.getJobs().submitCommand(command, onResult));
      assertThat(batch).hasValue(1);
    }
    assertThat(cluster.getMetadata().getHeader(1).getCommandsList()).containsExactly(command);
  }

  @Test
  void advancesWatermarkAndHoldsBackClockJump() {
    FakeCluster cluster = new FakeCluster(3, 1, 3, Map.of());
    cluster.publishBatches(6);
    TimeStatus before =
        cluster.callCoordinator(role -> role.getTime().findTimeStatus()).orElseThrow();
    assertThat(before.watermarkMillis())
        .isBetween(FakeCluster.EVENT_TIME_MILLIS, FakeCluster.EVENT_TIME_MILLIS + 5);
    cluster.coordinatorHost.shiftWallClock(86_400_000);
    cluster.publishBatches(2);
    assertThat(cluster.getMetadata().getLastHeader().getCutTimeMillis())
        .isLessThan(before.planTimeMillis() + 5_000);
    assertThat(cluster.listAlarmCodes()).isNotEmpty();
    cluster.coordinatorHost.shiftWallClock(-86_400_000);
    cluster.publishBatches(2);
    assertThat(cluster.listAlarmCodes()).isEmpty();
  }

  @Test
  void limitsInputWhileBatchesAreLateAndLiftsLimitAfterwards() {
    FakeCluster cluster =
        new FakeCluster(3, 1, 3, Map.of(CoordinatorSettings.MIN_ADMISSION_RATE, 10));
    cluster.publishBatches(3);
    assertThat(cluster.getWorker(0).lastPoll.getInputRateLimit()).isZero();
    cluster.setStalled(true);
    cluster.getWorker(0).reportChange = report -> report.setPendingMapCount(1);
    cluster.planBatch(10_000);
    assertThat(cluster.waitForAlarm("input_throttled").cause()).contains("input has been limited");
    assertThat(cluster.workers).allMatch(worker -> worker.lastPoll.getInputRateLimit() > 0);
    assertThat(cluster.getStatus().waitingFor())
        .startsWith("Batch 4 is waiting for 3 of 3 partitions; partition 0 awaits map output on w");
    cluster.setStalled(false);
    cluster.simulator.runFor(15_000);
    assertThat(cluster.getWorker(0).lastPoll.getInputRateLimit()).isZero();
    assertThat(cluster.listAlarmCodes()).doesNotContain("input_throttled");
  }

  @Test
  void keepsTheInputLimitWhileOneReduceTaskDelaysTheOldestBatch() {
    FakeCluster cluster =
        new FakeCluster(3, 1, 3, Map.of(CoordinatorSettings.MIN_ADMISSION_RATE, 10));
    cluster.publishBatches(3);
    FakeWorker slowWorker = cluster.getWorker(0);
    slowWorker.stalled = true;
    slowWorker.reportChange =
        report -> report.setAttempts(0, report.getAttempts(0).toBuilder().setAwaitingInput(false));
    cluster.planBatch(10_000);
    cluster.waitUntil("an input limit", () -> slowWorker.lastPoll.getInputRateLimit() > 0);

    for (int second = 0; second < 30; second++) {
      cluster.simulator.runFor(1_000);
      assertThat(slowWorker.lastPoll.getInputRateLimit()).as("second=%d", second).isPositive();
    }
  }

  @Test
  void raisesAlarmIfSendersWaitForALimitThatKeepsTheBacklogShort() {
    FakeCluster cluster = new FakeCluster(3, 1, 3, Map.of());
    cluster.publishBatches(3);
    cluster.setStalled(true);
    cluster.getWorker(0).reportChange =
        report -> report.setPendingMapCount(1).setInputLimited(true);
    cluster.planBatch(10);
    cluster.simulator.runFor(70_000);
    assertThat(cluster.listAlarmCodes()).doesNotContain("input_throttled");

    cluster.getWorker(0).reportChange =
        report ->
            report
                .setPendingMapCount(1)
                .setInputLimited(true)
                .setRefusesInput(true)
                .setInputThrottled(true);
    cluster.simulator.runFor(70_000);

    assertThat(cluster.listAlarmCodes()).contains("input_throttled");
  }

  /** A draining worker and one with a full log send such reports. */
  @Test
  void raisesNoThrottlingAlarmIfInputIsRefusedForAnotherReason() {
    FakeCluster cluster = new FakeCluster(3, 1, 3, Map.of());
    cluster.publishBatches(3);
    cluster.setStalled(true);
    cluster.getWorker(0).reportChange =
        report -> report.setPendingMapCount(1).setInputLimited(true).setRefusesInput(true);

    cluster.planBatch(10);
    cluster.simulator.runFor(70_000);

    assertThat(cluster.listAlarmCodes()).doesNotContain("input_throttled");
  }

  @Test
  void limitsInputDuringAJobAlarmThatStallsNoBatch() {
    FakeCluster cluster =
        new FakeCluster(3, 1, 3, Map.of(CoordinatorSettings.MIN_ADMISSION_RATE, 10));
    cluster.publishBatches(3);
    cluster.setStalled(true);
    cluster.getWorker(0).reportChange =
        report -> report.setPendingMapCount(1).setJobError("an error in a published batch");
    cluster.planBatch(10_000);

    cluster.waitForAlarm("input_throttled");

    assertThat(cluster.listAlarmCodes()).contains("job_error");
    assertThat(cluster.workers).allMatch(worker -> worker.lastPoll.getInputRateLimit() > 0);
  }

  @Test
  void passesSitesThatLedgerRefusesToWorkers() {
    FakeCluster cluster = new FakeCluster(3, 2, 4, Map.of());
    cluster
        .ledger
        .statuses
        .get(0)
        .setRefusedSites(RefusedSites.newBuilder().addSiteIds(9).addSiteIds(2));
    cluster
        .ledger
        .statuses
        .get(1)
        .setRefusedSites(RefusedSites.newBuilder().addSiteIds(9).addSiteIds(5));
    cluster.waitUntil(
        "the union", () -> cluster.getWorker(0).lastPoll.getRefusedSites().getSiteIdsCount() == 3);
    assertThat(cluster.getWorker(0).lastPoll.getRefusedSites().getSiteIdsList())
        .containsExactly(2L, 5L, 9L);
  }
}
