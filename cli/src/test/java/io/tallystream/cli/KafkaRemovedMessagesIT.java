package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.KafkaFixture.formatRecord;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.process.Json;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kafka removes messages by truncation, retention, compaction or a restore. */
class KafkaRemovedMessagesIT extends KafkaTestBase {
  KafkaRemovedMessagesIT() {
    // The compacted topic has 50 gaps, which a receiver that did not see its first read counts.
    super("--set", "max_site_openings_per_hour=100");
  }

  @Test
  void billsReusedOffsetsOfATruncatedLog() throws Exception {
    kafka.createAdoptedTopic("truncated", 1, Map.of());
    kafka.sendRecords("truncated", "5", 3);
    Path segment = kafka.broker.dataDirectory.resolve("truncated-0/00000000000000000000.log");
    long syncedBytes = Files.size(segment);
    kafka.sendRecords("truncated", "5", 4);
    kafka.runUntilCaughtUp("truncated", "--group", "truncated").requireSuccess();

    // As after a power loss: the broker forgets four messages that were already billed.
    kafka.broker.killBroker();
    try (FileChannel file = FileChannel.open(segment, WRITE)) {
      file.truncate(syncedBytes);
    }
    kafka.broker.startBroker();
    kafka.sendRecords("truncated", "5", 10);
    assertThat(kafka.broker.readEndOffset(new TopicPartition("truncated", 0))).isEqualTo(13);

    Tally.Result result = kafka.runUntilCaughtUp("truncated", "--group", "truncated");
    assertThat(result.errors()).contains("reading again from offset=3");
    kafka.assertRecordCount("5", 17);
  }

  @Test
  void raisesAlarmForOffsetsThatExpiredUnread() throws Exception {
    kafka.createAdoptedTopic("expired", 1, Map.of());
    kafka.sendRecords("expired", "6", 2);
    kafka.runUntilCaughtUp("expired", "--group", "expired").requireSuccess();
    kafka.sendRecords("expired", "6", 8);
    TopicPartition partition = new TopicPartition("expired", 0);
    kafka
        .broker
        .admin
        .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(7)))
        .all()
        .get();

    Tally.Result result = kafka.runUntilCaughtUp("expired", "--group", "expired");

    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(result.errors()).contains("ALARM", "offsets 2 to 6");
    assertThat(Json.parseJson(result.output()).get("expired_offsets").asLong()).isEqualTo(5);
    kafka.assertRecordCount("6", 5);
    assertThat(kafka.readRejectReasons("topic=expired"))
        .singleElement()
        .asString()
        .contains("offsets 2 to 6");
  }

  @Test
  void refusesACompactedLogByDefaultAndBillsNothingTwiceWhenItIsReadAgain() throws Exception {
    kafka.createAdoptedTopic(
        "compacted",
        1,
        Map.of("cleanup.policy", "compact", "segment.ms", "1", "min.cleanable.dirty.ratio", "0"));
    try (KafkaProducer<String, String> producer = kafka.broker.createProducer(Map.of())) {
      for (int key = 0; key < 100; key++) {
        producer.send(new ProducerRecord<>("compacted", "key" + key, formatRecord("9", ""))).get();
      }
      Tally.Result refused = kafka.runUntilCaughtUp("compacted");
      assertThat(refused.exitCode()).isEqualTo(ExitCode.FAILURE);
      assertThat(refused.errors()).contains("cleanup.policy=compact");
      kafka
          .runUntilCaughtUp("compacted", "--group", "before-compaction", "--allow-compaction")
          .requireSuccess();
      for (int key = 1; key < 100; key += 2) {
        producer.send(new ProducerRecord<>("compacted", "key" + key, formatRecord("9", ""))).get();
      }
      waitUpToTimeout().until(() -> countRetainedMessages("compacted") <= 110);
    }
    kafka
        .runUntilCaughtUp("compacted", "--group", "after-compaction", "--allow-compaction")
        .requireSuccess();
    kafka.assertRecordCount("9", 150);
  }

  @Test
  void keepsRecordsAtPositionsThatARestoredBrokerUsesAgain(@TempDir Path directory)
      throws Exception {
    kafka.createAdoptedTopic("snapshot", 1, Map.of());
    Path snapshot = directory.resolve("snapshot");
    kafka.broker.killBroker();
    runProgram("cp", "-a", kafka.broker.dataDirectory, snapshot);
    kafka.broker.startBroker();
    kafka.sendRecords("snapshot", "10", 3);
    readTopic("snapshot").requireSuccess();

    kafka.broker.killBroker();
    runProgram("mv", kafka.broker.dataDirectory, directory.resolve("lost"));
    runProgram("mv", snapshot, kafka.broker.dataDirectory);
    kafka.broker.startBroker();
    kafka.sendRecords("snapshot", "11", 3);
    readTopic("snapshot").requireSuccess();
    waitUpToTimeout()
        .untilAsserted(() -> assertThat(kafka.readRejectReasons("sequence_conflict")).hasSize(3));
    kafka.assertRecordCount("10", 3);
  }

  private int countRetainedMessages(String topic) throws Exception {
    TopicPartition partition = new TopicPartition(topic, 0);
    long endOffset = kafka.broker.readEndOffset(partition);
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(
            Map.of("bootstrap.servers", kafka.broker.address),
            new StringDeserializer(),
            new StringDeserializer())) {
      consumer.assign(List.of(partition));
      consumer.seek(partition, 0);
      int messageCount = 0;
      while (consumer.position(partition) < endOffset) {
        messageCount += consumer.poll(Duration.ofMillis(100)).count();
      }
      return messageCount;
    }
  }
}
