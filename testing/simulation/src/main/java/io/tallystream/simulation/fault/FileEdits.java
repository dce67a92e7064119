package io.tallystream.simulation.fault;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import java.util.Map;
import java.util.function.UnaryOperator;

/** Edits of a configuration file. */
public final class FileEdits {
  private FileEdits() {}

  public static UnaryOperator<ClusterSpec> setJobOption() {
    return spec -> spec.withJobDefinition(Map.of("job_options.time_zone", "Europe/Berlin"));
  }

  public static UnaryOperator<ClusterSpec> setDomain(String nodeName, String domain) {
    return spec ->
        replaceNode(
            spec,
            nodeName,
            node ->
                new NodeSpec(
                    nodeName,
                    node.role(),
                    domain,
                    node.host(),
                    node.nodePort(),
                    node.httpPort(),
                    node.sitePort()));
  }

  public static UnaryOperator<ClusterSpec> setNodePort(String nodeName, int port) {
    return spec ->
        replaceNode(
            spec,
            nodeName,
            node ->
                new NodeSpec(
                    nodeName,
                    node.role(),
                    node.domain(),
                    node.host(),
                    port,
                    node.httpPort(),
                    node.sitePort()));
  }

  private static ClusterSpec replaceNode(
      ClusterSpec spec, String nodeName, UnaryOperator<NodeSpec> edit) {
    return spec.withNodes(
        spec.nodes().stream()
            .map(node -> node.name().equals(nodeName) ? edit.apply(node) : node)
            .toList());
  }
}
