package io.tallystream.benchmarks.fault;

import io.tallystream.benchmarks.system.Commands;
import io.tallystream.cluster.admin.local.LocalCluster;
import io.tallystream.protocol.config.NodeSpec;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * Kills, pauses and restarts nodes for faults that may overlap: a node runs again when the last of
 * its faults ends. It also restarts a node that exited by itself, as a supervisor would.
 */
public final class NodeControl {
  private static final int MAX_UNEXPECTED_EXITS = 5;

  private final LocalCluster cluster;
  private final Consumer<NodeSpec> beforeKill;
  private final Map<NodeSpec, Integer> killCounts = new HashMap<>();
  private final Map<NodeSpec, Integer> pauseCounts = new HashMap<>();
  private final List<String> unexpectedExits = new ArrayList<>();

  /** Creates a control that calls {@code beforeKill} while the node's process still exists. */
  public NodeControl(LocalCluster cluster, Consumer<NodeSpec> beforeKill) {
    this.cluster = cluster;
    this.beforeKill = beforeKill;
  }

  /**
   * Restarts the nodes that exited without a fault, and throws once that has happened too often.
   */
  public synchronized void superviseNodes() throws IOException {
    for (NodeSpec node : cluster.getConfig().spec().nodes()) {
      if (!killCounts.containsKey(node) && cluster.findProcess(node.name()).isEmpty()) {
        String description = cluster.describeExit(node.name());
        unexpectedExits.add(description);
        if (unexpectedExits.size() > MAX_UNEXPECTED_EXITS) {
          throw new IOException("nodes keep exiting; the first was: " + unexpectedExits.get(0));
        }
        cluster.startNode(node.name());
      }
    }
  }

  public synchronized List<String> listUnexpectedExits() {
    return List.copyOf(unexpectedExits);
  }

  /** Sends SIGKILL, and returns once the processes have exited. */
  void killNodes(List<NodeSpec> nodes) {
    synchronized (this) {
      nodes.forEach(node -> killCounts.merge(node, 1, Integer::sum));
      nodes.forEach(beforeKill);
      nodes.forEach(
          node -> cluster.findProcess(node.name()).ifPresent(ProcessHandle::destroyForcibly));
    }
    nodes.forEach(node -> cluster.stopNode(node.name()));
  }

  synchronized void restartNodes(List<NodeSpec> nodes) {
    releaseNodes(killCounts, nodes).forEach(node -> cluster.startNode(node.name()));
  }

  synchronized void pauseNodes(List<NodeSpec> nodes) throws IOException, InterruptedException {
    nodes.forEach(node -> pauseCounts.merge(node, 1, Integer::sum));
    sendSignal("STOP", nodes);
  }

  synchronized void resumeNodes(List<NodeSpec> nodes) throws IOException, InterruptedException {
    sendSignal("CONT", releaseNodes(pauseCounts, nodes));
  }

  /** Decrements the counts of {@code nodes}, and returns those that reached 0. */
  private static List<NodeSpec> releaseNodes(Map<NodeSpec, Integer> counts, List<NodeSpec> nodes) {
    nodes.forEach(
        node -> counts.computeIfPresent(node, (key, count) -> count == 1 ? null : count - 1));
    return nodes.stream().filter(node -> !counts.containsKey(node)).toList();
  }

  private void sendSignal(String signal, List<NodeSpec> nodes)
      throws IOException, InterruptedException {
    List<String> pids =
        nodes.stream()
            .filter(node -> !killCounts.containsKey(node))
            .flatMap(node -> cluster.findProcess(node.name()).stream())
            .map(process -> Long.toString(process.pid()))
            .toList();
    if (!pids.isEmpty()) {
      Commands.runCommand(List.of("sh"), "kill -s " + signal + " " + String.join(" ", pids));
    }
  }
}
