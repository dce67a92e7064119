package io.tallystream.benchmarks.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.benchmarks.workload.Traffic;
import io.tallystream.benchmarks.workload.Workload;
import io.tallystream.benchmarks.workload.WorkloadParser;
import io.tallystream.cluster.config.JobConfig;
import io.tallystream.cluster.job.JobLoader;
import io.tallystream.engine.CompiledJob;
import io.tallystream.engine.PartitionState;
import io.tallystream.engine.testkit.TestRange;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchTimes;
import io.tallystream.protocol.proto.PartitionOutput;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Measures the CPU time of each stage of the engine in one thread, on the keys and volumes of a
 * workload file. A batch holds one second of a phase, in one range per worker and one frame per
 * site; the first phase only fills the state.
 *
 * <p>Arguments: the workload file, then JSON objects that override its fields.
 */
public final class EngineBenchmark {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final int MEASURED_BATCH_COUNT = 21;

  /** Recovery reruns the maps for the partitions of one worker in this many. */
  private static final int RECOVERY_SHARE = 8;

  private final CompiledJob job;
  private final int rangeCount;
  private final int siteCount;
  private final List<PartitionState> states;
  private final RangeGenerator generator;
  private final Map<String, List<Double>> samples = new LinkedHashMap<>();
  private long batch;

  private EngineBenchmark(Workload workload, int siteCount) {
    this.siteCount = siteCount;
    int partitionCount = workload.cluster().partitionCount();
    job =
        new JobLoader(new JobConfig(workload.cluster().job(), Map.of(), List.of()))
            .compileJob(partitionCount);
    rangeCount = workload.cluster().workerCount();
    states = IntStream.range(0, partitionCount).mapToObj(job::createState).toList();
    generator = new RangeGenerator(workload.traffic());
  }

  public static void main(String[] arguments) throws IOException {
    List<String> overrides = new ArrayList<>(Arrays.asList(arguments).subList(1, arguments.length));
    String text = Files.readString(Path.of(arguments[0]));
    int siteCount = WorkloadParser.parseWorkload(text, overrides).traffic().siteCount();
    overrides.add("{\"sites\": 1}");
    Workload workload = WorkloadParser.parseWorkload(text, overrides);
    EngineBenchmark benchmark = new EngineBenchmark(workload, siteCount);
    benchmark.runPhases(workload.traffic());
    benchmark.samples.forEach(
        (name, values) -> {
          values.sort(null);
          System.out.printf(
              "%-36s median %7.1f   min %7.1f   max %7.1f%n",
              name, values.get(values.size() / 2), values.get(0), values.get(values.size() - 1));
        });
  }

  private void runPhases(Traffic traffic) {
    Traffic.Phase fill = traffic.phases().get(0);
    for (long millis = 0; millis < fill.durationMillis(); millis += 1000) {
      runBatch((int) fill.getRecordsPerSecond(), false);
    }
    List<Double> insertSamples = samples.getOrDefault("reduce, ns/record", List.of());
    samples.clear();
    samples.put("reduce of new keys, ns/record", insertSamples);
    for (int index = 0; index < MEASURED_BATCH_COUNT; index++) {
      runBatch((int) traffic.phases().get(1).getRecordsPerSecond(), index % 3 == 2);
    }
    states.stream()
        .limit(200)
        .filter(state -> state.getKeyCount() > 0)
        .forEach(this::runCheckpoint);
  }

  private void runBatch(int recordCount, boolean replay) {
    List<TestRange> ranges =
        generator.generateBatch(recordCount, rangeCount, Math.max(1, recordCount / siteCount));
    BatchHeader header =
        BatchHeader.newBuilder()
            .setBatch(++batch)
            .setRangeCount(rangeCount)
            .setPlanVersion(5)
            .setTimes(BatchTimes.newBuilder().setMaxEventTimeMillis(1L << 60))
            .build();
    if (replay) {
      mapRanges("map of 1/8 partitions, ns/record", header, ranges, RECOVERY_SHARE, recordCount);
    }
    List<ByteSlice[]> shuffleBlocks = mapRanges("map, ns/record", header, ranges, 1, recordCount);
    List<List<ByteSlice>> inputs =
        IntStream.range(0, states.size())
            .mapToObj(partition -> shuffleBlocks.stream().map(array -> array[partition]).toList())
            .toList();
    long rowCount = 0;
    long outputBytes = 0;
    long startNanos = THREADS.getCurrentThreadCpuTime();
    for (int partition = 0; partition < states.size(); partition++) {
      if (replay) {
        states.get(partition).replayBatch(header, inputs.get(partition));
      } else {
        PartitionOutput output =
            states
                .get(partition)
                .applyBatchWithChanges(header, inputs.get(partition), 1)
                .completeOutput(Map.of());
        rowCount += output.getRows().getRowCount() + output.getOmittedRowCount();
        outputBytes += output.getSerializedSize();
      }
    }
    addSample(
        replay ? "replay, ns/record" : "reduce, ns/record",
        THREADS.getCurrentThreadCpuTime() - startNanos,
        recordCount);
    addSample(
        "shuffle, bytes/record",
        inputs.stream().mapToLong(EngineBenchmark::countBytes).sum(),
        recordCount);
    if (!replay) {
      addSample("output, bytes/row", outputBytes, rowCount);
    }
  }

  private List<ByteSlice[]> mapRanges(
      String sampleName, BatchHeader header, List<TestRange> ranges, int stride, int recordCount) {
    BitSet partitions = new BitSet();
    IntStream.range(0, states.size()).filter(index -> index % stride == 0).forEach(partitions::set);
    long startNanos = THREADS.getCurrentThreadCpuTime();
    List<ByteSlice[]> shuffleBlocks =
        ranges.stream()
            .map(range -> job.mapRange(header, range.plan(), range.blocks(), partitions))
            .toList();
    addSample(sampleName, THREADS.getCurrentThreadCpuTime() - startNanos, recordCount);
    return shuffleBlocks;
  }

  private void runCheckpoint(PartitionState state) {
    long keyCount = state.getKeyCount();
    long startNanos = THREADS.getCurrentThreadCpuTime();
    List<ByteSlice> image = state.writeCheckpoint();
    long writtenNanos = THREADS.getCurrentThreadCpuTime();
    PartitionState restored = job.readCheckpoint(image);
    addSample("checkpoint write, ns/key", writtenNanos - startNanos, keyCount);
    addSample(
        "checkpoint read, ns/key",
        THREADS.getCurrentThreadCpuTime() - writtenNanos,
        restored.getKeyCount());
    addSample("checkpoint, bytes/key", countBytes(image), keyCount);
    addSample("memory, bytes/key", state.getRetainedBytes(), keyCount);
  }

  private void addSample(String name, long amount, long count) {
    samples.computeIfAbsent(name, key -> new ArrayList<>()).add((double) amount / count);
  }

  private static long countBytes(List<ByteSlice> slices) {
    return slices.stream().mapToLong(ByteSlice::length).sum();
  }
}
