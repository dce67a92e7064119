package io.tallystream.cli;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Measures {@code tally kafka} under an open-loop load, and checks every total. It runs only when
 * selected with {@code -Dit.test=KafkaBenchmark}; see {@code docs/kafka.md}.
 */
class KafkaBenchmark {
  private static final String TOPIC = "usage";
  private static final int PARTITION_COUNT = 24;
  private static final int PRODUCER_COUNT = 6;
  private static final int SITES_PER_PRODUCER = 40_000 / PRODUCER_COUNT;
  private static final int SUBSCRIBER_COUNT = 2_000_000;
  private static final int RECORDS_PER_SECOND = Integer.getInteger("kafka.rate", 2_000_000);
  private static final int DURATION_SECONDS = Integer.getInteger("kafka.seconds", 60);
  private static final int CONSUMER_COUNT = Integer.getInteger("kafka.consumers", 6);

  /** With 1, records have no ids. Otherwise a message holds that many of one site, with ids. */
  private static final int RECORDS_PER_MESSAGE = Integer.getInteger("kafka.recordsPerMessage", 1);

  /** Starts the source only after the producers have ended, which gives its greatest rate. */
  private static final boolean BACKLOG = Boolean.getBoolean("kafka.backlog");

  private final LongAdder producedMessages = new LongAdder();

  @Test
  void measureThroughput(@TempDir Path directory) throws Exception {
    ExecutorService producers = Executors.newFixedThreadPool(PRODUCER_COUNT);
    try (KafkaFixture kafka = new KafkaFixture(directory)) {
      kafka.cluster.createClusterWithDefaults("--workers", 4);
      kafka.broker.createTopic(TOPIC, PARTITION_COUNT, Map.of());
      List<Future<UsageTotals>> parts = List.of();
      if (BACKLOG) {
        parts = startProducers(producers, kafka.broker);
        for (Future<UsageTotals> part : parts) {
          part.get();
        }
      }
      Process source = kafka.startSource(TOPIC, "--consumers", CONSUMER_COUNT);
      kafka.waitForMetric(source, "partition_assignments_total", PARTITION_COUNT);
      long startNanos = System.nanoTime();
      if (!BACKLOG) {
        parts = startProducers(producers, kafka.broker);
      }
      long acknowledgedCount = 0;
      while (!parts.stream().allMatch(Future::isDone)
          || acknowledgedCount < producedMessages.sum()) {
        Thread.sleep(2000);
        acknowledgedCount = kafka.readMetric(source, "acknowledged_messages_total");
        System.out.printf(
            "elapsed_ms=%s produced_records=%s acknowledged_records=%s source_cpu_ms=%s%n",
            Duration.ofNanos(System.nanoTime() - startNanos).toMillis(),
            producedMessages.sum() * RECORDS_PER_MESSAGE,
            acknowledgedCount * RECORDS_PER_MESSAGE,
            source.info().totalCpuDuration().orElseThrow().toMillis());
      }
      kafka.runUntilCaughtUp(TOPIC).requireSuccess();
      kafka.cluster.waitForEmptyBacklog();
      List<UsageTotals> expected = new ArrayList<>();
      for (Future<UsageTotals> part : parts) {
        expected.add(part.get());
      }
      UsageTotals.assertLedgerEquals(kafka.cluster, expected);
      System.out.println("exact");
    } finally {
      producers.shutdownNow();
    }
  }

  private List<Future<UsageTotals>> startProducers(
      ExecutorService producers, TemporaryBroker broker) {
    long startNanos = System.nanoTime();
    return IntStream.range(0, PRODUCER_COUNT)
        .mapToObj(index -> producers.submit(() -> produceRecords(broker, index, startNanos)))
        .toList();
  }

  private UsageTotals produceRecords(TemporaryBroker broker, int producerIndex, long startNanos) {
    UsageTotals totals = new UsageTotals(SUBSCRIBER_COUNT);
    SplittableRandom random = new SplittableRandom(producerIndex);
    long messagesPerSecond = RECORDS_PER_SECOND / PRODUCER_COUNT / RECORDS_PER_MESSAGE;
    StringBuilder json = new StringBuilder();
    try (KafkaProducer<String, String> producer =
        broker.createProducer(
            Map.of("batch.size", 256 << 10, "linger.ms", 20, "compression.type", "lz4"))) {
      for (long message = 0; message < messagesPerSecond * DURATION_SECONDS; message++) {
        if (message % 64 == 0) {
          long dueNanos = startNanos + message * 1_000_000_000 / messagesPerSecond;
          LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        long site = (long) producerIndex * SITES_PER_PRODUCER + message % SITES_PER_PRODUCER;
        json.setLength(0);
        for (int index = 0; index < RECORDS_PER_MESSAGE; index++) {
          json.append('{');
          if (RECORDS_PER_MESSAGE > 1) {
            json.append("\"site_id\":").append(site).append(",\"stream_id\":1,\"sequence\":");
            json.append(message / SITES_PER_PRODUCER * RECORDS_PER_MESSAGE + index).append(',');
          }
          totals.appendFields(random, json).append("}\n");
        }
        int partition = (int) (site % PARTITION_COUNT);
        // A failed send shows as a wrong total.
        var unused = producer.send(new ProducerRecord<>(TOPIC, partition, null, json.toString()));
        producedMessages.increment();
      }
    }
    return totals;
  }
}
