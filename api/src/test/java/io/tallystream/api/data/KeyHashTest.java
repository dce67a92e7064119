package io.tallystream.api.data;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.IntSummaryStatistics;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyHashTest {
  private static final int KEY_COUNT = 100_000;
  private static final int PARTITION_COUNT = 100;

  @Property
  void hashOfBytesDoesNotDependOnTheirSurroundings(
      @ForAll byte[] content, @ForAll @IntRange(max = 9) int offset) {
    byte[] padded = new byte[offset + content.length + 9];
    Arrays.fill(padded, (byte) -1);
    System.arraycopy(content, 0, padded, offset, content.length);

    assertThat(KeyHash.combineBytes(1, new ByteSlice(padded, offset, content.length)))
        .isEqualTo(KeyHash.combineBytes(1, ByteSlice.wrap(content)));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, PARTITION_COUNT, 1 << 20, 1L << 32, 1L << 46})
  void spreadsStridedKeysEvenly(long stride) {
    Columns keys = new Columns(Schema.of(Field.ofInteger("key")), KEY_COUNT);
    keys.addRows(KEY_COUNT);
    Arrays.setAll(keys.getColumn(0), index -> index * stride);
    int[] partitions = new int[KEY_COUNT];
    KeyHash.computePartitions(
        keys, new int[] {0}, 0, KEY_COUNT, PARTITION_COUNT, new long[KEY_COUNT], partitions);
    int[] keyCounts = new int[PARTITION_COUNT];
    Arrays.stream(partitions).forEach(partition -> keyCounts[partition]++);

    // The mean is 1,000 and the standard deviation about 32.
    IntSummaryStatistics counts = Arrays.stream(keyCounts).summaryStatistics();
    assertThat(counts.getMin()).isGreaterThan(850);
    assertThat(counts.getMax()).isLessThan(1150);
  }
}
