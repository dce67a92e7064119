package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.KafkaFixture.formatRecord;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
  static final int LAST_EPOCH_BYTE_INDEX = 15;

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

  /** All {@code batchCount} batches must have one message and the same size. */
  void flipBatchBits(String topic, int batchCount, int offset, int byteIndex, int mask)
      throws IOException {
    byte[] log = Files.readAllBytes(getSegment(topic));
    log[log.length / batchCount * offset + byteIndex] ^= (byte) mask;
    Files.write(getSegment(topic), log, StandardOpenOption.WRITE);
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
