package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.KeyedStream;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.JobTester;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.PartitionOutput;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A key has the amounts 100 and 150. Each test runs its case with and without the trigger. */
class RestartedTotalsTest {
  private static final Field PERIOD = Field.ofInteger("period");
  private static final Field AMOUNT = Field.ofInteger("amount");
  private static final Field TOTAL = Field.ofInteger("total");
  private static final Field SUM = Field.ofInteger("sum");
  private static final Schema SCHEMA = Schema.of(PERIOD, AMOUNT);
  private static final KeyedStream KEYED = Pipeline.readFrom(SCHEMA).keyBy(PERIOD);
  private static final Instant START_TIME = Instant.parse("2027-01-08T00:00:00Z");
  private static final long PERIOD_END_MILLIS = 3_600_000;

  /** The output is the part of the private sum above {@code allowance}. */
  @ParameterizedTest
  @CsvSource({"120, 130", "200, 50"})
  void keepsAPrivateTotalAfterClearState(long allowance, long expectedTotal) {
    Outcome expected = new Outcome(expectedTotal, 0);
    assertThat(runOverageJob(allowance, /* clearsState= */ false)).isEqualTo(expected);

    Outcome actual = runOverageJob(allowance, /* clearsState= */ true);

    assertThat(actual).isIn(expected, new Outcome(0, 1));
  }

  @Test
  void keepsASealedTotalOfVersion2AfterABackwardClockJump() {
    List<Outcome> expected = List.of(new Outcome(250, 0), new Outcome(100, 1));
    assertThat(runFinalizingJob(3)).isIn(expected);
    assertThat(runFinalizingJob(4)).isIn(expected);

    assertThat(runFinalizingJob(2)).isIn(expected);
  }

  private static Outcome runOverageJob(long allowance, boolean clearsState) {
    Pipeline pipeline =
        KEYED.process(
            List.of(TOTAL),
            List.of(SUM),
            (row, state) -> {
              long sum = state.addLong(SUM, row.getLong(AMOUNT));
              if (sum > allowance) {
                state.setLong(TOTAL, sum - allowance);
              }
              if (clearsState) {
                state.clearState();
              }
            });
    JobTester tester = new JobTester(parameters -> pipeline, START_TIME);
    tester.addRecord(1, 100).runBatch();
    int rejectCount = tester.addRecord(1, 150).runBatch().getRejectReasons().size();
    return new Outcome(
        tester.getLedgerRows().stream().mapToLong(row -> (Long) row.get(1)).sum(), rejectCount);
  }

  /** The key becomes final under {@code planVersion}, and plan time decreases under version 4. */
  private static Outcome runFinalizingJob(int planVersion) {
    Pipeline pipeline =
        KEYED
            .aggregate(Aggregate.sum(AMOUNT))
            .finalizeWhen(
                row ->
                    row.getLong(PERIOD) == 1
                        && row.getBatchContext().planTimeMillis() >= PERIOD_END_MILLIS);
    LocalRunner runner =
        new LocalRunner(JobCompiler.compileVersions(pipeline, (version, jar) -> pipeline, 1), 1);
    BatchHeader.Builder header =
        BatchHeader.newBuilder().setPlanVersion(planVersion).setRangeCount(1);
    runRecord(runner, header.setBatch(1).setCutTimeMillis(PERIOD_END_MILLIS - 1), 1, 100);
    // An upgrade tests the predicate on every key.
    header.setJobVersion(JobVersion.newBuilder().setNumber(1));
    runRecord(runner, header.setBatch(2).setCutTimeMillis(PERIOD_END_MILLIS), 2, 1);

    header.setPlanVersion(4).setCutTimeMillis(PERIOD_END_MILLIS - 1);
    if (planVersion == 2) {
      // The leader plans no record before this command; see regressions/evicted_keys_are_sealed.py.
      Columns ledgerKeys = new Columns(pipeline.getSchemas().getKeySchema(), 0);
      ledgerKeys.setLong(0, ledgerKeys.addRows(1), 1);
      header.addCommands(SealedKeys.createCommand("seal", 1, pipeline.getSchemas(), ledgerKeys, 1));
    }
    PartitionOutput output = runRecord(runner, header.setBatch(3), 1, 150);

    Columns rows = new Columns(pipeline.getSchemas().outputSchema(), 0);
    RowCodec.appendRows(output.getRows(), rows);
    return new Outcome(
        rows.getRowCount() == 0 ? 100 : rows.getLong(1, 0), output.getTotals().getRejected());
  }

  private static PartitionOutput runRecord(
      LocalRunner runner, BatchHeader.Builder header, long period, long amount) {
    Columns records = new Columns(SCHEMA, 0);
    int rowIndex = records.addRows(1);
    records.setLong(0, rowIndex, period);
    records.setLong(1, rowIndex, amount);
    return runner
        .runBatch(
            header.build(), List.of(TestRange.encodeRange(0, 1, header.getBatch(), records, 1)))
        .get(0);
  }

  private record Outcome(long total, long rejectCount) {}
}
