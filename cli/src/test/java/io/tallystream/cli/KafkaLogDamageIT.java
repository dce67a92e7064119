package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.KafkaFixture.formatRecord;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A broker's log is replaced or damaged. */
class KafkaLogDamageIT extends KafkaTestBase {
  /** A restored broker has other messages under the same offsets and leader epoch. */
  @Test
  void readsALogAgainThatWasReplacedUnderTheSameLeaderEpoch() throws Exception {
    for (int siteId : List.of(3, 4)) {
      kafka.createAdoptedTopic("copy" + siteId, 1, Map.of());
      sendRecords("copy" + siteId, 0, siteId, 4);
    }
    readWithOneConsumer("copy3").requireSuccess();
    Files.write(
        getSegment("copy3"), Files.readAllBytes(getSegment("copy4")), StandardOpenOption.WRITE);
    sendRecords("copy3", 0, 5, 2);
    readWithOneConsumer("copy3").requireSuccess();
    kafka.assertRecordCount("5", 2);
    kafka.assertRecordCount("4", 4);
  }

  /**
   * After two unclean elections, the leader never had the commit's epoch, nor its last messages.
   */
  @Test
  void distrustsTheEndOfAnEpochBeforeThatOfItsPosition() throws Exception {
    kafka.createAdoptedTopic("elections", 1, Map.of());
    sendRecords("elections", 0, 6, 2);
    readWithOneConsumer("elections").requireSuccess();
    long commonBytes = Files.size(getSegment("elections"));
    sendRecords("elections", 0, 7, 2);
    byte[] firstLog = Files.readAllBytes(getSegment("elections"));

    kafka.broker.killBroker();
    try (FileChannel segment =
        FileChannel.open(getSegment("elections"), StandardOpenOption.WRITE)) {
      segment.truncate(commonBytes);
    }
    kafka.broker.startBroker();
    sendRecords("elections", 0, 8, 4);
    readWithOneConsumer("elections").requireSuccess();

    kafka.broker.killBroker();
    Files.write(getSegment("elections"), firstLog);
    Files.delete(getSegment("elections").resolveSibling("leader-epoch-checkpoint"));
    kafka.broker.startBroker();
    sendRecords("elections", 0, 9, 1);
    readWithOneConsumer("elections").requireSuccess();
    kafka.assertRecordCount("7", 2);
    kafka.assertRecordCount("6", 2);
  }

  /** Flips a bit in the header of the batch at offset 5, outside its checksum. */
  @ParameterizedTest
  @CsvSource({
    "far-offset, 10, 4, 1",
    "near-offset, 12, 7, 2",
    "lower-offset, 14, 7, 4",
    "length, 16, 8, 1",
    "magic, 18, 16, 16"
  })
  void stopsOnlyThePartitionWithACorruptHeader(String topic, int siteId, int byteIndex, byte mask)
      throws Exception {
    kafka.createAdoptedTopic(topic, 2, Map.of());
    sendRecords(topic, 0, siteId, 10);
    byte[] log = Files.readAllBytes(getSegment(topic));
    log[log.length / 2 + byteIndex] ^= mask;
    Files.write(getSegment(topic), log, StandardOpenOption.WRITE);

    Process source = kafka.startSource(topic, "--group", topic, "--consumers=1");
    kafka.waitForMetric(source, "blocked_partitions", 1);
    waitUpToTimeout().until(() -> readCommit(topic).offset() == 5);
    source.destroy();
    source.waitFor();

    sendRecords(topic, 1, siteId + 1, 3);
    Tally.Result restarted = readWithOneConsumer(topic);
    assertThat(restarted.errors()).contains("partition=0 is stopped at offset=5");
    kafka.assertRecordCount(String.valueOf(siteId + 1), 3);
    kafka.broker.admin.deleteTopics(List.of(topic)).all().get();
  }

  /** The Kafka client ignores a leader whose epoch is below that of its position. */
  @Test
  void resumesAfterABatchWhoseLeaderEpochIsTooHigh() throws Exception {
    kafka.createAdoptedTopic("epoch", 1, Map.of());
    sendRecords("epoch", 0, 1, 2);
    byte[] log = Files.readAllBytes(getSegment("epoch"));
    log[log.length / 2 + 14] ^= 1;
    Files.write(getSegment("epoch"), log, StandardOpenOption.WRITE);
    readWithOneConsumer("epoch").requireSuccess();
    assertThat(readCommit("epoch").leaderEpoch()).contains(256);

    kafka.startSource("epoch", "--group", "epoch", "--consumers=1");
    sendRecords("epoch", 0, 2, 3);
    kafka.assertRecordCount("2", 3);
  }

  @Test
  void readsARecreatedTopicDespiteALateCommitWithAHigherLeaderEpoch() throws Exception {
    kafka.createAdoptedTopic("successor", 1, Map.of());
    sendRecords("successor", 0, 20, 2);
    readWithOneConsumer("successor").requireSuccess();
    OffsetAndMetadata late =
        new OffsetAndMetadata(2, Optional.of(50), readCommit("successor").metadata());
    kafka.broker.admin.deleteTopics(List.of("successor")).all().get();
    kafka.createAdoptedTopic("successor", 1, Map.of());
    kafka
        .broker
        .admin
        .alterConsumerGroupOffsets("successor", Map.of(new TopicPartition("successor", 0), late))
        .all()
        .get();
    kafka.startSource("successor", "--group", "successor");
    waitUpToTimeout().until(() -> readCommit("successor").offset() == 0);
    sendRecords("successor", 0, 21, 3);
    kafka.assertRecordCount("21", 3);
  }

  /** Sends one batch for each record. The subscriber is the site. */
  private void sendRecords(String topic, int partition, int siteId, int count) throws Exception {
    try (KafkaProducer<String, String> producer = kafka.broker.createProducer(Map.of())) {
      for (int sequence = 0; sequence < count; sequence++) {
        String ids = "\"site_id\":%s,\"stream_id\":1,\"sequence\":%s,".formatted(siteId, sequence);
        producer
            .send(
                new ProducerRecord<>(
                    topic, partition, null, formatRecord(String.valueOf(siteId), ids)))
            .get();
      }
    }
  }

  private Tally.Result readWithOneConsumer(String topic) {
    return readTopic(topic, "--consumers=1");
  }
}
