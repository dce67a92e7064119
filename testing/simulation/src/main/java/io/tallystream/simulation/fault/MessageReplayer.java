package io.tallystream.simulation.fault;

import io.tallystream.simulation.cluster.SimulatedCluster;
import io.tallystream.simulation.cluster.SimulatedNode;
import io.tallystream.simulation.runtime.MessageFaults.Message;
import io.tallystream.simulation.runtime.Simulator;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;

/**
 * Once a node has restarted, delivers the latest messages from and to its earlier process again.
 * Random delays do that too, but seldom for the several messages that an error may need.
 */
final class MessageReplayer {
  private static final int MAX_RETAINED_COUNT = 200;
  private static final long MAX_DELAY_MILLIS = 3_000;

  private static final class NodeHistory {
    final Deque<Message> messages = new ArrayDeque<>();
    long startMillis;
  }

  private final SimulatedCluster cluster;
  private final Simulator simulator;
  private final double replayProbability;
  private final Map<String, NodeHistory> historiesByNode = new HashMap<>();
  private boolean stopped;

  MessageReplayer(SimulatedCluster cluster) {
    this.cluster = cluster;
    simulator = cluster.getSimulator();
    replayProbability = simulator.drawChance(0.3) ? simulator.getRandom().nextDouble() : 0;
    cluster
        .getMessageFaults()
        .addSendListener(
            message -> {
              if (replayProbability > 0 && !stopped) {
                recordMessage(message.sender(), message);
                recordMessage(message.recipient(), message);
              }
            });
  }

  void stopReplays() {
    stopped = true;
  }

  private void recordMessage(String nodeName, Message message) {
    NodeHistory history = historiesByNode.computeIfAbsent(nodeName, name -> new NodeHistory());
    SimulatedNode node = cluster.getNode(nodeName);
    if (history.startMillis != node.getStartMillis()) {
      history.startMillis = node.getStartMillis();
      history.messages.forEach(this::scheduleReplay);
      history.messages.clear();
    }
    if (node.getHost().isRunning()) {
      history.messages.add(message);
    }
    if (history.messages.size() > MAX_RETAINED_COUNT) {
      history.messages.remove();
    }
  }

  private void scheduleReplay(Message message) {
    if (simulator.drawChance(replayProbability)) {
      simulator.countOccurrence("message_replay_after_restart");
      simulator.schedule(
          simulator.drawLogUniform(1, MAX_DELAY_MILLIS),
          () -> cluster.getMessageFaults().deliverMessage(message));
    }
  }
}
