package io.tallystream.cli;

import io.tallystream.benchmarks.Benchmark;
import io.tallystream.benchmarks.BenchmarkOptions;
import io.tallystream.benchmarks.ProgressLog;
import io.tallystream.benchmarks.Report;
import io.tallystream.benchmarks.workload.Workload;
import io.tallystream.benchmarks.workload.WorkloadParser;
import io.tallystream.cli.common.ExitCode;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** {@code tally demo}. */
@Command(
    name = "demo",
    description = {
      "Run a local cluster under load, kill a worker and the leader mid-batch, check every total.",
      "Exits with 0 only if all is exact, and leaves no process or file behind."
    },
    footer = "  tally demo --duration 60s")
final class DemoCommand implements Callable<Integer> {
  private static final Duration MIN_DURATION = Duration.ofSeconds(1);
  private static final Duration MAX_DURATION = Duration.ofHours(24);
  private static final int MAX_SCALE = 16;
  private static final long PROGRESS_INTERVAL_MILLIS = 1000;

  @Spec private CommandSpec command;
  @Mixin private RunOptions runOptions;

  @Option(
      names = "--duration",
      paramLabel = "DURATION",
      description = "Time under load. Default: 30s.")
  private Duration duration = Duration.ofSeconds(30);

  @Override
  public Integer call() throws IOException {
    CommandLine commandLine = command.commandLine();
    if (duration.compareTo(MIN_DURATION) < 0 || duration.compareTo(MAX_DURATION) > 0) {
      throw new ParameterException(
          commandLine, "--duration=%dms must be between 1s and 24h".formatted(duration.toMillis()));
    }
    try {
      Report report =
          Benchmark.runWorkload(
              createWorkload(),
              BenchmarkOptions.forNewCluster(runOptions.parentDirectory, runOptions.basePort),
              new ProgressLog(commandLine.getErr(), PROGRESS_INTERVAL_MILLIS));
      commandLine.getOut().println(runOptions.json ? report.figures() : report.formatText(false));
      return report.isHealthy() ? ExitCode.SUCCESS : ExitCode.FAILURE;
    } catch (InterruptedException terminated) {
      return ExitCode.FAILURE;
    }
  }

  /** Returns a load in proportion to the machine's cores. */
  private Workload createWorkload() {
    int scale = Math.min(MAX_SCALE, Runtime.getRuntime().availableProcessors());
    double seconds = duration.toMillis() / 1000.0;
    String json =
        """
        {"name": "demo", "workers": 4, "partitions": 100, "sites": %s, "subscribers": %s,
         "subscriber_zipf_exponent": 0.5, "site_zipf_exponent": 0.75, "retransmit_share": 0.01,
         "phases": [{"duration_s": %s, "records_per_s": %s}],
         "faults": [
           {"at_s": %s, "action": "kill", "target": "worker", "duration_s": %7$s, "mid_batch": true},
           {"at_s": %s, "action": "kill", "target": "leader", "duration_s": %7$s, "mid_batch": true}]}
        """
            .formatted(
                100 * scale,
                50_000 * scale,
                seconds,
                10_000 * scale,
                seconds / 4,
                seconds * 0.6,
                seconds / 5);
    return WorkloadParser.parseWorkload(json, List.of());
  }
}
