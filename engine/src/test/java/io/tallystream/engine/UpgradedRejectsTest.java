package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.JobParameters;
import io.tallystream.api.job.KeyBound;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.site.Placeholder;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** The records that a reducer rejects after an upgrade has changed the input's key fields. */
class UpgradedRejectsTest {
  private static final int PARTITION_COUNT = 5;
  private static final int RECORD_COUNT = 100;
  private static final Field PERIOD = Field.ofInteger("period");
  private static final Field REGION = Field.ofInteger("region", 1, 999_999).asOptional();

  /** Every tenth record is in the closed period. */
  private static final List<Long> CLOSED_SEQUENCES =
      LongStream.range(0, RECORD_COUNT / 10).map(index -> 10 * index + 1).boxed().toList();

  @Test
  void widenedKeyRejectsTheRecordsOfTheClosedPeriod() {
    assertThat(listRejectedSequences(5, defineAccounts(1_000), defineAccounts(0)))
        .isEqualTo(CLOSED_SEQUENCES);
  }

  @Test
  void widenedKeyKeepsTheRejectsOfPlanVersion4() {
    assertThat(listRejectedSequences(4, defineAccounts(1_000), defineAccounts(0)))
        .hasSameSizeAs(CLOSED_SEQUENCES)
        .isNotEqualTo(CLOSED_SEQUENCES);
  }

  @Test
  void appendedKeyRejectsTheRecordsOfTheClosedPeriodInEveryPlanVersion() {
    Pipeline computed =
        defineTotals(Pipeline.readFrom(Schema.of(PERIOD)).withLong(REGION, row -> 1), REGION);
    Pipeline appended = defineTotals(Pipeline.readFrom(Schema.of(PERIOD, REGION)), REGION);

    assertThat(listRejectedSequences(4, computed, appended)).isEqualTo(CLOSED_SEQUENCES);
    assertThat(listRejectedSequences(5, computed, appended)).isEqualTo(CLOSED_SEQUENCES);
  }

  private static Pipeline defineAccounts(long minAccount) {
    Field account = Field.ofInteger("account", minAccount, 999_999);
    return defineTotals(Pipeline.readFrom(Schema.of(PERIOD, account)), account);
  }

  private static Pipeline defineTotals(RecordStream records, Field key) {
    return records
        .keyBy(key, PERIOD)
        .aggregate(Aggregate.count("record_count"))
        .closeBy(PERIOD, new JobParameters(Map.of(KeyBound.CLOSED_THROUGH, "1")));
  }

  /** Runs version 1 on an id without a record, which has sequence 0, and the records after it. */
  private static List<Long> listRejectedSequences(
      int planVersion, Pipeline initial, Pipeline upgraded) {
    JobVersions.checkCompatible(initial, upgraded);
    Schema input =
        initial.getSchemas().inputSchema().evolveSchema(upgraded.getSchemas().inputSchema());
    Columns records = new Columns(input, 0);
    for (int index = records.addRows(RECORD_COUNT); index < RECORD_COUNT; index++) {
      records.setLong(0, index, index % 10 == 0 ? 1 : 2);
      records.setLong(1, index, 2_000 + index);
    }
    RunList runs = new RunList();
    runs.addRun(1, 0, 0, 1, 0);
    runs.addRun(1, 0, 1, RECORD_COUNT, 0);
    ByteWriter bodies = new ByteWriter(0);
    bodies.writeBytes(new Placeholder("").encodeBody());
    records.writeRows(0, RECORD_COUNT, bodies);
    TestRange range =
        new TestRange(
            PlanRange.newBuilder().setRecordCount(RECORD_COUNT + 1).build(),
            List.of(
                new Block(ByteStrings.toSlice(runs.encodeRuns()), bodies.asSlice()).encodeBlock()));
    BatchHeader header =
        BatchHeader.newBuilder()
            .setBatch(1)
            .setRangeCount(1)
            .setPlanVersion(planVersion)
            .setJobVersion(JobVersion.newBuilder().setNumber(1))
            .build();
    CompiledJob job =
        JobCompiler.compileVersions(initial, (version, jar) -> upgraded, PARTITION_COUNT);

    Columns rejects = new Columns(initial.getSchemas().getRejectSchema(), 0);
    for (PartitionOutput output :
        new LocalRunner(job, PARTITION_COUNT).runBatch(header, List.of(range))) {
      RowCodec.appendRows(output.getRejects(), rejects);
    }
    return Arrays.stream(rejects.getColumn(2), 0, rejects.getRowCount()).sorted().boxed().toList();
  }
}
