package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.RecordStream;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.PlanRange;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each job bills the record 3/4/5, with account 20 and amount 1,234, in batch 1. */
class StoredColumnsTest {
  private static final Field ACCOUNT = Field.ofInteger("account");
  private static final Field AMOUNT = Field.ofInteger("amount");
  private static final RecordStream INPUT = Pipeline.readFrom(Schema.of(ACCOUNT, AMOUNT));
  private static final Pipeline TOTALS = INPUT.keyBy(ACCOUNT).aggregate(Aggregate.sum(AMOUNT));
  private static final String ID = "site_id=3 stream_id=4 sequence=5 ";

  @Test
  void copiesNoUnchangedField() {
    Pipeline bySite =
        INPUT.withRecordId().keyBy(JobSchemas.SITE_ID).aggregate(Aggregate.sum(AMOUNT));

    for (Pipeline pipeline : List.of(TOTALS, bySite)) {
      Columns stored = replayRecord(pipeline);
      assertThat(formatRow(stored)).isEqualTo(ID + "account=20 amount=1234 batch=1 sign=1");
      assertThat(createColumns(pipeline).convertRecords(stored)).isSameAs(stored);
    }
  }

  @Test
  void keepsTheInputsThatOutputsReplace() {
    Pipeline rounded =
        INPUT
            .map(
                Schema.of(ACCOUNT, AMOUNT),
                (row, target) -> {
                  target.setLong(ACCOUNT, 7);
                  target.setLong(AMOUNT, 2_000);
                })
            .keyBy(ACCOUNT)
            .aggregate(Aggregate.sum(AMOUNT));
    Pipeline counted = INPUT.keyBy(ACCOUNT).aggregate(Aggregate.count("amount"));

    assertThat(formatRow(createColumns(rounded).convertRecords(replayRecord(rounded))))
        .isEqualTo(ID + "account=7 amount=2000 batch=1 sign=1");
    for (Pipeline pipeline : List.of(rounded, counted)) {
      assertThat(formatRow(createColumns(pipeline).selectInputs(replayRecord(pipeline))))
          .isEqualTo(ID + "account=20 amount=1234");
    }
  }

  @Test
  void needsTwoColumnsForAKeyThatReplacesTheId() {
    Pipeline pipeline =
        INPUT
            .withLong(JobSchemas.SITE_ID, row -> row.getLong(ACCOUNT) / 10)
            .keyBy(JobSchemas.SITE_ID)
            .aggregate(Aggregate.sum(AMOUNT));
    Columns stored = replayRecord(pipeline);
    Columns withoutCopy = new Columns(new BilledLayout(pipeline).getSchema(), 0);
    withoutCopy.addRows(1);

    assertThat(formatRow(stored)).contains("site_id=2 ", "site_id__input=3");
    for (Columns rows : List.of(stored, withoutCopy)) {
      assertThatThrownBy(() -> createColumns(pipeline).convertRecords(rows))
          .hasMessageContaining("output field site_id replaces");
    }
    StoredColumns reader =
        new StoredColumns(StoredColumns.selectReaderLayout(new BilledLayout(pipeline)));
    assertThat(formatRow(reader.convertRecords(stored)))
        .isEqualTo(ID + "account=20 amount=1234 site_id__output=2 batch=1 sign=1");
    assertThatThrownBy(() -> reader.convertRecords(withoutCopy)).hasMessageContaining("replaces");
  }

  @Test
  void givesEarlierRecordsNoValueOfAnAppendedField() {
    Schema appended = Schema.of(ACCOUNT, AMOUNT, Field.ofInteger("batch"), Field.ofInteger("sign"));
    StoredColumns columns = new StoredColumns(new BilledLayout(TOTALS, appended));
    Columns stored = replayRecord(TOTALS);

    assertThat(
            columns.describeColumns(stored.getSchema().fields().stream().map(Field::name).toList()))
        .isEqualTo(stored.getSchema());
    assertThat(formatRow(columns.convertRecords(stored)))
        .isEqualTo(ID + "account=20 amount=1234 batch=0 sign=0 batch_=1 sign_=1");
    assertThat(formatRow(columns.selectInputs(stored))).isEqualTo(ID + "account=20 amount=1234");
  }

  private static StoredColumns createColumns(Pipeline pipeline) {
    return new StoredColumns(new BilledLayout(pipeline));
  }

  private static Columns replayRecord(Pipeline pipeline) {
    Columns record = new Columns(INPUT.getInputSchema(), 0);
    record.setLong(0, record.addRows(1), 20);
    record.setLong(1, 0, 1_234);
    RunList runs = new RunList();
    runs.addRun(3, 4, 5, 1, 0);
    ByteWriter body = new ByteWriter(0);
    record.writeRows(0, 1, body);
    BatchPlan.Builder plan =
        BatchPlan.newBuilder().addRanges(PlanRange.newBuilder().setRecordCount(1));
    plan.setManifest(
        plan.getManifest().toBuilder()
            .setHeader(BatchHeader.newBuilder().setBatch(1).setRangeCount(1).setPlanVersion(4)));
    Block block = new Block(ByteStrings.toSlice(runs.encodeRuns()), body.asSlice());
    CompiledJob job = JobCompiler.compileVersions(pipeline, (version, jar) -> pipeline, 1);
    List<Columns> results = new ArrayList<>();
    new BatchItemizer(job)
        .replayBatch(
            plan.build(),
            List.of(List.of(block.encodeBlock())),
            List.of(job.createState(0)),
            results::add);
    return results.get(0);
  }

  private static String formatRow(Columns rows) {
    assertThat(rows.getRowCount()).isOne();
    return IntStream.range(0, rows.getSchema().getFieldCount())
        .mapToObj(field -> rows.getSchema().getField(field).name() + "=" + rows.getLong(field, 0))
        .collect(Collectors.joining(" "));
  }
}
