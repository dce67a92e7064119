package io.tallystream.coordinator.leader.health;

import io.tallystream.protocol.proto.Degradation;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ToLongFunction;

/**
 * Attributes waits to nodes. A wait counts if it is long and far longer than the other workers'.
 * When most workers wait, the cause is overload, and no worker is named. See journal/health.md.
 */
final class HealthPolicy {
  /** How many times the median wait of the other workers a wait must be. */
  private static final int OUTLIER_FACTOR = 4;

  /** A replay sends a burst of map output to its worker, which may queue on a healthy link. */
  private static final int REPLAY_FACTOR = 3;

  /**
   * A worker that has reported recently.
   *
   * @param suspected whether earlier waits were attributed to it, so that it has no normal load
   */
  record Worker(String name, long diskWaitMillis, boolean suspected, boolean replaying) {}

  /** The wait of the worker {@code source} for {@code target}, a worker or a ledger node. */
  record Link(String source, String target, long waitMillis) {
    boolean hasEnd(String name) {
      return source.equals(name) || target.equals(name);
    }
  }

  private HealthPolicy() {}

  /**
   * Returns what is slow, by node. A link between two workers is attributed to one of them. No wait
   * for one of {@code recoveringLedgerNodes} is attributed to a worker, because the workers report
   * the end of its slowness at different times.
   */
  static SortedMap<String, Degradation> attributeWaits(
      List<Worker> workers,
      List<String> ledgerNodes,
      List<Link> links,
      long slowMillis,
      List<String> recoveringLedgerNodes) {
    SortedMap<String, Degradation> findings = new TreeMap<>();
    List<Worker> healthy = workers.stream().filter(worker -> !worker.suspected()).toList();
    List<Link> remaining = new ArrayList<>(links);
    for (Worker worker : workers) {
      if (worker.suspected()) {
        boolean slowDisk = worker.diskWaitMillis() >= slowMillis;
        addFinding(
            findings, worker.name(), slowDisk, takeLinks(remaining, worker.name()), slowMillis);
      }
    }
    for (String ledgerNode : ledgerNodes) {
      if (isSlowForMost(ledgerNode, healthy, remaining)) {
        addFinding(findings, ledgerNode, false, takeLinks(remaining, ledgerNode), slowMillis);
      } else if (recoveringLedgerNodes.contains(ledgerNode)) {
        remaining.removeIf(link -> link.hasEnd(ledgerNode));
      }
    }
    SortedMap<String, Degradation> outliers = findOutliers(healthy, remaining, slowMillis);
    if (workers.size() - healthy.size() + outliers.size() <= workers.size() / 2) {
      findings.putAll(outliers);
    }
    return findings;
  }

  private static boolean isSlowForMost(String ledgerNode, List<Worker> healthy, List<Link> links) {
    List<Link> inbound = links.stream().filter(link -> link.hasEnd(ledgerNode)).toList();
    long maxMillis = findMaxWait(inbound);
    return inbound.stream().filter(link -> OUTLIER_FACTOR * link.waitMillis() > maxMillis).count()
        > healthy.size() / 2;
  }

  private static SortedMap<String, Degradation> findOutliers(
      List<Worker> healthy, List<Link> links, long slowMillis) {
    // A greedy vertex cover: the fewest workers without which no slow link is in use.
    List<Worker> others = new ArrayList<>(healthy);
    Map<String, List<Link>> linksByCandidate = new HashMap<>();
    while (findMaxWait(links) >= slowMillis && !others.isEmpty()) {
      if (linksByCandidate.size() > healthy.size() / 2) {
        return new TreeMap<>();
      }
      Worker candidate = chooseCandidate(others, links, slowMillis);
      others.remove(candidate);
      linksByCandidate.put(candidate.name(), takeLinks(links, candidate.name()));
    }
    Map<String, Long> waitsBySource = new HashMap<>();
    links.forEach(link -> waitsBySource.merge(link.source(), link.waitMillis(), Math::max));
    long linkMedian = findMedian(others, worker -> waitsBySource.getOrDefault(worker.name(), 0L));
    long minDiskMillis =
        Math.max(slowMillis, OUTLIER_FACTOR * findMedian(healthy, Worker::diskWaitMillis));
    SortedMap<String, Degradation> outliers = new TreeMap<>();
    for (Worker worker : healthy) {
      addFinding(
          outliers,
          worker.name(),
          worker.diskWaitMillis() >= minDiskMillis,
          linksByCandidate.getOrDefault(worker.name(), List.of()),
          Math.max(
              worker.replaying() ? REPLAY_FACTOR * slowMillis : slowMillis,
              OUTLIER_FACTOR * linkMedian));
    }
    return outliers;
  }

  /** Returns the end of a slow link whose links, slow or not, wait longest in all. */
  private static Worker chooseCandidate(List<Worker> workers, List<Link> links, long slowMillis) {
    Map<String, Long> scores = new HashMap<>();
    Set<String> slowEnds = new HashSet<>();
    for (Link link : links) {
      for (String end : List.of(link.source(), link.target())) {
        scores.merge(end, Math.min(slowMillis, link.waitMillis()), Long::sum);
        if (link.waitMillis() >= slowMillis) {
          slowEnds.add(end);
        }
      }
    }
    return workers.stream()
        .max(
            Comparator.comparing((Worker worker) -> slowEnds.contains(worker.name()))
                .thenComparingLong(worker -> scores.getOrDefault(worker.name(), 0L))
                .thenComparing(Worker::replaying)
                .thenComparing(Worker::name))
        .orElseThrow();
  }

  private static void addFinding(
      Map<String, Degradation> findings,
      String node,
      boolean slowDisk,
      List<Link> links,
      long minWaitMillis) {
    Set<String> peers = new TreeSet<>();
    for (Link link : links) {
      if (link.waitMillis() >= minWaitMillis) {
        peers.add(link.source().equals(node) ? link.target() : link.source());
      }
    }
    if (slowDisk || !peers.isEmpty()) {
      findings.put(node, Degradation.newBuilder().setDisk(slowDisk).addAllPeers(peers).build());
    }
  }

  private static List<Link> takeLinks(List<Link> links, String node) {
    List<Link> taken = links.stream().filter(link -> link.hasEnd(node)).toList();
    links.removeIf(link -> link.hasEnd(node));
    return taken;
  }

  private static long findMaxWait(List<Link> links) {
    return links.stream().mapToLong(Link::waitMillis).max().orElse(0);
  }

  /** Returns the lower median, or 0 for no elements. */
  static <T> long findMedian(Collection<T> elements, ToLongFunction<T> getValue) {
    long[] sorted = elements.stream().mapToLong(getValue).sorted().toArray();
    return sorted.length == 0 ? 0 : sorted[(sorted.length - 1) / 2];
  }
}
