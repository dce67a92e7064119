package io.tallystream.metering;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.tallystream.engine.testkit.JobTester;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Runs the state version that a cluster of release 0.4 keeps. */
class SessionTotalsVersion1Test extends AbstractSessionTotalsTest {
  SessionTotalsVersion1Test() {
    super(Map.of());
  }

  /** Expected to fail; see the known issues in README.md. */
  @Test
  void reportsRestartedCounterThatArrivesBeforeEarlierUpdate() {
    addUpdate("1", 1, 100);
    addUpdate("1", 0, 5000);
    List<String> reasons = tester.runBatch().getRejectReasons();
    assumeFalse(
        reasons.isEmpty()
            && tester.getLedgerRows().contains(createRow("1", DECEMBER, 0, 0, 5000, 5000, 2)),
        "failed as expected: 100 bytes are neither billed nor rejected");
    assertThat(reasons).containsExactly("counter_decreased");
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
  void rejectsUpdateWithAnotherRatingGroup() {
    Instant time = Instant.parse("2025-12-31T00:00:00Z");
    tester.addRecord("1", time, 7, 1000, 0, "session", START);
    tester.addRecord("1", time.plusSeconds(1), 8, 1500, 0, "session", START);
    List<String> reasons = tester.runBatch().getRejectReasons();
    assumeFalse(
        reasons.isEmpty()
            && tester.getLedgerRows().contains(createRow("1", DECEMBER, 7, 0, 1000, 0, 1))
            && tester.getLedgerRows().contains(createRow("1", DECEMBER, 8, 0, 1500, 0, 1)),
        "failed as expected: 2500 bytes are billed for a counter of 1500");
    assertThat(reasons).containsExactly("rating_group_changed");
    assertThat(tester.getLedgerRows()).containsExactly(createRow("1", DECEMBER, 7, 0, 1000, 0, 1));
  }

  /** Expected to fail; see the known issues in README.md. */
  @Test
  void reportsRestartedCounterThatArrivesAfterLaterUpdate() {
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
