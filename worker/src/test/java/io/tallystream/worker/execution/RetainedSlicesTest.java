package io.tallystream.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.worker.execution.RetainedSlices.MapOutput;
import java.util.BitSet;
import java.util.List;
import org.junit.jupiter.api.Test;

class RetainedSlicesTest {
  private static final BitSet FIRST_PARTITION = BitSet.valueOf(new long[] {1});
  private static final BitSet BOTH_PARTITIONS = BitSet.valueOf(new long[] {3});
  private static final MapOutput OUTPUT =
      new MapOutput(FIRST_PARTITION, List.of(ByteSlice.wrap(new byte[1_000]), ByteSlice.EMPTY));

  private final RetainedSlices slices = new RetainedSlices(2_500, 100);

  @Test
  void findsOnlyOutputThatCoversEveryRequestedPartition() {
    slices.addOutput(5, 2, OUTPUT, 0);
    assertThat(slices.findOutput(5, 2, FIRST_PARTITION, 0)).isSameAs(OUTPUT);
    assertThat(slices.findOutput(5, 2, BOTH_PARTITIONS, 0)).isNull();
    assertThat(slices.findOutput(5, 3, FIRST_PARTITION, 0)).isNull();
  }

  @Test
  void evictsOldestOutputBySizeAndByAge() {
    for (int batch = 1; batch <= 3; batch++) {
      slices.addOutput(batch, 0, OUTPUT, 10L * batch);
    }
    assertThat(slices.findOutput(1, 0, FIRST_PARTITION, 30)).isNull();
    assertThat(slices.findOutput(2, 0, FIRST_PARTITION, 30)).isSameAs(OUTPUT);
    assertThat(slices.findOutput(2, 0, FIRST_PARTITION, 125)).isNull();
    assertThat(slices.findOutput(3, 0, FIRST_PARTITION, 125)).isSameAs(OUTPUT);
  }
}
