package io.tallystream.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Pipeline;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.Exclusion;
import io.tallystream.protocol.proto.PartitionOutput;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RecordRanksTest {
  private static final Field KEY = Field.ofInteger("key");
  private static final Field VALUE = Field.ofInteger("value");
  private static final Schema INPUT = Schema.of(KEY, VALUE);
  private static final BatchHeader HEADER =
      BatchHeader.newBuilder().setBatch(1).setRangeCount(1).setPlanVersion(2).build();

  /** A second value of this size overflows a key's sum. */
  private static final long LARGE_VALUE = Long.MAX_VALUE / 4 * 3;

  @Test
  void reducerRejectsNameTheirRecordsAfterOthersWereDropped() {
    checkRejectedSequences(7, 5_000);
  }

  @Test
  void rangeWithTooManyRecordsForReferencesHasRecordIndexes() {
    assertThat(RecordRanks.hasReferences(300_000, 8_000)).isFalse();
    checkRejectedSequences(8_000, 300_000);
  }

  @Test
  void shuffleBlockSpendsNoBytesOnRecordIndexes() {
    Columns records = new Columns(INPUT, 0);
    records.addRows(10_000);
    Arrays.setAll(records.getColumn(1), index -> 1 + index % 256);
    TestRange range = TestRange.encodeRange(0, 1, 0, records, 50);

    ByteSlice shuffleBlock =
        compileJob(1)
            .mapRange(HEADER, range.plan(), range.blocks(), BitSet.valueOf(new long[] {1}))[0];

    assertThat(shuffleBlock.length()).isBetween(10_000, 10_100);
  }

  private static void checkRejectedSequences(int partitionCount, int recordCount) {
    Random random = new Random(1);
    Columns records = new Columns(INPUT, 0);
    Set<Long> largeKeys = new HashSet<>();
    List<Long> expectedSequences = new ArrayList<>();
    for (int index = records.addRows(recordCount); index < recordCount; index++) {
      long key = random.nextInt(200);
      long value = random.nextInt(recordCount) < 500 ? LARGE_VALUE : random.nextInt(3);
      records.setLong(0, index, key);
      records.setLong(1, index, value);
      boolean excluded = index >= 900 && index < 1_200;
      if (!excluded && value == LARGE_VALUE && !largeKeys.add(key)) {
        expectedSequences.add((long) index);
      }
    }
    TestRange range = TestRange.encodeRange(0, 1, 0, records, 50);
    Exclusion exclusion =
        Exclusion.newBuilder().setFirstRecordIndex(900).setRecordCount(300).build();
    range =
        new TestRange(range.plan().toBuilder().addExclusions(exclusion).build(), range.blocks());
    CompiledJob job = compileJob(partitionCount);
    BitSet partitions = new BitSet();
    partitions.set(0, partitionCount);
    ByteSlice[] shuffleBlocks = job.mapRange(HEADER, range.plan(), range.blocks(), partitions);

    Columns rejects = new Columns(new JobSchemas(INPUT, INPUT, 1, 1).getRejectSchema(), 0);
    for (int partition = 0; partition < partitionCount; partition++) {
      ReduceResult result =
          job.createState(partition).applyBatch(HEADER, List.of(shuffleBlocks[partition]));
      int[] rejected = result.getRejectedRecordIndexes().get(0);
      if (rejected != null) {
        PartitionOutput output =
            result.completeOutput(
                Map.of(0, job.extractRecords(result.getRankSchema(), range.blocks(), rejected)));
        RowCodec.appendRows(output.getRejects(), rejects);
      }
    }

    assertThat(expectedSequences).hasSizeGreaterThan(200);
    assertThat(Arrays.stream(rejects.getColumn(2), 0, rejects.getRowCount()).sorted().boxed())
        .isEqualTo(expectedSequences);
  }

  private static CompiledJob compileJob(int partitionCount) {
    return JobCompiler.compileJob(
        parameters ->
            Pipeline.readFrom(INPUT)
                .filter(row -> row.getLong(VALUE) != 0)
                .keyBy(KEY)
                .aggregate(Aggregate.sum(VALUE)),
        partitionCount);
  }
}
