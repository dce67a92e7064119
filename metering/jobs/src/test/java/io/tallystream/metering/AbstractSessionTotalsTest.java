package io.tallystream.metering;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.engine.testkit.JobTester;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** The cases that every state version of {@code session-totals} passes. */
abstract class AbstractSessionTotalsTest {
  static final LocalDate DECEMBER = LocalDate.parse("2025-12-01");
  static final LocalDate JANUARY = LocalDate.parse("2026-01-01");
  static final LocalDate START = LocalDate.parse("2025-12-30");
  private static final Map<String, String> SESSION_BOUND =
      Map.of(
          SessionTotalsJob.SESSIONS_CLOSED_THROUGH,
          START.toString(),
          SessionTotalsJob.REQUIRE_START_DATE,
          "true");

  final SessionTotalsJob job = new SessionTotalsJob();
  final JobTester tester;
  private final Map<String, String> options;

  AbstractSessionTotalsTest(Map<String, String> options) {
    this.options = options;
    tester = new JobTester(job, Instant.parse("2026-01-02T00:00:00Z"), options);
  }

  @Test
  void movesUsageToEarlierMonthWhenItsUpdateArrivesLate() {
    addUpdate("1", 0, 1000);
    addUpdate("1", 2, 3500);
    tester.runBatch();
    addUpdate("1", 1, 3000);
    tester.runBatch();
    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(
            createRow("1", DECEMBER, 0, 0, 3000, 3000, 2),
            createRow("1", JANUARY, 0, 0, 500, 500, 1));
    assertThat(job.getSchemas().outputSchema())
        .isEqualTo(new PeriodTotalsJob().getSchemas().outputSchema());
  }

  @Test
  void continuesAfterSilenceAndRejectsAfterLoggedBound() {
    addUpdate("1", 0, 3000);
    tester.runBatch();
    tester.advanceTime(Duration.ofDays(400)).runBatch();
    addUpdate("1", 1, 3500);
    tester.runBatch();
    long keyCount = tester.getKeyCount();
    tester.upgradeJob(job, SESSION_BOUND);
    addUpdate("1", 1, 4000);
    assertThat(tester.runBatch().getRejectReasons()).containsExactly("key_finalized");
    assertThat(tester.getKeyCount()).isEqualTo(keyCount - 1);
    assertThat(tester.getLedgerRows())
        .containsExactly(createRow("1", DECEMBER, 0, 0, 3500, 3500, 2));
  }

  @Test
  void alertsOncePerThresholdOfSharedAllowance() {
    tester.loadLookupTable(
        SessionTotalsJob.ACCOUNTS, List.of(createRow("1", "family"), createRow("2", "family")));
    tester.loadLookupTable(SessionTotalsJob.ALLOWANCES, List.of(createRow("family", 1000)));
    addUpdate("1", 0, 200);
    addUpdate("2", 0, 199);
    tester.runBatch();
    assertThat(tester.getEvents("alerts")).isEmpty();
    addUpdate("2", 0, 200);
    addUpdate("2", 0, 300);
    addUpdate("1", 0, 900);
    tester.runBatch();
    assertThat(tester.getEvents("alerts"))
        .containsExactly(createRow("family", 80, DECEMBER), createRow("family", 100, DECEMBER));
    assertThat(tester.getLedgerRows("accounts"))
        .containsExactly(createRow("family", DECEMBER, 0, 1200, 1200, 5));
  }

  @Test
  void evictsSessionWithoutStartDateOnlyWhenDatesAreRequired() {
    Instant time = Instant.parse("2025-12-31T00:00:00Z");
    tester.addRecord("1", time, 0, 5, 5, "session", LocalDate.EPOCH);
    tester.addRecord("1", time, 0, 5, 5, "session", JANUARY.plusDays(1));
    assertThat(tester.runBatch().getRejectReasons())
        .containsExactly("session_start_date_after_event_time");
    long keyCount = tester.getKeyCount();
    assertThatThrownBy(
            () ->
                tester.upgradeJob(
                    job, Map.of(SessionTotalsJob.SESSIONS_CLOSED_THROUGH, "2025-01-01")))
        .hasMessageContaining("needs require_session_start_date=true");
    tester.upgradeJob(job, SESSION_BOUND);
    tester.addRecord("1", time, 0, 9, 9, "session", LocalDate.EPOCH);
    assertThat(tester.runBatch().getRejectReasons()).containsExactly("session_start_date_missing");
    assertThat(tester.getKeyCount()).isEqualTo(keyCount - 1);
  }

  @Test
  void spreadsSubscribersWithoutAccountAndEvictsTheirClosedMonth() {
    addUpdate("1", 0, 100);
    addUpdate("2", 0, 100);
    tester.runBatch();
    tester.upgradeJob(job, Map.of(PeriodTotalsJob.CLOSED_THROUGH, DECEMBER.toString()));
    addUpdate("1", 1, 130);
    tester.runBatch();
    assertThat(tester.getLedgerRows("accounts"))
        .hasSize(3)
        .extracting(row -> row.subList(1, 4))
        .containsExactlyInAnyOrder(
            createRow(DECEMBER, 0, 100), createRow(DECEMBER, 0, 100), createRow(DECEMBER, 2, 30));
    assertThat(tester.getKeyCount()).isEqualTo(2);
  }

  @Test
  void startsMonthsInTimeZoneOfOption() {
    Map<String, String> berlinOptions = new HashMap<>(options);
    berlinOptions.put(PeriodTotalsJob.TIME_ZONE, "Europe/Berlin");
    JobTester berlin = new JobTester(job, Instant.parse("2026-01-02T00:00:00Z"), berlinOptions);
    berlin.addRecord("1", Instant.parse("2025-12-31T22:59:59Z"), 0, 5, 5, "session", START);
    berlin.addRecord("1", Instant.parse("2025-12-31T23:00:00Z"), 0, 7, 7, "session", START);
    berlin.runBatch();
    assertThat(berlin.getLedgerRows())
        .containsExactlyInAnyOrder(
            createRow("1", DECEMBER, 0, 0, 5, 5, 1), createRow("1", JANUARY, 0, 0, 2, 2, 1));
  }

  @Test
  void rejectsLaterUpdateIfEitherCounterHasDecreased() {
    addUpdate("1", 0, 5000);
    addUpdate("1", 0, 4000);
    addUpdate("1", 1, 100);
    tester.addRecord("1", Instant.parse("2025-12-31T01:00:00Z"), 0, 6000, 100, "session", START);
    tester.addRecord("1", Instant.parse("2025-12-31T02:00:00Z"), 0, 100, 6000, "session", START);
    addUpdate("1", 1, 5000);
    assertThat(tester.runBatch().getRejectReasons()).hasSize(3).containsOnly("counter_decreased");
    assertThat(tester.getLedgerRows())
        .containsExactly(createRow("1", DECEMBER, 0, 0, 5000, 5000, 3));
  }

  @Test
  void billsUpdatesThatFollowOneDatedInTheFuture() {
    addHourlyUpdate(1, 1000);
    addHourlyUpdate(44, 2000);
    tester.runBatch();
    addHourlyUpdate(3, 3000);
    addHourlyUpdate(5, 9000);
    assertThat(tester.runBatch().rejects()).isEmpty();
    tester.advanceTime(Duration.ofDays(2)).runBatch();
    addHourlyUpdate(4, 4000);
    addHourlyUpdate(6, 9500);
    assertThat(tester.runBatch().rejects()).isEmpty();
    assertThat(tester.getLedgerRows()).containsExactly(createRow("1", JANUARY, 0, 0, 9500, 0, 6));
  }

  /** {@code hourIndex} counts from the start of January. The tester's clock starts at 24. */
  void addHourlyUpdate(int hourIndex, long uplinkBytes) {
    tester.addRecord("1", getHourStart(hourIndex), 0, uplinkBytes, 0, "session", START);
  }

  static Instant getHourStart(int hourIndex) {
    return JANUARY.atStartOfDay().plusHours(hourIndex).toInstant(ZoneOffset.UTC);
  }

  void addUpdate(String subscriberId, int dayIndex, long counterBytes) {
    tester.addRecord(
        subscriberId,
        START.plusDays(dayIndex).atStartOfDay().toInstant(ZoneOffset.UTC),
        0,
        counterBytes,
        counterBytes,
        "session",
        START);
  }
}
