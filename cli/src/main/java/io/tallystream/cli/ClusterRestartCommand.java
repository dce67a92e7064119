package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cluster.admin.local.RollingRestart;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** {@code tally cluster restart}. */
@Command(
    name = "restart",
    description = "Restart every node on this machine in turn, while the cluster keeps running.",
    footer = "  tally cluster restart --directory my-cluster")
final class ClusterRestartCommand implements Runnable {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Override
  public void run() {
    new RollingRestart(directoryOption.directory, command.commandLine().getErr()::println)
        .restartNodes();
  }
}
