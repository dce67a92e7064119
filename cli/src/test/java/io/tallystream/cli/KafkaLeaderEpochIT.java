package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cli.common.ExitCode;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A bit flips in the leader epoch of a billed batch without ids, which is then read again. */
class KafkaLeaderEpochIT extends KafkaTestBase {
  private static final int BATCH_COUNT = 10;

  @ParameterizedTest
  @CsvSource({"higher, 1, 15, 4", "negative, 2, 12, 128"})
  void stopsAtTheBatchUntilItIsRepaired(String topic, String subscriberId, int byteIndex, int mask)
      throws Exception {
    kafka.createAdoptedTopic(topic, 1, Map.of());
    kafka.sendRecords(topic, subscriberId, BATCH_COUNT);
    readTopic(topic).requireSuccess();
    flipBatchBits(topic, BATCH_COUNT, 4, byteIndex, mask);
    assertSecondReadStops(topic, subscriberId, 4);

    flipBatchBits(topic, BATCH_COUNT, 4, byteIndex, mask);
    kafka.runUntilCaughtUp(topic, "--group", "second-" + topic).requireSuccess();
    kafka.assertRecordCount(subscriberId, BATCH_COUNT);
  }

  /** The epochs still ascend, and none exceeds the leader's. */
  @Test
  void stopsAtABatchThatMovedToThePreviousEpoch() throws Exception {
    kafka.createAdoptedTopic("previous", 1, Map.of());
    kafka.sendRecords("previous", "3", BATCH_COUNT / 2);
    kafka.broker.killBroker();
    kafka.broker.startBroker();
    kafka.sendRecords("previous", "3", BATCH_COUNT / 2);
    readTopic("previous").requireSuccess();
    flipBatchBits(
        "previous",
        BATCH_COUNT,
        BATCH_COUNT / 2,
        LAST_EPOCH_BYTE_INDEX,
        readCommit("previous").leaderEpoch().orElseThrow());
    assertSecondReadStops("previous", "3", BATCH_COUNT / 2);
  }

  @Test
  void stopsAtTheBatchAfterTheBrokerHasRebuiltItsEpochBoundaries() throws Exception {
    kafka.createAdoptedTopic("rebuilt", 1, Map.of());
    kafka.sendRecords("rebuilt", "4", BATCH_COUNT);
    readTopic("rebuilt").requireSuccess();
    flipBatchBits("rebuilt", BATCH_COUNT, 4, LAST_EPOCH_BYTE_INDEX, 1);
    kafka.broker.killBroker();
    kafka.broker.startBroker();
    assertSecondReadStops("rebuilt", "4", 4);
  }

  private void assertSecondReadStops(String topic, String subscriberId, long offset)
      throws InterruptedException {
    Tally.Result result = kafka.runUntilCaughtUp(topic, "--group", "second-" + topic);
    kafka.assertRecordCount(subscriberId, BATCH_COUNT);
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(result.errors()).contains("is stopped at offset=" + offset, "leader_epoch=");
  }
}
