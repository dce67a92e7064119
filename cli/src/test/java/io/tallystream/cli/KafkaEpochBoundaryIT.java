package io.tallystream.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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

  @ParameterizedTest
  @CsvSource({"last, 2, 4", "first, 3, 5"})
  void billsABatchOnceThatMovedToTheAdjacentEpoch(String topic, String subscriberId, int offset)
      throws Exception {
    billTwoEpochs(topic, subscriberId);
    int secondEpoch = readCommit(topic).leaderEpoch().orElseThrow();
    assertThat(Integer.bitCount(secondEpoch)).isOne();
    flipBatchBits(topic, BATCH_COUNT, offset, LAST_EPOCH_BYTE_INDEX, secondEpoch);
    rebuildBoundaries(topic);

    Tally.Result result = kafka.runUntilCaughtUp(topic, "--group", "second-" + topic);
    kafka.assertRecordCount(subscriberId, BATCH_COUNT);
    assertThat(result.errors()).contains("is stopped at offset=" + offset, "has logged");
  }

  /** The new batch cannot be told from the billed one with a damaged epoch. */
  @Test
  void billsAReplacedLastBatchOnceItsEpochIsConfirmed() throws Exception {
    kafka.createAdoptedTopic("replaced", 1, Map.of());
    kafka.sendRecords("replaced", "4", 2);
    byte[] syncedLog = Files.readAllBytes(getSegment("replaced"));
    kafka.sendRecords("replaced", "4", 1);
    readTopic("replaced").requireSuccess();
    kafka.broker.killBroker();
    Files.write(getSegment("replaced"), syncedLog);
    kafka.broker.startBroker();
    kafka.sendRecords("replaced", "4", 2);

    Matcher advice =
        Pattern.compile("tally (kafka confirm-epoch --\\S+ \\S+ \\d+ \\d+ \\d+)")
            .matcher(readTopic("replaced").errors());
    assertThat(advice.find()).isTrue();
    kafka.assertRecordCount("4", 3);
    Tally.runTally((Object[]) advice.group(1).split(" ", -1)).requireSuccess();
    readTopic("replaced").requireSuccess();
    kafka.assertRecordCount("4", 5);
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
}
