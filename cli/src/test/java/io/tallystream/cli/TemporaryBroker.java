package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.admin.local.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.StringSerializer;

/** A real Kafka broker from the test classpath, in its own process on loopback. */
final class TemporaryBroker implements AutoCloseable {
  private static final String PROPERTIES =
      """
      process.roles=broker,controller
      node.id=1
      listeners=PLAINTEXT://%1$s,CONTROLLER://%2$s
      advertised.listeners=PLAINTEXT://%1$s
      controller.listener.names=CONTROLLER
      controller.quorum.voters=1@%2$s
      log.dirs=%3$s
      auto.create.topics.enable=false
      broker.heartbeat.interval.ms=500
      broker.session.timeout.ms=4000
      group.initial.rebalance.delay.ms=0
      log.cleaner.backoff.ms=200
      log.cleaner.dedupe.buffer.size=8000000
      offsets.topic.num.partitions=1
      offsets.topic.replication.factor=1
      transaction.state.log.min.isr=1
      transaction.state.log.num.partitions=1
      transaction.state.log.replication.factor=1
      """;

  final String address;
  final Admin admin;
  final Path dataDirectory;
  private final Path directory;
  private final Path propertiesFile;
  private Process process;

  TemporaryBroker(Path directory) throws IOException, InterruptedException {
    this.directory = Files.createDirectories(directory);
    int port = Ports.findFreeRange(2);
    address = "127.0.0.1:" + port;
    dataDirectory = directory.resolve("data");
    propertiesFile =
        Files.writeString(
            directory.resolve("server.properties"),
            PROPERTIES.formatted(address, "127.0.0.1:" + (port + 1), dataDirectory));
    Process format =
        startJava(
            "kafka.tools.StorageTool",
            "format",
            "--cluster-id=" + Uuid.randomUuid(),
            "--config=" + propertiesFile);
    assertThat(format.waitFor()).as(Files.readString(directory.resolve("broker.log"))).isZero();
    admin = Admin.create(Map.of("bootstrap.servers", address));
    startBroker();
  }

  /** Returns once the broker accepts clients. */
  void startBroker() throws IOException {
    process = startJava("kafka.Kafka", propertiesFile.toString());
    waitUpToTimeout().until(() -> !admin.describeCluster().nodes().get().isEmpty());
  }

  void killBroker() throws InterruptedException {
    process.destroyForcibly().waitFor();
  }

  ProcessHandle getProcess() {
    return process.toHandle();
  }

  void createTopic(String name, int partitionCount, Map<String, String> settings)
      throws ExecutionException, InterruptedException {
    NewTopic topic = new NewTopic(name, partitionCount, (short) 1).configs(settings);
    admin.createTopics(List.of(topic)).all().get();
    waitUpToTimeout().until(() -> readEndOffset(new TopicPartition(name, 0)) == 0);
  }

  Uuid readTopicId(String name) throws ExecutionException, InterruptedException {
    return admin.describeTopics(List.of(name)).allTopicNames().get().get(name).topicId();
  }

  long readEndOffset(TopicPartition partition) throws ExecutionException, InterruptedException {
    return admin
        .listOffsets(Map.of(partition, OffsetSpec.latest()))
        .partitionResult(partition)
        .get()
        .offset();
  }

  /** Creates an idempotent producer that outlasts a restart of the broker. */
  KafkaProducer<String, String> createProducer(Map<String, Object> overrides) {
    Map<String, Object> properties = new HashMap<>(overrides);
    properties.put("bootstrap.servers", address);
    properties.put("max.block.ms", 120_000);
    return new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer());
  }

  @Override
  public void close() {
    admin.close(Duration.ZERO);
    Tally.killProcess(process);
  }

  private Process startJava(String... arguments) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx1g", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(arguments));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(ProcessBuilder.Redirect.appendTo(directory.resolve("broker.log").toFile()))
        .start();
  }
}
