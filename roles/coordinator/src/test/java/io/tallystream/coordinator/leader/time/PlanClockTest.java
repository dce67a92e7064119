package io.tallystream.coordinator.leader.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ClockMessage;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class PlanClockTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  @Test
  void clockWithoutAMajorityMakesNoFutureRecordValid() {
    SteadyTime steadyTime = new SteadyTime();
    steadyTime.setTimeMillis(NOW_MILLIS, 0);
    PlanClock clock = new PlanClock("coordinator-0", 3, 1, steadyTime, 0);
    long wrongMillis = NOW_MILLIS + Duration.ofDays(3650).toMillis();
    clock.handleAnswer(
        "coordinator-1",
        ClockMessage.newBuilder().setEpoch(1).setWallClockMillis(wrongMillis).build(),
        0);

    PlanClock.Reading reading = clock.readTime(BatchHeader.getDefaultInstance(), NOW_MILLIS, 0);

    assertThat(reading.agreedMillis()).isEmpty();
    assertThat(reading.latestClockMillis()).isEqualTo(NOW_MILLIS);
  }
}
