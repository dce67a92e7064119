package io.tallystream.cli;

import io.tallystream.cluster.LocalClusterStatus;
import io.tallystream.formats.TextTable;
import java.util.List;
import java.util.Objects;

/** Formats a cluster's status for a terminal. */
final class StatusText {
  private StatusText() {}

  static String formatStatus(LocalClusterStatus status) {
    TextTable nodes = new TextTable(List.of("NODE", "STATE", "PID", "HTTP", "SITE PROTOCOL"));
    for (LocalClusterStatus.Node node : status.nodes()) {
      nodes.addRow(
          List.of(
              node.name(),
              node.running() ? "running" : "stopped",
              Objects.toString(node.pid(), ""),
              node.httpUrl(),
              Objects.toString(node.siteAddress(), "")));
    }
    return nodes.formatTable();
  }
}
