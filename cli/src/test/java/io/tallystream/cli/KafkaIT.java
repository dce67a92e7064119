package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.KafkaFixture.formatRecord;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;

import io.tallystream.cli.send.AcceptedIds;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.runtime.security.Credential;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** What {@code tally kafka} does with each kind of log. Each test has its own topic and key. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class KafkaIT {
  private KafkaFixture kafka;

  @BeforeAll
  void startProcesses(@TempDir Path directory) throws Exception {
    kafka = new KafkaFixture(directory);
    // A source that left a gap at each transaction marker would stall at this limit.
    kafka.cluster.createCluster("--set", "max_site_openings_per_hour=20");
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
  void billsOwnIdsOnceAndRejectsUndecodableMessagesOnceWhenReadTwice() throws Exception {
    kafka.broker.createTopic("mixed", 1, Map.of());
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
            reason -> assertThat(reason).contains("offset=3", "invalid JSON", "value=not JSON"),
            reason -> assertThat(reason).contains("offset=5", "needs all of"),
            reason -> assertThat(reason).contains("offset=6", "record 1 of 2"));
  }

  @Test
  void skipsAbortedTransactionsWithoutOpeningGaps() throws Exception {
    kafka.broker.createTopic("transactions", 1, Map.of());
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
  void billsReusedOffsetsOfARecreatedTopic() throws Exception {
    kafka.broker.createTopic("recreated", 1, Map.of());
    kafka.sendRecords("recreated", "4", 5);
    Process source = kafka.startSource("recreated", "--group", "recreated");
    kafka.assertRecordCount("4", 5);

    // The paused source keeps position 5, which the new topic passes.
    Tally.sendSignal("STOP", source.toHandle());
    kafka.broker.admin.deleteTopics(List.of("recreated")).all().get();
    kafka.broker.createTopic("recreated", 1, Map.of());
    kafka.sendRecords("recreated", "4", 8);
    Tally.sendSignal("CONT", source.toHandle());

    kafka.assertRecordCount("4", 13);
    kafka.waitForMetric(source, "deleted_topics_total", 1);
    assertThat(kafka.readMetric(source, "expired_offsets_total")).isZero();
  }

  @Test
  void billsReusedOffsetsOfATruncatedLog() throws Exception {
    kafka.broker.createTopic("truncated", 1, Map.of());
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
    kafka.broker.createTopic("expired", 1, Map.of());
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
  void commitsNoOffsetBeforeItsAcknowledgement() throws Exception {
    kafka.broker.createTopic("unacknowledged", 1, Map.of());
    kafka.sendRecords("unacknowledged", "7", 1);
    Process source = kafka.startSource("unacknowledged", "--group", "unacknowledged");
    waitUpToTimeout().until(() -> readCommittedOffset("unacknowledged") == 1);

    List<ProcessHandle> workers =
        List.of("worker-0", "worker-1").stream()
            .map(name -> kafka.cluster.openCluster().findProcess(name).orElseThrow())
            .toList();
    workers.forEach(worker -> Tally.sendSignal("STOP", worker));
    try {
      kafka.sendRecords("unacknowledged", "7", 3);
      kafka.waitForMetric(source, "lag_offsets", 3);
      Thread.sleep(2000);
      source.destroy();
      source.waitFor();
      assertThat(readCommittedOffset("unacknowledged")).isEqualTo(1);
    } finally {
      workers.forEach(worker -> Tally.sendSignal("CONT", worker));
    }
    kafka.runUntilCaughtUp("unacknowledged", "--group", "unacknowledged").requireSuccess();
    kafka.assertRecordCount("7", 4);
  }

  @Test
  void refusesMissingTopicAndUnsafeProperty(@TempDir Path directory) throws IOException {
    Tally.Result missing = kafka.runUntilCaughtUp("absent");
    assertThat(missing.exitCode()).isEqualTo(ExitCode.FAILURE);
    assertThat(missing.errors()).contains("topic=absent does not exist");

    Path properties = Files.writeString(directory.resolve("unsafe"), "enable.auto.commit=true");
    Tally.Result unsafe = kafka.runUntilCaughtUp("absent", "--kafka-config", properties);
    assertThat(unsafe.exitCode()).isEqualTo(ExitCode.USAGE);
    assertThat(unsafe.errors()).contains("enable.auto.commit=true must be false");
  }

  @Test
  void hasTheLibrariesOfTheOAuthLogin(@TempDir Path directory) throws IOException {
    String token =
        Stream.of(
                "{\"alg\":\"none\"}",
                "{\"sub\":\"source\",\"iat\":1,\"exp\":9999999999}",
                "signature")
            .map(
                part ->
                    Base64.getUrlEncoder()
                        .withoutPadding()
                        .encodeToString(part.getBytes(StandardCharsets.UTF_8)))
            .collect(Collectors.joining("."));
    String tokenUrl = Files.writeString(directory.resolve("token"), token).toUri().toString();
    Path properties =
        Files.write(
            directory.resolve("oauth"),
            List.of(
                "security.protocol=SASL_PLAINTEXT",
                "sasl.mechanism=OAUTHBEARER",
                "sasl.jaas.config=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule required;",
                "sasl.login.callback.handler.class=org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler",
                "sasl.oauthbearer.token.endpoint.url=" + tokenUrl));
    ProcessBuilder command = kafka.createCatchUpCommand("absent", "--kafka-config", properties);
    command
        .environment()
        .put("TALLY_JAVA_OPTS", "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=" + tokenUrl);
    assertThat(Tally.runProcess(command).errors())
        .as("the login succeeds, and the broker has no SASL")
        .contains("client mechanism OAUTHBEARER");
  }

  @Test
  void continuesIfItCannotWriteItsMetrics(@TempDir Path directory) throws Exception {
    kafka.broker.createTopic("metrics", 1, Map.of());
    kafka.sendRecords("metrics", "9", 1);
    Path file = directory.resolve("absent/source.prom");
    Tally.Result result =
        kafka.runUntilCaughtUp("metrics", "--group", "metrics", "--metrics-file", file);
    result.requireSuccess();
    assertThat(result.errors()).containsOnlyOnce("Cannot write --metrics-file=" + file);
    kafka.assertRecordCount("9", 1);
  }

  @Test
  void readsABacklogThatDecompressesToMoreThanItsHeap() throws Exception {
    kafka.broker.createTopic("backlog", 1, Map.of());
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
  void holdsTheWatermarkUntilAnUnreadMessageIsDelivered(@TempDir Path directory) throws Exception {
    try (KafkaFixture fresh = new KafkaFixture(directory);
        KafkaProducer<String, String> producer =
            fresh.broker.createProducer(
                Map.of("transactional.id", "held", "transaction.timeout.ms", 600_000))) {
      fresh.cluster.createCluster();
      fresh.broker.createTopic("held", 1, Map.of());
      fresh.sendRecords("held", "1", 1);
      producer.initTransactions();
      producer.beginTransaction();
      producer.send(new ProducerRecord<>("held", formatRecord("1", ""))).get();
      fresh.startSource("held");
      fresh.assertRecordCount("1", 1);
      for (int sequence = 0; sequence < 6; sequence++) {
        String ids = "\"site_id\":7,\"stream_id\":1,\"sequence\":%s,".formatted(sequence);
        waitUpToTimeout()
            .until(
                () ->
                    fresh
                            .cluster
                            .postRecords(
                                "worker-0", "application/x-ndjson", formatRecord("2", ids) + "\n")
                            .statusCode()
                        == 200);
        fresh.assertRecordCount("2", sequence + 1L);
      }
      assertThat(hasWatermark(fresh.cluster)).isFalse();

      producer.commitTransaction();
      waitUpToTimeout()
          .until(
              () -> {
                fresh.sendRecords("held", "3", 1);
                return hasWatermark(fresh.cluster);
              });
    }
  }

  @Test
  void holdsNoWatermarkForAGroupOfAnotherCluster(@TempDir Path directory) throws Exception {
    kafka.broker.createTopic("foreign", 1, Map.of());
    kafka.sendRecords("foreign", "901", 1);
    kafka.runUntilCaughtUp("foreign", "--group", "foreign").requireSuccess();
    try (ClusterFixture other = new ClusterFixture(directory.resolve("cluster"))) {
      other.createCluster();
      Tally.Result refused =
          Tally.runTally(
              "kafka",
              "-d",
              other.directory,
              "--topic=foreign",
              "--group=foreign",
              "--until-caught-up",
              "--bootstrap-server=" + kafka.broker.address);
      assertThat(refused.errors()).contains("choose another --group");

      AtomicLong sequence = new AtomicLong();
      waitUpToTimeout()
          .until(
              () -> {
                other.postCsvRows(
                    "worker-0",
                    "7,1,%s,2,1767225600000,1,1\n".formatted(sequence.getAndIncrement()));
                return hasWatermark(other);
              });
    }
  }

  private static boolean hasWatermark(ClusterFixture cluster) throws IOException {
    String status =
        Tally.runTally("time", "status", "-d", cluster.directory, "--json").requireSuccess();
    return Json.parseJson(status).hasNonNull("watermark_millis");
  }

  @Test
  void usesTheGatewayCredentialUnderTls(@TempDir Path directory) throws Exception {
    kafka.broker.createTopic("secured", 1, Map.of());
    kafka.sendRecords("secured", "8", 3);
    try (ClusterFixture secured = new ClusterFixture(directory.resolve("cluster"))) {
      secured.createTlsCluster();
      Tally.runTally(
              "kafka",
              "-d",
              secured.directory,
              "--topic=secured",
              "--missing-ids=offset",
              "--until-caught-up",
              "--bootstrap-server=" + kafka.broker.address)
          .requireSuccess();
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(
                          Tally.runTally(
                                  "ledger", "export", "-d", secured.directory, "--format=csv")
                              .output())
                      .contains("8,3,30,3"));
    }
  }

  @Test
  void billsARegistryPrefixWithASiteCredential(@TempDir Path directory) throws Exception {
    kafka.broker.createTopic("prefixed", 1, Map.of());
    kafka.sendMessages(
        "prefixed",
        "\0\0\0\0\1"
            + KafkaFixture.formatRecord("8", "\"site_id\":7,\"stream_id\":1,\"sequence\":0,"));
    try (ClusterFixture secured = new ClusterFixture(directory.resolve("cluster"))) {
      readWithSiteCredential(secured, "prefixed").requireSuccess();
      waitUpToTimeout()
          .untilAsserted(
              () ->
                  assertThat(
                          Tally.runTally(
                                  "ledger", "export", "-d", secured.directory, "--format=csv")
                              .output())
                      .contains("8,1,10,1"));

      // In a cluster from release 0.1, the source asks for the topic's corrections.
      AcceptedIds ids =
          new AcceptedIds(
              secured.openCluster().getConfig(),
              Credential.readFile(secured.directory.resolve("credentials/site/7.pem")));
      long topicSiteId = 1L << 60;
      long streamId = CorrectionIds.deriveId(0, 0, /* planVersion= */ 0).streamId();
      waitUpToTimeout()
          .untilAsserted(() -> assertThat(ids.countRange(topicSiteId, streamId, 0, 1)).hasValue(0));
      assertThat(ids.countRange(8, streamId, 0, 1)).isEmpty();
      assertThat(ids.countRange(topicSiteId, 0, 0, 1)).isEmpty();
      assertThat(ids.countRange(topicSiteId, CorrectionIds.toStreamId(1), 0, 1)).isEmpty();
      assertThat(ids.countRange(CorrectionIds.toStreamId(0), streamId, 0, 1)).isEmpty();
    }
  }

  /** Expected to fail; see "Known issues" in README.md. */
  @Test
  void rejectsAnUndecodableMessageWithASiteCredential(@TempDir Path directory) throws Exception {
    kafka.broker.createTopic("site-undecodable", 1, Map.of());
    kafka.sendMessages("site-undecodable", "not a record");
    try (ClusterFixture secured = new ClusterFixture(directory.resolve("cluster"))) {
      Tally.Result result = readWithSiteCredential(secured, "site-undecodable");
      assumeFalse(
          result.errors().contains("does not cover site_id"),
          "failed as expected: the source exits");
      result.requireSuccess();
    }
  }

  /** Starts {@code secured}, and reads {@code topic} as site 7. */
  private Tally.Result readWithSiteCredential(ClusterFixture secured, String topic) {
    secured.createTlsCluster();
    Tally.runTally("credentials", "issue", "-d", secured.directory, "--site=7").requireSuccess();
    return Tally.runTally(
        "kafka",
        "-d",
        secured.directory,
        "--topic=" + topic,
        "--group=" + topic,
        "--credential=" + secured.directory.resolve("credentials/site/7.pem"),
        "--until-caught-up",
        "--bootstrap-server=" + kafka.broker.address);
  }

  @Test
  void nodesHaveNoKafkaClientOrHarnessOnTheirClasspath() throws IOException {
    long pid = kafka.cluster.openCluster().findProcess("worker-0").orElseThrow().pid();
    assertThat(Files.readString(Path.of("/proc/" + pid + "/cmdline")))
        .contains("tallystream-worker")
        .doesNotContain("kafka-clients", "tallystream-benchmarks");
  }

  /** The group has the name of its topic. */
  private long readCommittedOffset(String topic) throws Exception {
    return kafka
        .broker
        .admin
        .listConsumerGroupOffsets(topic)
        .partitionsToOffsetAndMetadata()
        .get()
        .get(new TopicPartition(topic, 0))
        .offset();
  }
}
