package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.api.job.RecordStream;
import io.tallystream.engine.testkit.JobTester;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.PartitionOutput;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the map stage produces at a limit, a reducer accepts; just beyond it, nothing is lost. */
class SizeLimitsTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field TEXT = Field.ofString("text");
  private static final RecordStream INPUT = Pipeline.readFrom(Schema.of(KEY));

  @ParameterizedTest
  @CsvSource({
    "65536, 1,",
    "65537, 1, too_many_rows: step 1 (flatMap)",
    "16, 65536,",
    "17, 61681, too_many_rows: step 2 (flatMap)"
  })
  void countsOrRejectsAllEqualRowsOfARecord(int firstCount, int secondCount, String reason) {
    JobTester tester =
        createTester(countKeys(repeatRows(repeatRows(INPUT, firstCount), secondCount)));

    List<String> reasons = tester.addRecord(7).runBatch().getRejectReasons();

    assertThat(reasons).isEqualTo(reason == null ? List.of() : List.of(reason));
    assertThat(tester.getLedgerRows())
        .isEqualTo(
            reason == null ? List.of(JobTester.createRow(7, firstCount * secondCount)) : List.of());
  }

  /** Up to the limit, equal records take no bits in their shuffle block. */
  @ParameterizedTest
  @ValueSource(ints = {ReduceTask.MAX_EQUAL_ROW_COUNT, ReduceTask.MAX_EQUAL_ROW_COUNT + 1})
  void reducesARangeOfEqualRecords(int recordCount) {
    Columns records = new Columns(INPUT.getInputSchema(), recordCount);
    records.addRows(recordCount);
    LocalRunner runner =
        new LocalRunner(JobCompiler.compileJob(parameters -> countKeys(INPUT), 1), 1);

    List<PartitionOutput> outputs =
        runner.runBatch(
            BatchHeader.newBuilder().setBatch(1).setRangeCount(1).setPlanVersion(2).build(),
            List.of(TestRange.encodeRange(0, 1, 0, records, 65_536)));

    assertThat(outputs.get(0).getTotals().getConsumedRows()).isEqualTo(recordCount);
  }

  @Test
  void keepsTheLongestStringAndRejectsALongerOne() {
    JobTester tester =
        createTester(
            INPUT
                .withString(TEXT, row -> "x".repeat((int) row.getLong(KEY)))
                .keyBy(TEXT)
                .aggregate(Aggregate.count("count")));

    tester.addRecord((int) TEXT.maximum()).addRecord((int) TEXT.maximum() + 1);

    assertThat(tester.runBatch().getRejectReasons()).hasSize(1);
    assertThat(tester.getLedgerRows())
        .containsExactly(JobTester.createRow("x".repeat((int) TEXT.maximum()), 1));
  }

  @Test
  void truncatesOnlyAReasonBeyondTheLimit() {
    int limit = RecordRejectedException.MAX_REASON_LENGTH;
    JobTester tester =
        createTester(
            INPUT
                .keyBy(KEY)
                .process(
                    List.of(Field.ofInteger("count")),
                    List.of(),
                    (row, state) -> {
                      throw new RecordRejectedException("x".repeat((int) row.getLong(KEY)));
                    }));

    assertThat(tester.addRecord(limit).addRecord(limit + 1).runBatch().getRejectReasons())
        .containsExactly("x".repeat(limit), "x".repeat(limit));
  }

  private static RecordStream repeatRows(RecordStream stream, int rowCount) {
    return stream.flatMap(
        Schema.of(KEY),
        (row, emitter) -> {
          for (int index = 0; index < rowCount; index++) {
            emitter.addRow().setLong(KEY, row.getLong(KEY));
          }
        });
  }

  private static Pipeline countKeys(RecordStream stream) {
    return stream.keyBy(KEY).aggregate(Aggregate.count("count"));
  }

  private static JobTester createTester(Pipeline pipeline) {
    return new JobTester(parameters -> pipeline, Instant.parse("2027-01-01T00:00:00Z"));
  }
}
