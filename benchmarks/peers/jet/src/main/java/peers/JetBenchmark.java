package peers;

import com.hazelcast.config.Config;
import com.hazelcast.config.NetworkConfig;
import com.hazelcast.core.Hazelcast;
import com.hazelcast.core.HazelcastInstance;
import com.hazelcast.jet.Job;
import com.hazelcast.jet.config.JobConfig;
import com.hazelcast.jet.config.ProcessingGuarantee;
import com.hazelcast.jet.impl.JobExecutionRecord;
import com.hazelcast.jet.impl.JobRepository;
import com.hazelcast.jet.pipeline.Pipeline;
import com.hazelcast.jet.pipeline.SinkBuilder;
import com.hazelcast.jet.pipeline.SourceBuilder;
import com.hazelcast.jet.pipeline.StreamSource;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;

/**
 * One member, exactly-once snapshots in memory, one output row per input record. System properties:
 * phases (recordsPerSecond x seconds, comma-separated, 0 for no rate limit); snapshotIntervalMs.
 */
public final class JetBenchmark {
  private record RateLimit(long recordsPerSecond, long startNanos) {}

  private static final int SOURCE_COUNT = 4;
  private static final int RECORDS_PER_POLL = 1000;
  private static final Map<Integer, Long> NEXT_INDEXES = new ConcurrentHashMap<>();
  private static final LongAdder OUTPUT_COUNT = new LongAdder();
  private static volatile RateLimit rateLimit;

  private static final class UsageReader {
    private final int sourceIndex;
    private long nextIndex;
    private RateLimit activeLimit;
    private long emittedCount;

    UsageReader(int sourceIndex) {
      this.sourceIndex = sourceIndex;
      nextIndex = sourceIndex;
    }

    void fillBuffer(SourceBuilder.SourceBuffer<long[]> buffer) {
      if (activeLimit != rateLimit) {
        activeLimit = rateLimit;
        emittedCount = 0;
      }
      if (activeLimit == null) {
        return;
      }
      double elapsedSeconds = (System.nanoTime() - activeLimit.startNanos()) / 1e9;
      if (activeLimit.recordsPerSecond() > 0
          && emittedCount > elapsedSeconds * activeLimit.recordsPerSecond() / SOURCE_COUNT) {
        return;
      }
      for (int i = 0; i < RECORDS_PER_POLL; i++, nextIndex += SOURCE_COUNT) {
        buffer.add(
            new long[] {
              UsageGenerator.getSubscriberId(nextIndex), UsageGenerator.getEventTimeMs(nextIndex),
              UsageGenerator.getUplinkBytes(nextIndex), UsageGenerator.getDownlinkBytes(nextIndex)
            });
      }
      emittedCount += RECORDS_PER_POLL;
      NEXT_INDEXES.put(sourceIndex, nextIndex);
    }
  }

  public static void main(String[] arguments) throws Exception {
    HazelcastInstance member = Hazelcast.newHazelcastInstance(createConfiguration());
    JobConfig jobConfiguration =
        new JobConfig()
            .setProcessingGuarantee(ProcessingGuarantee.EXACTLY_ONCE)
            .setSnapshotIntervalMillis(Long.getLong("snapshotIntervalMs", 1000));
    Job job = member.getJet().newJob(createPipeline(), jobConfiguration);
    JobRepository repository = new JobRepository(member);
    for (String phase : System.getProperty("phases", "2000000x30,2000000x30").split(",")) {
      measurePhase(phase, repository, job.getId());
    }
    rateLimit = null;
    do {
      Thread.sleep(500);
    } while (OUTPUT_COUNT.sum()
        < NEXT_INDEXES.values().stream().mapToLong(index -> index / SOURCE_COUNT).sum());
    Checksum expected = new Checksum();
    NEXT_INDEXES.forEach(
        (sourceIndex, endIndex) -> expected.addGeneratedRange(sourceIndex, endIndex, SOURCE_COUNT));
    Ledger.verifyTotals(expected);
    Runtime.getRuntime().halt(0);
  }

  private static void measurePhase(String phase, JobRepository repository, long jobId)
      throws InterruptedException {
    long startCount = OUTPUT_COUNT.sum();
    long startMs = System.currentTimeMillis();
    rateLimit = new RateLimit(Long.parseLong(phase.split("x")[0]), System.nanoTime());
    Measurement measurement = new Measurement();
    Map<Long, Long> durationsByEndTime = new TreeMap<>();
    while (measurement.getElapsedSeconds() < Long.parseLong(phase.split("x")[1])) {
      Thread.sleep(200);
      JobExecutionRecord execution = repository.getJobExecutionRecord(jobId);
      JobExecutionRecord.SnapshotStats snapshot =
          execution == null ? null : execution.snapshotStats();
      if (snapshot != null && snapshot.endTime() > startMs) {
        durationsByEndTime.put(snapshot.endTime(), snapshot.duration());
      }
    }
    measurement.printResult(phase, OUTPUT_COUNT.sum() - startCount);
    List<Long> durations = new ArrayList<>(durationsByEndTime.values());
    System.out.println("  snapshotDurationsMs=" + durations + " keys=" + Ledger.countKeys());
  }

  private static Pipeline createPipeline() {
    StreamSource<long[]> source =
        SourceBuilder.stream("usage", context -> new UsageReader(context.globalProcessorIndex()))
            .<long[]>fillBufferFn(UsageReader::fillBuffer)
            .createSnapshotFn(reader -> new long[] {reader.sourceIndex, reader.nextIndex})
            .restoreSnapshotFn(
                (reader, offsets) ->
                    offsets.stream()
                        .filter(offset -> offset[0] == reader.sourceIndex)
                        .forEach(offset -> reader.nextIndex = offset[1]))
            .distributed(SOURCE_COUNT)
            .build();
    Pipeline pipeline = Pipeline.create();
    pipeline
        .readFrom(source)
        .withoutTimestamps()
        .groupingKey(usage -> usage[0])
        .mapStateful(() -> new long[3], JetBenchmark::updateTotals)
        .writeTo(
            SinkBuilder.sinkBuilder("discard", context -> 0)
                .receiveFn((unused, row) -> {})
                .build());
    return pipeline;
  }

  /** Writes to the ledger directly and returns null, so no row is sent downstream. */
  private static Object updateTotals(long[] totals, Long subscriberId, long[] usage) {
    totals[0] += usage[2];
    totals[1] += usage[3];
    totals[2]++;
    Ledger.writeTotals(subscriberId, totals[0], totals[1], totals[2]);
    OUTPUT_COUNT.increment();
    return null;
  }

  private static Config createConfiguration() {
    Config configuration = new Config().setClusterName("usage-benchmark");
    configuration.setProperty("hazelcast.phone.home.enabled", "false");
    configuration.setProperty("hazelcast.socket.bind.any", "false");
    configuration.setProperty("hazelcast.logging.type", "none");
    configuration.getJetConfig().setEnabled(true).setCooperativeThreadCount(16);
    NetworkConfig network = configuration.getNetworkConfig();
    network.setPort(29390).setPortAutoIncrement(false);
    network.getInterfaces().setEnabled(true).addInterface("127.0.0.1");
    network.getJoin().getMulticastConfig().setEnabled(false);
    network.getJoin().getAutoDetectionConfig().setEnabled(false);
    network.getJoin().getTcpIpConfig().setEnabled(false);
    return configuration;
  }
}
