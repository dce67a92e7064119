package io.tallystream.cluster.monitor;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The ledger nodes' answers to the leader's requests for metrics. */
final class LedgerNodeMetrics {
  /** The latest request may be in flight. */
  private static final int MAX_UNANSWERED_COUNT = 2;

  private final Map<String, Map<String, Long>> valuesByNode = new TreeMap<>();
  private final Map<String, Integer> unansweredCounts = new TreeMap<>();

  /** Forgets the nodes that the cluster has removed. */
  void retainNodes(List<String> nodeNames) {
    valuesByNode.keySet().retainAll(nodeNames);
    unansweredCounts.keySet().retainAll(nodeNames);
  }

  void recordRequest(String nodeName) {
    unansweredCounts.merge(nodeName, 1, Integer::sum);
  }

  void recordResponse(String nodeName, Map<String, Long> values) {
    valuesByNode.put(nodeName, values);
    unansweredCounts.remove(nodeName);
  }

  /** Includes nodes without a shard or a copy, which the leader does not fence. */
  List<String> listUnreachableNodes() {
    return unansweredCounts.entrySet().stream()
        .filter(entry -> entry.getValue() > MAX_UNANSWERED_COUNT)
        .map(Map.Entry::getKey)
        .toList();
  }

  Map<String, Long> sumValues() {
    Map<String, Long> sums = new TreeMap<>();
    valuesByNode
        .values()
        .forEach(values -> values.forEach((name, value) -> sums.merge(name, value, Long::sum)));
    return sums;
  }
}
