package io.tallystream.engine;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.api.job.Window;
import io.tallystream.engine.testkit.JobTester;
import io.tallystream.engine.testkit.JobTester.BatchResult;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each record gets one outcome, and nothing is priced, dropped or restarted without a sign. */
class RecordOutcomeTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field TIME = Field.ofTimestamp("time");
  private static final Field AMOUNT = Field.ofInteger("amount");
  private static final Field RATE = Field.ofInteger("rate");
  private static final Field TEXT = Field.ofString("text");
  private static final RecordStream INPUT = Pipeline.readFrom(Schema.of(KEY, TIME, AMOUNT));
  private static final LookupTable RATES = LookupTable.of("rates", KEY, RATE);
  private static final Instant NOW = Instant.parse("2027-01-08T00:00:00Z");
  private static final Duration MINUTE = Duration.ofMinutes(1);
  private static final Duration HOUR = Duration.ofHours(1);

  @Test
  void rejectsRecordsUntilTheTableIsLoadedAndThenThoseOfAbsentKeys() {
    JobTester tester = createTester(sumRates(RATES));
    assertThat(tester.addRecord(1, NOW, 10).runBatch().getRejectReasons())
        .containsExactly("lookup_table_not_loaded: rates");

    tester.loadLookupTable(RATES, List.of(createRow(1, 3)));
    BatchResult result = tester.addRecord(1, NOW, 10).addRecord(2, NOW, 10).runBatch();

    assertThat(result.getRejectReasons()).containsExactly("lookup_key_absent: rates");
    assertThat(tester.getLedgerRows()).containsExactly(createRow(1, 3));
  }

  @Test
  void appliesADefaultToAnUnloadedTableOnlyIfItIsOptional() {
    JobTester required = createTester(sumRates(RATES.withDefault(RATE, 7)));
    JobTester optional = createTester(sumRates(RATES.withDefault(RATE, 7).asOptional()));

    assertThat(required.addRecord(1, NOW, 1).runBatch().changedRows()).isEmpty();
    assertThat(
            required
                .loadLookupTable(RATES, List.of())
                .addRecord(1, NOW, 1)
                .runBatch()
                .changedRows())
        .containsExactly(createRow(1, 7));
    assertThat(optional.addRecord(1, NOW, 1).runBatch().changedRows())
        .containsExactly(createRow(1, 7));
  }

  @Test
  void takesARangeWithZeroAsTheDefaultOfAJarBuiltForRelease01() throws Exception {
    LookupTable table =
        (LookupTable)
            LookupTable.class
                .getMethod("of", String.class, Field.class, Field[].class)
                .invoke(null, "rates", KEY, new Field[] {RATE});
    JobTester tester = createTester(sumRates(table));

    assertThat(tester.addRecord(1, NOW, 1).runBatch().getRejectReasons())
        .containsExactly("lookup_table_not_loaded: rates");
    assertThat(
            tester.loadLookupTable(table, List.of()).addRecord(1, NOW, 1).runBatch().changedRows())
        .containsExactly(createRow(1, 0));
  }

  @Test
  void keepsATableThroughVersionsThatDoNotJoinIt() {
    JobTester tester = createTester(sumRates(RATES));
    tester.loadLookupTable(RATES, List.of(createRow(1, 3))).runBatch();
    tester.upgradeJob(
        parameters -> INPUT.withLong(RATE, row -> 1).keyBy(KEY).aggregate(Aggregate.sum(RATE)),
        Map.of());
    for (int count = 0; count < 4; count++) {
      tester.runBatch();
    }
    tester.upgradeJob(parameters -> sumRates(RATES), Map.of());

    assertThat(tester.addRecord(1, NOW, 1).runBatch().changedRows())
        .containsExactly(createRow(1, 3));
  }

  @Test
  void rejectsALateExpandedRecordOnceAndWhole() {
    JobTester tester =
        createTester(
            expandRecords(INPUT, 10, 1)
                .keyBy(KEY)
                .aggregate(
                    Window.ofTumbling(TIME, MINUTE, Duration.ZERO), Aggregate.count("count")));
    tester.addRecord(0, NOW, 0).runBatch();

    BatchResult result = tester.addRecord(0, NOW.minus(HOUR), 0).runBatch();

    assertThat(result.processedCount()).isZero();
    assertThat(result.getRejectReasons()).containsExactly("late");
  }

  @Test
  void countsAnExpandedRecordInTheOpenWindowsOfItsRows() {
    JobTester tester =
        createTester(
            INPUT
                .flatMap(
                    Schema.of(KEY, TIME),
                    (row, emitter) -> {
                      for (long minute = row.getLong(AMOUNT); minute >= 0; minute--) {
                        emitter
                            .addRow()
                            .setLong(KEY, row.getLong(KEY))
                            .setLong(TIME, row.getLong(TIME) - 60_000 * minute);
                      }
                    })
                .keyBy(KEY)
                .aggregate(Window.ofTumbling(TIME, MINUTE, MINUTE), Aggregate.count("count")));
    tester.addRecord(0, NOW, 0).runBatch();

    BatchResult result = tester.addRecord(1, NOW, 4).addRecord(2, NOW.minus(HOUR), 4).runBatch();

    assertThat(result.changedRows())
        .containsExactlyInAnyOrder(createRow(1, NOW, 1), createRow(1, NOW.minus(MINUTE), 1));
    assertThat(result.getRejectReasons())
        .containsExactlyInAnyOrder(
            "partial_record: late for 3 of its windows, counted in the others", "late");
  }

  @Test
  void refusesAnUpgradeThatChangesTheTimeFieldOfTheWindow() {
    Field startTime = Field.ofTimestamp("start_time");
    Function<Field, Pipeline> countByWindow =
        timeField ->
            INPUT
                .withLong(startTime, row -> row.getLong(TIME) - row.getLong(AMOUNT))
                .keyBy(KEY)
                .aggregate(Window.ofTumbling(timeField, MINUTE, MINUTE), Aggregate.count("count"));
    JobTester tester = createTester(countByWindow.apply(TIME));

    assertThatIllegalArgumentException()
        .isThrownBy(() -> tester.upgradeJob(parameters -> countByWindow.apply(startTime), Map.of()))
        .withMessageContainingAll("the window would change", "time field start_time");
  }

  @Test
  void countsAnExpandedRecordAsFilteredOnlyIfAllOfItsRowsAre() {
    JobTester tester =
        createTester(
            expandRecords(INPUT, 10, 1)
                .join(RATES.withDefault(RATE, 0).asOptional())
                .filter(row -> row.getLong(KEY) == 9)
                .keyBy(KEY)
                .aggregate(Aggregate.count("count")));

    BatchResult result =
        tester.addRecord(0, NOW, 0).addRecord(100, NOW, 0).addRecord(200, NOW, 0).runBatch();

    assertThat(result.processedCount()).isEqualTo(1);
    assertThat(result.filteredCount()).isEqualTo(2);
  }

  @Test
  void tellsAPartlyCountedRecordFromOneThatEveryPartitionRejected() {
    JobTester tester =
        createTester(
            expandRecords(INPUT, 30, 1).join(RATES).keyBy(KEY).aggregate(Aggregate.sum(RATE)));
    tester.loadLookupTable(
        RATES, IntStream.range(0, 29).mapToObj(key -> createRow(key, 1)).toList());

    BatchResult partlyCounted = tester.addRecord(0, NOW, 0).runBatch();
    BatchResult notCounted = tester.addRecord(100, NOW, 0).runBatch();

    String reason = "partial_record 1/3: lookup_key_absent: rates";

    assertThat(partlyCounted.getRejectReasons()).containsExactly(reason);
    assertThat(partlyCounted.changedRows()).isNotEmpty();
    assertThat(notCounted.getRejectReasons()).containsExactly(reason, reason, reason);
    assertThat(notCounted.changedRows()).isEmpty();
    assertThat(List.of(partlyCounted.processedCount(), notCounted.processedCount()))
        .containsOnly(0L);
  }

  @Test
  void reportsARecordThatMissesSomeOfItsWindows() {
    JobTester tester =
        createTester(
            INPUT
                .keyBy(KEY)
                .aggregate(
                    Window.ofSliding(TIME, MINUTE.multipliedBy(3), MINUTE, Duration.ZERO),
                    Aggregate.sum(AMOUNT)));
    tester.addRecord(1, NOW, 1).runBatch();

    BatchResult result = tester.addRecord(2, NOW.minusSeconds(61), 5).runBatch();

    assertThat(result.changedRows()).containsExactly(createRow(2, NOW.minusSeconds(120), 5));
    assertThat(result.getRejectReasons())
        .containsExactly("partial_record: late for 2 of its windows, counted in the others");
    assertThat(result.processedCount()).isZero();
  }

  @Test
  void continuesTotalsAfterExpiry() {
    JobTester tester =
        createTester(INPUT.keyBy(KEY).aggregate(Aggregate.sum(AMOUNT)).expireAfter(HOUR));
    tester.addRecord(1, NOW, 100).runBatch();
    tester.advanceTime(HOUR.multipliedBy(2)).runBatch();

    assertThat(tester.addRecord(1, NOW, 5).runBatch().changedRows())
        .containsExactly(createRow(1, 105));
  }

  @Test
  void expiresPrivateFieldsAndKeysWithoutOutput() {
    Field streak = Field.ofInteger("streak");
    Pipeline pipeline =
        INPUT
            .keyBy(KEY)
            .process(
                List.of(AMOUNT, RATE),
                List.of(streak),
                (row, state) -> {
                  long length = state.addLong(streak, 1);
                  if (row.getLong(AMOUNT) > 0) {
                    state.setLong(RATE, length).addLong(AMOUNT, row.getLong(AMOUNT));
                  }
                })
            .expireAfter(HOUR, streak);
    for (boolean sweeps : List.of(false, true)) {
      JobTester tester = createTester(pipeline);
      tester.addRecord(1, NOW, 100).addRecord(2, NOW, 0).runBatch();
      tester.advanceTime(HOUR);
      if (sweeps) {
        tester.runBatch();
      }

      assertThat(tester.addRecord(1, NOW, 5).runBatch().changedRows())
          .containsExactly(createRow(1, 105, 1));
      assertThat(tester.getKeyCount()).isEqualTo(1);
    }
  }

  @Test
  void doesNotReviveAnExpiredKeyWhenTheDurationGrows() {
    Pipeline counts = INPUT.keyBy(KEY).aggregate(Aggregate.count("count"));
    for (boolean sweeps : List.of(false, true)) {
      JobTester tester = createTester(counts.restartAfter(HOUR));
      tester.addRecord(1, NOW, 0).runBatch();
      tester.advanceTime(HOUR.multipliedBy(2));
      if (sweeps) {
        tester.addRecord(2, NOW, 0).runBatch();
      }
      tester
          .upgradeJob(parameters -> counts.restartAfter(HOUR.multipliedBy(24)), Map.of())
          .runBatch();

      assertThat(tester.addRecord(1, NOW, 0).runBatch().changedRows())
          .containsExactly(createRow(1, 1));
      assertThatIllegalArgumentException()
          .isThrownBy(() -> tester.upgradeJob(parameters -> counts.expireAfter(HOUR), Map.of()))
          .withMessageContaining("restartAfter cannot be removed");
    }
  }

  @Test
  void rejectsARecordWithMoreRowsThanAReducerAccepts() {
    JobTester nested =
        createTester(
            expandRecords(expandRecords(INPUT, 1_025, 0), 1_024, 0)
                .keyBy(KEY)
                .aggregate(Aggregate.count("count")));
    JobTester windowed =
        createTester(
            expandRecords(INPUT, 2_000, 0)
                .keyBy(KEY)
                .aggregate(
                    Window.ofSliding(TIME, MINUTE.multipliedBy(1_000), MINUTE, Duration.ZERO),
                    Aggregate.count("count")));

    assertThat(nested.addRecord(0, NOW, 0).runBatch().getRejectReasons())
        .containsExactly("too_many_rows: step 2 (flatMap)");
    assertThat(windowed.addRecord(0, NOW, 0).runBatch().getRejectReasons())
        .containsExactly("too_many_rows: window");
  }

  @Test
  void checksTheLengthOfAStringThatCannotBeEmpty() {
    Field code = new Field("code", FieldType.STRING, 1, 10, false);
    JobTester tester =
        createTester(
            INPUT
                .map(
                    Schema.of(code),
                    (row, output) -> {
                      if (row.getLong(AMOUNT) > 0) {
                        output.setString(code, "ab");
                      }
                    })
                .keyBy(code)
                .aggregate(Aggregate.count("count")));

    BatchResult result =
        tester.addRecord(0, NOW, 1).addRecord(0, NOW, 1).addRecord(0, NOW, 0).runBatch();

    assertThat(result.changedRows()).containsExactly(createRow("ab", 2));
    assertThat(result.getRejectReasons()).containsExactly("invalid_value: code");
  }

  @Test
  void doesNotMergeKeysThatUtf8CannotEncode() {
    List<String> keys = List.of("team\ud83d", "team\ude00", "team?", "team\ud83d\ude00");
    JobTester tester =
        createTester(
            INPUT
                .withString(TEXT, row -> keys.get((int) row.getLong(KEY)))
                .keyBy(TEXT)
                .aggregate(Aggregate.sum(AMOUNT)));

    BatchResult result =
        tester
            .addRecord(0, NOW, 1)
            .addRecord(1, NOW, 10)
            .addRecord(2, NOW, 100)
            .addRecord(3, NOW, 1_000)
            .runBatch();

    assertThat(result.changedRows())
        .containsExactlyInAnyOrder(createRow("team?", 100), createRow(keys.get(3), 1_000));
    assertThat(result.getRejectReasons())
        .containsExactly("invalid_value: text", "invalid_value: text");
  }

  @Test
  void commitsAReasonThatUtf8CannotEncode() {
    JobTester tester =
        createTester(
            INPUT.rejectIf(row -> true, "bad\ud83d").keyBy(KEY).aggregate(Aggregate.sum(AMOUNT)));

    assertThat(tester.addRecord(0, NOW, 1).runBatch().getRejectReasons()).containsExactly("bad?");
  }

  private static JobTester createTester(Pipeline pipeline) {
    return new JobTester(parameters -> pipeline, NOW);
  }

  private static Pipeline sumRates(LookupTable table) {
    return INPUT.join(table).keyBy(KEY).aggregate(Aggregate.sum(RATE));
  }

  private static RecordStream expandRecords(RecordStream stream, int rowCount, long keyStep) {
    return stream.flatMap(
        Schema.of(KEY, TIME),
        (row, emitter) -> {
          for (int index = 0; index < rowCount; index++) {
            emitter
                .addRow()
                .setLong(KEY, row.getLong(KEY) + index * keyStep)
                .setLong(TIME, row.getLong(TIME));
          }
        });
  }
}
