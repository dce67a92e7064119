package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cli.common.ExitCode;
import io.tallystream.cluster.admin.disks.DiskClient;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally cluster scrub}. */
@Command(
    name = "scrub",
    description =
        "Reread the workers' unreleased data, the ledger's totals and every copy of the audit trail, and wait until any damage is repaired. Run it before you discard a disk.",
    footer = "  tally cluster scrub --directory my-cluster")
final class ClusterScrubCommand implements Callable<Integer> {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Fail after this long. Default: 60m.")
  private Duration timeout = Duration.ofHours(1);

  @Override
  public Integer call() {
    new DiskClient(directoryOption.openRunningCluster().getConfig()).scrubWorkers(timeout);
    command
        .commandLine()
        .getErr()
        .println("The nodes have verified their data, and the cluster is fully replicated.");
    return ExitCode.SUCCESS;
  }
}
