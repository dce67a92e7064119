package io.tallystream.metering;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.engine.testkit.JobTester;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SessionTotalsJobTest {
  private static final LocalDate DECEMBER = LocalDate.parse("2025-12-01");
  private static final LocalDate JANUARY = LocalDate.parse("2026-01-01");
  private static final LocalDate START = LocalDate.parse("2025-12-30");

  private final SessionTotalsJob job = new SessionTotalsJob();
  private final JobTester tester = new JobTester(job, Instant.parse("2026-01-02T00:00:00Z"));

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
    tester.upgradeJob(job, Map.of(SessionTotalsJob.SESSIONS_CLOSED_THROUGH, START.toString()));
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
        .containsExactly(createRow("family", DECEMBER, 1200, 1200, 5));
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
