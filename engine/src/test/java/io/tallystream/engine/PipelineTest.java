package io.tallystream.engine;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.api.job.Row;
import io.tallystream.api.job.Window;
import io.tallystream.engine.testkit.EarlierReleases;
import io.tallystream.engine.testkit.JobTester;
import io.tallystream.engine.testkit.JobTester.BatchResult;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

/** Each feature of the job API, through the test kit, which also recomputes every batch. */
class PipelineTest {
  private static final Field NAME = Field.ofString("name");
  private static final Field TIME = Field.ofTimestamp("time");
  private static final Field AMOUNT = Field.ofInteger("amount");
  private static final Field RESULT = Field.ofInteger("result");
  private static final Field TEXT = Field.ofString("text");
  private static final RecordStream INPUT = Pipeline.readFrom(Schema.of(NAME, TIME, AMOUNT));
  private static final Instant START = Instant.parse("2027-01-01T00:00:00Z");
  private static final Duration MINUTE = Duration.ofMinutes(1);

  private static JobTester createTester(Pipeline pipeline) {
    return new JobTester(parameters -> pipeline, START);
  }

  private static Pipeline sumByName(RecordStream stream) {
    return stream.keyBy(NAME).aggregate(Aggregate.sum(AMOUNT));
  }

  @Test
  void computesBuiltInAndUserDefinedAggregates() {
    Field total = Field.ofInteger("total");
    Field count = Field.ofInteger("count");
    Aggregate average =
        Aggregate.ofFunction(
            List.of(RESULT),
            List.of(total),
            (row, state) ->
                state.setLong(
                    RESULT, state.addLong(total, row.getLong(AMOUNT)) / state.getLong(count)));
    Aggregate[] builtIns = {Aggregate.min(AMOUNT), Aggregate.max(AMOUNT), Aggregate.count("count")};
    JobTester columnar = createTester(INPUT.keyBy(NAME).aggregate(builtIns));
    JobTester rowByRow =
        createTester(INPUT.keyBy(NAME).aggregate(builtIns[0], builtIns[1], builtIns[2], average));
    for (JobTester tester : List.of(columnar, rowByRow)) {
      tester.addRecord("a", START, 4).addRecord("b", START, -3).runBatch();
      tester.addRecord("a", START, 10).runBatch();
    }

    assertThat(columnar.getLedgerRows())
        .containsExactlyInAnyOrder(createRow("a", 4, 10, 2), createRow("b", -3, -3, 1));
    assertThat(rowByRow.getLedgerRows())
        .containsExactlyInAnyOrder(createRow("a", 4, 10, 2, 7), createRow("b", -3, -3, 1, -3));
  }

  @Test
  void countsFilteredRecordsAndRejectsThoseOnWhichAFunctionThrows() {
    JobTester tester = createTester(sumByName(INPUT.filter(row -> 10 / row.getLong(AMOUNT) > 1)));
    tester.addRecord("a", START, 10).addRecord("b", START, 0).addRecord("c", START, 2);
    BatchResult result = tester.runBatch();

    assertThat(result.changedRows()).containsExactly(createRow("c", 2));
    assertThat(result.filteredCount()).isEqualTo(1);
    assertThat(result.processedCount()).isEqualTo(1);
    assertThat(result.rejects())
        .containsExactly(
            createRow(
                0,
                0,
                1,
                "b",
                START,
                0,
                "job_error: step 1 (filter) threw java.lang.ArithmeticException"));
  }

  @Test
  void reclaimsReplacedStringsWithinOneBatch() {
    String padding = "x".repeat(60_000);
    JobTester tester =
        createTester(
            INPUT
                .keyBy(NAME)
                .process(
                    List.of(RESULT),
                    List.of(TEXT),
                    (row, state) -> state.setString(TEXT, padding).addLong(RESULT, 1)));
    // Together, the replaced strings exceed the 2 GiB that one partition's heap can address.
    for (int index = 0; index < 40_000; index++) {
      tester.addRecord("a", START, 0);
    }

    assertThat(tester.runBatch().changedRows()).containsExactly(createRow("a", 40_000));
  }

  @Test
  void rejectsARecordOnWhichAnAssertionOfTheJobFails() {
    JobTester tester =
        createTester(
            INPUT
                .filter(row -> checkAmount(row.getLong(AMOUNT), 1) > 0)
                .keyBy(NAME)
                .process(
                    List.of(RESULT),
                    List.of(),
                    (row, state) -> state.setLong(RESULT, checkAmount(row.getLong(AMOUNT), 2))));
    tester.addRecord("a", START, 1).addRecord("b", START, 2).addRecord("c", START, 3);

    assertThat(tester.runBatch().getRejectReasons())
        .hasSize(2)
        .allMatch(reason -> reason.endsWith("threw java.lang.AssertionError"));
    assertThat(tester.getLedgerRows()).containsExactly(createRow("c", 3));
  }

  private static long checkAmount(long amount, long invalidAmount) {
    if (amount == invalidAmount) {
      throw new AssertionError("amount=" + amount);
    }
    return amount;
  }

  @Test
  void failsTheTaskOnAnError() {
    JobTester tester =
        createTester(
            sumByName(
                INPUT.filter(
                    row -> {
                      throw new OutOfMemoryError("injected");
                    })));

    assertThatThrownBy(tester.addRecord("a", START, 1)::runBatch)
        .isInstanceOf(OutOfMemoryError.class);
  }

  @Test
  void dropsAllRowsOfARecordWhenOneIsRejectedBeforeTheShuffle() {
    JobTester tester =
        createTester(
            INPUT
                .flatMap(
                    Schema.of(TEXT),
                    (row, output) ->
                        row.getString(NAME)
                            .lines()
                            .forEach(line -> output.addRow().setString(TEXT, line)))
                .rejectIf(row -> row.getString(TEXT).equals("bad"), "bad_line")
                .keyBy(TEXT)
                .aggregate(Aggregate.count("count")));
    BatchResult result =
        tester
            .addRecord("x\ny\nx", START, 0)
            .addRecord("x\nbad\nz", START, 0)
            .addRecord("", START, 0)
            .runBatch();

    assertThat(result.changedRows())
        .containsExactlyInAnyOrder(createRow("x", 2), createRow("y", 1));
    assertThat(result.getRejectReasons()).containsExactly("bad_line");
    assertThat(result.filteredCount()).isEqualTo(1);
  }

  @Test
  void mapsRowsAndRejectsValuesOutsideAFieldsRange() {
    Field digit = Field.ofInteger("digit", 1, 9);
    JobTester tester =
        createTester(
            INPUT
                .withRecordId()
                .map(
                    Schema.of(digit, RESULT),
                    (row, output) -> {
                      output.setLong(RESULT, row.getLong(JobSchemas.SEQUENCE));
                      if (row.getLong(AMOUNT) != 0) {
                        output.setLong(digit, row.getLong(AMOUNT));
                      }
                    })
                .withString(TEXT, row -> "digit " + row.getLong(digit))
                .keyBy(TEXT)
                .aggregate(Aggregate.max(RESULT)));
    BatchResult result =
        tester.addRecord("", START, 10).addRecord("", START, 0).addRecord("", START, 5).runBatch();

    assertThat(result.changedRows()).containsExactly(createRow("digit 5", 2));
    assertThat(result.getRejectReasons())
        .containsExactly("invalid_value: digit", "invalid_value: digit");
  }

  @Test
  void undoesAKeyedFunctionThatThrowsAndCreatesNoKeyForIt() {
    JobTester tester =
        createTester(
            INPUT
                .keyBy(NAME)
                .process(
                    List.of(TEXT),
                    List.of(),
                    (row, state) -> {
                      state.setString(TEXT, state.getString(TEXT) + row.getLong(AMOUNT));
                      Math.toIntExact(row.getLong(AMOUNT));
                    }));
    tester.addRecord("a", START, 1).addRecord("a", START, Long.MAX_VALUE).addRecord("a", START, 2);
    BatchResult result = tester.addRecord("b", START, Long.MAX_VALUE).runBatch();

    assertThat(result.changedRows()).containsExactly(createRow("a", "12"));
    assertThat(result.rejects()).hasSize(2);
    assertThat(tester.getKeyCount()).isEqualTo(1);
  }

  @Test
  void writesOutputOnlyWhenSetAndKeepsItWhenStateIsRestarted() {
    Field pending = Field.ofInteger("pending");
    JobTester tester =
        createTester(
            INPUT
                .keyBy(NAME)
                .process(
                    List.of(RESULT),
                    List.of(pending),
                    (row, state) -> {
                      if (state.addLong(pending, row.getLong(AMOUNT)) >= 10) {
                        state.setLong(RESULT, state.getLong(pending));
                        state.restartState();
                      }
                    }));

    assertThat(tester.addRecord("a", START, 6).runBatch().changedRows()).isEmpty();
    BatchResult cleared = tester.addRecord("a", START, 5).addRecord("a", START, 1).runBatch();
    assertThat(cleared.finalRows()).containsExactly(createRow("a", 11));
    assertThat(tester.getKeyCount()).isEqualTo(1);
    tester.addRecord("a", START, 19).addRecord("a", START, 30).runBatch();
    assertThat(tester.getLedgerRows()).containsExactly(createRow("a", 30));
    assertThat(tester.getKeyCount()).isZero();
  }

  @Test
  void rejectsRecordsOfFinalizedKeyInsteadOfReplacingItsTotal() {
    JobTester tester = createTester(sumByName(INPUT));
    tester.addRecord("closed", START, 100).addRecord("open", START, 1).runBatch();
    tester.upgradeJob(
        parameters -> sumByName(INPUT).finalizeWhen(row -> row.getString(NAME).equals("closed")),
        Map.of());
    assertThat(tester.runBatch().finalRows()).isEmpty();

    BatchResult late = tester.addRecord("closed", START, 5).addRecord("open", START, 2).runBatch();
    assertThat(late.getRejectReasons()).containsExactly("key_finalized");
    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(createRow("closed", 100), createRow("open", 3));
    assertThat(tester.getKeyCount()).isEqualTo(2);
  }

  @Test
  void restartWhenRejectsNothing() {
    JobTester tester =
        createTester(sumByName(INPUT).restartWhen(row -> row.getString(NAME).equals("a")));
    assertThat(tester.addRecord("a", START, 100).runBatch().finalRows())
        .containsExactly(createRow("a", 100));
    assertThat(tester.addRecord("a", START, 5).runBatch().finalRows())
        .containsExactly(createRow("a", 5));
  }

  @Test
  void keepsTheTotalOfAKeyThatItsStateFinalizes() {
    for (Predicate<Row> predicate :
        List.<Predicate<Row>>of(
            row -> true,
            row -> row.getLong(AMOUNT) >= 100,
            row -> row.getString(NAME).equals("a") && row.getLong(AMOUNT) != 0)) {
      JobTester tester = createTester(sumByName(INPUT).finalizeWhen(predicate));
      // Plan version 4 tests the predicate only between batches.
      EarlierReleases.setPlanVersion(tester, 4);
      assertThat(tester.addRecord("a", START, 100).addRecord("a", START, 1).runBatch().rejects())
          .isEmpty();
      EarlierReleases.setPlanVersion(tester, 5);

      BatchResult late = tester.addRecord("a", START, 5).addRecord("b", START, 2).runBatch();
      assertThat(late.getRejectReasons()).containsExactly("key_finalized");
      assertThat(tester.getLedgerRows())
          .containsExactlyInAnyOrder(createRow("a", 101), createRow("b", 2));
    }
  }

  @Test
  void rejectsARecordThatWouldRestartAClearedTotalUntilTheKeyRestarts() {
    BiConsumer<Row, KeyedState> addAndClear =
        (row, state) -> {
          state.addLong(RESULT, row.getLong(AMOUNT));
          state.clearState();
        };
    for (Pipeline pipeline :
        List.of(
            INPUT.keyBy(NAME).process(List.of(RESULT), List.of(), addAndClear),
            INPUT
                .keyBy(NAME)
                .aggregate(
                    Aggregate.sum(AMOUNT),
                    Aggregate.ofFunction(List.of(), List.of(RESULT), addAndClear)))) {
      JobTester tester = createTester(pipeline.restartAfter(MINUTE));
      BatchResult first = tester.addRecord("a", START, 100).addRecord("a", START, 4).runBatch();
      assertThat(first.getRejectReasons()).containsExactly("key_finalized");
      assertThat(tester.addRecord("a", START, 5).runBatch().getRejectReasons())
          .containsExactly("key_finalized");
      assertThat(tester.getLedgerRows()).containsExactly(createRow("a", 100));

      assertThat(tester.advanceTime(MINUTE).runBatch().finalRows())
          .containsExactly(createRow("a", 100));
      assertThat(tester.getKeyCount()).isZero();
    }
  }

  @Test
  void clearedKeyStartsFromEmptyPrivateFieldsAndMayOverwriteItsOutput() {
    Field pending = Field.ofInteger("pending");
    JobTester tester =
        createTester(
            INPUT
                .keyBy(NAME)
                .process(
                    List.of(RESULT),
                    List.of(pending),
                    (row, state) -> {
                      if (state.addLong(pending, row.getLong(AMOUNT)) >= 10) {
                        state.setLong(RESULT, row.getLong(AMOUNT));
                        state.clearState();
                      } else if (row.getLong(AMOUNT) == 0) {
                        state.clearState();
                      }
                    })
                .allowReset(pending)
                .allowOverwrite(RESULT));
    tester.addRecord("a", START, 11).addRecord("a", START, 6).addRecord("b", START, 0).runBatch();
    assertThat(tester.getLedgerRows()).containsExactly(createRow("a", 11));
    assertThat(tester.addRecord("a", START, 4).runBatch().changedRows())
        .containsExactly(createRow("a", 4));
    assertThat(tester.getKeyCount()).isEqualTo(1);
  }

  @Test
  void restartsIdleKeysByPlanTime() {
    JobTester tester = createTester(sumByName(INPUT).restartAfter(MINUTE));
    tester
        .addRecord("idle", START, 1)
        .addRecord("back", START, 1)
        .addRecord("busy", START, 1)
        .runBatch();
    tester.advanceTime(MINUTE.minusMillis(1)).addRecord("busy", START, 1).runBatch();
    tester
        .advanceTime(Duration.ofMillis(1))
        .addRecord("busy", START, 1)
        .addRecord("back", START, 5)
        .runBatch();
    tester.advanceTime(MINUTE.dividedBy(2)).runBatch();

    assertThat(tester.getKeyCount()).isEqualTo(2);
    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(
            createRow("idle", 1), createRow("back", 5), createRow("busy", 3));
  }

  @Test
  void evictsALargeTableOverSeveralBatchesAndReportsEachKeyOnce() {
    JobTester tester = createTester(sumByName(INPUT).restartAfter(MINUTE));
    for (int index = 0; index < 7_500; index++) {
      tester.addRecord("key " + index, START, index);
    }
    tester.runBatch();
    int firstCount = tester.advanceTime(MINUTE.multipliedBy(2)).runBatch().finalRows().size();
    int laterCount = tester.runBatch().finalRows().size() + tester.runBatch().finalRows().size();

    assertThat(firstCount).isBetween(1, 3_750);
    assertThat(firstCount + laterCount).isEqualTo(7_500);
    assertThat(tester.getKeyCount()).isZero();
  }

  @Test
  void closesTumblingWindowsByWatermarkAndRejectsLateRecords() {
    Window window = Window.ofTumbling(TIME, MINUTE, Duration.ofSeconds(10));
    JobTester tester = createTester(INPUT.keyBy(NAME).aggregate(window, Aggregate.sum(AMOUNT)));
    tester.advanceTime(Duration.ofHours(1)).addRecord("a", START.plusMillis(69_999), 1).runBatch();
    tester.addRecord("a", START, 2).addRecord("a", START.plusSeconds(70), 4).runBatch();
    BatchResult result = tester.addRecord("a", START.plusSeconds(59), 8).runBatch();

    assertThat(result.getRejectReasons()).containsExactly("late");
    assertThat(result.finalRows()).containsExactly(createRow("a", START, 2));
    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(createRow("a", START, 2), createRow("a", START.plus(MINUTE), 5));
  }

  @Test
  void doesNotLetAFutureRecordCloseWindows() {
    Window window = Window.ofTumbling(TIME, MINUTE, Duration.ZERO);
    JobTester tester = createTester(INPUT.keyBy(NAME).aggregate(window, Aggregate.sum(AMOUNT)));
    tester.addRecord("a", START.plus(Duration.ofDays(365)), 1).runBatch();

    assertThat(tester.addRecord("a", START, 1).runBatch().rejects()).isEmpty();
  }

  @Test
  void countsARecordInAllOrNoneOfItsSlidingWindows() {
    Window window = Window.ofSliding(TIME, MINUTE.multipliedBy(2), MINUTE, Duration.ZERO);
    JobTester tester = createTester(INPUT.keyBy(NAME).aggregate(window, Aggregate.sum(AMOUNT)));
    BatchResult result =
        tester
            .addRecord("a", START, Long.MAX_VALUE)
            .addRecord("a", START.plus(MINUTE), 1)
            .runBatch();

    assertThat(result.getRejectReasons()).containsExactly("total_overflow");
    assertThat(result.changedRows())
        .containsExactlyInAnyOrder(
            createRow("a", START.minus(MINUTE), Long.MAX_VALUE),
            createRow("a", START, Long.MAX_VALUE));
    assertThat(tester.getKeyCount()).isEqualTo(2);
  }

  @Test
  void joinsTheLookupTableVersionOfEachBatch() {
    LookupTable plans = LookupTable.of("plans", NAME, TEXT).withDefault(TEXT, "");
    JobTester tester =
        createTester(
            INPUT
                .join(plans)
                .filter(row -> !row.getString(TEXT).isEmpty())
                .keyBy(NAME, TEXT)
                .aggregate(Aggregate.sum(AMOUNT)));
    tester.loadLookupTable(plans, List.of(createRow("a", "gold"), createRow("b", "gold")));
    tester.addRecord("a", START, 1).runBatch();
    tester.addRecord("a", START, 2).runBatch();
    tester.loadLookupTable(plans, List.of(createRow("a", "silver")));
    BatchResult result = tester.addRecord("a", START, 4).addRecord("b", START, 8).runBatch();

    assertThat(result.filteredCount()).isEqualTo(1);
    assertThat(tester.getLedgerRows())
        .containsExactlyInAnyOrder(createRow("a", "gold", 3), createRow("a", "silver", 4));
  }

  @Test
  void upgradeKeepsStateAndRefusesAnIncompatibleJob() {
    JobTester tester = createTester(sumByName(INPUT));
    tester.addRecord("a", START, 1).runBatch();
    tester.upgradeJob(
        parameters -> sumByName(INPUT.filter(row -> row.getLong(AMOUNT) > 5)), Map.of());
    tester.addRecord("a", START, 1).addRecord("a", START, 10).runBatch();
    Job otherKey = parameters -> INPUT.keyBy(TIME).aggregate(Aggregate.sum(AMOUNT));

    assertThat(tester.getLedgerRows()).containsExactly(createRow("a", 11));
    assertThatIllegalArgumentException()
        .isThrownBy(() -> tester.upgradeJob(otherKey, Map.of()))
        .withMessageContaining("key fields would change from [name STRING] to [time TIMESTAMP]");
  }

  @Test
  void namesANondeterministicStep() {
    AtomicLong counter = new AtomicLong();
    JobTester mapSide =
        createTester(sumByName(INPUT.withLong(RESULT, row -> counter.incrementAndGet())));
    JobTester reduceSide =
        createTester(
            INPUT
                .keyBy(NAME)
                .process(
                    List.of(RESULT),
                    List.of(),
                    (row, state) -> state.setLong(RESULT, counter.incrementAndGet())));

    assertThat(mapSide.addRecord("a", START, 1).runBatch().getRejectReasons())
        .containsExactly("nondeterministic_function: step 1 (withLong)");
    assertThat(reduceSide.addRecord("a", START, 1).runBatch().getRejectReasons())
        .containsExactly("nondeterministic_function: the keyed function");
    assertThatThrownBy(reduceSide.addRecord("a", START, 1).addRecord("a", START, 1)::runBatch)
        .hasMessageContaining("the job is nondeterministic");
  }

  @Test
  void refusesInvalidPipelinesWhenTheyAreDefined() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> INPUT.keyBy(TEXT))
        .withMessage("field name=\"text\" must be one of [name, time, amount]");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> INPUT.keyBy(NAME).aggregate(Aggregate.sum(TIME)))
        .withMessage("field \"time\" has type=TIMESTAMP, expected INTEGER");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> INPUT.join(LookupTable.of("plans", NAME, TEXT)).keyBy(TEXT))
        .withMessageContaining("must start with the join's key fields=[name]");
  }
}
