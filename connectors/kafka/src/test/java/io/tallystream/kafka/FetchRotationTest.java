package io.tallystream.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchRotationTest {
  @ParameterizedTest
  @CsvSource({"0,1000,0", "0,1000000,30", "1,1000000,1", "160,1000000,160"})
  void explainsOneRoundForEachOtherPartitionAndABoundedTransfer(
      int otherCount, long bytesPerRound, int expectedRoundCount) {
    FetchRotation rotation = new FetchRotation();
    int explainedCount = 0;
    for (int round = 1; round < 1000; round++) {
      rotation.startRound(round * bytesPerRound);
      explainedCount += rotation.explainsWait(new TopicPartition("waiting", 0)) ? 1 : 0;
      if (otherCount > 0) {
        rotation.recordFetch(new TopicPartition("usage", round % otherCount));
      }
    }
    assertThat(explainedCount).isEqualTo(expectedRoundCount);
  }
}
