package io.tallystream.engine;

import static io.tallystream.engine.testkit.JobTester.createRow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Job;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.JobTester;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CloseByTest {
  private static final Field ACCOUNT = Field.ofInteger("account");
  private static final Field PERIOD = Field.ofDate("period");
  private static final Field AMOUNT = Field.ofInteger("amount");
  private static final Pipeline SUMS =
      Pipeline.readFrom(Schema.of(ACCOUNT, PERIOD, AMOUNT))
          .keyBy(ACCOUNT, PERIOD)
          .aggregate(Aggregate.sum(AMOUNT));
  private static final Job JOB = parameters -> SUMS.closeBy(PERIOD, parameters);
  private static final Instant START = Instant.parse("2027-01-08T00:00:00Z");
  private static final LocalDate NOVEMBER = LocalDate.parse("2026-11-01");
  private static final LocalDate DECEMBER = LocalDate.parse("2026-12-01");
  private static final Map<String, String> CLOSED_NOVEMBER = Map.of("closed_through", "2026-11-01");

  @Test
  void rejectsClosedKeysBeforeAndAfterTheirEviction() {
    int accountCount = 10_000;
    JobTester tester = new JobTester(JOB, START);
    Runnable addRecords =
        () ->
            IntStream.range(0, accountCount)
                .forEach(
                    account ->
                        tester.addRecord(account, NOVEMBER, 100).addRecord(account, DECEMBER, 1));
    addRecords.run();
    tester.runBatch();

    tester.upgradeJob(JOB, CLOSED_NOVEMBER);
    for (int batchCount = 0; batchCount < 4; batchCount++) {
      addRecords.run();
      assertThat(tester.runBatch().rejects())
          .hasSize(accountCount)
          .allMatch(reject -> reject.contains(NOVEMBER) && reject.contains("key_finalized"));
    }

    assertThat(tester.getKeyCount()).isEqualTo(accountCount);
    assertThat(tester.getLedgerRows())
        .hasSize(2 * accountCount)
        .allMatch(row -> row.get(2).equals(row.contains(NOVEMBER) ? 100L : 5L));
  }

  @Test
  void finalKeyRejectsTheRestOfItsBatch() {
    JobTester tester =
        new JobTester(parameters -> SUMS.finalizeWhen(row -> row.getLong(AMOUNT) >= 1_000), START);
    IntStream.range(0, 20).forEach(index -> tester.addRecord(1, NOVEMBER, 100));

    assertThat(tester.runBatch().getRejectReasons()).hasSize(10).containsOnly("key_finalized");
    assertThat(tester.getLedgerRows()).containsExactly(JobTester.createRow(1, NOVEMBER, 1_000));
  }

  @Test
  void evictsAFinalKeyOnlyOnceItIsClosed() {
    Job job =
        parameters -> JOB.definePipeline(parameters).finalizeWhen(row -> row.getLong(ACCOUNT) == 1);
    JobTester tester = new JobTester(JOB, START);
    tester.addRecord(1, NOVEMBER, 100).runBatch();
    assertThat(tester.upgradeJob(job, Map.of()).runBatch().finalRows()).isEmpty();
    assertThat(tester.getKeyCount()).isOne();

    assertThat(tester.upgradeJob(job, CLOSED_NOVEMBER).runBatch().finalRows())
        .containsExactly(createRow(1, NOVEMBER, 100));
    assertThat(tester.getKeyCount()).isZero();
  }

  @Test
  void refusesEveryUpgradeThatWouldReopenAKey() {
    JobTester tester = new JobTester(JOB, START, CLOSED_NOVEMBER);
    List<Runnable> upgrades =
        List.of(
            () -> tester.upgradeJob(JOB, Map.of("closed_through", "2026-10-31")),
            () -> tester.upgradeJob(JOB, Map.of("closed_through", "")),
            () -> tester.upgradeJob(parameters -> SUMS, Map.of()),
            () ->
                tester.upgradeJob(
                    parameters -> SUMS.closeBy(ACCOUNT, parameters),
                    Map.of("closed_through", "99999")));

    for (Runnable upgrade : upgrades) {
      assertThatIllegalArgumentException()
          .isThrownBy(upgrade::run)
          .withMessageContaining("field=period with closed_through=2026-11-01 or later");
    }
  }

  @Test
  void refusesAFieldOutsideTheKeyAndAMalformedBound() {
    assertThatIllegalArgumentException()
        .isThrownBy(() -> SUMS.closeBy(AMOUNT, JobParameters.EMPTY))
        .withMessage("field=amount of closeBy must be a key field");
    assertThatIllegalArgumentException()
        .isThrownBy(() -> new JobTester(JOB, START, Map.of("closed_through", "November")))
        .withMessageContaining("closed_through=\"November\" is invalid");
  }
}
