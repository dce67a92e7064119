package io.tallystream.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollBacklogTest {
  private final PollBacklog backlog = new PollBacklog();

  @Test
  void growsWhileSocketsAreLeftAndEndsWithThePollThatLeavesNone() {
    backlog.recordPoll(1_000, 128, true, 5_000);
    backlog.recordPoll(1_300, 128, true, 5_000);
    assertThat(backlog.getDelayMillis(1_500)).isEqualTo(500);

    backlog.recordPoll(1_600, 5, false, 5_000);
    assertThat(backlog.getDelayMillis(9_000)).isZero();
  }

  @Test
  void staysWithinTwoPassesInPermanentBacklog() {
    for (long nowMillis = 0; nowMillis < 60_000; nowMillis += 10) {
      backlog.recordPoll(nowMillis, 128, true, 1_280);
      assertThat(backlog.getDelayMillis(nowMillis)).isBetween(Math.min(nowMillis, 100), 200L);
    }
  }
}
