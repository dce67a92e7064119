package io.tallystream.cli;

import static io.tallystream.cli.ClusterFixture.waitUpToTimeout;
import static io.tallystream.cli.Tally.sendSignal;
import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.cluster.admin.local.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Checks every total from outside while workers, the leader, the broker and the sources are killed
 * and paused. {@code -Dkafka.rounds} and {@code -Dkafka.rate} make the run longer and heavier.
 */
class KafkaFaultsIT {
  private static final String TOPIC = "usage";
  private static final int PARTITION_COUNT = 6;
  private static final int SUBSCRIBER_COUNT = 50_000;
  private static final int ROUND_COUNT = Integer.getInteger("kafka.rounds", 1);
  private static final int RECORDS_PER_SECOND = Integer.getInteger("kafka.rate", 20_000);
  private static final int STEP_MILLIS = 100;
  private static final int STEP_RECORDS = RECORDS_PER_SECOND / 2 * STEP_MILLIS / 1000;

  private final AtomicLong undecodableCount = new AtomicLong();
  private final AtomicLong recordCount = new AtomicLong();
  private volatile boolean producing = true;

  @Test
  void staysExactWhileEveryKindOfProcessIsKilledAndPaused(@TempDir Path directory)
      throws Exception {
    ExecutorService producers = Executors.newFixedThreadPool(2);
    try (KafkaFixture kafka = new KafkaFixture(directory)) {
      kafka.cluster.createCluster();
      kafka.broker.createTopic(TOPIC, PARTITION_COUNT, Map.of());
      Future<UsageTotals> transactional = producers.submit(() -> produceTransactions(kafka.broker));
      Future<UsageTotals> identified = producers.submit(() -> produceOwnIds(kafka.broker));
      Process survivor = kafka.startSource(TOPIC);
      for (int round = 0; round < ROUND_COUNT; round++) {
        injectFaults(kafka, survivor, round);
      }
      producing = false;
      List<UsageTotals> expected = List.of(transactional.get(), identified.get());
      kafka.runUntilCaughtUp(TOPIC).requireSuccess();
      kafka.cluster.waitForEmptyBacklog();

      assertThat(survivor.isAlive()).isTrue();
      UsageTotals.assertLedgerEquals(kafka.cluster, expected);
      assertThat(kafka.readRejectReasons(""))
          .hasSize(undecodableCount.intValue())
          .doesNotHaveDuplicates()
          .allMatch(reason -> reason.startsWith("source_error: undecodable_message"));
      System.out.println("exact: records=" + recordCount + " rejects=" + undecodableCount);
    } finally {
      producers.shutdownNow();
    }
  }

  private static void injectFaults(KafkaFixture kafka, Process survivor, int round)
      throws Exception {
    LocalCluster cluster = kafka.cluster.openCluster();
    Process victim = kafka.startSource(TOPIC);
    waitForProgress(kafka, victim);

    killAndRestartNode(cluster, "worker-" + round % 3);
    waitForProgress(kafka, survivor);
    killAndRestartNode(cluster, findLeader(cluster));

    // The pause exceeds the session timeout, so the victim resumes with partitions it has lost.
    long assignmentCount = kafka.readMetric(survivor, "partition_assignments_total");
    sendSignal("STOP", victim.toHandle());
    pauseProcess(cluster.findProcess("worker-" + (round + 1) % 3).orElseThrow());
    pauseProcess(cluster.findProcess(findLeader(cluster)).orElseThrow());
    kafka.waitForMetric(survivor, "partition_assignments_total", assignmentCount + PARTITION_COUNT);
    sendSignal("CONT", victim.toHandle());
    waitForProgress(kafka, victim);

    pauseProcess(kafka.broker.getProcess());
    waitForProgress(kafka, survivor);
    kafka.broker.killBroker();
    kafka.broker.startBroker();
    waitForProgress(kafka, victim);
    victim.destroyForcibly().waitFor();
    waitForProgress(kafka, survivor);
  }

  private static void waitForProgress(KafkaFixture kafka, Process source) throws Exception {
    String name = "acknowledged_messages_total";
    kafka.waitForMetric(source, name, 0);
    kafka.waitForMetric(source, name, kafka.readMetric(source, name) + STEP_RECORDS);
  }

  private static String findLeader(LocalCluster cluster) {
    return waitUpToTimeout().until(() -> cluster.getStatus().leader(), Objects::nonNull);
  }

  private static void killAndRestartNode(LocalCluster cluster, String nodeName) {
    cluster.findProcess(nodeName).orElseThrow().destroyForcibly();
    waitUpToTimeout().until(() -> cluster.findProcess(nodeName).isEmpty());
    cluster.startNode(nodeName);
  }

  private static void pauseProcess(ProcessHandle process) throws InterruptedException {
    sendSignal("STOP", process);
    Thread.sleep(2000);
    sendSignal("CONT", process);
  }

  /** Sends records without ids in transactions, of which a fifth are aborted. */
  private UsageTotals produceTransactions(TemporaryBroker broker) throws Exception {
    UsageTotals committed = new UsageTotals(SUBSCRIBER_COUNT);
    UsageTotals aborted = new UsageTotals(SUBSCRIBER_COUNT);
    SplittableRandom random = new SplittableRandom(1);
    try (KafkaProducer<String, String> producer =
        broker.createProducer(
            Map.of("transactional.id", "mediation", "transaction.timeout.ms", 600_000))) {
      producer.initTransactions();
      while (producing) {
        boolean commits = random.nextInt(5) > 0;
        List<String> values = new ArrayList<>(List.of("{\"subscriber_id\":"));
        for (int index = 0; index < STEP_RECORDS; index++) {
          UsageTotals totals = commits ? committed : aborted;
          values.add(totals.appendFields(random, new StringBuilder("{")).append('}').toString());
        }
        producer.beginTransaction();
        sendValues(producer, null, values);
        if (commits) {
          producer.commitTransaction();
          undecodableCount.incrementAndGet();
          recordCount.addAndGet(STEP_RECORDS);
        } else {
          producer.abortTransaction();
        }
        Thread.sleep(STEP_MILLIS);
      }
    }
    return committed;
  }

  /** Sends 50 records with ids per message, and resends a tenth to another partition. */
  private UsageTotals produceOwnIds(TemporaryBroker broker) throws Exception {
    UsageTotals totals = new UsageTotals(SUBSCRIBER_COUNT);
    SplittableRandom random = new SplittableRandom(2);
    long sequence = 0;
    try (KafkaProducer<String, String> producer = broker.createProducer(Map.of())) {
      while (producing) {
        List<String> values = new ArrayList<>();
        for (int site = 0; site < STEP_RECORDS / 50; site++) {
          StringBuilder json = new StringBuilder();
          for (int index = 0; index < 50; index++) {
            json.append("{\"site_id\":" + site + ",\"stream_id\":1,\"sequence\":");
            totals.appendFields(random, json.append(sequence + index).append(',')).append("}\n");
          }
          values.add(json.toString());
        }
        sequence += 50;
        recordCount.addAndGet(50L * values.size());
        sendValues(producer, 0, values);
        sendValues(producer, PARTITION_COUNT - 1, values.subList(0, values.size() / 10));
        Thread.sleep(STEP_MILLIS);
      }
    }
    return totals;
  }

  /** Waits for the broker's answers. Without a {@code partition}, the values go to all in turn. */
  private static void sendValues(
      KafkaProducer<String, String> producer, Integer partition, List<String> values)
      throws Exception {
    List<Future<?>> outcomes = new ArrayList<>();
    for (String value : values) {
      int target = partition == null ? outcomes.size() % PARTITION_COUNT : partition;
      outcomes.add(producer.send(new ProducerRecord<>(TOPIC, target, null, value)));
    }
    for (Future<?> outcome : outcomes) {
      outcome.get();
    }
  }
}
