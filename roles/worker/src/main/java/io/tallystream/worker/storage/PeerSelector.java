package io.tallystream.worker.storage;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Chooses the replicas of a worker's blocks: its first unsuspected successors in other failure
 * domains, on a ring in which the domains alternate. With no failure and equal domains, every
 * worker holds the replicas of exactly two others. A degraded worker is the last choice.
 */
final class PeerSelector {
  private static final int PEER_COUNT = ClusterSpec.TARGET_COPY_COUNT - 1;

  private final NodeSpec ownNode;
  private int durableDomainCount;

  private final Map<String, Long> lastProbeMillisBySuspect = new TreeMap<>();
  private List<String> degradedWorkers = List.of();
  private int ringIndex;
  private List<NodeSpec> successors = List.of();
  private List<NodeSpec> peers = List.of();
  private int domainCount;

  PeerSelector(ClusterSpec cluster, NodeSpec ownNode) {
    this.ownNode = ownNode;
    durableDomainCount = cluster.getDurableDomainCount();
    setWorkers(cluster.getNodes(Role.WORKER));
  }

  /** Chooses among {@code activeWorkers} from now on. They lack this worker while it drains. */
  void setWorkers(List<NodeSpec> activeWorkers) {
    List<NodeSpec> workers = new ArrayList<>(activeWorkers);
    workers.replaceAll(worker -> worker.name().equals(ownNode.name()) ? ownNode : worker);
    if (!workers.contains(ownNode)) {
      workers.add(ownNode);
    }
    lastProbeMillisBySuspect.keySet().retainAll(workers.stream().map(NodeSpec::name).toList());
    List<NodeSpec> ring = createRing(workers);
    ringIndex = ring.indexOf(ownNode);
    successors = new ArrayList<>(ring.subList(ringIndex + 1, ring.size()));
    successors.addAll(ring.subList(0, ringIndex));
    selectPeers();
  }

  void setDurableDomainCount(int count) {
    durableDomainCount = count;
  }

  void setDegradedWorkers(List<String> names) {
    degradedWorkers = names;
    selectPeers();
  }

  int getRingIndex() {
    return ringIndex;
  }

  List<NodeSpec> getPeers() {
    return peers;
  }

  /** Returns whether this worker and its current peers span enough domains. */
  boolean canReachDurability() {
    return domainCount >= durableDomainCount;
  }

  boolean hasSuspects() {
    return !lastProbeMillisBySuspect.isEmpty();
  }

  /** Replaces {@code nodeName} if it is a current peer, and returns whether it was one. */
  boolean suspectPeer(String nodeName, long nowMillis) {
    if (peers.stream().noneMatch(peer -> peer.name().equals(nodeName))) {
      return false;
    }
    lastProbeMillisBySuspect.put(nodeName, nowMillis);
    selectPeers();
    return true;
  }

  /** Makes {@code nodeName} eligible again, and returns whether it was suspected. */
  boolean clearSuspicion(String nodeName) {
    if (lastProbeMillisBySuspect.remove(nodeName) == null) {
      return false;
    }
    selectPeers();
    return true;
  }

  /** Returns the suspects not probed for {@code intervalMillis}, and marks them as probed. */
  List<String> takeDueProbes(long nowMillis, long intervalMillis) {
    List<String> due = new ArrayList<>();
    for (Map.Entry<String, Long> suspect : lastProbeMillisBySuspect.entrySet()) {
      if (nowMillis - suspect.getValue() >= intervalMillis) {
        suspect.setValue(nowMillis);
        due.add(suspect.getKey());
      }
    }
    return due;
  }

  private void selectPeers() {
    selectPeersExcept(degradedWorkers);
    if (!canReachDurability()) {
      selectPeersExcept(List.of());
    }
  }

  private void selectPeersExcept(List<String> excludedWorkers) {
    List<NodeSpec> selected = new ArrayList<>();
    List<NodeSpec> sameDomainCandidates = new ArrayList<>();
    Set<String> domains = new HashSet<>(List.of(ownNode.domain()));
    for (int index = 0; index < successors.size() && selected.size() < PEER_COUNT; index++) {
      NodeSpec candidate = successors.get(index);
      if (!lastProbeMillisBySuspect.containsKey(candidate.name())
          && !excludedWorkers.contains(candidate.name())) {
        (domains.add(candidate.domain()) ? selected : sameDomainCandidates).add(candidate);
      }
    }
    sameDomainCandidates.stream().limit(PEER_COUNT - selected.size()).forEach(selected::add);
    peers = List.copyOf(selected);
    domainCount = domains.size();
  }

  /** Spreads the workers of each domain evenly around a ring. */
  private static List<NodeSpec> createRing(List<NodeSpec> workers) {
    record RingEntry(NodeSpec worker, double position) {}
    Map<String, List<NodeSpec>> workersByDomain = new TreeMap<>();
    for (NodeSpec worker : workers) {
      workersByDomain.computeIfAbsent(worker.domain(), domain -> new ArrayList<>()).add(worker);
    }
    List<RingEntry> entries = new ArrayList<>();
    for (List<NodeSpec> members : workersByDomain.values()) {
      for (int index = 0; index < members.size(); index++) {
        entries.add(new RingEntry(members.get(index), (index + 0.5) / members.size()));
      }
    }
    return entries.stream()
        .sorted(Comparator.comparingDouble(RingEntry::position))
        .map(RingEntry::worker)
        .toList();
  }
}
