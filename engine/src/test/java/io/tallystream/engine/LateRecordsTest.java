package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.api.job.Window;
import io.tallystream.engine.testkit.LocalRunner;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.LateRecords;
import io.tallystream.protocol.proto.MissedWindows;
import io.tallystream.protocol.proto.PartitionOutput;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LateRecordsTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field TIME = Field.ofTimestamp("time");
  private static final Schema SCHEMA = Schema.of(KEY, TIME);

  @Test
  void skipsOnlyTheEarliestWindowOfTheListedRecord() {
    Pipeline pipeline = countInWindows(Pipeline.readFrom(SCHEMA));
    Columns rows = new Columns(pipeline.getSchemas().outputSchema(), 0);

    runBatch(pipeline, 2, MissedWindows.newBuilder().setWindowCount(1))
        .forEach(output -> RowCodec.appendRows(output.getRows(), rows));

    assertThat(IntStream.range(0, rows.getRowCount()))
        .map(row -> rows.getLong(0, row) + "@" + rows.getLong(1, row))
        .containsExactlyInAnyOrder("0@90000", "0@100000", "1@100000");
  }

  @Test
  void skipsWindowsOfASplitRecordOnlyInTheListedPartition() {
    Pipeline pipeline =
        countInWindows(
            Pipeline.readFrom(SCHEMA)
                .flatMap(
                    SCHEMA,
                    (row, emitter) -> {
                      for (long key = 0; key < 20; key++) {
                        emitter.addRow().setLong(KEY, key).setLong(TIME, row.getLong(TIME));
                      }
                    }));

    List<PartitionOutput> outputs =
        runBatch(pipeline, 1, MissedWindows.newBuilder().setWindowCount(1).setPartition(1));

    assertThat(outputs)
        .map(
            output ->
                output.getRows().getRowCount() / (double) output.getTotals().getConsumedRows())
        .containsExactly(2.0, 1.0);
    assertThat(outputs).map(output -> output.getRejects().getRowCount()).containsExactly(0, 1);
  }

  private static Pipeline countInWindows(RecordStream input) {
    return input
        .keyBy(KEY)
        .aggregate(
            Window.ofSliding(TIME, Duration.ofSeconds(20), Duration.ofSeconds(10), Duration.ZERO),
            Aggregate.count("count"));
  }

  /** Runs a batch on two partitions, in which the last record has missed {@code windows}. */
  private static List<PartitionOutput> runBatch(
      Pipeline pipeline, int recordCount, MissedWindows.Builder windows) {
    Columns records = new Columns(SCHEMA, recordCount);
    for (int key = 0; key < recordCount; key++) {
      int row = records.addRows(1);
      records.setLong(0, row, key);
      records.setLong(1, row, 105_000);
    }
    BatchHeader header =
        BatchHeader.newBuilder()
            .setBatch(1)
            .setPlanVersion(3)
            .setRangeCount(1)
            .addLateRecords(
                LateRecords.newBuilder()
                    .setFirstRecordIndex(recordCount - 1)
                    .setRecordCount(1)
                    .setMissedWindows(windows))
            .build();
    return new LocalRunner(JobCompiler.compileJob(parameters -> pipeline, 2), 2)
        .runBatch(header, List.of(TestRange.encodeRange(0, 1, 0, records, recordCount)));
  }
}
