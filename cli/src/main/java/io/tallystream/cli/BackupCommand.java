package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cluster.admin.archive.BackupClient;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally backup}. */
@Command(
    name = "backup",
    description =
        "Write a backup to the archive now, and return once it is valid. The cluster keeps running.",
    footer = "  tally backup --directory my-cluster")
final class BackupCommand implements Runnable {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Option(
      names = "--timeout",
      paramLabel = "DURATION",
      description = "Stop waiting after this long. Default: 30m.")
  private Duration timeout = Duration.ofMinutes(30);

  @Override
  public void run() {
    long batch =
        new BackupClient(directoryOption.openRunningCluster().getConfig()).createBackup(timeout);
    command.commandLine().getOut().println("The backup of batch %d is valid.".formatted(batch));
  }
}
