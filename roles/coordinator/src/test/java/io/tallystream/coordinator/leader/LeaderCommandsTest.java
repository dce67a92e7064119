package io.tallystream.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.job.TimeOptions;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.LookupChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When the leader plans a control command, and with which time options. */
class LeaderCommandsTest {
  private static final ControlCommand UPGRADE =
      JobCommands.createUpgrade(
          "upgrade",
          JobUpgrade.newBuilder()
              .setVersion(
                  JobVersion.newBuilder()
                      .setNumber(1)
                      .addParameters(
                          JobVersion.Parameter.newBuilder()
                              .setName("min_event_time")
                              .setValue("1970-01-02"))
                      .addParameters(
                          JobVersion.Parameter.newBuilder()
                              .setName("time_zone")
                              .setValue("Asia/Tokyo")))
              .build());
  private static final ControlCommand CLOSE =
      JobCommands.createUpgrade(
          "close",
          JobUpgrade.newBuilder()
              .setVersion(JobVersion.newBuilder().setNumber(1))
              .setClosesPeriod(true)
              .build());
  private static final ControlCommand FIRST_CHUNK =
      JobCommands.createLookupChunk(
          LookupChunk.newBuilder().setTableName("rates").setLoadId("load").build());

  private final FakeCluster cluster =
      new FakeCluster(3, 1, 3, Map.of(CoordinatorSettings.MAX_UNPUBLISHED_BATCHES, 2));

  @BeforeEach
  void publishFirstBatch() {
    cluster.publishBatches(1);
  }

  @Test
  void dropsCommandAfterItsTimeoutWhilePlanTimeStandsStill() {
    cluster.setStalled(true);
    cluster.planBatch(10);
    cluster.planBatch(10);
    cluster.shiftCoordinatorClock(-3_600_000);
    long deadlineMillis = cluster.getMetadata().getLastHeader().getCutTimeMillis() + 5_000;
    List<OptionalLong> results =
        submitCommands(UPGRADE.toBuilder().setDeadlineMillis(deadlineMillis).build());

    cluster.simulator.runFor(6_000);
    cluster.setStalled(false);
    cluster.publishBatches(2);

    assertThat(results).containsExactly(OptionalLong.empty());
    assertThat(cluster.getMetadata().getJobRegistry().getVersion().getNumber()).isZero();
  }

  @Test
  void dropsCommandThatAwaitsABatchPastItsDeadline() {
    cluster.setStalled(true);
    cluster.planBatch(10);
    cluster.planBatch(10);
    long deadlineMillis = cluster.getMetadata().getLastHeader().getCutTimeMillis() + 5_000;
    List<OptionalLong> results =
        submitCommands(UPGRADE.toBuilder().setDeadlineMillis(deadlineMillis).build());
    cluster.simulator.runFor(3_000);
    List<String> pendingTypes =
        cluster.callCoordinator(role -> role.getJobs().listPendingCommands());
    assertThat(pendingTypes).containsExactly(JobCommands.UPGRADE);

    cluster.simulator.runFor(3_000);
    cluster.setStalled(false);
    cluster.publishBatches(2);
    assertThat(results).containsExactly(OptionalLong.empty());
    assertThat(cluster.getMetadata().getJobRegistry().getVersion().getNumber()).isZero();
  }

  @Test
  void ignoresTimeOptionsOfRefusedUpgrade() {
    List<OptionalLong> results = submitCommands(FIRST_CHUNK, UPGRADE);
    cluster.publishBatches(1);
    assertThat(results)
        .containsExactly(OptionalLong.of(2), OptionalLong.of(JobCommands.REFUSED_BATCH));
    BatchTimes times = cluster.getMetadata().getHeader(2).getTimes();
    assertThat(times.hasZoneRules()).isFalse();
    assertThat(times.getMinEventTimeMillis()).isEqualTo(TimeOptions.DEFAULTS.minEventTimeMillis());
  }

  @Test
  void rerunsFailedBatchWithTimeOptionsOfUpgrade() {
    assertThat(upgradeAfterJobError(2)).hasValue(2);
    cluster.planBatch(10);
    for (long batch = 2; batch <= 3; batch++) {
      BatchTimes times = cluster.getMetadata().getHeader(batch).getTimes();
      assertThat(times.getZoneRules().getZoneId()).isEqualTo("Asia/Tokyo");
      assertThat(times.getMinEventTimeMillis()).isEqualTo(86_400_000);
      assertThat(times.getMaxEventTimeMillis())
          .isEqualTo(times.getLatestArrivalMillis() + 86_400_000);
    }
  }

  @Test
  void keepsPlannedBatchIfJobErrorIsAboutPublishedOne() {
    assertThat(upgradeAfterJobError(1)).hasValue(3);
    assertThat(cluster.getMetadata().getHeader(2).hasJobVersion()).isFalse();
  }

  @Test
  void plansCloseOnlyOnceEarlierBatchesAreCertainToBePublished() {
    cluster.setStalled(true);
    cluster.planBatch(10);
    List<OptionalLong> results = submitCommands(CLOSE);
    cluster.writeBlock(10);
    cluster.simulator.runFor(5_000);
    assertThat(cluster.getMetadata().getPlannedBatch()).isEqualTo(2);

    cluster.setStalled(false);
    cluster.simulator.runFor(5_000);
    assertThat(results).containsExactly(OptionalLong.of(3));
  }

  @Test
  void upgradeRepairsFailedBatchWhileACloseIsRetried() {
    cluster.setStalled(true);
    cluster.planBatch(10);
    for (int retry = 0; retry < 100; retry++) {
      submitCommands(CLOSE);
    }
    cluster.getWorker(0).reportChange =
        report -> report.setJobError("a timeout").addJobErrorBatches(2);
    cluster.waitForAlarm("job_error");
    cluster.simulator.runFor(2_000);

    List<OptionalLong> results = submitCommands(UPGRADE);
    cluster.simulator.runFor(2_000);
    assertThat(results).containsExactly(OptionalLong.of(2));
  }

  @Test
  void abortsLoadWhoseCommandHasStopped() {
    submitCommands(FIRST_CHUNK);
    cluster.simulator.runFor(590_000);
    assertThat(cluster.getMetadata().getJobRegistry().listIncompleteLoads()).hasSize(1);
    cluster.simulator.runFor(20_000);
    assertThat(cluster.getMetadata().getLastHeader().getCommandsList())
        .containsExactly(JobCommands.createLoadAbort("rates", "load", 0));
  }

  @Test
  void plansNoRecordWhileTimeOptionIsInvalid() {
    JobVersion.Builder version =
        JobVersion.newBuilder()
            .setNumber(1)
            .addParameters(
                JobVersion.Parameter.newBuilder().setName("max_future_time").setValue("600"));
    submitCommands(
        JobCommands.createUpgrade("invalid", JobUpgrade.newBuilder().setVersion(version).build()));
    cluster.writeBlock(10);
    cluster.simulator.runFor(5_000);
    assertThat(cluster.listAlarmCodes()).containsExactly("time_option_invalid");
    assertThat(cluster.getMetadata().getLastHeader().getRangeCount()).isZero();

    submitCommands(
        JobCommands.createUpgrade(
            "valid",
            JobUpgrade.newBuilder().setVersion(version.setNumber(2).clearParameters()).build()));
    cluster.simulator.runFor(5_000);
    assertThat(cluster.getMetadata().getPlan(3).getManifest().getRecordCount()).isEqualTo(10);
  }

  /** Stalls batch 2, reports an error in {@code failedBatch}, and returns the upgrade's batch. */
  private OptionalLong upgradeAfterJobError(long failedBatch) {
    cluster.setStalled(true);
    cluster.planBatch(10);
    cluster.getWorker(0).reportChange =
        report -> report.setJobError("a timeout").addJobErrorBatches(failedBatch);
    cluster.waitForAlarm("job_error");
    return cluster.requestResult(
        (coordinator, onResult) -> coordinator.getJobs().submitCommand(UPGRADE, onResult));
  }

  /** Returns the list to which the results are added. */
  private List<OptionalLong> submitCommands(ControlCommand... commands) {
    return cluster.callCoordinator(
        coordinator -> {
          List<OptionalLong> results = new ArrayList<>();
          List.of(commands)
              .forEach(command -> coordinator.getJobs().submitCommand(command, results::add));
          return results;
        });
  }
}
