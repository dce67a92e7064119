package io.tallystream.engine;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.KeyedStream;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Row;
import io.tallystream.engine.testkit.EarlierReleases;
import io.tallystream.engine.testkit.JobTester;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FieldExpiryTest {
  private static final Field SESSION = Field.ofInteger("session");
  private static final Field TIME = Field.ofTimestamp("time");
  private static final Field COUNTER = Field.ofInteger("counter");
  private static final Field TOTAL = Field.ofInteger("total");
  private static final Field BURST_LENGTH = Field.ofInteger("burst_length");
  private static final Field BURST_COUNT = Field.ofInteger("burst_count");
  private static final Field LAST_COUNTER = Field.ofInteger("last_counter");
  private static final Field BURST_TEXT = Field.ofString("burst_text");
  private static final KeyedStream KEYED =
      Pipeline.readFrom(Schema.of(SESSION, TIME, COUNTER)).keyBy(SESSION);
  private static final Pipeline COUNTERS =
      KEYED.process(
          List.of(TOTAL, BURST_LENGTH, BURST_COUNT),
          List.of(LAST_COUNTER, BURST_TEXT),
          FieldExpiryTest::addIncrease);
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Instant START = Instant.parse("2027-01-08T00:00:00Z");

  @Test
  void refusesAnExpiryThatNamesNoFieldAndPrintsTheCall() {
    Job job = parameters -> COUNTERS.expireAfter(HOUR);
    String call = ".expireAfter(Duration.parse(\"PT1H\"), LAST_COUNTER, BURST_TEXT)";

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new JobTester(job, START))
        .withMessageContaining(call);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> createTester(COUNTERS).upgradeJob(job, Map.of()))
        .withMessageContaining(call);
  }

  @Test
  void refusesAFieldThatNoFunctionWrites() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> COUNTERS.expireAfter(HOUR, SESSION))
        .withMessageContaining("field=session");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> KEYED.aggregate(Aggregate.sum(COUNTER)).expireAfter(HOUR, COUNTER))
        .withMessageContaining("field=counter");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void billsACumulativeCounterOnceAfterAnotherFieldHasExpired(boolean sweeps) {
    JobTester tester = createIdleKey(createTester(COUNTERS.expireAfter(HOUR, BURST_TEXT)), sweeps);

    tester.addRecord(1, START, 3500).addRecord(1, START, 3500).runBatch();

    assertThat(tester.getLedgerRows()).containsExactly(createRow(1, 3500, 2, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradeRevivesNoFieldAndResetsNoOther(boolean sweeps) {
    for (Pipeline next :
        List.of(
            COUNTERS,
            COUNTERS.expireAfter(Duration.ofDays(1), BURST_TEXT, LAST_COUNTER),
            COUNTERS.expireAfterEventTime(TIME, HOUR, LAST_COUNTER),
            COUNTERS.restartAfter(Duration.ofDays(1)))) {
      JobTester tester =
          createIdleKey(createTester(COUNTERS.expireAfter(HOUR, BURST_TEXT)), sweeps);

      tester.upgradeJob(parameters -> next, Map.of()).runBatch();
      tester.addRecord(1, START.plus(HOUR), 3500).runBatch();

      assertThat(tester.getLedgerRows()).containsExactly(createRow(1, 3500, 1, 2));
    }
  }

  @Test
  void runningJobKeepsItsFieldsOnceAnUpgradeLeavesThemOut() {
    JobTester tester = EarlierReleases.resumeJob(COUNTERS.expireAfter(HOUR), START);
    tester.addRecord(1, START, 3000).runBatch();

    tester.upgradeJob(parameters -> COUNTERS.expireAfter(HOUR, BURST_TEXT), Map.of()).runBatch();
    tester.advanceTime(HOUR).addRecord(1, START, 3500).runBatch();

    assertThat(tester.getLedgerRows()).containsExactly(createRow(1, 3500, 1, 2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void upgradeDecidesWhichFieldsAnUnnamedExpiryResets(boolean sweeps) {
    for (Pipeline next :
        List.of(
            COUNTERS.expireAfter(HOUR, BURST_TEXT),
            COUNTERS.expireAfter(Duration.ofDays(1), BURST_TEXT),
            COUNTERS.expireAfterEventTime(TIME, HOUR, BURST_TEXT))) {
      JobTester tester =
          createIdleKey(EarlierReleases.resumeJob(COUNTERS.expireAfter(HOUR), START), sweeps);
      assertThat(tester.addRecord(1, START, 3500).runBatch().rejects()).hasSize(1);

      tester.upgradeJob(parameters -> next, Map.of()).runBatch();
      tester.addRecord(1, START, 3500).addRecord(1, START, 3600).runBatch();

      assertThat(tester.getLedgerRows()).containsExactly(createRow(1, 3600, 2, 2));
    }
  }

  @Test
  void evictsOnlyAKeyThatHasNoValueLeft() {
    Pipeline pipeline =
        KEYED.process(
            List.of(TOTAL),
            List.of(LAST_COUNTER, BURST_TEXT),
            (row, state) ->
                state.setLong(LAST_COUNTER, row.getLong(COUNTER)).setString(BURST_TEXT, "x"));
    JobTester tester = createTester(pipeline.expireAfter(HOUR, BURST_TEXT));
    tester.addRecord(1, START, 0).addRecord(2, START, 7).runBatch();
    assertThat(tester.getKeyCount()).isEqualTo(2);

    tester.advanceTime(HOUR).runBatch();

    assertThat(tester.getKeyCount()).isOne();
  }

  @Test
  void rejectedRecordResetsNothing() {
    JobTester tester = createTester(COUNTERS.expireAfterEventTime(TIME, HOUR, TOTAL));

    tester.addRecord(1, START, 100).addRecord(1, START.plus(HOUR), Long.MIN_VALUE);

    assertThat(tester.addRecord(1, START, 150).runBatch().rejects()).hasSize(1);
    assertThat(tester.getLedgerRows()).containsExactly(createRow(1, 150, 2, 1));
  }

  @Test
  void eventTimeExpiryMeasuresFromTheLatestRowOfTheKey() {
    JobTester tester = createTester(COUNTERS.expireAfterEventTime(TIME, HOUR, BURST_TEXT));

    for (int minutes : List.of(0, 59, -600, 118, 178, 179)) {
      tester.addRecord(1, START.plus(Duration.ofMinutes(minutes)), 10).runBatch();
    }

    assertThat(tester.getLedgerRows()).containsExactly(createRow(1, 10, 2, 2));
  }

  @Test
  void delaysChangeNoResultOfEventTimeExpiry() {
    Pipeline pipeline = COUNTERS.expireAfterEventTime(TIME, HOUR, TOTAL, BURST_TEXT);
    JobTester punctual = createTester(pipeline);
    JobTester delayed = createTester(pipeline);
    Random random = new Random(1);

    for (int index = 0; index < 500; index++) {
      int session = random.nextInt(10);
      Instant time = START.minus(Duration.ofMinutes(5L * (500 - index) + random.nextInt(30)));
      punctual.addRecord(session, time, index);
      delayed
          .advanceTime(Duration.ofMinutes(random.nextInt(200)))
          .addRecord(session, time, index)
          .runBatch();
    }
    punctual.runBatch();

    assertThat(delayed.getLedgerRows())
        .containsExactlyInAnyOrderElementsOf(punctual.getLedgerRows())
        .allMatch(row -> (Long) row.get(3) > 1);
  }

  @Test
  void printedCallKeepsTheResultsOfARunningJob() {
    Pipeline sessions =
        KEYED
            .process(
                List.of(TOTAL, BURST_COUNT),
                List.of(LAST_COUNTER, BURST_TEXT),
                (row, state) -> {
                  long sum = state.addLong(LAST_COUNTER, row.getLong(COUNTER));
                  state.setString(
                      BURST_TEXT, state.getString(BURST_TEXT) + (state.isNew() ? "new" : "x"));
                  if (row.getLong(COUNTER) % 5 == 0) {
                    state
                        .setLong(TOTAL, sum)
                        .setLong(BURST_COUNT, state.getString(BURST_TEXT).length());
                  } else if (row.getLong(COUNTER) == 1) {
                    state.clearState();
                  } else if (row.getLong(COUNTER) == 2) {
                    state.restartState();
                  }
                })
            .allowOverwrite(TOTAL, BURST_COUNT);
    JobTester unnamed =
        EarlierReleases.setPlanVersion(
            EarlierReleases.resumeJob(sessions.expireAfter(HOUR), START), 3);
    JobTester named = createTester(sessions.expireAfter(HOUR, LAST_COUNTER, BURST_TEXT));
    Random random = new Random(1);

    for (int batchIndex = 0; batchIndex < 100; batchIndex++) {
      for (int count = random.nextInt(1_000); count > 0; count--) {
        Object[] values = {random.nextInt(5_000), START, random.nextInt(20)};
        unnamed.addRecord(values);
        named.addRecord(values);
      }
      Duration duration = Duration.ofMinutes(random.nextInt(30));
      assertThat(named.advanceTime(duration).runBatch().rejects())
          .isEqualTo(unnamed.advanceTime(duration).runBatch().rejects());
      assertThat(Set.copyOf(named.getLedgerRows())).isEqualTo(Set.copyOf(unnamed.getLedgerRows()));
    }
  }

  private static void addIncrease(Row row, KeyedState state) {
    state.addLong(TOTAL, Math.subtractExact(row.getLong(COUNTER), state.getLong(LAST_COUNTER)));
    state.setLong(LAST_COUNTER, row.getLong(COUNTER));
    state.setString(BURST_TEXT, state.getString(BURST_TEXT) + "x");
    state.setLong(BURST_LENGTH, state.getString(BURST_TEXT).length());
    state.addLong(BURST_COUNT, state.isNew() ? 1 : 0);
  }

  private static JobTester createTester(Pipeline pipeline) {
    return new JobTester(parameters -> pipeline, START);
  }

  private static JobTester createIdleKey(JobTester tester, boolean sweeps) {
    tester.addRecord(1, START, 1000).addRecord(1, START, 3000).runBatch();
    tester.advanceTime(HOUR);
    if (sweeps) {
      tester.runBatch();
    }
    return tester;
  }
}
