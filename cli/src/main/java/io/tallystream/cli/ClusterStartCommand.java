package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cluster.admin.local.LaunchOptions;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.admin.local.LocalClusterStatus;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ConfigVersion;
import io.tallystream.cluster.process.Json;
import java.io.IOException;
import java.io.PrintWriter;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;
import picocli.CommandLine.Spec;

/** {@code tally cluster start}. */
@Command(
    name = "start",
    description = {
      "Start every stopped node, and return when the cluster is ready.",
      "Creates the cluster if DIR has none; an existing cluster keeps its configuration."
    },
    footer = {
      "  tally cluster start --directory my-cluster --workers 8 --job period-totals",
      "  tally cluster start --directory my-cluster --node worker-1"
    })
final class ClusterStartCommand implements Runnable {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;
  @Mixin private NewClusterOptions newClusterOptions;

  @Option(
      names = "--node",
      paramLabel = "NAME",
      description = "Start only this node, and return once its process runs.")
  private @Nullable String nodeName;

  @Option(names = "--json", description = "Print the cluster's status as JSON.")
  private boolean json;

  @Override
  public void run() {
    PrintWriter progress = command.commandLine().getErr();
    LocalCluster cluster = openOrCreateCluster(progress);
    if (nodeName == null) {
      progress.printf("Starting %d nodes...%n", cluster.getConfig().spec().nodes().size());
      cluster.startCluster();
    } else {
      cluster.startNode(nodeName);
      progress.printf("%s is running; its log is %s%n", nodeName, cluster.getLogFile(nodeName));
    }
    addFormatVersion(cluster.getConfig(), progress);
    if (json || nodeName == null) {
      LocalClusterStatus status = cluster.getStatus();
      command
          .commandLine()
          .getOut()
          .println(
              json
                  ? Json.formatJson(status)
                  : StatusText.formatStatus(status, directoryOption.getDirectory()));
    }
  }

  private static void addFormatVersion(ClusterConfig config, PrintWriter progress) {
    try {
      ConfigVersion.raiseVersion(config.file());
    } catch (IOException failure) {
      progress.printf(
          "Add '%s' to %s, so that an earlier tally cannot bill files twice (%s).%n",
          ConfigVersion.LINE, config.file(), failure);
    }
  }

  private LocalCluster openOrCreateCluster(PrintWriter progress) {
    if (nodeName == null && !LocalCluster.hasCluster(directoryOption.directory)) {
      return LocalCluster.createCluster(
          directoryOption.directory, newClusterOptions.createTemplate(), LaunchOptions.DEFAULT);
    }
    LocalCluster cluster = directoryOption.openCluster();
    ClusterConfig config = cluster.getConfig();
    ParseResult given = command.commandLine().getParseResult();
    newClusterOptions.checkImmutableOptions(config, given);
    for (String difference : newClusterOptions.listIgnoredOptions(config, given)) {
      progress.printf("Ignored: %s; edit %s to change it.%n", difference, config.file());
    }
    if (given.hasMatchedOption("--job-jar")) {
      progress.println(
          "Ignored: --job-jar; 'tally job upgrade' changes an existing cluster's code.");
    }
    return cluster;
  }
}
