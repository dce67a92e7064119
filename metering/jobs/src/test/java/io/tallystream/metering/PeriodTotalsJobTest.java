package io.tallystream.metering;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tallystream.engine.testkit.JobTester;
import io.tallystream.engine.testkit.JobTester.BatchResult;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;
import java.util.List;
import java.util.Map;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.LongRange;
import org.junit.jupiter.api.Test;

class PeriodTotalsJobTest {
  private static final PeriodTotalsJob JOB = new PeriodTotalsJob();
  private static final Instant MIDNIGHT = Instant.parse("2027-02-01T00:00:00Z");
  private static final Instant IN_JANUARY = MIDNIGHT.minusMillis(1);
  private static final LocalDate JANUARY = LocalDate.of(2027, 1, 1);
  private static final LocalDate FEBRUARY = LocalDate.of(2027, 2, 1);

  @Test
  void splitsTotalsByEventTimeAndRatingGroup() {
    JobTester tester = new JobTester(JOB, MIDNIGHT);
    tester.addRecord("1", MIDNIGHT, 0, 1, 2).addRecord("1", IN_JANUARY, 0, 3, 4).runBatch();
    tester.addRecord("1", IN_JANUARY, 7, 5, 6).addRecord("1", IN_JANUARY, 0, 1, 1).runBatch();

    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(
            createRow("1", FEBRUARY, 0, 0, 1, 2, 1),
            createRow("1", JANUARY, 0, 0, 4, 5, 2),
            createRow("1", JANUARY, 7, 0, 5, 6, 1));
  }

  @Test
  void usesTheTimeZoneAndEachSubscribersCycleDay() {
    JobTester tester = new JobTester(JOB, MIDNIGHT, Map.of("time_zone", "Europe/Berlin"));
    tester.loadLookupTable(PeriodTotalsJob.CYCLE_DAYS, List.of(createRow("2", 15)));
    tester.addRecord("1", IN_JANUARY, 0, 1, 1).addRecord("2", IN_JANUARY, 0, 1, 1).runBatch();

    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(
            createRow("1", FEBRUARY, 0, 0, 1, 1, 1),
            createRow("2", JANUARY.withDayOfMonth(15), 0, 0, 1, 1, 1));
  }

  @Test
  void billsLateRecordInThePeriodThatTheSubscriberHadThen() {
    JobTester tester = new JobTester(JOB, MIDNIGHT.plus(Duration.ofDays(40)));
    tester.loadLookupTable(PeriodTotalsJob.CYCLE_DAYS, List.of(createRow("2", 15)));
    tester.loadLookupTable(
        CycleDayChanges.TABLE,
        List.of(createRow("2", JANUARY, "2027-01-01=1 2027-01-20=1 2027-02-10=25")));
    for (String day :
        List.of(
            "2026-12-20",
            "2026-12-31",
            "2027-01-01",
            "2027-01-25",
            "2027-02-09",
            "2027-02-10",
            "2027-03-01")) {
      tester.addRecord("2", Instant.parse(day + "T12:00:00Z"), 0, 1, 1);
    }
    tester.runBatch();

    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(
            createRow("2", LocalDate.of(2026, 12, 15), 0, 0, 2, 2, 2),
            createRow("2", JANUARY, 0, 0, 2, 2, 2),
            createRow("2", FEBRUARY, 0, 0, 1, 1, 1),
            createRow("2", FEBRUARY.withDayOfMonth(10), 0, 0, 1, 1, 1),
            createRow("2", FEBRUARY.withDayOfMonth(25), 0, 0, 1, 1, 1));
  }

  @Test
  void rejectsTimesThatCannotBeMeantAndNamesTheCause() {
    JobTester tester = new JobTester(JOB, MIDNIGHT);
    Instant lastValid = MIDNIGHT.plus(Duration.ofDays(1));
    for (Instant time :
        List.of(
            Instant.ofEpochMilli(1_799_143_200L),
            Instant.ofEpochMilli(20_270_105_100_000L),
            Instant.parse("2000-01-01T00:00:07Z"),
            Instant.parse("2036-02-07T06:28:16Z"),
            lastValid.plusMillis(1),
            lastValid,
            Instant.parse("2001-01-01T00:00:00Z"))) {
      tester.addRecord("1", time, 0, 1, 1);
    }

    BatchResult result = tester.runBatch();
    assertThat(result.processedCount()).isEqualTo(2);
    assertThat(result.getRejectReasons())
        .containsExactly(
            "implausible_time: epoch seconds instead of milliseconds, or a clock reset to 1970",
            "implausible_time: yyyyMMddHHmmss instead of epoch milliseconds",
            "implausible_time: before min_event_time; an unset time or a reset clock",
            "implausible_time: over a day ahead; a clock reset to the NTP rollover of 2036",
            "implausible_time: over a day ahead; a wrong clock or unit");
  }

  @Test
  void optionsWidenTheRangeOfEventTimes() {
    JobTester tester =
        new JobTester(
            JOB, MIDNIGHT, Map.of("min_event_time", "1990-01-01", "max_future_time", "P7D"));
    tester.addRecord("1", Instant.parse("1995-01-01T00:00:00Z"), 0, 1, 1);
    tester.addRecord("1", MIDNIGHT.plus(Duration.ofDays(7)), 0, 1, 1);

    assertThat(tester.runBatch().processedCount()).isEqualTo(2);
  }

  @Test
  void closingKeepsTotalsFinalAndReportsLaterRecordsOnceAsAdjustments() {
    JobTester tester = new JobTester(JOB, MIDNIGHT);
    tester.addRecord("1", IN_JANUARY, 0, 1, 2).addRecord("1", MIDNIGHT, 0, 3, 4).runBatch();
    tester.upgradeJob(JOB, Map.of("closed_through", "2027-01-01"));
    tester.addRecord("1", IN_JANUARY, 0, 10, 20).addRecord("1", IN_JANUARY, 0, 1, 1).runBatch();
    tester.addRecord("1", IN_JANUARY, 0, 100, 200).runBatch();

    assertThat(tester.getKeyCount()).isEqualTo(1);
    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(
            createRow("1", JANUARY, 0, 0, 1, 2, 1),
            createRow("1", JANUARY, 0, 2, 11, 21, 2),
            createRow("1", JANUARY, 0, 3, 100, 200, 1),
            createRow("1", FEBRUARY, 0, 0, 3, 4, 1));
  }

  @Test
  void refusesToReopenAPeriod() {
    JobTester tester = new JobTester(JOB, MIDNIGHT, Map.of("closed_through", "2027-01-01"));

    for (String earlier : List.of("2026-12-31", "")) {
      assertThatIllegalArgumentException()
          .isThrownBy(() -> tester.upgradeJob(JOB, Map.of("closed_through", earlier)))
          .withMessageContaining("cannot move back");
    }
  }

  @Test
  void rejectsRecordsOutsideTheConfiguredLimitsOnly() {
    Instant oldest = MIDNIGHT.minus(Duration.ofDays(35));
    Instant newest = MIDNIGHT.plusSeconds(60);
    JobTester limited =
        new JobTester(JOB, MIDNIGHT, Map.of("max_record_age", "P35D", "max_future_time", "PT1M"));
    JobTester unlimited = new JobTester(JOB, MIDNIGHT);
    for (Instant time : List.of(oldest.minusMillis(1), oldest, newest, newest.plusMillis(1))) {
      limited.addRecord("1", time, 0, 1, 1);
      unlimited.addRecord("1", time, 0, 1, 1);
    }

    BatchResult result = limited.runBatch();
    assertThat(result.getRejectReasons()).containsExactly("record_too_old", "record_in_future");
    assertThat(result.processedCount()).isEqualTo(2);
    assertThat(unlimited.runBatch().processedCount()).isEqualTo(4);
  }

  @Test
  void namesAnInvalidParameter() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new JobTester(JOB, MIDNIGHT, Map.of("time_zone", "Mars/Olympus")))
        .withMessageContaining("time_zone=\"Mars/Olympus\"");
  }

  @Property
  void periodStartsOnTheLatestCycleDayNotAfterTheEvent(
      @ForAll @LongRange(min = -4_000_000_000_000L, max = 4_000_000_000_000L) long timeMillis,
      @ForAll @IntRange(min = 1, max = 31) int cycleDay) {
    ZoneId zone = ZoneId.of("America/New_York");
    LocalDate expected = LocalDate.ofInstant(Instant.ofEpochMilli(timeMillis), zone);
    while (expected.getDayOfMonth() != Math.min(cycleDay, expected.lengthOfMonth())) {
      expected = expected.minusDays(1);
    }

    assertThat(
            BillingCalendar.getPeriodStart(
                BillingCalendar.getEpochDay(timeMillis, zone.getRules()), cycleDay))
        .isEqualTo(expected.toEpochDay());
  }
}
