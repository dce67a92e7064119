package peers;

import java.io.IOException;
import java.io.Writer;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Starts three KRaft brokers on loopback, then produces and consumes 32-byte records. System
 * properties: phases (recordsPerSecond x seconds, comma-separated, 0 for no rate limit);
 * producerCount; compression; flushMessages (1 forces an fsync per append).
 */
public final class KafkaBenchmark {
  private static final String TOPIC = "usage";
  private static final int BROKER_COUNT = 3;
  private static final int BROKER_PORT = 29190;
  private static final int CONTROLLER_PORT = 29290;
  private static final String BOOTSTRAP_SERVER = "127.0.0.1:" + BROKER_PORT;
  private static final int PARTITION_COUNT = 12;
  private static final int PRODUCER_COUNT = Integer.getInteger("producerCount", 6);
  private static final int CONSUMER_COUNT = 3;
  private static final int RECORDS_PER_ITERATION = 1000;

  private final List<Process> brokers = new ArrayList<>();
  private final List<KafkaProducer<byte[], byte[]>> producers = new ArrayList<>();
  private final long[] nextIndexes = IntStream.range(0, PRODUCER_COUNT).asLongStream().toArray();
  private final Queue<Long> acknowledgementLatenciesMs = new ConcurrentLinkedQueue<>();
  private final LongAdder producedCount = new LongAdder();
  private final LongAdder consumedCount = new LongAdder();
  private final Checksum consumedChecksum = new Checksum();

  public static void main(String[] arguments) throws Exception {
    KafkaBenchmark benchmark = new KafkaBenchmark();
    Runtime.getRuntime()
        .addShutdownHook(new Thread(() -> benchmark.brokers.forEach(Process::destroyForcibly)));
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, exception) -> {
          exception.printStackTrace();
          System.exit(1);
        });
    benchmark.startBrokers();
    benchmark.createTopic();
    benchmark.startClients();
    for (String phase : System.getProperty("phases", "2000000x10,2000000x30,0x20").split(",")) {
      benchmark.measurePhase(phase);
    }
    Checksum expected = new Checksum();
    for (int i = 0; i < PRODUCER_COUNT; i++) {
      expected.addGeneratedRange(i, benchmark.nextIndexes[i], PRODUCER_COUNT);
    }
    benchmark.consumedChecksum.assertMatches(expected);
    System.exit(0);
  }

  private void measurePhase(String phase) throws Exception {
    long recordsPerSecond = Long.parseLong(phase.split("x")[0]);
    long durationSeconds = Long.parseLong(phase.split("x")[1]);
    acknowledgementLatenciesMs.clear();
    long startCount = consumedCount.sum();
    double startBrokerCpu = getBrokerCpuSeconds();
    double startConsumerCpu = getConsumerCpuSeconds();
    double startClientCpu = Measurement.getCpuSeconds(ProcessHandle.current());
    Measurement measurement = new Measurement();
    List<Thread> threads = new ArrayList<>();
    for (int i = 0; i < PRODUCER_COUNT; i++) {
      int producerIndex = i;
      threads.add(
          new Thread(() -> produceRecords(producerIndex, recordsPerSecond, durationSeconds)));
      threads.get(i).start();
    }
    for (Thread thread : threads) {
      thread.join();
    }
    while (consumedCount.sum() < producedCount.sum()) {
      Thread.sleep(5);
    }
    long recordCount = consumedCount.sum() - startCount;
    double brokerCpu = getBrokerCpuSeconds() - startBrokerCpu;
    double consumerCpu = getConsumerCpuSeconds() - startConsumerCpu;
    double clientCpu = Measurement.getCpuSeconds(ProcessHandle.current()) - startClientCpu;
    double millions = recordCount / 1e6;
    measurement.printResult(phase + " (client process)", recordCount);
    System.out.printf(
        "  cpuSecondsPerMillion brokers=%.3f producers=%.3f consumers=%.3f totalCores=%.2f"
            + " brokerPeakRssGiB=%.1f%n",
        brokerCpu / millions,
        (clientCpu - consumerCpu) / millions,
        consumerCpu / millions,
        (brokerCpu + clientCpu) / measurement.getElapsedSeconds(),
        brokers.stream().mapToDouble(broker -> Measurement.getPeakRssGiB(broker.toHandle())).sum());
    Measurement.printDistribution(
        "acknowledgementLatencyMs", List.copyOf(acknowledgementLatenciesMs));
  }

  private double getBrokerCpuSeconds() {
    return brokers.stream()
        .mapToDouble(broker -> Measurement.getCpuSeconds(broker.toHandle()))
        .sum();
  }

  private static double getConsumerCpuSeconds() {
    var threadBean = java.lang.management.ManagementFactory.getThreadMXBean();
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("usage-consumer"))
        .mapToDouble(thread -> threadBean.getThreadCpuTime(thread.getId()) / 1e9)
        .sum();
  }

  private void produceRecords(int producerIndex, long recordsPerSecond, long durationSeconds) {
    KafkaProducer<byte[], byte[]> producer = producers.get(producerIndex);
    Measurement measurement = new Measurement();
    long index = nextIndexes[producerIndex];
    long sentCount = 0;
    while (measurement.getElapsedSeconds() < durationSeconds) {
      if (recordsPerSecond > 0
          && sentCount > measurement.getElapsedSeconds() * recordsPerSecond / PRODUCER_COUNT) {
        java.util.concurrent.locks.LockSupport.parkNanos(2_000_000);
        continue;
      }
      long sendMs = System.currentTimeMillis();
      Callback latencyCallback =
          (metadata, exception) ->
              acknowledgementLatenciesMs.add(System.currentTimeMillis() - sendMs);
      for (int i = 0; i < RECORDS_PER_ITERATION; i++, index += PRODUCER_COUNT) {
        byte[] value =
            ByteBuffer.allocate(32)
                .putLong(UsageGenerator.getSubscriberId(index))
                .putLong(UsageGenerator.getEventTimeMs(index))
                .putLong(UsageGenerator.getUplinkBytes(index))
                .putLong(UsageGenerator.getDownlinkBytes(index))
                .array();
        producer.send(
            new ProducerRecord<>(TOPIC, null, sendMs, null, value),
            i == 0 ? latencyCallback : null);
      }
      sentCount += RECORDS_PER_ITERATION;
    }
    producer.flush();
    nextIndexes[producerIndex] = index;
    producedCount.add(sentCount);
  }

  private void consumeRecords(int consumerIndex) {
    KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                BOOTSTRAP_SERVER,
                "auto.offset.reset",
                "earliest",
                "max.poll.records",
                20_000,
                "fetch.min.bytes",
                262_144,
                "fetch.max.wait.ms",
                50,
                "max.partition.fetch.bytes",
                4 << 20,
                "receive.buffer.bytes",
                -1),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    consumer.assign(
        IntStream.range(0, PARTITION_COUNT)
            .filter(partition -> partition % CONSUMER_COUNT == consumerIndex)
            .mapToObj(partition -> new TopicPartition(TOPIC, partition))
            .toList());
    while (true) {
      ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(100));
      Checksum checksum = new Checksum();
      for (ConsumerRecord<byte[], byte[]> record : records) {
        ByteBuffer value = ByteBuffer.wrap(record.value());
        checksum.addUsage(
            UsageGenerator.getRank(value.getLong(0)), value.getLong(16), value.getLong(24), 1);
      }
      consumedChecksum.addChecksum(checksum);
      consumedCount.add(records.count());
    }
  }

  private void startClients() {
    for (int i = 0; i < PRODUCER_COUNT; i++) {
      producers.add(
          new KafkaProducer<>(
              Map.of(
                  "bootstrap.servers",
                  BOOTSTRAP_SERVER,
                  "acks",
                  "all",
                  "enable.idempotence",
                  true,
                  "batch.size",
                  262_144,
                  "linger.ms",
                  50,
                  "send.buffer.bytes",
                  -1,
                  "compression.type",
                  System.getProperty("compression", "none")),
              new ByteArraySerializer(),
              new ByteArraySerializer()));
    }
    for (int i = 0; i < CONSUMER_COUNT; i++) {
      int consumerIndex = i;
      new Thread(() -> consumeRecords(consumerIndex), "usage-consumer").start();
    }
  }

  private void createTopic() throws Exception {
    try (Admin admin = Admin.create(Map.of("bootstrap.servers", BOOTSTRAP_SERVER))) {
      while (admin.describeCluster().nodes().get().size() < BROKER_COUNT) {
        Thread.sleep(200);
      }
      Map<String, String> options =
          Map.of(
              "min.insync.replicas", "2",
              "segment.bytes", Integer.toString(64 << 20),
              "retention.bytes", Integer.toString(256 << 20),
              "file.delete.delay.ms", "0",
              "flush.messages", Long.toString(Long.getLong("flushMessages", Long.MAX_VALUE)));
      NewTopic topic = new NewTopic(TOPIC, PARTITION_COUNT, (short) BROKER_COUNT).configs(options);
      admin.createTopics(List.of(topic)).all().get();
    }
  }

  private void startBrokers() throws Exception {
    String clusterId = Uuid.randomUuid().toString();
    for (int nodeId = 0; nodeId < BROKER_COUNT; nodeId++) {
      String configurationPath = writeBrokerConfiguration(nodeId).toString();
      int exitCode =
          startJvm("kafka.tools.StorageTool", "format", "-t", clusterId, "-c", configurationPath)
              .waitFor();
      if (exitCode != 0) {
        throw new IllegalStateException(
            "format failed: nodeId=" + nodeId + " exitCode=" + exitCode);
      }
      brokers.add(startJvm("kafka.Kafka", configurationPath));
    }
  }

  private static Process startJvm(String... mainClassAndArguments) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "java",
                "-Xms2g",
                "-Xmx2g",
                "-XX:+UseTransparentHugePages",
                "-Djava.net.preferIPv4Stack=true",
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=error",
                "-cp",
                System.getProperty("java.class.path")));
    command.addAll(List.of(mainClassAndArguments));
    return new ProcessBuilder(command).inheritIO().start();
  }

  private static Path writeBrokerConfiguration(int nodeId) throws IOException {
    Path dataDirectory = Path.of(System.getProperty("dataDirectory"));
    Properties properties = new Properties();
    properties.put("process.roles", "broker,controller");
    properties.put("node.id", Integer.toString(nodeId));
    properties.put(
        "controller.quorum.voters",
        String.join(
            ",",
            IntStream.range(0, BROKER_COUNT)
                .mapToObj(voterId -> voterId + "@127.0.0.1:" + (CONTROLLER_PORT + voterId))
                .toList()));
    properties.put(
        "listeners",
        "PLAINTEXT://127.0.0.1:%d,CONTROLLER://127.0.0.1:%d"
            .formatted(BROKER_PORT + nodeId, CONTROLLER_PORT + nodeId));
    properties.put("controller.listener.names", "CONTROLLER");
    properties.put("log.dirs", dataDirectory.resolve("broker-" + nodeId).toString());
    properties.put("log.retention.check.interval.ms", "500");
    properties.put("log.initial.task.delay.ms", "1000");
    properties.put("num.replica.fetchers", "2");
    properties.put("socket.send.buffer.bytes", "-1");
    properties.put("socket.receive.buffer.bytes", "-1");
    properties.put("replica.socket.receive.buffer.bytes", "-1");
    Path path = dataDirectory.resolve("broker-" + nodeId + ".properties");
    try (Writer writer = Files.newBufferedWriter(path)) {
      properties.store(writer, null);
    }
    return path;
  }
}
