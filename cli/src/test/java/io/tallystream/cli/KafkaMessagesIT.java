package io.tallystream.cli;

import static io.tallystream.cli.KafkaFixture.formatRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.config.Role;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What {@code tally kafka} does with each kind of message. */
class KafkaMessagesIT extends KafkaTestBase {
  KafkaMessagesIT() {
    // A source that left a gap at each transaction marker would stall at this limit.
    super("--set", "max_site_openings_per_hour=20");
  }

  @Test
  void billsOwnIdsOnceAndRejectsUndecodableMessagesOnceWhenReadTwice() throws Exception {
    kafka.createAdoptedTopic("mixed", 1, Map.of());
    String first = formatRecord("1", "\"site_id\":7,\"stream_id\":1,\"sequence\":0,");
    String second = formatRecord("1", "\"site_id\":7,\"stream_id\":1,\"sequence\":1,");
    String withoutId = formatRecord("1", "");
    kafka.sendMessages(
        "mixed",
        first,
        withoutId,
        first + "\n" + second,
        "not JSON \0",
        null,
        formatRecord("1", "\"site_id\":7,\"stream_id\":1,"),
        withoutId + "\n" + withoutId,
        withoutId);

    for (String group : List.of("first-reader", "second-reader")) {
      String status = kafka.runUntilCaughtUp("mixed", "--group", group).requireSuccess();
      assertThat(Json.parseJson(status).get("undecodable_messages").asLong()).isEqualTo(3);
    }

    kafka.assertRecordCount("1", 4);
    assertThat(kafka.readRejectReasons("topic=mixed"))
        .satisfiesExactlyInAnyOrder(
            reason ->
                assertThat(reason)
                    .contains("offset=3", "invalid JSON", "value_base64=bm90IEpTT04gAA=="),
            reason -> assertThat(reason).contains("offset=5", "needs all of"),
            reason -> assertThat(reason).contains("offset=6", "record 1 of 2"),
            reason -> assertThat(reason).contains("offset=6", "record 1 of 2"));
  }

  @Test
  void sendsInvalidAndPrefixedMessagesWithoutALeader() throws Exception {
    kafka.createAdoptedTopic("leaderless", 1, Map.of());
    kafka.sendRecords("leaderless", "11", 1);
    Process source = kafka.startSource("leaderless", "--group", "leaderless", "--consumers=1");
    kafka.assertRecordCount("11", 1);
    List<ProcessHandle> coordinators =
        kafka.cluster.openCluster().getConfig().spec().getNodes(Role.COORDINATOR).stream()
            .map(node -> kafka.cluster.openCluster().findProcess(node.name()).orElseThrow())
            .toList();
    coordinators.forEach(coordinator -> Tally.sendSignal("STOP", coordinator));
    try {
      kafka.sendMessages(
          "leaderless", "{", "\0\0\0\0\7" + formatRecord("11", ""), formatRecord("11", ""));
      kafka.waitForMetric(source, "acknowledged_messages_total", 4);
    } finally {
      coordinators.forEach(coordinator -> Tally.sendSignal("CONT", coordinator));
    }
    kafka.assertRecordCount("11", 3);
  }

  @Test
  void skipsAbortedTransactionsWithoutOpeningGaps() throws Exception {
    kafka.createAdoptedTopic("transactions", 1, Map.of());
    try (KafkaProducer<String, String> producer =
        kafka.broker.createProducer(Map.of("transactional.id", "site", "linger.ms", 0))) {
      producer.initTransactions();
      for (int index = 0; index < 90; index++) {
        producer.beginTransaction();
        producer.send(new ProducerRecord<>("transactions", formatRecord("2", ""))).get();
        if (index % 3 == 2) {
          producer.abortTransaction();
        } else {
          producer.commitTransaction();
        }
      }
    }
    kafka.runUntilCaughtUp("transactions", "--group", "transactions").requireSuccess();
    kafka.assertRecordCount("2", 60);
  }

  @Test
  void countsMessagesBehindAnOpenTransactionAsLag() throws Exception {
    kafka.createAdoptedTopic("open", 1, Map.of());
    try (KafkaProducer<String, String> producer =
        kafka.broker.createProducer(Map.of("transactional.id", "open"))) {
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("open", formatRecord("4", ""))).get();
      kafka.sendRecords("open", "4", 5);
      Process source = kafka.startSource("open", "--group", "open");
      kafka.waitForMetric(source, "lag_offsets", 6);
      assertThat(kafka.readMetricLines(source))
          .noneMatch(line -> line.matches("(# \\w+ )?process_.*"))
          .anyMatch(line -> line.startsWith("tallystream_kafka_status_time_seconds 1"));
      producer.abortTransaction();
    }
    kafka.assertRecordCount("4", 5);
  }

  @Test
  void readsABacklogThatDecompressesToMoreThanItsHeap() throws Exception {
    kafka.createAdoptedTopic("backlog", 1, Map.of());
    String padded = formatRecord("10", " ".repeat(500_000));
    try (KafkaProducer<String, String> producer =
        kafka.broker.createProducer(Map.of("compression.type", "zstd"))) {
      for (int index = 0; index < 600; index++) {
        var unused = producer.send(new ProducerRecord<>("backlog", padded));
      }
    }
    ProcessBuilder command = kafka.createCatchUpCommand("backlog", "--group", "backlog");
    command.environment().put("TALLY_JAVA_OPTS", "-Xmx160m");
    Tally.runProcess(command).requireSuccess();
    kafka.assertRecordCount("10", 600);
  }

  @Test
  void stopsOnlyThePartitionsWithACorruptBatchOrAMissingId(@TempDir Path directory)
      throws Exception {
    kafka.createAdoptedTopic("blocked", 3, Map.of());
    Path segment = kafka.broker.dataDirectory.resolve("blocked-0/00000000000000000000.log");
    try (KafkaProducer<String, String> producer = kafka.broker.createProducer(Map.of())) {
      for (int index = 0; index < 9; index++) {
        String value = index == 4 ? formatRecord("3", "") : formatIdentified("3", 3, 1, index);
        producer.send(new ProducerRecord<>("blocked", index % 3, null, value)).get();
      }
    }
    byte[] log = Files.readAllBytes(segment);
    log[2 * log.length / 3 - 10] ^= 1;
    Files.write(segment, log, StandardOpenOption.WRITE);
    Path properties = Files.writeString(directory.resolve("static"), "group.instance.id=host");

    Tally.Result blocked = readTopic("blocked", "--missing-ids", "stop");
    assertThat(blocked.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(blocked.errors())
        .contains("partition=0 is stopped at offset=1: the batch is corrupt")
        .contains("partition=1 is stopped at offset=1: the record has no stream_id");
    kafka.assertRecordCount("3", 5);

    setOffset("blocked", new OffsetAndMetadata(2));
    assertThat(readTopic("blocked", "--kafka-config", properties).errors())
        .contains("offsets 1 to 1");
    kafka.assertRecordCount("3", 8);
  }
}
