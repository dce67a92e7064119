package io.tallystream.benchmarks.metadata;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.HdrHistogram.Histogram;

/**
 * Measures commit latency, CPU use, and the time from a signal to the next leader's first commit.
 * Arguments: an empty directory, base port, entry bytes, interval milliseconds, entry count,
 * failover count.
 */
public final class MetadataLogBenchmark {
  private static final int WARMUP_ENTRY_COUNT = 20;
  private static final int COMMIT_TIMEOUT_SECONDS = 30;

  private record Commit(int memberIndex, long epoch, long latencyMicros, long laggingCount) {}

  private final List<String> memberArguments;
  private final Process[] processes = new Process[BenchmarkMember.MEMBER_COUNT];
  private final BlockingQueue<Commit> commits = new ArrayBlockingQueue<>(1 << 16);

  private MetadataLogBenchmark(List<String> memberArguments) {
    this.memberArguments = memberArguments;
  }

  public static void main(String[] arguments) throws IOException, InterruptedException {
    MetadataLogBenchmark benchmark = new MetadataLogBenchmark(List.of(arguments).subList(0, 4));
    for (int index = 0; index < BenchmarkMember.MEMBER_COUNT; index++) {
      benchmark.startMember(index);
    }
    try {
      benchmark.measureCommits(Integer.parseInt(arguments[4]));
      benchmark.measureFailovers("KILL", Integer.parseInt(arguments[5]));
      benchmark.measureFailovers("STOP", Integer.parseInt(arguments[5]));
    } finally {
      List.of(benchmark.processes).forEach(Process::destroyForcibly);
    }
  }

  private void measureCommits(int entryCount) throws InterruptedException {
    for (int count = 0; count < WARMUP_ENTRY_COUNT; count++) {
      waitForCommit(commit -> true);
    }
    Histogram latencies = new Histogram(3);
    long startNanos = System.nanoTime();
    long startCpuNanos = getCpuNanos();
    long firstEpoch = waitForCommit(commit -> true).epoch();
    long lastEpoch = firstEpoch;
    for (int count = 0; count < entryCount; count++) {
      Commit commit = waitForCommit(any -> true);
      latencies.recordValue(commit.latencyMicros());
      lastEpoch = commit.epoch();
    }
    printHistogram("commit", latencies);
    System.out.printf(
        "cores of all members: %.3f; terms without a fault: %d%n",
        (getCpuNanos() - startCpuNanos) / (double) (System.nanoTime() - startNanos),
        lastEpoch - firstEpoch);
  }

  private void measureFailovers(String signal, int failoverCount)
      throws IOException, InterruptedException {
    Histogram durations = new Histogram(3);
    for (int count = 0; count < failoverCount; count++) {
      Thread.sleep(1000);
      commits.clear();
      Commit before = waitForCommit(commit -> commit.laggingCount() == 0);
      Process leader = processes[before.memberIndex()];
      long startNanos = System.nanoTime();
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + leader.pid()).start().waitFor();
      waitForCommit(commit -> commit.epoch() > before.epoch());
      durations.recordValue((System.nanoTime() - startNanos) / 1000);
      leader.destroyForcibly().waitFor();
      startMember(before.memberIndex());
    }
    printHistogram("failover after SIG" + signal, durations);
  }

  private void startMember(int memberIndex) throws IOException {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-Xmx512m", "-cp", System.getProperty("java.class.path")));
    command.addAll(List.of(BenchmarkMember.class.getName(), Integer.toString(memberIndex)));
    command.addAll(memberArguments);
    Process process =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
    processes[memberIndex] = process;
    Thread reader =
        new Thread(
            () -> process.inputReader(UTF_8).lines().forEach(line -> parseLine(memberIndex, line)));
    reader.setDaemon(true);
    reader.setUncaughtExceptionHandler((thread, streamClosed) -> {});
    reader.start();
  }

  private void parseLine(int memberIndex, String line) {
    if (line.startsWith(BenchmarkMember.COMMIT_PREFIX)) {
      String[] fields = line.split(" ", -1);
      commits.add(
          new Commit(
              memberIndex,
              Long.parseLong(fields[1]),
              Long.parseLong(fields[2]),
              Long.parseLong(fields[3])));
    }
  }

  private Commit waitForCommit(Predicate<Commit> condition) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(COMMIT_TIMEOUT_SECONDS);
    while (true) {
      Commit commit = commits.poll(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
      if (commit == null) {
        throw new IllegalStateException(
            "No expected commit within %d s".formatted(COMMIT_TIMEOUT_SECONDS));
      }
      if (condition.test(commit)) {
        return commit;
      }
    }
  }

  private long getCpuNanos() {
    return List.of(processes).stream()
        .mapToLong(process -> process.info().totalCpuDuration().orElse(Duration.ZERO).toNanos())
        .sum();
  }

  private static void printHistogram(String name, Histogram micros) {
    System.out.printf(
        "%s: count=%d p50=%.1f ms p99=%.1f ms max=%.1f ms%n",
        name,
        micros.getTotalCount(),
        micros.getValueAtPercentile(50) / 1000.0,
        micros.getValueAtPercentile(99) / 1000.0,
        micros.getMaxValue() / 1000.0);
  }
}
