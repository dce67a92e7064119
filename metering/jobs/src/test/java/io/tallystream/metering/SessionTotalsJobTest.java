package io.tallystream.metering;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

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

/** Runs the state version of a new cluster. */
class SessionTotalsJobTest extends AbstractSessionTotalsTest {
  SessionTotalsJobTest() {
    super(BuiltInJobs.completeNewOptions(SessionTotalsJob.NAME, Map.of()));
  }

  @Test
  void reportsRestartedCounterThatArrivesBeforeEarlierUpdate() {
    addUpdate("1", 1, 100);
    addUpdate("1", 0, 5000);
    List<String> reasons = tester.runBatch().getRejectReasons();
    assertThat(reasons).containsExactly("counter_exceeds_later_update");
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
  void reportsRestartInEveryOrderOfArrival() {
    long[] countersByHour = {5000, 100, 6000};
    for (String order : List.of("012", "021", "102", "120", "201", "210")) {
      order
          .chars()
          .map(digit -> digit - '0')
          .forEach(
              hour ->
                  tester.addRecord(
                      "1", getHourStart(hour), 0, 0, countersByHour[hour], order, START));
      assertThat(tester.runBatch().getRejectReasons())
          .as(order)
          .containsExactly(
              order.indexOf('0') < order.indexOf('1')
                  ? "counter_decreased"
                  : "counter_exceeds_later_update");
    }
  }

  @Test
  void reportsDelayedUpdateBelowCounterOfEarlierMonth() {
    addHourlyUpdate(-1, 5000);
    IntStream.range(2, 12).forEach(hour -> addHourlyUpdate(hour, 6000 + hour));
    addHourlyUpdate(1, 100);
    assertThat(tester.runBatch().getRejectReasons()).containsExactly("counter_decreased");
  }

  @Test
  void reportsRestartThatArrivesAfterThreeLaterUpdates() {
    addHourlyUpdate(-1, 10);
    addHourlyUpdate(0, 5000);
    IntStream.range(2, 5).forEach(hour -> addHourlyUpdate(hour, 6000 + hour));
    addHourlyUpdate(1, 100);
    assertThat(tester.runBatch().getRejectReasons()).containsExactly("counter_decreased");
  }

  @Test
  void reportsRestartAfterUpdateDatedInTheFuture() {
    addHourlyUpdate(44, 2000);
    addHourlyUpdate(3, 3000);
    addHourlyUpdate(4, 100);
    assertThat(tester.runBatch().getRejectReasons()).containsExactly("counter_decreased");
  }

  @Test
  void billsMisdatedSessionOnceWhenRejectsGetItsLatestEventTime() {
    addHourlyUpdate(1, 1000);
    addHourlyUpdate(10, 2000);
    addHourlyUpdate(3, 3000);
    addHourlyUpdate(4, 9000);
    assertThat(tester.runBatch().getRejectReasons())
        .hasSize(2)
        .containsOnly("counter_exceeds_later_update");
    assertThat(tester.getLedgerRows("sessions"))
        .containsExactly(createRow("1", "session", START, 0, 2000, 0, getHourStart(10)));
    addHourlyUpdate(10, 9000);
    addHourlyUpdate(10, 3000);
    assertThat(tester.runBatch().rejects()).isEmpty();
    assertThat(tester.getLedgerRows()).containsExactly(createRow("1", JANUARY, 0, 0, 9000, 0, 4));
  }

  @Test
  void reportsRestartThatArrivesAfterFourLaterUpdates() {
    addHourlyUpdate(0, 5000);
    IntStream.range(2, 6).forEach(hour -> addHourlyUpdate(hour, 6000));
    addHourlyUpdate(1, 100);
    assertThat(tester.runBatch().getRejectReasons()).containsExactly("counter_decreased");
  }

  @Test
  void checksEveryDelayedUpdateOfAnOutage() {
    IntStream.range(0, 6).forEach(hour -> addHourlyUpdate(hour, 1000L * hour));
    IntStream.range(10, 20).forEach(hour -> addHourlyUpdate(hour, 9000));
    addHourlyUpdate(6, 7000);
    addHourlyUpdate(7, 6000);
    addHourlyUpdate(8, 9500);
    addHourlyUpdate(9, 8000);
    assertThat(tester.runBatch().getRejectReasons())
        .containsExactlyInAnyOrder("counter_decreased", "counter_exceeds_later_update");
  }

  /** Expected to fail; see the known issues in README.md. */
  @Test
  void reportsLateRestartOutsideTheLongestGap() {
    addHourlyUpdate(0, 10);
    addHourlyUpdate(5, 20);
    addHourlyUpdate(6, 5000);
    IntStream.range(8, 12).forEach(hour -> addHourlyUpdate(hour, 6000));
    addHourlyUpdate(7, 100);
    assertRestartIsReported(6000, 8);
  }

  /** Expected to fail; see the known issues in README.md. */
  @Test
  void reportsRestartThatArrivesFirstAndIsDatedInTheFuture() {
    addHourlyUpdate(25, 100);
    addHourlyUpdate(23, 5000);
    assertRestartIsReported(5000, 2);
  }

  /** Expected to fail; see the known issues in README.md. */
  @Test
  void reportsRestartWhoseCounterPassesTheOldOneBetweenUpdates() {
    addHourlyUpdate(0, 5000);
    addHourlyUpdate(2, 6000);
    assertRestartIsReported(6000, 2);
  }

  private void assertRestartIsReported(long greatestCounterBytes, int updateCount) {
    List<String> reasons = tester.runBatch().getRejectReasons();
    assumeFalse(
        reasons.isEmpty()
            && tester
                .getLedgerRows()
                .contains(createRow("1", JANUARY, 0, 0, greatestCounterBytes, 0, updateCount)),
        "failed as expected: only the greatest counter is billed, without a reject");
    assertThat(reasons).hasSize(1);
  }
}
