package io.tallystream.cli;

import io.tallystream.cluster.LaunchOptions;
import io.tallystream.cluster.LocalCluster;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --directory} option of commands that act on a cluster. */
public final class DirectoryOption {
  @Option(
      names = {"-d", "--directory"},
      required = true,
      paramLabel = "DIR",
      description = "The directory that holds the cluster's cluster.conf.")
  Path directory;

  public LocalCluster openCluster() {
    return LocalCluster.openCluster(directory, LaunchOptions.DEFAULT);
  }
}
