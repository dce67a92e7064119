package io.tallystream.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.PlanRange;
import org.junit.jupiter.api.Test;

class MapOutputMeterTest {
  private static final PlanRange RANGE =
      PlanRange.newBuilder().setRecordCount(100).setOutputLimitBytes(70_000).build();

  @Test
  void ignoresReplaysAndOverestimatesATaskAtItsLimit() {
    MapOutputMeter meter = new MapOutputMeter();

    meter.recordTask(5, RANGE, 7_000, 1_950);
    meter.recordTask(4, RANGE, 60_000, 9_000);
    assertThat(meter.getExpansion().getBytesPerRecord()).isEqualTo(70);
    assertThat(meter.getExpansion().getRowsPerRecord()).isEqualTo(20);

    meter.recordTask(6, RANGE, 70_000, 9_000);
    assertThat(meter.getExpansion().getBytesPerRecord()).isGreaterThan(8 * 700);
  }
}
