package io.tallystream.engine;

import static io.tallystream.engine.testkit.EarlierReleases.setPlanVersion;
import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.KeyedStream;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Row;
import io.tallystream.engine.testkit.JobTester;
import io.tallystream.protocol.changelog.LookupTables;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The tombstones that batches of plan version 3 have stored reject records under version 4. */
class StoredTombstonesTest {
  private static final Field ACCOUNT = Field.ofString("account");
  private static final Field PERIOD = Field.ofInteger("period");
  private static final Field AMOUNT = Field.ofInteger("amount");
  private static final KeyedStream KEYED =
      Pipeline.readFrom(Schema.of(ACCOUNT, PERIOD, AMOUNT)).keyBy(ACCOUNT, PERIOD);
  private static final Pipeline SUMS = KEYED.aggregate(Aggregate.sum(AMOUNT));
  private static final Duration HOUR = Duration.ofHours(1);

  @Test
  void reopenedAccountAcceptsThePeriodsThatHadNoTotal() {
    JobTester tester = createReopenedAccount(IntStream.range(0, 20).map(index -> 2 * index));
    IntStream.range(0, 50).forEach(period -> tester.addRecord("a", period, 5));

    assertThat(tester.runBatch().getRejectReasons()).hasSize(20).containsOnly("key_finalized");
    assertThat(tester.getLedgerRows()).hasSize(50);
  }

  @Test
  void reopenedAccountWithManyFinalKeysAcceptsLaterPeriods() {
    int finalCount = 30_000;
    JobTester tester = createReopenedAccount(IntStream.range(0, finalCount));
    IntStream.range(0, finalCount + 20).forEach(period -> tester.addRecord("a", period, 5));

    assertThat(tester.runBatch().getRejectReasons().size()).isEqualTo(finalCount);
    assertThat(tester.getLedgerRows().size()).isEqualTo(finalCount + 20);
  }

  @Test
  void reopenedPeriodKeepsTheTotalsOfManyAccountsFinal() {
    int finalCount = 30_000;
    JobTester tester = createTester(SUMS);
    IntStream.range(0, finalCount).forEach(index -> tester.addRecord("b" + index, 1, 100));
    finalizeAndReopenKeys(tester, row -> row.getLong(PERIOD) == 1);
    IntStream.range(0, finalCount).forEach(index -> tester.addRecord("b" + index, 1, 5));

    assertThat(runRecord(tester, 5).size()).isEqualTo(finalCount);
    assertThat(tester.getLedgerRows().size()).isEqualTo(finalCount + 1);
  }

  @Test
  void predicateReceivesOnlyTheKeysOfRecords() {
    JobTester tester = createTester(SUMS);
    IntStream.range(0, 60_000).forEach(index -> tester.addRecord("a", 2 * index, 100));
    BitSet periods = new BitSet();
    finalizeKeys(
        tester,
        row -> {
          periods.set((int) row.getLong(PERIOD));
          return true;
        });

    assertThat(periods.cardinality()).isEqualTo(60_000);
  }

  @Test
  void latestPeriodsStayFinalAfterTheTombstonesHaveReachedTheirLimit() {
    JobTester tester =
        createTester(
            SUMS.expireAfter(HOUR)
                .finalizeWhen(row -> row.getLong(PERIOD) < row.getBatchContext().batch()));
    String padding = "x".repeat(1000);
    IntConsumer addPeriod =
        period -> IntStream.range(0, 20).forEach(id -> tester.addRecord(id + padding, period, 5));
    for (int period = 1; period <= 200; period++) {
      addPeriod.accept(period);
      assertThat(tester.advanceTime(HOUR).runBatch().getRejectReasons()).isEmpty();
    }
    assertThat(tester.getKeyCount()).isEqualTo(20);
    upgradeJob(setPlanVersion(tester, 4), SUMS.expireAfter(HOUR));
    IntStream.range(180, 202).forEach(addPeriod);

    assertThat(tester.runBatch().getRejectReasons()).hasSize(400).containsOnly("key_finalized");
    assertThat(tester.getKeyCount()).isEqualTo(40);
  }

  @Test
  void uniqueKeysLeaveRoomForThePeriodTombstoneOfTheSameBatch() {
    KeyTombstones tombstones = new KeyTombstones(List.of(ACCOUNT, PERIOD));
    LookupTables lookups = new LookupTables();
    Columns keys = new Columns(Schema.of(ACCOUNT, PERIOD), 0);
    for (int index = 0; index < 300; index++) {
      keys.setString(0, keys.addRows(1), index + "x".repeat(1024));
      keys.setLong(1, index, index / 200);
      tombstones.addKey(index < 200 ? 0b01 : 0b10, keys, index);
    }
    tombstones.takeChanges(lookups).forEach(lookups::applyChange);
    KeyTombstones.createEvictions(lookups).forEach(lookups::applyChange);

    BitSet covered = new BitSet();
    tombstones.findCoveredKeys(lookups, keys, covered::set);
    assertThat(covered.nextClearBit(200)).isEqualTo(300);
  }

  @Test
  void tombstonesOfUniqueKeysAreBounded() {
    KeyTombstones tombstones = new KeyTombstones(List.of(ACCOUNT));
    LookupTables lookups = new LookupTables();
    Columns keys = new Columns(Schema.of(ACCOUNT), 0);
    for (int index = 0; index < 5000; index++) {
      keys.setString(0, keys.addRows(1), index + "x".repeat(1024));
      tombstones.addKey(1, keys, index);
      if (index % 100 == 99) {
        tombstones.takeChanges(lookups).forEach(lookups::applyChange);
        KeyTombstones.createEvictions(lookups).forEach(lookups::applyChange);
        assertThat(lookups.listVersions().stream().mapToInt(table -> table.getRowCount()).sum())
            .isLessThanOrEqualTo(129);
      }
    }

    BitSet covered = new BitSet();
    tombstones.findCoveredKeys(lookups, keys, covered::set);
    assertThat(covered.nextClearBit(0)).isEqualTo(16);
    assertThat(covered.nextClearBit(4950)).isEqualTo(5000);
  }

  @Test
  void tombstonesOfUniqueKeysDoNotEvictThoseOfPeriods() {
    JobTester tester = createTester(SUMS);
    String padding = "x".repeat(1000);
    IntConsumer addPeriod =
        period -> IntStream.range(0, 2000).forEach(id -> tester.addRecord(id + padding, period, 5));
    addPeriod.accept(1);
    finalizeKeys(tester, row -> row.getLong(PERIOD) == 1);
    addPeriod.accept(2);
    finalizeAndReopenKeys(tester, row -> !row.getString(ACCOUNT).isEmpty());
    addPeriod.accept(1);

    assertThat(tester.runBatch().getRejectReasons().size()).isEqualTo(2000);
  }

  @Test
  void finalKeyThatHasLeftStaysFinalWhenAnUpgradeNarrowsOrRemovesThePredicate() {
    for (Pipeline reopened : List.of(SUMS, SUMS.finalizeWhen(row -> row.getLong(PERIOD) <= 0))) {
      JobTester tester = createTester(SUMS);
      runRecord(tester, 100);
      upgradeJob(tester, SUMS.finalizeWhen(row -> row.getLong(PERIOD) <= 1)).runBatch();
      assertThat(tester.getKeyCount()).isZero();

      upgradeJob(setPlanVersion(tester, 4), reopened).runBatch();

      assertThat(runRecord(tester.addRecord("a", 2, 7), 5)).containsExactly("key_finalized");
      assertThat(tester.getLedgerRows())
          .containsExactlyInAnyOrder(createRow("a", 1, 100), createRow("a", 2, 7));
    }
  }

  @Test
  void finalKeyThatHasLeftStaysFinalWhenTheBatchContextNoLongerMatches() {
    JobTester tester = createTester(SUMS);
    runRecord(tester, 100);
    upgradeJob(
            tester,
            SUMS.finalizeWhen(
                row -> row.getString(ACCOUNT).equals("a") && row.getBatchContext().batch() == 2))
        .runBatch();

    assertThat(runRecord(setPlanVersion(tester, 4).addRecord("b", 1, 7), 5))
        .containsExactly("key_finalized");
    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(createRow("a", 1, 100), createRow("b", 1, 7));
  }

  private static JobTester createReopenedAccount(IntStream finalPeriods) {
    JobTester tester = createTester(SUMS);
    finalPeriods.forEach(period -> tester.addRecord("a", period, 100));
    finalizeAndReopenKeys(tester, row -> row.getString(ACCOUNT).equals("a"));
    return tester;
  }

  private static void finalizeAndReopenKeys(JobTester tester, Predicate<Row> predicate) {
    finalizeKeys(tester, predicate);
    upgradeJob(setPlanVersion(tester, 4), SUMS).runBatch();
  }

  private static void finalizeKeys(JobTester tester, Predicate<Row> predicate) {
    tester.runBatch();
    upgradeJob(tester, SUMS.finalizeWhen(predicate));
    IntStream.range(0, 20).forEach(unused -> tester.runBatch());
    assertThat(tester.getKeyCount()).isZero();
  }

  private static JobTester createTester(Pipeline pipeline) {
    return setPlanVersion(
        new JobTester(parameters -> pipeline, Instant.parse("2027-01-08T00:00:00Z")), 3);
  }

  private static JobTester upgradeJob(JobTester tester, Pipeline pipeline) {
    return tester.upgradeJob(parameters -> pipeline, Map.of());
  }

  private static List<String> runRecord(JobTester tester, int amount) {
    return tester.addRecord("a", 1, amount).runBatch().getRejectReasons();
  }
}
