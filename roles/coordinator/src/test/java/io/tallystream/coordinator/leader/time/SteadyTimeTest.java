package io.tallystream.coordinator.leader.time;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.proto.ClockMessage;
import org.junit.jupiter.api.Test;

class SteadyTimeTest {
  private static final long NOW_MILLIS = 1_800_000_000_000L;

  @Test
  void ignoresDelayedRequestBeforeAndAfterItHasATime() {
    SteadyTime time = new SteadyTime();
    ClockMessage delayed =
        ClockMessage.newBuilder().setSteadyTimeMillis(NOW_MILLIS - 20_000).build();
    ClockMessage current = ClockMessage.newBuilder().setSteadyTimeMillis(NOW_MILLIS).build();

    assertThat(time.answerRequest(delayed, NOW_MILLIS, 0).hasSteadyTimeMillis()).isFalse();
    assertThat(time.answerRequest(current, NOW_MILLIS, 0).getSteadyTimeMillis())
        .isEqualTo(NOW_MILLIS);
    assertThat(time.answerRequest(delayed, NOW_MILLIS, 0).getSteadyTimeMillis())
        .isEqualTo(NOW_MILLIS);
  }
}
