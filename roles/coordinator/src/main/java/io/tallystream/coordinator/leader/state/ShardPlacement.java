package io.tallystream.coordinator.leader.state;

import io.tallystream.protocol.config.NodeSpec;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Spreads a fixed number of shards over the active ledger nodes. */
final class ShardPlacement {
  private ShardPlacement() {}

  /** Returns for each shard its home node, and then the others in their order as its standby. */
  static List<List<NodeSpec>> rankNodes(List<String> previousHomes, List<NodeSpec> nodes) {
    List<NodeSpec> homes = selectHomes(previousHomes, nodes);
    List<NodeSpec> idleNodes = nodes.stream().filter(node -> !homes.contains(node)).toList();
    List<List<NodeSpec>> rankings = new ArrayList<>();
    for (int index = 0; index < homes.size(); index++) {
      NodeSpec home = homes.get(index);
      List<NodeSpec> ranking = new ArrayList<>(nodes);
      Collections.rotate(ranking, -nodes.indexOf(home));
      // Each further shard of a node has another successor, so that its loss loads them equally.
      Collections.rotate(
          ranking.subList(1, ranking.size()),
          -Collections.frequency(homes.subList(0, index), home));
      if (index < idleNodes.size()) {
        ranking.remove(idleNodes.get(index));
        ranking.add(1, idleNodes.get(index));
      }
      rankings.add(ranking);
    }
    return rankings;
  }

  /**
   * The nodes' shard counts differ by one at most. Within that, a shard keeps its previous home.
   */
  private static List<NodeSpec> selectHomes(List<String> previousHomes, List<NodeSpec> nodes) {
    int shardCount = previousHomes.size();
    List<NodeSpec> vacancies = new ArrayList<>();
    for (int index = 0; index < shardCount; index++) {
      vacancies.add(nodes.get(index % nodes.size()));
    }
    SortedMap<Integer, NodeSpec> homesByShard = new TreeMap<>();
    for (int index = 0; index < shardCount; index++) {
      String previousName = previousHomes.get(index);
      Optional<NodeSpec> previous =
          vacancies.stream().filter(node -> node.name().equals(previousName)).findFirst();
      if (previous.isPresent()) {
        vacancies.remove(previous.get());
        homesByShard.put(index, previous.get());
      }
    }
    for (int index = 0; index < shardCount; index++) {
      homesByShard.computeIfAbsent(index, absent -> vacancies.remove(0));
    }
    return List.copyOf(homesByShard.values());
  }
}
