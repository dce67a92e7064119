package io.tallystream.metering;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.engine.testkit.JobTester;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionTotalsJobTest {
  private static final LocalDate DECEMBER = LocalDate.parse("2025-12-01");
  private static final LocalDate JANUARY = LocalDate.parse("2026-01-01");
  private static final LocalDate START = LocalDate.parse("2025-12-30");
  private static final Map<String, String> SESSION_BOUND =
      Map.of(
          SessionTotalsJob.SESSIONS_CLOSED_THROUGH,
          START.toString(),
          SessionTotalsJob.REQUIRE_START_DATE,
          "true");

  private final SessionTotalsJob job = new SessionTotalsJob();
  private final JobTester tester =
      new JobTester(
          job,
          Instant.parse("2026-01-02T00:00:00Z"),
          BuiltInJobs.completeNewOptions(SessionTotalsJob.NAME, Map.of()));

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
    JobTester berlin =
        new JobTester(
            job,
            Instant.parse("2026-01-02T00:00:00Z"),
            Map.of(PeriodTotalsJob.TIME_ZONE, "Europe/Berlin"));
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
  void reportsRestartedCounterThatArrivesBeforeEarlierUpdate() {
    addUpdate("1", 1, 100);
    addUpdate("1", 0, 5000);
    List<String> reasons = tester.runBatch().getRejectReasons();
    assertThat(reasons).containsExactly("counter_decreased");
  }

  @Test
  void subtractsMovedUsageFromAccountThatWasBilledForIt() {
    tester.loadLookupTable(SessionTotalsJob.ACCOUNTS, List.of(createRow("1", "former")));
    addUpdate("1", 2, 3500);
    tester.runBatch();
    tester.loadLookupTable(SessionTotalsJob.ACCOUNTS, List.of(createRow("1", "current")));
    addUpdate("1", 1, 3000);
    tester.runBatch();
    assertThat(tester.getLedgerRows()).contains(createRow("1", JANUARY, 0, 0, 500, 500, 1));
    List<List<Object>> rows = tester.getLedgerRows("accounts");
    assertThat(rows)
        .filteredOn(row -> row.get(1).equals(JANUARY))
        .containsExactly(createRow("former", JANUARY, 0, 500, 500, 1));
  }

  @Test
  void movedUsageStaysWithItsAccountAfterLaterUsageOfAnother() {
    tester.loadLookupTable(SessionTotalsJob.ACCOUNTS, List.of(createRow("1", "a = b")));
    addUpdate("1", 2, 3500);
    tester.runBatch();
    tester.loadLookupTable(SessionTotalsJob.ACCOUNTS, List.of(createRow("1", "current")));
    addUpdate("1", 3, 4000);
    addUpdate("1", 0, 1000);
    addUpdate("1", 1, 3000);
    tester.runBatch();
    assertThat(tester.getLedgerRows("accounts"))
        .containsExactlyInAnyOrder(
            createRow("a = b", DECEMBER, 0, 3000, 3000, 2),
            createRow("a = b", JANUARY, 0, 500, 500, 1),
            createRow("current", JANUARY, 0, 500, 500, 1));
  }

  @Test
  void orderOfUpdatesAndAccountChangesLeavesNoNegativeRowAndTheSameMonths() {
    Random random = new Random(1);
    List<Runnable> updates = new ArrayList<>();
    for (int subscriber = 1; subscriber <= 50; subscriber++) {
      String subscriberId = Integer.toString(subscriber);
      for (int month = 0; month < 4; month++) {
        for (int day = 1; day <= 3; day++) {
          Instant time =
              JANUARY.minusMonths(4 - month).plusDays(day).atStartOfDay().toInstant(ZoneOffset.UTC);
          long counterBytes = 300L * month + 100L * day;
          updates.add(
              () ->
                  tester.addRecord(
                      subscriberId, time, 0, counterBytes, 0, "session", LocalDate.EPOCH));
        }
      }
    }
    Collections.shuffle(updates, random);
    for (int start = 0; start < updates.size(); start += 50) {
      String accountPrefix = "account " + start + "/";
      tester.loadLookupTable(
          SessionTotalsJob.ACCOUNTS,
          IntStream.rangeClosed(1, 50)
              .mapToObj(index -> createRow(Integer.toString(index), accountPrefix + index))
              .toList());
      updates.subList(start, start + 50).forEach(Runnable::run);
      assertThat(tester.runBatch().rejects()).isEmpty();
    }

    assertThat(tester.getLedgerRows()).hasSize(200).allMatch(row -> row.get(4).equals(300L));
    assertThat(tester.getLedgerRows("accounts")).allMatch(row -> (Long) row.get(3) >= 0);
    assertThat(tester.getLedgerRows("accounts").stream().mapToLong(row -> (Long) row.get(3)).sum())
        .isEqualTo(200 * 300);
  }

  @Test
  void rejectsUpdateWithAnotherRatingGroup() {
    Instant time = Instant.parse("2025-12-31T00:00:00Z");
    tester.addRecord("1", time, 7, 1000, 0, "session", START);
    tester.addRecord("1", time.plusSeconds(1), 8, 1500, 0, "session", START);
    assertThat(tester.runBatch().getRejectReasons()).containsExactly("rating_group_changed");
    assertThat(tester.getLedgerRows()).containsExactly(createRow("1", DECEMBER, 7, 0, 1000, 0, 1));
  }

  @Test
  void clusterWithoutStateVersionKeepsItsSessionKey() {
    JobTester earlier = new JobTester(job, Instant.parse("2026-01-02T00:00:00Z"));
    earlier.addRecord("1", Instant.parse("2025-12-31T00:00:00Z"), 7, 5, 6, "session", START);
    earlier.runBatch();
    assertThat(earlier.getLedgerRows("sessions"))
        .containsExactly(createRow("1", "session", 7, START, 5, 6));
    assertThatThrownBy(() -> earlier.upgradeJob(job, Map.of(SessionTotalsJob.STATE_VERSION, "2")))
        .hasMessageContaining("incompatible upgrade");
  }

  private void addUpdate(String subscriberId, int dayIndex, long counterBytes) {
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
