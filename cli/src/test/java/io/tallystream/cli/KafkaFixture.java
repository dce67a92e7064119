package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;

/** A broker, a cluster and the {@code tally kafka} processes between them. */
final class KafkaFixture implements AutoCloseable {
  static final String GROUP = "billing";

  final TemporaryBroker broker;
  final ClusterFixture cluster;
  private final boolean ownsCluster;
  private final Path directory;
  private final List<Process> sources = new ArrayList<>();

  /** Starts the broker. The caller creates the cluster. */
  KafkaFixture(Path directory) throws IOException, InterruptedException {
    this(directory, new ClusterFixture(directory.resolve("cluster")), /* ownsCluster= */ true);
  }

  private KafkaFixture(Path directory, ClusterFixture cluster, boolean ownsCluster)
      throws IOException, InterruptedException {
    this.directory = directory;
    broker = new TemporaryBroker(directory.resolve("broker"));
    this.cluster = cluster;
    this.ownsCluster = ownsCluster;
  }

  /** Starts the broker of another Kafka cluster, whose sources send to the same cluster. */
  KafkaFixture startOtherBroker(Path otherDirectory) throws IOException, InterruptedException {
    return new KafkaFixture(otherDirectory, cluster, /* ownsCluster= */ false);
  }

  /** Creates a topic whose records are billed even without ids. */
  void createAdoptedTopic(String topic, int partitionCount, Map<String, String> settings)
      throws Exception {
    broker.createTopic(topic, partitionCount, settings);
    adoptTopic(topic, "--from-beginning").requireSuccess();
  }

  Tally.Result adoptTopic(String topic, Object... options) {
    Stream<Object> arguments =
        Stream.of(
            "kafka",
            "adopt",
            "-d",
            cluster.directory,
            "--topic",
            topic,
            "--bootstrap-server",
            broker.address);
    return Tally.runTally(Stream.concat(arguments, Stream.of(options)).toArray());
  }

  /** Starts a source in the background. */
  Process startSource(String topic, Object... options) throws IOException {
    String name = "source-" + sources.size();
    Process source =
        createCommand(
                topic, Stream.of("--metrics-file", directory.resolve(name + ".prom")), options)
            .redirectErrorStream(true)
            .redirectOutput(directory.resolve(name + ".log").toFile())
            .start();
    sources.add(source);
    return source;
  }

  Tally.Result runUntilCaughtUp(String topic, Object... options) {
    return Tally.runProcess(createCatchUpCommand(topic, options));
  }

  ProcessBuilder createCatchUpCommand(String topic, Object... options) {
    return createCommand(topic, Stream.of("--until-caught-up", "--json"), options);
  }

  List<String> readMetricLines(Process source) throws IOException {
    return Files.readAllLines(directory.resolve("source-" + sources.indexOf(source) + ".prom"));
  }

  long readMetric(Process source, String name) throws IOException {
    String prefix = "tallystream_kafka_" + name + " ";
    return readMetricLines(source).stream()
        .filter(line -> line.startsWith(prefix))
        .mapToLong(line -> (long) Double.parseDouble(line.substring(prefix.length())))
        .findFirst()
        .orElseThrow();
  }

  void waitForMetric(Process source, String name, long minimum) {
    waitUpToTimeout()
        .untilAsserted(() -> assertThat(readMetric(source, name)).isGreaterThanOrEqualTo(minimum));
  }

  /** Returns the reason of every rejected record of every batch that contains {@code text}. */
  List<String> readRejectReasons(String text) throws IOException, InterruptedException {
    JsonNode status = Json.parseJson(cluster.getPath("ledger-0", "/v1/status").body());
    List<String> reasons = new ArrayList<>();
    for (long batch = 1; batch <= status.get("visible_batch").asLong(); batch++) {
      String rejects = cluster.getPath("ledger-0", "/v1/batches/" + batch + "/rejects").body();
      for (String line : rejects.lines().toList()) {
        reasons.add(Json.parseJson(line).get("reason").asText());
      }
    }
    return reasons.stream().filter(reason -> reason.contains(text)).toList();
  }

  static String formatRecord(String subscriberId, String idFields) {
    return "{%s\"subscriber_id\":\"%s\",\"event_time\":1767225600000,\"uplink_bytes\":1,\"downlink_bytes\":10}"
        .formatted(idFields, subscriberId);
  }

  void sendRecords(String topic, String subscriberId, int count) throws Exception {
    sendMessages(
        topic, Collections.nCopies(count, formatRecord(subscriberId, "")).toArray(String[]::new));
  }

  void sendMessages(String topic, String... values) throws Exception {
    try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
      for (String value : values) {
        producer.send(new ProducerRecord<>(topic, value)).get();
      }
    }
  }

  void assertRecordCount(String subscriberId, long count) throws InterruptedException {
    cluster.waitForTotals(subscriberId, count, 10 * count, count);
    cluster.waitForEmptyBacklog();
    cluster.waitForTotals(subscriberId, count, 10 * count, count);
  }

  void stopSources() {
    sources.forEach(Tally::killProcess);
  }

  @Override
  public void close() {
    stopSources();
    broker.close();
    if (ownsCluster) {
      cluster.close();
    }
  }

  private ProcessBuilder createCommand(String topic, Stream<Object> mode, Object[] options) {
    List<Object> arguments =
        new ArrayList<>(List.of("kafka", "-d", cluster.directory, "--topic", topic));
    arguments.addAll(List.of("--bootstrap-server", broker.address));
    if (!List.of(options).contains("--group")) {
      arguments.addAll(List.of("--group", GROUP));
    }
    if (!List.of(options).contains("--missing-ids")) {
      arguments.add("--missing-ids=offset");
    }
    mode.forEach(arguments::add);
    arguments.addAll(List.of(options));
    return Tally.createProcess(arguments.toArray());
  }
}
