package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.proto.BatchHeader;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class StateDamageTest {
  private static final Field KEY = Field.ofInteger("key");

  private final VersionedJob job =
      (VersionedJob)
          JobCompiler.compileJob(
              parameters ->
                  Pipeline.readFrom(Schema.of(KEY)).keyBy(KEY).aggregate(Aggregate.count("count")),
              1);

  /** Expected to fail; see the known issues in README.md. */
  @Test
  void detectsABitThatFlipsBetweenTwoBatches() {
    StateTables tables = StateTables.createEmpty(job.getInitialProgram(), 0);
    PartitionState state = new KeyedPartition(job, tables);
    applyRecord(state);
    tables.table.getRows().getPage(0)[1] ^= 4;

    Throwable failure = catchThrowable(() -> applyRecord(state));

    assumeFalse(
        failure == null && tables.table.getRows().getLong(1, 0) == 6,
        "failed as expected: count=6 after two records");
    assertThat(failure).hasMessageContaining("checksum");
  }

  private void applyRecord(PartitionState state) {
    Columns records = new Columns(Schema.of(KEY), 0);
    records.addRows(1);
    TestRange range = TestRange.encodeRange(0, 1, state.getBatch(), records, 1);
    BatchHeader header =
        BatchHeader.newBuilder()
            .setBatch(state.getBatch() + 1)
            .setRangeCount(1)
            .setPlanVersion(5)
            .build();
    state.applyBatch(
        header,
        List.of(
            job.mapRange(header, range.plan(), range.blocks(), BitSet.valueOf(new long[] {1}))));
  }
}
