package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.PartitionOutput;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the batches of earlier releases leave behind. */
class EarlierPlanVersionsTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Schema SCHEMA = Schema.of(KEY);
  private static final Pipeline COUNTS =
      Pipeline.readFrom(SCHEMA).keyBy(KEY).aggregate(Aggregate.count("count"));

  @Test
  void keepsATotalThatExpiredUnderVersion1() {
    Pipeline pipeline = COUNTS.expireAfter(Duration.ofSeconds(1));

    assertThat(isTotalRestarted(3, pipeline, pipeline, /* sealsKeys= */ false)).isFalse();
    assertThat(isTotalRestarted(0, pipeline, pipeline, /* sealsKeys= */ true)).isFalse();
  }

  @Test
  void keepsATotalThatWasFinalUnderVersion2() {
    Pipeline pipeline = COUNTS.finalizeWhen(row -> row.getLong(KEY) == 1);

    assertThat(isTotalRestarted(3, COUNTS, pipeline, /* sealsKeys= */ false)).isFalse();
    assertThat(isTotalRestarted(2, COUNTS, pipeline, /* sealsKeys= */ true)).isFalse();
  }

  @Test
  void countsARejectOnceForEachPartitionOnlyUnderVersion1() {
    assertThat(countRejectsOfOneRecord(3)).isOne();
    assertThat(countRejectsOfOneRecord(0)).isEqualTo(3);
  }

  /**
   * Key 1 has two records, is idle under {@code upgraded}, and has a third under plan version 4,
   * after the upgrade step that seals evicted keys if {@code sealsKeys}.
   */
  private static boolean isTotalRestarted(
      int planVersion, Pipeline initial, Pipeline upgraded, boolean sealsKeys) {
    LocalRunner runner =
        new LocalRunner(
            JobCompiler.compileVersions(
                initial, (version, jar) -> version.getNumber() == 1 ? upgraded : initial, 1),
            1);
    runBatch(runner, planVersion, 0, 1, 1);
    runBatch(runner, planVersion, 1, 2);
    if (sealsKeys) {
      Columns ledgerKeys = new Columns(SCHEMA, 0);
      ledgerKeys.setLong(0, ledgerKeys.addRows(1), 1);
      runner.runBatch(
          createHeader(runner, 4, 1)
              .addCommands(SealedKeys.createCommand("seal", 1, COUNTS.getSchemas(), ledgerKeys, 1))
              .build(),
          List.of());
    }
    PartitionOutput output = runBatch(runner, 4, 2, 1).get(0);
    if (output.getTotals().getRejected() == 1) {
      return false;
    }
    Columns rows = new Columns(COUNTS.getSchemas().outputSchema(), 0);
    RowCodec.appendRows(output.getRows(), rows);
    return rows.getLong(1, 0) != 3;
  }

  private static long countRejectsOfOneRecord(int planVersion) {
    Pipeline pipeline =
        Pipeline.readFrom(SCHEMA)
            .flatMap(
                SCHEMA,
                (row, emitter) -> {
                  for (int key = 0; key < 20; key++) {
                    emitter.addRow().setLong(KEY, key);
                  }
                })
            .keyBy(KEY)
            .process(
                List.of(Field.ofInteger("total")),
                List.of(),
                (row, state) -> {
                  throw new RecordRejectedException("invalid");
                });
    LocalRunner runner = new LocalRunner(JobCompiler.compileJob(parameters -> pipeline, 3), 3);
    List<PartitionOutput> outputs = runBatch(runner, planVersion, 0, 1);
    // The leader counts all parts of a split record as one.
    return outputs.stream().mapToLong(output -> output.getTotals().getRejected()).sum()
        + (outputs.stream().anyMatch(PartitionOutput::hasSplitRecords) ? 1 : 0);
  }

  private static List<PartitionOutput> runBatch(
      LocalRunner runner, int planVersion, int jobVersionNumber, long... keys) {
    long batch = runner.getStates().get(0).getBatch() + 1;
    Columns records = new Columns(SCHEMA, 0);
    for (long key : keys) {
      records.setLong(0, records.addRows(1), key);
    }
    return runner.runBatch(
        createHeader(runner, planVersion, jobVersionNumber).setRangeCount(1).build(),
        List.of(TestRange.encodeRange(0, 1, 10 * batch, records, 10)));
  }

  private static BatchHeader.Builder createHeader(
      LocalRunner runner, int planVersion, int jobVersionNumber) {
    long batch = runner.getStates().get(0).getBatch() + 1;
    return BatchHeader.newBuilder()
        .setBatch(batch)
        .setPlanVersion(planVersion)
        .setJobVersion(JobVersion.newBuilder().setNumber(jobVersionNumber))
        .setCutTimeMillis(10_000 * batch);
  }
}
