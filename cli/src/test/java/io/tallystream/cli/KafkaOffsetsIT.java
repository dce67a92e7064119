package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.KafkaFixture.formatRecord;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.process.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * The group's offsets stop describing what the cluster has, or a partition cannot be read. Each
 * test has its own topic, a group of that name, and its own key.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KafkaOffsetsIT {
  private KafkaFixture kafka;

  @BeforeAll
  void startProcesses(@TempDir Path directory) throws Exception {
    kafka = new KafkaFixture(directory);
    // The compacted topic has 50 gaps, which a receiver that did not see its first read counts.
    kafka.cluster.createCluster("--set", "max_site_openings_per_hour=100");
  }

  @AfterEach
  void stopSources() {
    kafka.stopSources();
  }

  @AfterAll
  void stopProcesses() {
    kafka.close();
  }

  @Test
  void resumesOffsetsOfRelease01AndReportsOnlyAResetThatSkips() throws Exception {
    kafka.broker.createTopic("reset", 1, Map.of());
    kafka.sendRecords("reset", "1", 5);
    Uuid topicId =
        kafka
            .broker
            .admin
            .describeTopics(List.of("reset"))
            .allTopicNames()
            .get()
            .get("reset")
            .topicId();
    setOffset("reset", new OffsetAndMetadata(2, "tallystream-1 " + topicId + " 0 2"));
    readTopic("reset").requireSuccess();
    kafka.assertRecordCount("1", 3);

    int rejectCount = kafka.readRejectReasons("").size();
    setOffset("reset", new OffsetAndMetadata(3));
    readTopic("reset").requireSuccess();

    kafka.sendRecords("reset", "1", 4);
    setOffset("reset", new OffsetAndMetadata(9));
    Tally.Result skipped = readTopic("reset");
    assertThat(skipped.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(skipped.errors()).contains("ALARM skipped_offsets");
    assertThat(Json.parseJson(skipped.output()).get("skipped_offsets").asLong()).isEqualTo(4);
    kafka.assertRecordCount("1", 3);
    assertThat(kafka.readRejectReasons("topic=reset"))
        .singleElement()
        .asString()
        .contains("offsets 5 to 8");
    assertThat(kafka.readRejectReasons("")).as("the rewind adds none").hasSize(rejectCount + 1);
  }

  @Test
  void reportsATopicThatWasRecreatedWhileTheSourceWasStopped() throws Exception {
    kafka.broker.createTopic("recreated", 1, Map.of());
    kafka.sendRecords("recreated", "2", 1);
    readTopic("recreated").requireSuccess();
    kafka.sendRecords("recreated", "2", 10);
    kafka.broker.admin.deleteTopics(List.of("recreated")).all().get();
    kafka.broker.createTopic("recreated", 1, Map.of());
    kafka.sendRecords("recreated", "2", 3);

    Tally.Result result = readTopic("recreated");
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(result.errors()).contains("ALARM topic=recreated", "was deleted");
    kafka.assertRecordCount("2", 4);
  }

  @Test
  void reportsARecreatedTopicWithoutTheStateDirectory(@TempDir Path emptyDirectory)
      throws Exception {
    kafka.broker.createTopic("stateless", 1, Map.of());
    kafka.sendRecords("stateless", "902", 1);
    readTopic("stateless").requireSuccess();
    kafka.sendRecords("stateless", "902", 5);
    kafka.broker.admin.deleteTopics(List.of("stateless")).all().get();
    kafka.broker.createTopic("stateless", 1, Map.of());
    kafka.sendRecords("stateless", "902", 3);

    Tally.Result result = readTopic("stateless", "--state-directory", emptyDirectory);
    kafka.assertRecordCount("902", 4);
    assertThat(result.errors()).contains("ALARM topic=stateless");
    assertThat(result.exitCode()).isEqualTo(ExitCode.FAILURE);
    readTopic("stateless", "--state-directory", emptyDirectory.resolve("next")).requireSuccess();
  }

  @Test
  void refusesAMirrorAndAFailbackWithoutTheStateDirectory(@TempDir Path directory)
      throws Exception {
    kafka.broker.createTopic("mirrored", 1, Map.of());
    kafka.sendRecords("mirrored", "904", 3);
    readTopic("mirrored").requireSuccess();
    try (TemporaryBroker mirror = new TemporaryBroker(directory.resolve("mirror"))) {
      mirror.createTopic("copy", 1, Map.of());
      try (KafkaProducer<String, String> producer = mirror.createProducer(Map.of())) {
        for (int index = 0; index < 5; index++) {
          producer.send(new ProducerRecord<>("copy", formatRecord("904", ""))).get();
        }
      }
      Object[] arguments = {
        "kafka",
        "--directory=" + kafka.cluster.directory,
        "--topic=copy",
        "--group=mirrored",
        "--missing-ids=offset",
        "--until-caught-up",
        "--state-directory=" + directory.resolve("state"),
        "--bootstrap-server=" + mirror.address
      };
      Tally.Result refused = Tally.runTally(arguments);
      assertThat(refused.exitCode()).as(refused.output()).isEqualTo(ExitCode.FAILURE);
      assertThat(refused.errors()).contains("would be billed again");
      kafka.assertRecordCount("904", 3);

      mirror
          .admin
          .alterConsumerGroupOffsets(
              "mirrored", Map.of(new TopicPartition("copy", 0), new OffsetAndMetadata(3)))
          .all()
          .get();
      assertThat(Tally.runTally(arguments).errors()).contains("offsets 0 to 2");
      Tally.runTally(arguments).requireSuccess();
      kafka.assertRecordCount("904", 5);
    }

    kafka.sendRecords("mirrored", "904", 3);
    assertThat(readTopic("mirrored").errors()).contains("would be billed again");
    setOffset("mirrored", new OffsetAndMetadata(5));
    assertThat(readTopic("mirrored").errors()).contains("offsets 0 to 4");
    kafka.assertRecordCount("904", 6);

    waitUpToTimeout()
        .untilAsserted(
            () -> kafka.broker.admin.deleteConsumerGroups(List.of("mirrored")).all().get());
    readTopic("mirrored").requireSuccess();
    kafka.assertRecordCount("904", 6);
  }

  @Test
  void outlastsABootstrapNameThatStopsResolving(@TempDir Path directory) throws Exception {
    kafka.broker.createTopic("unresolved", 1, Map.of());
    kafka.sendRecords("unresolved", "903", 1);
    Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost broker.test\n");
    Path log = directory.resolve("log");
    ProcessBuilder command =
        Tally.createProcess(
            "kafka",
            "-d",
            kafka.cluster.directory,
            "--topic=unresolved",
            "--group=unresolved",
            "--missing-ids=offset",
            "--bootstrap-server=" + kafka.broker.address.replaceFirst(".*:", "broker.test:"));
    command
        .environment()
        .put(
            "JAVA_TOOL_OPTIONS",
            "-Djdk.net.hosts.file="
                + hosts
                + " -Dsun.net.inetaddr.ttl=0 -Dsun.net.inetaddr.negative.ttl=0");
    Process source = command.redirectErrorStream(true).redirectOutput(log.toFile()).start();
    try {
      kafka.assertRecordCount("903", 1);
      Files.writeString(hosts, "127.0.0.1 localhost\n");
      kafka.broker.admin.deleteTopics(List.of("unresolved")).all().get();
      kafka.broker.createTopic("unresolved", 1, Map.of());
      kafka.sendRecords("unresolved", "903", 1);
      waitUpToTimeout().until(() -> Files.readString(log).contains("No resolvable bootstrap"));
      Files.writeString(hosts, "127.0.0.1 localhost broker.test\n");
      kafka.assertRecordCount("903", 2);
    } finally {
      source.destroyForcibly().onExit().join();
    }
  }

  @Test
  void stopsOnlyThePartitionsWithACorruptBatchOrAMissingId(@TempDir Path directory)
      throws Exception {
    kafka.broker.createTopic("blocked", 3, Map.of());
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

  @Test
  void refusesACompactedLogByDefaultAndBillsNothingTwiceWhenItIsReadAgain() throws Exception {
    kafka.broker.createTopic(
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
    kafka.broker.createTopic("snapshot", 1, Map.of());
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

  @Test
  void countsMessagesBehindAnOpenTransactionAsLag() throws Exception {
    kafka.broker.createTopic("open", 1, Map.of());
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
  void billsOtherSitesBehindALimitedOneAndReadsItAgainLater() throws Exception {
    kafka.broker.createTopic("limited", 1, Map.of());
    for (int message = 0; message < 50; message++) {
      kafka.sendMessages(
          "limited",
          IntStream.range(5000 * message, 5000 * (message + 1))
              .mapToObj(streamId -> formatIdentified("5", 7, streamId, 0))
              .collect(Collectors.joining("\n")));
    }
    kafka.sendMessages("limited", formatIdentified("6", 8, 1, 0));
    Process source = kafka.startSource("limited", "--group", "limited", "--consumers", 1);
    kafka.cluster.waitForTotals("6", 1, 10, 1);
    kafka.waitForMetric(source, "deferred_sites", 1);
    assertThat(kafka.readMetric(source, "lag_offsets")).isEqualTo(51);

    kafka.cluster.runClusterCommand("stop").requireSuccess();
    Path configuration = kafka.cluster.directory.resolve("cluster.conf");
    Files.writeString(
        configuration,
        Files.readString(configuration)
            .replaceFirst("(max_site_openings_per_hour\\W+)100", "$11000000"));
    kafka.cluster.runClusterCommand("start").requireSuccess();
    waitUpToTimeout().until(() -> kafka.readMetric(source, "lag_offsets") == 0);
    kafka.assertRecordCount("5", 250_000);
    kafka.assertRecordCount("6", 1);
  }

  @Test
  void readsAgainWhatARestoredClusterLacksAndRefusesAnotherCluster(@TempDir Path directory)
      throws Exception {
    kafka.broker.createTopic("restored", 1, Map.of());
    kafka.sendRecords("restored", "7", 2);
    readTopic("restored").requireSuccess();
    Path data = kafka.cluster.directory.resolve("data");
    Path backup = directory.resolve("backup");
    kafka.cluster.runClusterCommand("stop").requireSuccess();
    runProgram("cp", "-a", data, backup);
    kafka.cluster.runClusterCommand("start").requireSuccess();
    kafka.sendRecords("restored", "7", 3);
    readTopic("restored").requireSuccess();
    kafka.assertRecordCount("7", 5);

    kafka.cluster.runClusterCommand("stop").requireSuccess();
    runProgram("mv", data, directory.resolve("lost"));
    runProgram("cp", "-a", backup, data);
    kafka.cluster.runClusterCommand("start").requireSuccess();
    kafka.assertRecordCount("7", 2);
    readTopic("restored").requireSuccess();
    kafka.assertRecordCount("7", 5);

    Path configuration = Files.createDirectory(directory.resolve("other")).resolve("cluster.conf");
    String clusterId = kafka.cluster.openCluster().getConfig().spec().clusterId();
    Files.writeString(
        configuration,
        Files.readString(kafka.cluster.directory.resolve("cluster.conf"))
            .replace(clusterId, "0".repeat(clusterId.length())));
    Tally.Result refused =
        Tally.runTally(
            "kafka",
            "-d",
            configuration.getParent(),
            "--topic=restored",
            "--group=restored",
            "--until-caught-up",
            "--bootstrap-server=" + kafka.broker.address);
    assertThat(refused.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(refused.errors()).contains("belong to cluster=" + clusterId);
  }

  private static String formatIdentified(
      String subscriberId, long siteId, long streamId, long sequence) {
    return formatRecord(
        subscriberId,
        "\"site_id\":%s,\"stream_id\":%s,\"sequence\":%s,".formatted(siteId, streamId, sequence));
  }

  private Tally.Result readTopic(String topic, Object... options) {
    return kafka.runUntilCaughtUp(
        topic, Stream.concat(Stream.of("--group", topic), Stream.of(options)).toArray());
  }

  /** Retries until the last source has left the group. */
  private void setOffset(String topic, OffsetAndMetadata offset) {
    waitUpToTimeout()
        .untilAsserted(
            () ->
                kafka
                    .broker
                    .admin
                    .alterConsumerGroupOffsets(topic, Map.of(new TopicPartition(topic, 0), offset))
                    .all()
                    .get());
  }

  private static void runProgram(Object... arguments) {
    Tally.runProcess(new ProcessBuilder(Stream.of(arguments).map(Object::toString).toList()))
        .requireSuccess();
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
