package io.tallystream.engine;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.EarlierReleases;
import io.tallystream.engine.testkit.JobTester;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The job bills the increases of counters of at least 100. A negative counter clears the key. */
class LostFieldsTest {
  private static final Field SESSION = Field.ofInteger("session");
  private static final Field COUNTER = Field.ofInteger("counter");
  private static final Field TOTAL = Field.ofInteger("total");
  private static final Field LAST = Field.ofInteger("last");
  private static final Field BURST = Field.ofInteger("burst");
  private static final Duration HOUR = Duration.ofHours(1);
  private static final Pipeline COUNTERS = createPipeline(state -> state.getLong(LAST));
  private static final String REASON =
      "total_would_restart: the key lost last; if no total depends on that, add .allowReset(LAST)";

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void rejectsAnExpiredCounterUntilTheJobRestoresIt(int planVersion) {
    JobTester tester = createTester(COUNTERS.expireAfter(HOUR));
    runRecords(EarlierReleases.setPlanVersion(tester, planVersion), 3000);
    tester.advanceTime(HOUR).runBatch();
    upgradeJob(EarlierReleases.setPlanVersion(tester, 4), COUNTERS.expireAfter(HOUR, BURST));

    assertThat(runRecords(tester, 3500, 3600)).containsExactly(REASON, REASON);
    assertThat(tester.getLedgerRows()).containsExactly(createRow(1, 3000));

    upgradeJob(
        tester,
        createPipeline(state -> state.getLong(state.hasLostFields() ? TOTAL : LAST))
            .expireAfter(HOUR, BURST));

    assertThat(runRecords(tester, 3500)).isEmpty();
    upgradeJob(tester, COUNTERS.expireAfter(HOUR, BURST));
    assertThat(runRecords(tester, 3600)).isEmpty();
    assertThat(tester.getLedgerRows()).containsExactly(createRow(1, 3600));
  }

  @Test
  void rejectsAFunctionThatTreatsAClearedKeyAsNew() {
    JobTester tester =
        createTester(
            createPipeline(state -> state.isNew() ? 0 : state.getLong(LAST)).allowReset(BURST));

    assertThat(runRecords(tester, 50, -1, 150)).containsExactly(REASON);
    assertThat(tester.getLedgerRows()).isEmpty();
  }

  @Test
  void keepsALossThroughExpiryAndAnotherClear() {
    JobTester tester = createTester(COUNTERS.expireAfter(HOUR, BURST));
    assertThat(runRecords(tester, 50, -1, -1)).isEmpty();
    tester.advanceTime(HOUR).runBatch();

    assertThat(runRecords(tester, 150)).containsExactly(REASON);
  }

  @Test
  void evictsAClearedKeyThatLosesNoValue() {
    JobTester tester = createTester(COUNTERS.allowReset(BURST));
    runRecords(tester, 0, -1);

    assertThat(tester.getKeyCount()).isZero();
    assertThat(runRecords(tester, 150)).isEmpty();
  }

  @Test
  void evictsAndRestartsAClearedKeyOnceTheJobAllowsIt() {
    for (Pipeline next : List.of(COUNTERS.allowReset(LAST, BURST), COUNTERS.restartAfter(HOUR))) {
      JobTester tester = createTester(COUNTERS);
      runRecords(tester, 50, -1);
      assertThat(tester.getKeyCount()).isOne();

      upgradeJob(tester.advanceTime(HOUR), next);

      assertThat(tester.getKeyCount()).isZero();
      assertThat(runRecords(tester, 150)).isEmpty();
      assertThat(tester.getLedgerRows()).containsExactly(createRow(1, 150));
    }
  }

  @Test
  void refusesToResetAnOutputField() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> COUNTERS.allowReset(TOTAL))
        .withMessageContaining("field=total");
  }

  private static Pipeline createPipeline(ToLongFunction<KeyedState> previousCounter) {
    return Pipeline.readFrom(Schema.of(SESSION, COUNTER))
        .keyBy(SESSION)
        .process(
            List.of(TOTAL),
            List.of(LAST, BURST),
            (row, state) -> {
              long counter = row.getLong(COUNTER);
              if (counter < 0) {
                state.clearState();
                return;
              }
              long increase = counter - previousCounter.applyAsLong(state);
              if (counter >= 100) {
                state.addLong(TOTAL, increase);
              }
              state.setLong(LAST, counter).addLong(BURST, 1);
            });
  }

  private static JobTester createTester(Pipeline pipeline) {
    return EarlierReleases.resumeJob(pipeline, Instant.parse("2027-01-08T00:00:00Z"));
  }

  private static void upgradeJob(JobTester tester, Pipeline pipeline) {
    tester.upgradeJob(parameters -> pipeline, Map.of()).runBatch();
  }

  /** Returns the reject reasons of one batch. */
  private static List<String> runRecords(JobTester tester, int... counters) {
    for (int counter : counters) {
      tester.addRecord(1, counter);
    }
    return tester.runBatch().getRejectReasons();
  }
}
