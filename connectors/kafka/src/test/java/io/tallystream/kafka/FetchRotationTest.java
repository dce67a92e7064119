package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchRotationTest {
  @ParameterizedTest
  @CsvSource({"0,15", "1,16", "160,175"})
  void timesOutOnlyAfterTheOtherPartitionsWereFetchedOnce(int otherCount, int expectedRound) {
    FetchRotation rotation = new FetchRotation();
    int round = 1;
    rotation.startRound();
    while (!rotation.countWaitingRound(new TopicPartition("waiting", 0)) && round < 1000) {
      if (otherCount > 0) {
        rotation.recordFetch(new TopicPartition("usage", round % otherCount));
      }
      rotation.startRound();
      round++;
    }
    assertThat(round).isEqualTo(expectedRound);
  }
}
