package io.tallystream.cli;

import io.tallystream.cli.common.DirectoryOption;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.cluster.admin.local.LocalClusterStatus;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.config.NodeSpec;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code tally cluster stop}. */
@Command(
    name = "stop",
    description = "Stop every node, paused ones too. The data stays.",
    footer = "  tally cluster stop --directory my-cluster")
final class ClusterStopCommand implements Runnable {
  @Spec private CommandSpec command;
  @Mixin private DirectoryOption directoryOption;

  @Option(names = "--node", paramLabel = "NAME", description = "Stop only this node.")
  private @Nullable String nodeName;

  @Option(names = "--json", description = "Print the cluster's status as JSON.")
  private boolean json;

  @Override
  public void run() {
    LocalCluster cluster = directoryOption.openCluster();
    List<String> names =
        nodeName == null
            ? cluster.getConfig().spec().nodes().stream().map(NodeSpec::name).toList()
            : List.of(nodeName);
    boolean hasLocalProcess =
        names.stream().anyMatch(name -> cluster.findProcess(name).isPresent());
    if (nodeName == null) {
      cluster.stopCluster();
    } else {
      cluster.stopNode(nodeName);
    }
    // A node that this directory started is now known to be stopped, without a query.
    if (!hasLocalProcess || (nodeName == null && !cluster.isStopped())) {
      checkStopped(cluster, names);
    }
    command
        .commandLine()
        .getErr()
        .printf("Stopped %s.%n", nodeName == null ? "all nodes" : nodeName);
    if (json) {
      command.commandLine().getOut().println(Json.formatJson(cluster.getStatus()));
    }
  }

  private void checkStopped(LocalCluster cluster, List<String> names) {
    List<String> unmanaged = cluster.listUnmanagedNodes(names);
    if (!unmanaged.isEmpty()) {
      throw new ClusterException(
          "still running, because they were not started from %s: %s; stop them on their hosts"
              .formatted(directoryOption.directory, String.join(", ", unmanaged)));
    }
    List<LocalClusterStatus.Node> unknown =
        cluster.getStatus().nodes().stream()
            .filter(
                node -> names.contains(node.name()) && (node.running() || node.problem() != null))
            .toList();
    if (!unknown.isEmpty()) {
      throw new ClusterException(
          "the nodes %s may still be running, because a query failed; see 'tally cluster status', and stop them on their hosts"
              .formatted(unknown.stream().map(LocalClusterStatus.Node::name).toList()));
    }
  }
}
