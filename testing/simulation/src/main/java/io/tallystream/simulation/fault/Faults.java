package io.tallystream.simulation.fault;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Setting;
import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.runtime.MessageFaults;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.runtime.SimulatedHost;
import io.tallystream.simulation.runtime.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/** Faults that last until they are ended, for random runs and for scripted scenarios. */
public final class Faults {
  /** A fault in force. */
  public interface ActiveFault {
    /** Ends the fault. Call it once. */
    void endFault();
  }

  private final SimulatedCluster cluster;
  private final SimulatedNetwork network;
  private final Resizer resizer;
  private final List<SimulatedHost> siteHosts;

  public Faults(SimulatedCluster cluster, List<SimulatedHost> siteHosts) {
    this.cluster = cluster;
    this.network = cluster.getSimulator().getNetwork();
    this.siteHosts = siteHosts;
    this.resizer = new Resizer(cluster, this);
  }

  public Resizer getResizer() {
    return resizer;
  }

  public ActiveFault killNodes(List<SimulatedNode> nodes) {
    return stopNodes(nodes, SimulatedHost::killProcess);
  }

  public ActiveFault cutPower(List<SimulatedNode> nodes) {
    return stopNodes(nodes, SimulatedHost::cutPower);
  }

  public ActiveFault pauseNode(SimulatedNode node) {
    node.getHost().setPaused(true);
    return () -> node.getHost().setPaused(false);
  }

  /**
   * Restarts {@code nodes} with a changed setting, and again with the cluster's settings at the
   * end.
   */
  public ActiveFault restartWithSetting(List<SimulatedNode> nodes, Setting setting, long value) {
    Map<String, Long> settings = new TreeMap<>(cluster.getSpec().settings());
    settings.put(setting.name(), value);
    restartWithSettings(nodes, settings);
    return () -> restartWithSettings(nodes, cluster.getSpec().settings());
  }

  /** Restarts {@code node} with a mistake in its file, and again without it at the end. */
  public ActiveFault restartWithFileError(SimulatedNode node, UnaryOperator<ClusterSpec> error) {
    node.setFileError(error);
    killNodes(List.of(node)).endFault();
    return () -> {
      node.setFileError(UnaryOperator.identity());
      killNodes(List.of(node)).endFault();
    };
  }

  /** Makes writes and syncs fail with the given probabilities. */
  public ActiveFault failDisks(
      List<SimulatedNode> nodes, double writeProbability, double syncProbability) {
    nodes.forEach(
        node ->
            node.getHost().getDisk().setFailureProbabilities(writeProbability, syncProbability));
    return () -> nodes.forEach(node -> node.getHost().getDisk().setFailureProbabilities(0, 0));
  }

  /** Blocks the packets from every source to every target. */
  public ActiveFault blockLinks(List<SimulatedHost> sources, List<SimulatedHost> targets) {
    cluster.getSimulator().recordFault("link_block", sources + " -> " + targets);
    sources.forEach(source -> targets.forEach(target -> network.blockLink(source, target)));
    return () -> {
      cluster.getSimulator().writeTrace(() -> "unblock " + sources + " -> " + targets);
      sources.forEach(source -> targets.forEach(target -> network.unblockLink(source, target)));
    };
  }

  /** Blocks both directions between two groups of hosts. */
  public ActiveFault separateHosts(List<SimulatedHost> side, List<SimulatedHost> otherSide) {
    ActiveFault outbound = blockLinks(side, otherSide);
    ActiveFault inbound = blockLinks(otherSide, side);
    return () -> {
      outbound.endFault();
      inbound.endFault();
    };
  }

  /** Limits the bytes that {@code host} sends, and those that it receives. */
  public ActiveFault limitLink(SimulatedHost host, long bytesPerSecond) {
    network.setBandwidth(host, bytesPerSecond);
    return () -> network.setBandwidth(host, 0);
  }

  public ActiveFault limitDisk(SimulatedHost host, long bytesPerSecond) {
    host.getDisk().setBandwidth(bytesPerSecond);
    return () -> host.getDisk().setBandwidth(0);
  }

  /** Drops messages above {@code maxBytes} in both directions between two groups of hosts. */
  public ActiveFault dropLargePackets(
      List<SimulatedHost> side, List<SimulatedHost> otherSide, int maxBytes) {
    setMaxMessageBytes(side, otherSide, maxBytes);
    return () -> setMaxMessageBytes(side, otherSide, Integer.MAX_VALUE);
  }

  /** Holds back the matching messages, and delivers all of them when the fault ends. */
  public ActiveFault withholdMessages(Predicate<Message> filter) {
    MessageFaults messageFaults = cluster.getMessageFaults();
    cluster.getSimulator().countOccurrence("withheld_messages");
    List<Message> withheld = new ArrayList<>();
    MessageFaults.Interceptor interceptor =
        message -> filter.test(message) && withheld.add(message);
    messageFaults.addInterceptor(interceptor);
    return () -> {
      messageFaults.removeInterceptor(interceptor);
      withheld.forEach(messageFaults::deliverMessage);
    };
  }

  public static List<SimulatedHost> listHosts(List<SimulatedNode> nodes) {
    return nodes.stream().map(SimulatedNode::getHost).toList();
  }

  public List<SimulatedHost> listHosts(Role role) {
    return listHosts(cluster.listNodes(role));
  }

  /** Returns the hosts of all nodes and sites, except {@code excluded}. */
  public List<SimulatedHost> listOtherHosts(List<SimulatedHost> excluded) {
    List<SimulatedHost> hosts = new ArrayList<>(listHosts(cluster.listNodes()));
    hosts.addAll(siteHosts);
    hosts.removeAll(excluded);
    return hosts;
  }

  List<SimulatedHost> getSiteHosts() {
    return siteHosts;
  }

  private void setMaxMessageBytes(
      List<SimulatedHost> side, List<SimulatedHost> otherSide, int maxBytes) {
    for (SimulatedHost host : side) {
      for (SimulatedHost other : otherSide) {
        network.setMaxMessageBytes(host, other, maxBytes);
        network.setMaxMessageBytes(other, host, maxBytes);
      }
    }
  }

  private void restartWithSettings(List<SimulatedNode> nodes, Map<String, Long> settings) {
    for (SimulatedNode node : nodes) {
      node.setConfiguration(node.getConfiguration().withSettings(settings));
    }
    killNodes(nodes).endFault();
  }

  private static ActiveFault stopNodes(List<SimulatedNode> nodes, Consumer<SimulatedHost> action) {
    for (SimulatedNode node : nodes) {
      node.preventRestart();
      action.accept(node.getHost());
    }
    return () -> nodes.forEach(SimulatedNode::allowRestart);
  }
}
