package io.tallystream.cli;

import io.tallystream.cluster.job.JobClient;
import java.time.Duration;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of the commands that read or change a running cluster's job. */
final class JobClientOptions {
  @Mixin private DirectoryOption directoryOption;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description =
          "How long to wait for a leader, and for the change to be visible. Default: 60s.")
  private Duration timeout = Duration.ofSeconds(60);

  @Option(names = "--json", description = "Print the result as JSON.")
  boolean json;

  JobClient createClient() {
    return new JobClient(directoryOption.openCluster().getConfig(), timeout);
  }
}
