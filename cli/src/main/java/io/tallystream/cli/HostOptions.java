package io.tallystream.cli;

import io.tallystream.cluster.admin.credentials.SecureClusterSetup;
import io.tallystream.cluster.config.ClusterConfig;
import io.tallystream.cluster.config.ClusterTemplate;
import io.tallystream.protocol.AlarmCommands;
import io.tallystream.protocol.config.NodeSpec;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParseResult;

/** The option that spreads a new cluster with TLS over several machines. */
final class HostOptions {
  /** Five survive the loss of one host while another one restarts. */
  private static final int LARGE_COORDINATOR_COUNT = 5;

  /** Every read asks all shards, and each shard stores every manifest. */
  private static final int MAX_DEFAULT_NODE_COUNT = 6;

  @Option(
      names = "--hosts",
      split = ",",
      paramLabel = "HOST",
      description = "The machines, over which each role is spread in turn. Default: 127.0.0.1.")
  private List<String> hosts = List.of("127.0.0.1");

  ClusterTemplate createTemplate(NewClusterOptions clusterOptions, ParseResult given) {
    ClusterTemplate template =
        clusterOptions.createTemplate().setTls(true).setHostResolver(this::selectHost);
    if (!given.hasMatchedOption("--coordinators")
        && Set.copyOf(hosts).size() >= LARGE_COORDINATOR_COUNT) {
      template.setCoordinatorCount(LARGE_COORDINATOR_COUNT);
    }
    if (!given.hasMatchedOption("--ledger-shards")) {
      int maxNodeCount = Math.min(MAX_DEFAULT_NODE_COUNT, clusterOptions.getPartitionCount());
      template.setLedgerShardCount(Math.max(1, Math.min(Set.copyOf(hosts).size(), maxNodeCount)));
    }
    return template;
  }

  /** Node names end in their index within the role. */
  private String selectHost(String nodeName) {
    int nodeIndex = Integer.parseInt(nodeName.substring(nodeName.lastIndexOf('-') + 1));
    return hosts.get(nodeIndex % hosts.size());
  }

  void printNextSteps(ClusterConfig config, Path directory, PrintWriter out) throws IOException {
    out.printf("Configuration: %s%n", config.file());
    if (config.credentialsDirectory() != null) {
      out.printf("Credentials:   %s%n", config.getCredentialStore().directory());
    }
    List<String> distinctHosts =
        config.spec().nodes().stream().map(NodeSpec::host).distinct().toList();
    if (distinctHosts.size() == 1) {
      out.printf(
          "Start with:    tally cluster start --directory %s%n",
          AlarmCommands.quoteArgument(directory.toString()));
      return;
    }
    out.printf(
        "Copy %s/HOST to each host, and there run, for each of its nodes:%n"
            + "  tally node --config HOST/cluster.conf --name NAME%n",
        SecureClusterSetup.writeHostBundles(config));
    for (String host : distinctHosts) {
      List<String> names =
          config.spec().nodes().stream()
              .filter(node -> node.host().equals(host))
              .map(NodeSpec::name)
              .toList();
      out.printf("%s: %s%n", host, String.join(" ", names));
    }
  }
}
