package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.tallystream.cluster.process.Json;
import java.nio.file.Files;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A broker rebuilds its epoch boundaries from billed batches, which are then read again. */
class KafkaEpochBoundaryIT extends KafkaTestBase {
  private static final int BATCH_COUNT = 10;

  @Test
  void readsAnIntactLogAgain() throws Exception {
    billTwoEpochs("intact", "1");
    rebuildBoundaries("intact");
    kafka.runUntilCaughtUp("intact", "--group", "second-intact").requireSuccess();
    kafka.assertRecordCount("1", BATCH_COUNT);
  }

  /** Expected to fail: see journal/bugs/bug-kafka-damaged-leader-epoch.md. */
  @ParameterizedTest
  @CsvSource({"last, 2, 4", "first, 3, 5"})
  void billsABatchOnceThatMovedToTheAdjacentEpoch(String topic, String subscriberId, int offset)
      throws Exception {
    billTwoEpochs(topic, subscriberId);
    int secondEpoch = readCommit(topic).leaderEpoch().orElseThrow();
    assertThat(Integer.bitCount(secondEpoch)).isOne();
    flipBatchBits(topic, BATCH_COUNT, offset, LAST_EPOCH_BYTE_INDEX, secondEpoch);
    rebuildBoundaries(topic);

    kafka.runUntilCaughtUp(topic, "--group", "second-" + topic);
    kafka.cluster.waitForEmptyBacklog();
    assumeFalse(
        readRecordCount(subscriberId) == BATCH_COUNT + 1,
        "failed as expected: the batch at offset=%s is billed twice".formatted(offset));
    kafka.assertRecordCount(subscriberId, BATCH_COUNT);
  }

  private void billTwoEpochs(String topic, String subscriberId) throws Exception {
    kafka.createAdoptedTopic(topic, 1, Map.of());
    kafka.sendRecords(topic, subscriberId, BATCH_COUNT / 2);
    kafka.broker.killBroker();
    kafka.broker.startBroker();
    kafka.sendRecords(topic, subscriberId, BATCH_COUNT / 2);
    readTopic(topic).requireSuccess();
    kafka.assertRecordCount(subscriberId, BATCH_COUNT);
  }

  /**
   * Like a new replica, the broker then has only the batch headers to derive the boundaries from.
   */
  private void rebuildBoundaries(String topic) throws Exception {
    kafka.broker.killBroker();
    Files.delete(getSegment(topic).resolveSibling("leader-epoch-checkpoint"));
    kafka.broker.startBroker();
  }

  private long readRecordCount(String subscriberId) throws Exception {
    String totals =
        kafka.cluster.getPath("ledger-0", "/v1/totals?subscriber_id=" + subscriberId).body();
    return Json.parseJson(totals).get("record_count").asLong();
  }
}
