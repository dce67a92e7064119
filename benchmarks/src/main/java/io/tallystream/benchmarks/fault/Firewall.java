package io.tallystream.benchmarks.fault;

import io.tallystream.benchmarks.system.Commands;
import io.tallystream.benchmarks.system.NetworkNamespace;
import io.tallystream.benchmarks.workload.Fault;
import io.tallystream.benchmarks.workload.Fault.Flag;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.io.IOException;
import java.util.List;

/**
 * Isolates nodes with nftables. Each node has its own loopback address, and the feed and the
 * checker use 127.0.0.1. The checker's HTTP requests always pass.
 */
public final class Firewall {
  private static final String FEED_ADDRESS = "127.0.0.1";
  private static final int ADDRESSES_PER_SUBNET = 250;

  private Firewall() {}

  /** Returns the address for a node with a name such as {@code worker-7}. */
  public static String getNodeAddress(String nodeName) {
    int subnet = nodeName.startsWith("coordinator") ? 1 : nodeName.startsWith("ledger") ? 2 : 3;
    int index = Integer.parseInt(nodeName.substring(nodeName.lastIndexOf('-') + 1));
    return "127.%d.%d.%d"
        .formatted(subnet, index / ADDRESSES_PER_SUBNET, index % ADDRESSES_PER_SUBNET + 1);
  }

  static void isolateNodes(String table, List<NodeSpec> nodes, Fault fault, ClusterSpec spec)
      throws IOException, InterruptedException {
    // Dropping on input, unlike on output, gives the sender no error.
    StringBuilder script = new StringBuilder("table ip " + table + " {\nchain filter {\n");
    script.append("type filter hook input priority 0;\n");
    for (NodeSpec node : nodes) {
      appendRules(script, node, fault, spec);
    }
    runScript(script.append("}\n}\n").toString());
  }

  static void removeIsolation(String table) throws IOException, InterruptedException {
    runScript("delete table ip " + table + "\n");
  }

  private static void appendRules(
      StringBuilder script, NodeSpec node, Fault fault, ClusterSpec spec) {
    String host = node.host();
    if (node.role() != Role.WORKER || fault.hasFlag(Flag.KEEP_SITES_REACHABLE)) {
      appendAcceptRules(script, host, FEED_ADDRESS);
    } else {
      script.append("ip daddr %s tcp dport %d accept\n".formatted(host, node.httpPort()));
      script.append("ip saddr %s tcp sport %d accept\n".formatted(host, node.httpPort()));
    }
    if (fault.hasFlag(Flag.KEEP_LEDGER_REACHABLE) && node.role() != Role.LEDGER) {
      spec.getNodes(Role.LEDGER).forEach(shard -> appendAcceptRules(script, host, shard.host()));
    }
    if (fault.hasFlag(Flag.ONE_WAY)) {
      // The node's TCP acknowledgements pass, so that it keeps receiving; its payloads do not.
      script.append("ip saddr %s tcp flags & psh != 0 drop\n".formatted(host));
      script.append("ip saddr %s ip length > 100 drop\n".formatted(host));
    } else {
      script.append("ip saddr %s drop\nip daddr %1$s drop\n".formatted(host));
    }
  }

  private static void appendAcceptRules(StringBuilder script, String host, String peer) {
    script.append(
        "ip saddr %s ip daddr %s accept\nip saddr %2$s ip daddr %1$s accept\n"
            .formatted(host, peer));
  }

  private static void runScript(String script) throws IOException, InterruptedException {
    if (!NetworkNamespace.isInside()) {
      throw new IOException("firewall rules are only set in the benchmark's own network namespace");
    }
    Commands.runCommand(List.of("nft", "-f", "-"), script);
  }
}
