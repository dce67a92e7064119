package io.tallystream.cli;

import io.tallystream.benchmarks.Benchmark;
import io.tallystream.benchmarks.BenchmarkOptions;
import io.tallystream.benchmarks.DistributedFeed;
import io.tallystream.benchmarks.ProgressLog;
import io.tallystream.benchmarks.Report;
import io.tallystream.benchmarks.system.NetworkNamespace;
import io.tallystream.benchmarks.workload.Workload;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally bench}. */
@Command(
    name = "bench",
    description = {
      "Run a workload, check every total, and report the figures.",
      "Exits with 0 only if the totals are exact and the figures are within the workload's limits."
    },
    footer = {
      "  tally bench benchmarks/workloads/small.json",
      "  tally bench benchmarks/workloads/tuvara.json --json --override '{\"workers\": 16}'"
    })
final class BenchCommand implements Callable<Integer> {
  /** The options that replace the local feed by {@code tally feed} on other machines. */
  private static final class FeedLogOptions {
    @Option(
        names = "--feed-log",
        required = true,
        paramLabel = "FILE",
        description =
            "Send nothing, and check the output of tally feed that will appear here; once per part.")
    List<Path> files;

    @Option(
        names = "--start-at",
        required = true,
        paramLabel = "TIME",
        description = "The start time that tally feed was given.")
    Instant startTime;
  }

  @Spec private CommandSpec command;
  @Mixin private RunOptions runOptions;
  @Mixin private LedgerOptions ledgerOptions;

  @Mixin private WorkloadOptions workloadOptions;

  @Option(
      names = {"--cluster", "--directory", "-d"},
      paramLabel = "PATH",
      description = "Use a running cluster: its directory, or its configuration file.")
  private @Nullable Path existingCluster;

  @Option(
      names = "--set",
      paramLabel = "NAME=VALUE",
      description = "A tuning setting of the nodes.")
  private Map<String, Long> settings = new TreeMap<>();

  @Option(names = "--ledger-shards", paramLabel = "N", description = "Ledger shard count.")
  private @Nullable Integer ledgerShardCount;

  @Option(names = "--final-probe", description = "Then send and check one more record per key.")
  private boolean finalProbe;

  @Option(names = "--job-jar", paramLabel = "FILE", description = "A JAR file with your own job.")
  private List<Path> jobClasspath = new ArrayList<>();

  @Option(names = "--job-option", paramLabel = "NAME=VALUE", description = "An option of the job.")
  private Map<String, String> jobOptions = new TreeMap<>();

  @Option(
      names = "--node-cpus",
      paramLabel = "LIST",
      description = "CPUs of the nodes, such as 0-15.")
  private String nodeCpus = "";

  @Option(names = "--feed-cpus", paramLabel = "LIST", description = "CPUs of the feed.")
  private String feedCpus = "";

  @ArgGroup(exclusive = false)
  private @Nullable FeedLogOptions feedLogOptions;

  @Option(
      names = "--jvm-option",
      paramLabel = "OPTION",
      description = "An option of the nodes' JVMs.")
  private List<String> nodeJvmOptions = new ArrayList<>();

  @Option(
      names = "--profile",
      paramLabel = "DIR",
      description = "Write the nodes' JFR recordings here.")
  private @Nullable Path profileDirectory;

  @Option(
      names = "--timeline",
      paramLabel = "REGEX",
      description = "The node metrics to report over time. Default: ${DEFAULT-VALUE}.")
  private Pattern timelineMetrics = Pattern.compile(BenchmarkOptions.DEFAULT_TIMELINE_METRICS);

  @Option(
      names = "--timeline-file",
      paramLabel = "FILE",
      description = "Append the timeline here during the run, as JSON Lines.")
  private @Nullable Path timelineFile;

  @Option(names = "--keep-logs", description = "Keep the nodes' logs after a run without failures.")
  private boolean keepLogs;

  @Override
  public Integer call() throws IOException {
    Workload workload = readWorkload();
    BenchmarkOptions options =
        new BenchmarkOptions(
            existingCluster,
            runOptions.parentDirectory,
            runOptions.basePort,
            keepLogs,
            ledgerOptions.getDatabase(),
            jobClasspath,
            jobOptions,
            nodeCpus,
            feedCpus,
            workloadOptions.feedProcessCount,
            feedLogOptions == null
                ? null
                : new DistributedFeed.Logs(
                    new DistributedFeed(feedLogOptions.startTime), feedLogOptions.files),
            nodeJvmOptions,
            profileDirectory,
            timelineMetrics,
            timelineFile);
    CommandLine commandLine = command.commandLine();
    try {
      if (Benchmark.needsNamespace(workload, options) && !NetworkNamespace.isInside()) {
        NetworkNamespace.checkSupport();
        return NetworkNamespace.runInside(
            TallyCommand.class, command.root().commandLine().getParseResult().originalArgs());
      }
      Report report =
          Benchmark.runWorkload(
              workload,
              options,
              new ProgressLog(commandLine.getErr(), WorkloadOptions.PROGRESS_INTERVAL_MILLIS));
      commandLine.getOut().println(runOptions.json ? report.figures() : report.formatText(true));
      return report.isPassed() ? ExitCode.SUCCESS : ExitCode.FAILURE;
    } catch (InterruptedException terminated) {
      return ExitCode.FAILURE;
    }
  }

  private Workload readWorkload() throws IOException {
    List<String> allOverrides = new ArrayList<>();
    allOverrides.add(Json.formatJson(Map.of("settings", settings)));
    if (ledgerShardCount != null) {
      allOverrides.add(Json.formatJson(Map.of("ledger_shards", ledgerShardCount)));
    }
    if (finalProbe) {
      allOverrides.add(Json.formatJson(Map.of("final_probe", true)));
    }
    return workloadOptions.readWorkload(allOverrides);
  }
}
