package peers;

import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.typeinfo.PrimitiveArrayTypeInfo;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.core.execution.JobClient;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.sink.v2.DiscardingSink;

/**
 * System properties: preloadCount; phases (recordsPerSecond x seconds, comma-separated, 0 for no
 * rate limit); parallelism; restorePath; flink.KEY sets the Flink option KEY.
 */
public final class FlinkBenchmark {
  private static final int PARALLELISM = Integer.getInteger("parallelism", 16);
  private static final long PRELOAD_COUNT = Long.getLong("preloadCount", 90_000_000);

  public static void main(String[] arguments) throws Exception {
    StreamExecutionEnvironment environment =
        StreamExecutionEnvironment.createLocalEnvironment(PARALLELISM, createConfiguration());
    environment
        .fromSource(
            new UsageSource(-PRELOAD_COUNT, PARALLELISM),
            WatermarkStrategy.noWatermarks(),
            "usage",
            PrimitiveArrayTypeInfo.LONG_PRIMITIVE_ARRAY_TYPE_INFO)
        .keyBy(usage -> usage[0], Types.LONG)
        .transform("totals", Types.LONG, new TotalsOperator())
        .sinkTo(new DiscardingSink<>());
    if (System.getProperty("restorePath") != null) {
      measureRestart(environment);
    }
    JobClient job = environment.executeAsync();
    Measurement preload = new Measurement();
    while (getEmittedCount() < PRELOAD_COUNT) {
      assertRunning(job);
      Thread.sleep(100);
    }
    preload.printResult("preload", PRELOAD_COUNT);
    for (String phase : System.getProperty("phases", "2000000x10,2000000x30,0x30").split(",")) {
      measurePhase(phase);
      assertRunning(job);
    }
    UsageSource.rateLimit = UsageSource.PRELOAD_ONLY;
    long pauseMs = System.currentTimeMillis() + 100;
    while (TotalsOperator.COMPLETED_CHECKPOINTS.stream()
        .allMatch(entry -> entry.startMs() < pauseMs)) {
      assertRunning(job);
      Thread.sleep(100);
    }
    Checksum expected = new Checksum();
    UsageSource.NEXT_INDEXES.forEach(
        (subtaskIndex, nextIndex) ->
            expected.addGeneratedRange(subtaskIndex - PRELOAD_COUNT, nextIndex, PARALLELISM));
    Ledger.verifyTotals(expected);
    System.out.println("CRASH rank0RecordCount=" + Ledger.getRecordCount(0));
    Runtime.getRuntime().halt(0);
  }

  private static void assertRunning(JobClient job) throws Exception {
    if (job.getJobExecutionResult().isDone()) {
      throw new IllegalStateException("job terminated: " + job.getJobExecutionResult().get());
    }
  }

  private static void measureRestart(StreamExecutionEnvironment environment) throws Exception {
    UsageSource.rateLimit = new UsageSource.RateLimit(2_000_000, System.nanoTime());
    JobClient job = environment.executeAsync();
    while (TotalsOperator.COMPLETED_CHECKPOINTS.isEmpty()) {
      assertRunning(job);
      Thread.sleep(10);
    }
    System.out.printf(
        "FIRST_CHECKPOINT uptimeMs=%d rank0RecordCount=%d%n",
        ManagementFactory.getRuntimeMXBean().getUptime(), Ledger.getRecordCount(0));
    Runtime.getRuntime().halt(0);
  }

  private static void measurePhase(String phase) throws InterruptedException {
    String[] fields = phase.split("x");
    TotalsOperator.COMPLETED_CHECKPOINTS.clear();
    long startCount = getEmittedCount();
    UsageSource.rateLimit = new UsageSource.RateLimit(Long.parseLong(fields[0]), System.nanoTime());
    Measurement measurement = new Measurement();
    Thread.sleep(1000 * Long.parseLong(fields[1]));
    measurement.printResult(phase, getEmittedCount() - startCount);
    List<Long> durations = new ArrayList<>();
    List<Long> intervals = new ArrayList<>();
    long previousCompletionMs = 0;
    for (TotalsOperator.Checkpoint checkpoint : TotalsOperator.COMPLETED_CHECKPOINTS) {
      durations.add(checkpoint.completionMs() - checkpoint.startMs());
      if (previousCompletionMs != 0) {
        intervals.add(checkpoint.completionMs() - previousCompletionMs);
      }
      previousCompletionMs = checkpoint.completionMs();
    }
    Measurement.printDistribution("checkpointDurationMs", durations);
    Measurement.printDistribution("checkpointIntervalMs", intervals);
  }

  private static long getEmittedCount() {
    return UsageSource.NEXT_INDEXES.entrySet().stream()
        .mapToLong(entry -> (entry.getValue() - entry.getKey() + PRELOAD_COUNT) / PARALLELISM)
        .sum();
  }

  private static Configuration createConfiguration() {
    String dataDirectory = System.getProperty("dataDirectory");
    Configuration configuration = new Configuration();
    for (String key :
        List.of(
            "rest.address",
            "rest.bind-address",
            "jobmanager.rpc.address",
            "jobmanager.bind-host",
            "taskmanager.host",
            "taskmanager.bind-host")) {
      configuration.setString(key, "127.0.0.1");
    }
    configuration.setString("pipeline.object-reuse", "true");
    configuration.setString("pipeline.generic-types", "false");
    configuration.setString("restart-strategy.type", "none");
    configuration.setString("taskmanager.memory.network.min", "256m");
    configuration.setString("taskmanager.memory.network.max", "256m");
    configuration.setString("execution.checkpointing.mode", "EXACTLY_ONCE");
    configuration.setString("execution.checkpointing.interval", "1s");
    configuration.setString("execution.checkpointing.incremental", "true");
    configuration.setString(
        "execution.checkpointing.dir", "file://" + dataDirectory + "/checkpoints");
    configuration.setString(
        "execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");
    configuration.setString("state.changelog.storage", "filesystem");
    configuration.setString(
        "state.changelog.dstl.dfs.base-path", "file://" + dataDirectory + "/changelog");
    if (System.getProperty("restorePath") != null) {
      configuration.setString("execution.state-recovery.path", System.getProperty("restorePath"));
      configuration.setString("execution.state-recovery.claim-mode", "CLAIM");
    }
    for (String name : System.getProperties().stringPropertyNames()) {
      if (name.startsWith("flink.")) {
        configuration.setString(name.substring("flink.".length()), System.getProperty(name));
      }
    }
    return configuration;
  }
}
