package io.tallystream.coordinator.leader.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.TimeOptions;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.AllocatedRange;
import io.tallystream.protocol.proto.BatchAllocation;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.TimeZoneRules;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;

class BatchTimeRulesTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;
  private static final long DAY_MILLIS = 86_400_000;
  private static final long FUTURE_MILLIS = NOW_MILLIS + 400 * DAY_MILLIS;

  /** The last header of a cluster whose plan time release 0.1 froze in the future. */
  private static final BatchHeader FROZEN =
      BatchHeader.newBuilder()
          .setBatch(7)
          .setCutTimeMillis(FUTURE_MILLIS)
          .setWatermarkMillis(FUTURE_MILLIS)
          .build();

  private long latestEventTimeMillis = NOW_MILLIS;

  @Test
  void longOutageAgesRecordsOnlyOnceNewerRecordsConfirmIt() {
    LongSupplier arrivalMillis =
        () ->
            createAllocation(
                    createHeader(), FUTURE_MILLIS, FUTURE_MILLIS, NOW_MILLIS + 1_000, false)
                .getTimes()
                .getEarliestArrivalMillis();
    assertThat(arrivalMillis.getAsLong()).isEqualTo(NOW_MILLIS + 2_000);

    latestEventTimeMillis = FUTURE_MILLIS;

    assertThat(arrivalMillis.getAsLong()).isEqualTo(FUTURE_MILLIS - DAY_MILLIS);
  }

  @Test
  void planTimeInTheFutureAgesNoRecord() {
    BatchAllocation.Builder allocation =
        createAllocation(FROZEN, FUTURE_MILLIS, NOW_MILLIS, FUTURE_MILLIS, false);

    assertThat(allocation.getCutTimeMillis()).isEqualTo(FUTURE_MILLIS);
    assertThat(allocation.getTimes().getEarliestArrivalMillis()).isEqualTo(NOW_MILLIS);
  }

  @Test
  void acceptingResetsPlanTimeAndTheWatermarkButReopensNoStartedWindow() {
    BatchAllocation.Builder allocation =
        createAllocation(FROZEN, FUTURE_MILLIS, NOW_MILLIS, FUTURE_MILLIS, true);

    assertThat(allocation.getCutTimeMillis()).isEqualTo(NOW_MILLIS);
    assertThat(allocation.getWatermarkMillis()).isEqualTo(NOW_MILLIS);
    assertThat(allocation.getTimes().getReopenedFromMillis()).isEqualTo(NOW_MILLIS);
    assertThat(allocation.getTimes().getAcceptBatch()).isEqualTo(8);
  }

  @Test
  void pairsEachLoweredWatermarkWithItsOwnPlanTime() {
    BatchTimes times = lowerWatermark(BatchTimes.getDefaultInstance(), 9000, 100);
    times = lowerWatermark(times, 530, 500);
    assertThat(formatLoweredWatermarks(times)).containsExactly("100 9000", "500 530");

    times = lowerWatermark(times, 600, 50);
    assertThat(formatLoweredWatermarks(times)).containsExactly("50 9000", "50 600");
  }

  @Test
  void keepsTheWindowsClosedThatFeatureLevel4HasClosed() {
    BatchTimes times = BatchTimes.newBuilder().setReopenedFromMillis(100).build();

    assertThat(formatLoweredWatermarks(lowerWatermark(times, 530, 500)))
        .containsExactly("100 " + Long.MAX_VALUE, "500 530");
  }

  @Test
  void mergesTheOldestOfManyLoweredWatermarks() {
    BatchTimes times = BatchTimes.getDefaultInstance();
    for (int index = 0; index < 10; index++) {
      times = lowerWatermark(times, 9000 - index, index);
    }

    assertThat(formatLoweredWatermarks(times)).hasSize(8).startsWith("2 9000", "3 8997");
  }

  private static BatchTimes lowerWatermark(
      BatchTimes logged, long watermarkMillis, long planTimeMillis) {
    BatchTimes.Builder times = logged.toBuilder().setReopenedFromMillis(planTimeMillis);
    BatchTimeRules.recordLoweredWatermark(
        BatchHeader.newBuilder().setWatermarkMillis(watermarkMillis).setTimes(logged).build(),
        planTimeMillis,
        times);
    return times.build();
  }

  private static List<String> formatLoweredWatermarks(BatchTimes times) {
    return times.getLoweredWatermarksList().stream()
        .map(entry -> entry.getReopenedFromMillis() + " " + entry.getPreviousWatermarkMillis())
        .toList();
  }

  @Test
  void resendTimeFollowsTheEarlierOfTheCoordinatorsAndTheWorkers() {
    OptionalLong waitMillis = OptionalLong.of(500);

    assertThat(
            BatchTimeRules.computeResendTimeMillis(
                FROZEN, FUTURE_MILLIS, waitMillis, OptionalLong.of(NOW_MILLIS)))
        .isEqualTo(NOW_MILLIS - 500);
    assertThat(
            BatchTimeRules.computeResendTimeMillis(
                FROZEN, NOW_MILLIS, waitMillis, OptionalLong.of(FUTURE_MILLIS)))
        .isEqualTo(NOW_MILLIS);
  }

  @Test
  void resendTimeDoesNotAdvanceWhileThePlanningDelayIsUnknown() {
    BatchHeader previous =
        BatchHeader.newBuilder().setTimes(BatchTimes.newBuilder().setResendTimeMillis(7)).build();
    OptionalLong workerMillis = OptionalLong.of(NOW_MILLIS);

    assertThat(
            BatchTimeRules.computeResendTimeMillis(
                previous, NOW_MILLIS, OptionalLong.empty(), workerMillis))
        .isEqualTo(7);
    assertThat(
            BatchTimeRules.computeResendTimeMillis(
                BatchHeader.getDefaultInstance(), NOW_MILLIS, OptionalLong.empty(), workerMillis))
        .isZero();
  }

  @Test
  void disputesOnlyEventTimesThatOneOfTwoClocksMakesValid() {
    PlanClock.Reading clock =
        new PlanClock.Reading(
            NOW_MILLIS, OptionalLong.empty(), NOW_MILLIS, FUTURE_MILLIS, 0, List.of());
    BatchTimes times =
        BatchTimes.newBuilder()
            .setLatestArrivalMillis(FUTURE_MILLIS)
            .setMaxEventTimeMillis(FUTURE_MILLIS + DAY_MILLIS)
            .build();
    LongPredicate isDisputed =
        timeMillis -> {
          RunList runs = new RunList();
          runs.addRun(1, 1, 0, 1, timeMillis);
          return BatchTimeRules.hasDisputedEventTime(
              List.of(AllocatedRange.newBuilder().addBlockRuns(runs.encodeRuns()).build()),
              times,
              clock);
        };

    assertThat(isDisputed)
        .accepts(NOW_MILLIS + DAY_MILLIS + 1, FUTURE_MILLIS)
        .rejects(NOW_MILLIS + DAY_MILLIS, FUTURE_MILLIS + 2 * DAY_MILLIS);
  }

  @Test
  void heldJumpRejectsNothingByEitherTime() {
    BatchTimes times =
        createAllocation(createHeader(), NOW_MILLIS, FUTURE_MILLIS, NOW_MILLIS + 1, false)
            .getTimes();

    assertThat(times.getEarliestArrivalMillis()).isEqualTo(NOW_MILLIS);
    assertThat(times.getMaxEventTimeMillis()).isEqualTo(FUTURE_MILLIS + DAY_MILLIS);
  }

  @Test
  void outageAgesNoRecordUntilTheClusterHasRunForAsLongAgain() {
    long outageMillis = DAY_MILLIS / 2;
    for (long runningMillis : List.of(0L, outageMillis / 2, outageMillis)) {
      long timeMillis = NOW_MILLIS + outageMillis + runningMillis;
      BatchTimes times =
          createAllocation(
                  createHeader(), timeMillis, timeMillis, NOW_MILLIS + runningMillis, false)
              .getTimes();

      assertThat(timeMillis - times.getEarliestArrivalMillis())
          .isEqualTo(outageMillis - runningMillis);
    }
  }

  @Test
  void zoneRulesChangeOnlyWithTheJobVersionAndNeverToAnOlderDatabase() {
    assertThat(selectRules("1990a", "Europe/Berlin", 0).getDatabaseVersion()).isEqualTo("1990a");
    assertThat(selectRules("1990a", "Europe/Berlin", 1).getAnnualRulesCount()).isEqualTo(2);
    assertThat(selectRules("2999a", "Europe/Berlin", 1).getDatabaseVersion()).isEqualTo("2999a");
    assertThat(selectRules("2999a", "Asia/Tokyo", 1).getZoneId()).isEqualTo("Asia/Tokyo");
  }

  private static TimeZoneRules selectRules(
      String loggedVersion, String zoneId, long versionNumber) {
    TimeZoneRules.Builder logged =
        TimeZoneRules.newBuilder().setZoneId("Europe/Berlin").setDatabaseVersion(loggedVersion);
    return BatchTimeRules.selectZoneRules(
            BatchHeader.newBuilder().setTimes(BatchTimes.newBuilder().setZoneRules(logged)).build(),
            versionNumber,
            new JobParameters(Map.of("time_zone", zoneId)),
            TimeOptions.DEFAULTS)
        .orElseThrow();
  }

  private static BatchHeader createHeader() {
    return BatchHeader.newBuilder().setBatch(1).setCutTimeMillis(NOW_MILLIS).build();
  }

  private BatchAllocation.Builder createAllocation(
      BatchHeader previous,
      long planTimeMillis,
      long clockMillis,
      long expiryTimeMillis,
      boolean acceptClocks) {
    PlanClock.Reading clock =
        new PlanClock.Reading(
            planTimeMillis, OptionalLong.of(clockMillis), clockMillis, clockMillis, 0, List.of());
    return BatchTimeRules.createAllocation(
        previous,
        clock,
        expiryTimeMillis,
        OptionalLong.of(0),
        latestEventTimeMillis,
        TimeOptions.DEFAULTS,
        acceptClocks);
  }
}
