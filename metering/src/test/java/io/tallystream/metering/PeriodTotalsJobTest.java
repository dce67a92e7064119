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

    assertThat(new BillingCalendar(zone).getPeriodStart(timeMillis, cycleDay))
        .isEqualTo(expected.toEpochDay());
  }
}
