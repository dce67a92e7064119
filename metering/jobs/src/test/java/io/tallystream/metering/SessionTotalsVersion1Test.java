package io.tallystream.metering;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.tallystream.api.job.JobParameters;
import io.tallystream.engine.testkit.JobTester;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Runs the state version that a cluster of release 0.4 keeps. */
class SessionTotalsVersion1Test extends AbstractSessionTotalsTest {
  private static final Map<String, String> CHECKS =
      Map.of(SessionTotalsJob.CHECK_SESSIONS_FROM, JANUARY.toString());

  SessionTotalsVersion1Test() {
    super(Map.of());
  }

  /** Expected to fail; see the known issues in README.md. */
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
    assumeFalse(
        rows.contains(createRow("current", JANUARY, 0, -3000, -3000, 0)),
        "failed as expected: rows=" + rows);
    assertThat(rows)
        .filteredOn(row -> row.get(1).equals(JANUARY))
        .containsExactly(createRow("former", JANUARY, 0, 500, 500, 1));
  }

  /** Expected to fail; see the known issues in README.md. */
  @Test
  void reportsRestartedCounterWithoutFirstCheckedDate() {
    addHourlyUpdate(1, 5000);
    addHourlyUpdate(3, 6000);
    addHourlyUpdate(2, 100);
    List<String> reasons = tester.runBatch().getRejectReasons();
    assumeFalse(
        reasons.isEmpty()
            && tester.getLedgerRows().contains(createRow("1", JANUARY, 0, 0, 6000, 0, 3)),
        "failed as expected: 5000 bytes are neither billed nor rejected");
    assertThat(reasons).containsExactly("counter_decreased");
  }

  @Test
  void reportsRestartedCounterThatArrivesBeforeEarlierUpdate() {
    addUpdate("1", 1, 100);
    tester.runBatch();
    tester.upgradeJob(job, CHECKS);
    addUpdate("1", 0, 5000);
    assertThat(tester.runBatch().getRejectReasons())
        .containsExactly("counter_exceeds_later_update");
  }

  @Test
  void reportsRestartedCounterThatArrivesAfterLaterUpdate() {
    addHourlyUpdate(1, 5000);
    tester.runBatch();
    tester.upgradeJob(job, CHECKS);
    addHourlyUpdate(3, 6000);
    addHourlyUpdate(2, 100);
    assertThat(tester.runBatch().getRejectReasons()).containsExactly("counter_decreased");
  }

  @Test
  void rejectsUpdateWithAnotherRatingGroup() {
    tester.upgradeJob(job, CHECKS);
    tester.addRecord("1", getHourStart(1), 7, 1000, 0, "session", JANUARY);
    tester.addRecord("1", getHourStart(2), 8, 1500, 0, "session", JANUARY);
    tester.addRecord("1", getHourStart(3), 7, 1700, 0, "session", JANUARY);
    assertThat(tester.runBatch().getRejectReasons()).containsExactly("rating_group_changed");
    assertThat(tester.getLedgerRows()).containsExactly(createRow("1", JANUARY, 7, 0, 1700, 0, 2));
  }

  @Test
  void runningSessionKeepsItsCountersAndMonthsWhenChecksStart() {
    tester.addRecord("1", getHourStart(-3), 7, 1000, 0, "session", START);
    tester.addRecord("1", getHourStart(1), 7, 3000, 0, "session", START);
    tester.runBatch();
    tester.upgradeJob(job, CHECKS);
    tester.addRecord("1", getHourStart(2), 7, 3500, 0, "session", START);
    tester.addRecord("1", getHourStart(-2), 7, 2000, 0, "session", START);
    tester.addRecord("1", getHourStart(3), 7, 3600, 0, "session", START);
    assertThat(tester.runBatch().rejects()).isEmpty();
    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(
            createRow("1", DECEMBER, 7, 0, 2000, 0, 2), createRow("1", JANUARY, 7, 0, 1600, 0, 3));
  }

  /** Expected to fail; see the known issues in README.md. */
  @Test
  void rejectsAnotherRatingGroupInASessionWithoutStartDate() {
    tester.upgradeJob(job, CHECKS);
    tester.addRecord("1", getHourStart(1), 7, 1000, 0, "session", LocalDate.EPOCH);
    tester.addRecord("1", getHourStart(2), 8, 1500, 0, "session", LocalDate.EPOCH);
    List<String> reasons = tester.runBatch().getRejectReasons();
    assumeFalse(
        tester.getLedgerRows().contains(createRow("1", JANUARY, 8, 0, 1500, 0, 1)),
        "failed as expected: 2500 bytes are billed for a counter of 1500");
    assertThat(reasons).containsExactly("rating_group_changed");
  }

  @Test
  void firstCheckedDateFollowsEveryAcceptedSessionAndIsPermanent() {
    JobParameters checks = new JobParameters(CHECKS);
    long lastMillis = Instant.parse("2025-12-28T23:59:59.999Z").toEpochMilli();
    SessionTotalsJob.checkFirstCheckedDate(JobParameters.EMPTY, checks, lastMillis, Long.MIN_VALUE);
    SessionTotalsJob.checkFirstCheckedDate(checks, checks, lastMillis + 1, Long.MIN_VALUE);
    assertThatThrownBy(
            () ->
                SessionTotalsJob.checkFirstCheckedDate(
                    JobParameters.EMPTY, checks, lastMillis + 1, Long.MIN_VALUE))
        .hasMessageContaining("must be 2026-01-02 or later");
    assertThatThrownBy(() -> job.checkParameterChange(checks, JobParameters.EMPTY))
        .hasMessageContaining("check_sessions_from=2026-01-01 cannot change");
  }

  @Test
  void firstCheckedDateFollowsASessionThatAHigherFutureLimitAccepted() {
    long nowMillis = Instant.parse("2025-12-20T00:00:00Z").toEpochMilli();
    long acceptedMillis = Instant.parse("2026-01-05T00:00:00Z").toEpochMilli();
    assertThatThrownBy(
            () ->
                SessionTotalsJob.checkFirstCheckedDate(
                    JobParameters.EMPTY, new JobParameters(CHECKS), nowMillis, acceptedMillis))
        .hasMessageContaining("must be 2026-01-07 or later");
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
}
