package io.tallystream.cli.common;

import io.tallystream.cluster.admin.local.LaunchOptions;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.protocol.AlarmCommands;
import java.nio.file.Path;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The {@code --directory} option of commands that act on a cluster. */
public final class DirectoryOption {
  @Spec(Spec.Target.MIXEE)
  private CommandSpec command;

  @Option(
      names = {"-d", "--directory"},
      required = true,
      paramLabel = "DIR",
      description = "The directory that holds the cluster's cluster.conf.")
  public Path directory;

  public Path getDirectory() {
    return directory;
  }

  /** Opens the cluster for a command that waits for its nodes, and warns if none is running. */
  public LocalCluster openRunningCluster() {
    LocalCluster cluster = openCluster();
    if (cluster.isStopped()) {
      command
          .root()
          .commandLine()
          .getErr()
          .printf(
              "The cluster is stopped. Waiting for: tally cluster start --directory %s%n",
              AlarmCommands.quoteArgument(directory.toString()));
    }
    return cluster;
  }

  public LocalCluster openCluster() {
    return LocalCluster.openCluster(directory, LaunchOptions.DEFAULT);
  }
}
