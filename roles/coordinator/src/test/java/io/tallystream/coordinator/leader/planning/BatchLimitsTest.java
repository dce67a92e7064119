package io.tallystream.coordinator.leader.planning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BatchLimitsTest {
  @ParameterizedTest
  @CsvSource({
    // workerCount, heapMebibytes, expectedRecords, expectedBytes, expectedWindowRecords
    "  0,     0,      83886,     1398101,     167772",
    "  3,   256,    1006632,    16777215,    2013264",
    "  8, 13000,   24000000,  1073741824,   64000000",
    " 30, 13000,   90000000,  4026531840,  240000000",
    "500, 13000, 1000000000, 67108864000, 4000000000",
  })
  void followsWorkerCountAndHeaps(
      int workerCount,
      long heapMebibytes,
      long expectedRecords,
      long expectedBytes,
      long expectedWindowRecords) {
    long[] heapBytes = new long[workerCount];
    Arrays.fill(heapBytes, heapMebibytes << 20);
    assertThat(BatchLimits.computeLimits(0, 0, heapBytes))
        .isEqualTo(new BatchLimits(expectedRecords, expectedBytes, expectedWindowRecords));
  }

  @Test
  void boundsARangeByTheSmallestHeap() {
    assertThat(BatchLimits.computeRangeBytes(32 << 20, new long[] {8L << 30, 512 << 20}))
        .isEqualTo(4 << 20);
    assertThat(BatchLimits.computeRangeBytes(32 << 20, new long[] {8L << 30})).isEqualTo(32 << 20);
  }

  @Test
  void boundsABatchOfSeveralStagesByTheSmallestHeap() {
    long[] heapBytes = {8L << 30, 8L << 30, 512 << 20};
    assertThat(BatchLimits.computeLimits(0, 0, heapBytes).limitToOneHeap(heapBytes).recordCount())
        .isEqualTo(512 << 10);
  }

  @Test
  void splitsAnIntervalWithOverHalfOfTheBatchLimit() {
    BatchLimits limits = BatchLimits.computeLimits(0, 0, new long[] {1L << 34, 1L << 34});
    assertThat(limits.splitsInterval(3_000_000)).isFalse();
    assertThat(limits.splitsInterval(3_000_001)).isTrue();
  }

  @Test
  void prefersConfiguredValues() {
    assertThat(BatchLimits.computeLimits(46, 1_000, new long[] {1L << 34}))
        .isEqualTo(new BatchLimits(46, 1_000, 92));
  }
}
