package io.tallystream.coordinator.leader.planning;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.MapExpansion;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.List;
import org.junit.jupiter.api.Test;

class MapOutputLimitsTest {
  private static final long HEAP_BYTES = 1L << 30;

  @Test
  void limitsNoJobThatKeepsTheSizeOfRecords() {
    assertThat(MapOutputLimits.computeLimits(List.of(WorkerReport.getDefaultInstance()))).isEmpty();
  }

  @Test
  void startsSmallAndThenFollowsTheLargestRecentMeasurement() {
    assertThat(computeLimits(createReport(0, 0), createReport(0, 0)).getMaxBatchRecords())
        .isEqualTo(2_048);
    assertThat(computeLimits(createReport(0, 0), createReport(1, 32)).getMaxBatchRecords())
        .isEqualTo(131_072);
    assertThat(computeLimits(createReport(50, 256), createReport(100, 128)).bytesPerRecord())
        .isEqualTo(256);
    assertThat(computeLimits(createReport(40, 256), createReport(100, 128)).bytesPerRecord())
        .isEqualTo(128);
  }

  @Test
  void leavesALongRangeAmongShortOnesRoomForFourTimesItsExpectedOutput() {
    MapOutputLimits limits = computeLimits(createReport(1, 100), createReport(1, 100));
    long recordCount = Math.min(limits.getMaxBatchRecords(), limits.getMaxRangeRecords());

    long longRangeBytes = limits.computeRangeLimitBytes(recordCount - 20, recordCount, 21);
    long shortRangeBytes = limits.computeRangeLimitBytes(1, recordCount, 21);

    assertThat(longRangeBytes).isGreaterThan(4 * 100 * recordCount);
    assertThat(longRangeBytes + 20 * shortRangeBytes).isLessThanOrEqualTo(2 * HEAP_BYTES / 32);
  }

  private static MapOutputLimits computeLimits(WorkerReport... reports) {
    return MapOutputLimits.computeLimits(List.of(reports)).orElseThrow();
  }

  private static WorkerReport createReport(long batch, long bytesPerRecord) {
    return WorkerReport.newBuilder()
        .setMaxHeapBytes(HEAP_BYTES)
        .setMapExpansion(
            MapExpansion.newBuilder().setBatch(batch).setBytesPerRecord(bytesPerRecord))
        .build();
  }
}
