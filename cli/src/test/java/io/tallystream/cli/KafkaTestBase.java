package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.KafkaFixture.formatRecord;

import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/**
 * One broker and one cluster for a class. Each test has its own topic, a group of that name, and
 * its own keys.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class KafkaTestBase {
  KafkaFixture kafka;
  private final Object[] clusterOptions;

  KafkaTestBase(Object... clusterOptions) {
    this.clusterOptions = clusterOptions;
  }

  @BeforeAll
  void startProcesses(@TempDir Path directory) throws Exception {
    kafka = new KafkaFixture(directory);
    kafka.cluster.createCluster(clusterOptions);
  }

  @AfterEach
  void stopSources() {
    kafka.stopSources();
  }

  @AfterAll
  void stopProcesses() {
    kafka.close();
  }

  static String formatIdentified(String subscriberId, long siteId, long streamId, long sequence) {
    return formatRecord(
        subscriberId,
        "\"site_id\":%s,\"stream_id\":%s,\"sequence\":%s,".formatted(siteId, streamId, sequence));
  }

  Tally.Result readTopic(String topic, Object... options) {
    return kafka.runUntilCaughtUp(
        topic, Stream.concat(Stream.of("--group", topic), Stream.of(options)).toArray());
  }

  /** Retries until the last source has left the group. */
  void setOffset(String topic, OffsetAndMetadata offset) {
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

  static void runProgram(Object... arguments) {
    Tally.runProcess(new ProcessBuilder(Stream.of(arguments).map(Object::toString).toList()))
        .requireSuccess();
  }

  Path getSegment(String topic) {
    return kafka.broker.dataDirectory.resolve(topic + "-0/00000000000000000000.log");
  }

  OffsetAndMetadata readCommit(String topic) throws Exception {
    return kafka
        .broker
        .admin
        .listConsumerGroupOffsets(topic)
        .partitionsToOffsetAndMetadata()
        .get()
        .get(new TopicPartition(topic, 0));
  }
}
