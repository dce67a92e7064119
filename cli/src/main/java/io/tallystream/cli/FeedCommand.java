package io.tallystream.cli;

import io.tallystream.benchmarks.DistributedFeed;
import io.tallystream.benchmarks.ProgressLog;
import io.tallystream.benchmarks.feed.FeedPart;
import io.tallystream.benchmarks.feed.FeedPartLog;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.config.ConfigurationException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally feed}. */
@Command(
    name = "feed",
    description = {
      "Send one machine's part of a workload to a running cluster.",
      "Prints the acknowledgement log, which tally bench --feed-log checks."
    },
    footer =
        "  tally feed tuvara.json --cluster cluster.conf --part 0 --parts 2"
            + " --start-at 2030-01-31T12:00:00Z > feed-0.json")
final class FeedCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private WorkloadOptions workloadOptions;

  @Option(
      names = {"--cluster", "--directory", "-d"},
      required = true,
      paramLabel = "PATH",
      description = "The cluster's directory, or its configuration file.")
  private Path clusterPath;

  @Option(
      names = "--part",
      required = true,
      paramLabel = "INDEX",
      description = "This machine's part, counted from 0.")
  private int partIndex;

  @Option(names = "--parts", required = true, paramLabel = "N", description = "The part count.")
  private int partCount;

  @Option(
      names = "--start-at",
      required = true,
      paramLabel = "TIME",
      description = "When the first phase starts, in ISO 8601; the same for all parts.")
  private Instant startTime;

  @Override
  public Integer call() throws IOException, InterruptedException {
    CommandLine commandLine = command.commandLine();
    FeedPartLog log =
        new DistributedFeed(startTime)
            .sendPart(
                workloadOptions.readWorkload(List.of()),
                clusterPath,
                createPart(),
                workloadOptions.feedProcessCount,
                new ProgressLog(commandLine.getErr(), WorkloadOptions.PROGRESS_INTERVAL_MILLIS));
    commandLine.getOut().println(log.formatJson());
    return ExitCode.SUCCESS;
  }

  private FeedPart createPart() {
    try {
      return new FeedPart(partIndex, partCount);
    } catch (IllegalArgumentException invalid) {
      throw new ConfigurationException(String.valueOf(invalid.getMessage()));
    }
  }
}
