package io.tallystream.coordinator.leader.placement;

import io.tallystream.coordinator.leader.state.ShardReplicas;
import io.tallystream.protocol.config.Timeouts;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * Finds the ledger nodes that answer the leader but do not reach each other. A read needs every
 * primary, so one end of each such link must give up its shards.
 */
final class LedgerLinks {
  private static final int SETTLE_ROUNDS =
      (int) (Timeouts.SETTLE_MILLIS / ShardReplicas.ROUND_MILLIS);
  private static final int REPORT_ROUNDS =
      (int) (Timeouts.RETRY_MILLIS / ShardReplicas.ROUND_MILLIS);

  private record Report(long round, List<String> silentNodes) {}

  private final Map<String, Report> reportsByNode = new TreeMap<>();
  private final Map<List<String>, Long> firstRoundsByBrokenLink = new HashMap<>();
  private long round;

  /** Ignores a node that has just started: one that keeps restarting is silent on intact links. */
  void recordReport(String nodeName, long uptimeMillis, List<String> silentNodes) {
    if (uptimeMillis < Timeouts.SETTLE_MILLIS) {
      reportsByNode.remove(nodeName);
    } else {
      reportsByNode.put(nodeName, new Report(round, silentNodes));
    }
  }

  /** Starts a round of fences, and returns nodes without which all others reach each other. */
  Set<String> startRound() {
    round++;
    reportsByNode.values().removeIf(report -> round - report.round() > REPORT_ROUNDS);
    List<List<String>> links = new ArrayList<>();
    reportsByNode.forEach(
        (name, report) ->
            report.silentNodes().stream()
                .filter(reportsByNode::containsKey)
                .forEach(other -> links.add(List.of(name, other))));
    firstRoundsByBrokenLink.keySet().retainAll(links);
    // A node that has just returned answers the leader before the others have heard from it.
    links.removeIf(
        link ->
            round - firstRoundsByBrokenLink.computeIfAbsent(link, key -> round) < SETTLE_ROUNDS);
    Set<String> isolatedNodes = new TreeSet<>();
    while (!links.isEmpty()) {
      String isolated =
          Collections.max(
              reportsByNode.keySet(),
              Comparator.comparingLong(
                      (String name) -> links.stream().filter(link -> link.contains(name)).count())
                  .thenComparing(Comparator.naturalOrder()));
      isolatedNodes.add(isolated);
      links.removeIf(link -> link.contains(isolated));
    }
    return isolatedNodes;
  }
}
