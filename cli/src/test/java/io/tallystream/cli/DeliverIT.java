package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.Tally.runTally;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DeliverIT {
  private static final String SOURCE =
      """
      import io.tallystream.api.data.*;
      import io.tallystream.api.job.*;
      import java.util.*;

      public final class AlertJob implements Job {
        static final Field ACCOUNT = Field.ofInteger("account");
        static final Field NUMBER = Field.ofInteger("number");
        static final EventOutput ALERTS = EventOutput.of("alerts", NUMBER);

        public Pipeline definePipeline(JobParameters parameters) {
          return Pipeline.readFrom(Schema.of(ACCOUNT, NUMBER))
              .keyBy(ACCOUNT)
              .process(List.of(NUMBER), List.of(),
                  (row, state) -> state.emitEvent(ALERTS).setLong(NUMBER, row.getLong(NUMBER)))
              .emitTo(ALERTS);
        }
      }
      """;
  private static final TopicPartition PARTITION = new TopicPartition("alerts", 0);

  @TempDir Path directory;

  private final List<Process> deliveries = new ArrayList<>();
  private KafkaFixture kafka;
  private int sentCount;

  @AfterEach
  void stopProcesses() {
    deliveries.forEach(Tally::killProcess);
    kafka.close();
  }

  @BeforeEach
  void startCluster() throws Exception {
    kafka = new KafkaFixture(directory);
    kafka.cluster.createCluster(
        "--job-jar", PoisonRecordIT.buildJar(directory, "AlertJob", SOURCE), "--job", "AlertJob");
  }

  @Test
  void deliversEachEventOnceThroughKillsAndBrokerOutage() throws Exception {
    assertThat(Tally.runProcess(createCommand("--until-caught-up")).errors())
        .contains("topic=alerts does not exist");
    kafka.broker.createTopic("alerts", 1, Map.of());

    for (int killCount = 0; killCount < 2; killCount++) {
      Process delivery = startDelivery();
      sendAndWaitForWrite();
      delivery.destroyForcibly().waitFor();
    }
    startDelivery();
    startDelivery();
    sendAndWaitForWrite();
    kafka.broker.killBroker();
    sendRecords();
    kafka.broker.startBroker();
    waitUpToTimeout().until(() -> readMessages().size() >= sentCount);
    deliveries.forEach(Tally::killProcess);
    Tally.runProcess(createCommand("--until-caught-up")).requireSuccess();

    List<String> messages = readMessages();
    assertThat(
            messages.stream()
                .mapToInt(line -> Integer.parseInt(line.replaceAll(".*:|}", "")))
                .sorted()
                .toArray())
        .isEqualTo(IntStream.range(0, sentCount).toArray());
    assertThat(readLedger("export", "--format=jsonl")).isEqualTo(messages);
    long lastBatch = Json.parseJson(messages.get(sentCount - 1)).get("event_batch").asLong();
    assertThat(readLedger("follow", "--from-batch=1", "--to-batch=" + lastBatch))
        .hasSize(sentCount);
    checkRefusedCursors(lastBatch);
    assertThat(readMessages()).isEqualTo(messages);
    checkLostCursor(lastBatch);
    checkLostEvents();
  }

  @Test
  void detectsLostEventsAfterAnotherWriterHasRefilledThePartition() throws Exception {
    kafka.broker.createTopic("alerts", 1, Map.of());
    sendRecords();
    Tally.runProcess(createCommand("--until-caught-up")).requireSuccess();
    Process delivery = startDelivery();
    sendRecords();
    waitUpToTimeout().until(() -> readMessages().size() == sentCount);

    replaceEventsWithForeignMessages();
    sendRecords();

    waitUpToTimeout().until(() -> !delivery.isAlive());
    assertThat(directory.resolve("deliver-0.log")).content().contains("has lost events");
  }

  @Test
  void detectsTheLossOfEventsThatPrecedeAReset() throws Exception {
    kafka.broker.createTopic("alerts", 1, Map.of());
    sendRecords();
    Tally.runProcess(createCommand("--until-caught-up")).requireSuccess();
    long lastBatch = Json.parseJson(readMessages().get(sentCount - 1)).get("event_batch").asLong();
    writeForeignMessages(5_000);
    Tally.runProcess(createCommand("--reset-after-batch=" + lastBatch)).requireSuccess();
    Tally.runProcess(createCommand("--until-caught-up")).requireSuccess();

    replaceEventsWithForeignMessages();

    assertThat(Tally.runProcess(createCommand("--until-caught-up")).errors())
        .contains("has lost events");
  }

  private void replaceEventsWithForeignMessages() throws Exception {
    long endOffset = kafka.broker.readEndOffset(PARTITION);
    kafka.broker.admin.deleteTopics(List.of("alerts")).all().get();
    waitUpToTimeout().untilAsserted(() -> kafka.broker.createTopic("alerts", 1, Map.of()));
    writeForeignMessages(endOffset);
  }

  private void writeForeignMessages(long messageCount) throws Exception {
    try (KafkaProducer<String, String> producer = createProducer()) {
      List<Future<?>> results = new ArrayList<>();
      for (long index = 0; index < messageCount; index++) {
        results.add(producer.send(new ProducerRecord<>("alerts", "foreign", "{}")));
      }
      for (Future<?> result : results) {
        result.get();
      }
    }
  }

  private KafkaProducer<String, String> createProducer() {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", kafka.broker.address),
        new StringSerializer(),
        new StringSerializer());
  }

  private void checkLostEvents() throws Exception {
    sendRecords();
    Tally.runProcess(createCommand("--until-caught-up")).requireSuccess();
    kafka.broker.admin.deleteTopics(List.of("alerts")).all().get();
    waitUpToTimeout().untilAsserted(() -> kafka.broker.createTopic("alerts", 1, Map.of()));
    assertThat(Tally.runProcess(createCommand("--until-caught-up")).errors())
        .contains("has lost events");
    Tally.runProcess(createCommand("--reset-after-batch=0")).requireSuccess();
    Tally.runProcess(createCommand("--until-caught-up")).requireSuccess();
    waitUpToTimeout().untilAsserted(() -> assertThat(readMessages().size()).isEqualTo(sentCount));
  }

  /** The event of a transaction is committed, and its cursor is absent from the cursor topic. */
  private void checkLostCursor(long lastBatch) throws Exception {
    try (KafkaProducer<String, String> producer = createProducer()) {
      producer
          .send(new ProducerRecord<>("alerts", (lastBatch + 1_000) + "/0/alerts/0", "{}"))
          .get();
    }
    assertThat(Tally.runProcess(createCommand("--until-caught-up")).errors())
        .contains("has later events, up to event_batch=" + (lastBatch + 1_000));
    Tally.runProcess(createCommand("--reset-after-batch=" + lastBatch)).requireSuccess();
    Tally.runProcess(createCommand("--until-caught-up")).requireSuccess();
  }

  private void checkRefusedCursors(long lastBatch) throws Exception {
    for (String cursor : List.of("1-0000000000000000", "999999-0000000000000000")) {
      assertThat(
              kafka
                  .cluster
                  .getPath("ledger-0", "/v1/events?output_name=alerts&cursor=" + cursor)
                  .statusCode())
          .isEqualTo(409);
    }
    kafka.broker.admin.deleteTopics(List.of("alerts-cursors")).all().get();
    assertThat(Tally.runProcess(createCommand("--until-caught-up")).errors())
        .contains("lacks the latest cursor");
    Tally.runProcess(createCommand("--reset-after-batch=" + lastBatch)).requireSuccess();
    Tally.runProcess(createCommand("--until-caught-up")).requireSuccess();
    assertThat(Tally.runProcess(createCommand("--list")).requireSuccess())
        .startsWith("alerts/alerts: ");
    Tally.runProcess(createCommand("--remove=alerts/alerts")).requireSuccess();
    assertThat(Tally.runProcess(createCommand("--list")).requireSuccess()).isEmpty();
  }

  private List<String> readLedger(String verb, Object... options) {
    Stream<Object> arguments =
        Stream.of("ledger", verb, "-d", kafka.cluster.directory, "--output-name=alerts");
    return runTally(Stream.concat(arguments, Stream.of(options)).toArray())
        .requireSuccess()
        .lines()
        .toList();
  }

  /** Returns soon after the first messages of a transaction, which is then usually still open. */
  private void sendAndWaitForWrite() throws Exception {
    long endOffset = kafka.broker.readEndOffset(PARTITION);
    sendRecords();
    waitUpToTimeout()
        .pollInterval(Duration.ofMillis(2))
        .until(() -> kafka.broker.readEndOffset(PARTITION) > endOffset + 100);
  }

  private void sendRecords() throws IOException {
    Stream<String> rows =
        IntStream.range(sentCount, sentCount + 15_000)
            .mapToObj(number -> "1,1,%d,%d,%d".formatted(number, number % 97, number));
    Path file =
        Files.write(
            directory.resolve(sentCount + ".csv"),
            Stream.concat(Stream.of("site_id,stream_id,sequence,account,number"), rows).toList());
    kafka.cluster.sendFile(file).requireSuccess();
    sentCount += 15_000;
  }

  private List<String> readMessages() throws Exception {
    Map<String, Object> properties =
        Map.of(
            "bootstrap.servers",
            kafka.broker.address,
            "isolation.level",
            "read_committed",
            "auto.offset.reset",
            "earliest");
    try (KafkaConsumer<String, String> consumer =
        new KafkaConsumer<>(properties, new StringDeserializer(), new StringDeserializer())) {
      consumer.assign(List.of(PARTITION));
      long endOffset = consumer.endOffsets(List.of(PARTITION)).get(PARTITION);
      List<String> values = new ArrayList<>();
      while (consumer.position(PARTITION) < endOffset) {
        consumer.poll(Duration.ofMillis(100)).forEach(message -> values.add(message.value()));
      }
      return values;
    }
  }

  private Process startDelivery() throws IOException {
    Process process =
        createCommand("--output-name=alerts")
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve("deliver-" + deliveries.size() + ".log").toFile())
            .start();
    deliveries.add(process);
    return process;
  }

  private ProcessBuilder createCommand(String option) {
    return Tally.createProcess(
        "deliver",
        "-d",
        kafka.cluster.directory,
        "--bootstrap-server",
        kafka.broker.address,
        "--topic=alerts",
        option);
  }
}
