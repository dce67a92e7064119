package io.tallystream.coordinator.leader.health;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.health.HealthPolicy.Link;
import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.HealthIntervals;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Degradation;
import io.tallystream.protocol.proto.HealthCommands;
import io.tallystream.protocol.proto.HealthReport;
import io.tallystream.protocol.proto.LinkWait;
import io.tallystream.protocol.proto.LoadTest;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies {@link HealthPolicy} to the workers' reports, marks nodes as degraded, and raises their
 * alarms. A wrong conclusion costs work, never correctness.
 */
public final class HealthTracker {
  private static final String NEXT_STEP = "See \"A disk or a link is slow\" in the runbook.";
  static final AlarmType SLOW_DISK = new AlarmType("slow_disk", NEXT_STEP);
  static final AlarmType SLOW_LINK = new AlarmType("slow_link", NEXT_STEP);

  private static final Logger LOGGER = LoggerFactory.getLogger(HealthTracker.class);

  /** Longer than a brief fault keeps a node degraded. */
  private static final long ALARM_DELAY_MILLIS = Timeouts.LOSS_MILLIS;

  private static final int EVALUATIONS_PER_SLOW_WAIT = 10;
  private static final int MIN_TEST_PEER_COUNT = 4;

  /** What is known of one node. */
  private final class Node {
    final DegradationBackoff backoff = new DegradationBackoff(slowMillis);
    HealthReport report = HealthReport.getDefaultInstance();
    long heardMillis = Long.MIN_VALUE / 2;
    long returnMillis = Long.MIN_VALUE / 2;
    long lastSlowMillis = Long.MIN_VALUE / 2;
    long silenceEndMillis = Long.MIN_VALUE / 2;

    /** When the node last started or resumed. No earlier wait for it is its links' fault. */
    long resumedMillis = context.getMonotonicMillis();

    final Map<Integer, Long> startNoncesByShard = new TreeMap<>();
    @Nullable LoadTest loadTest;

    /** Null until this leader has judged the worker, which keeps its earlier commands meanwhile. */
    @Nullable HealthCommands commands;

    void recordContact(long contactMillis) {
      // A node that keeps returning would otherwise never be judged.
      if (contactMillis - heardMillis > 2 * slowMillis
          && contactMillis - returnMillis > 10 * slowMillis) {
        returnMillis = contactMillis;
      }
      if (contactMillis - heardMillis >= slowMillis) {
        silenceEndMillis = contactMillis;
      }
      heardMillis = Math.max(heardMillis, contactMillis);
    }

    /** Returns for how long the node is known to have run since its links had time to reconnect. */
    long getConnectedMillis() {
      return heardMillis - resumedMillis - 2 * slowMillis;
    }

    /**
     * Returns whether other nodes' reports may predate the end of this node's silence. One finding
     * fails a degraded worker's test, without the confirmation that a healthy worker gets.
     */
    boolean hasJustResumed(long nowMillis) {
      return nowMillis - silenceEndMillis < Timeouts.FAILURE_MILLIS;
    }

    /** Returns false while the node is absent, or its peers may still be reconnecting. */
    boolean isPresent(long nowMillis) {
      return nowMillis - heardMillis <= 2 * slowMillis && nowMillis - returnMillis > 2 * slowMillis;
    }
  }

  private final LeaderContext context;
  private final ClusterState state;
  private final long slowMillis;
  private final Map<String, Node> nodesByName = new LinkedHashMap<>();

  /** When each link to a coordinator was last reported as silent. */
  private final Map<Link, Long> silenceReports = new LinkedHashMap<>();

  private long lastRunMillis = Long.MIN_VALUE / 2;

  public HealthTracker(LeaderContext context, ClusterState state) {
    this.context = context;
    this.state = state;
    slowMillis = HealthIntervals.fromCluster(context.cluster).getSlowWaitMillis();
  }

  /** Receives every report, heartbeat or full, also from a worker that is not live. */
  public void handleReport(WorkerView worker, WorkerReport report) {
    if (report.getEpoch() != context.epoch
        || report.getPollNumber() < worker.getAnsweredPollNumber()) {
      return;
    }
    Node node = getNode(worker.name);
    if (worker.getAnsweredPollNumber() == 0 && report.getHealth().hasDegradation()) {
      node.backoff.adoptDegradation(
          report.getHealth().getDegradation(), context.getMonotonicMillis());
    }
    node.report = report.getHealth();
    node.recordContact(context.getMonotonicMillis());
    node.resumedMillis = node.heardMillis - node.report.getRunningMillis();
    worker.setDiskWaitMillis(node.report.getDiskWaitMillis());
  }

  /** Receives the report of {@code sender} that a coordinator does not answer it. */
  public void handleSilentCoordinator(String sender, String coordinator) {
    silenceReports.put(new Link(sender, coordinator, slowMillis), context.getMonotonicMillis());
  }

  public void addToPoll(WorkerView worker, WorkerPoll.Builder poll) {
    Optional.ofNullable(getNode(worker.name).commands).ifPresent(poll::setHealth);
  }

  public void evaluateIfDue() {
    long nowMillis = context.getMonotonicMillis();
    if (nowMillis - lastRunMillis < slowMillis / EVALUATIONS_PER_SLOW_WAIT) {
      return;
    }
    if (nowMillis - lastRunMillis > slowMillis / 2) {
      // This process was paused, so the reports that it does not answer are not about its links.
      context
          .cluster
          .getNodes(Role.COORDINATOR)
          .forEach(node -> getNode(node.name()).resumedMillis = nowMillis);
    }
    lastRunMillis = nowMillis;
    List<String> ledgerNodes = context.listLedgerNames();
    nodesByName.keySet().removeIf(this::forgetIfRemoved);
    state.shards.listReplicas().forEach(this::recordShardStatus);
    Map<String, Degradation> findings = findSlowNodes(ledgerNodes, nowMillis);
    for (String name : ledgerNodes) {
      advanceOtherNode(name, findings.get(name), nowMillis);
    }
    silenceReports.values().removeIf(reportMillis -> nowMillis - reportMillis > slowMillis);
    for (NodeSpec coordinator : context.cluster.getNodes(Role.COORDINATOR)) {
      advanceOtherNode(
          coordinator.name(), findSilentLinks(coordinator.name(), nowMillis), nowMillis);
    }
    for (WorkerView worker : state.workers.getWorkers()) {
      advanceWorker(worker, findings.get(worker.name), nowMillis);
    }
    markWorkers(nowMillis);
    updateCommands();
  }

  /** A worker's load test also stands for the disk and the link of a ledger node on its host. */
  private boolean hasDegradedWorkerOnHost(String ledgerNode) {
    NodeSpec node = state.shards.findNode(ledgerNode).orElse(null);
    return node != null
        && state.workers.getWorkers().stream()
            .anyMatch(
                worker ->
                    worker.isDegraded()
                        && worker.domain.equals(node.domain())
                        && worker.node.host().equals(node.host()));
  }

  private void recordShardStatus(ShardView shard) {
    shard.setBesideDegradedWorker(hasDegradedWorkerOnHost(shard.name));
    Node node = getNode(shard.name);
    node.recordContact(shard.getStatusMillis());
    shard.setDegraded(node.backoff.isDegraded());
    Long startNonce = shard.getStatus().getStartNonce();
    if (!startNonce.equals(node.startNoncesByShard.put(shard.index, startNonce))) {
      node.resumedMillis = node.heardMillis;
    }
  }

  private boolean forgetIfRemoved(String name) {
    boolean removed =
        state.workers.findWorker(name) == null
            && !context.listLedgerNames().contains(name)
            && context
                .cluster
                .findNode(name)
                .filter(node -> node.role() == Role.COORDINATOR)
                .isEmpty();
    if (removed) {
      context.alarms.clearAlarm(SLOW_DISK, name);
      context.alarms.clearAlarm(SLOW_LINK, name);
    }
    return removed;
  }

  private Node getNode(String name) {
    return nodesByName.computeIfAbsent(name, absent -> new Node());
  }

  private Map<String, Degradation> findSlowNodes(List<String> ledgerNodes, long nowMillis) {
    List<HealthPolicy.Worker> present = new ArrayList<>();
    List<Link> links = new ArrayList<>();
    for (WorkerView worker : state.workers.getWorkers()) {
      Node node = getNode(worker.name);
      if (!node.isPresent(nowMillis)) {
        continue;
      }
      boolean suspected = node.backoff.isDegraded();
      present.add(
          new HealthPolicy.Worker(
              worker.name,
              node.report.getDiskWaitMillis(),
              suspected,
              worker.attempts.values().stream().anyMatch(HealthTracker::isReplaying)));
      for (LinkWait wait : node.report.getLinksList()) {
        Node peer = nodesByName.get(wait.getPeer());
        if (peer != null
            && peer.isPresent(nowMillis)
            && !(suspected && (peer.backoff.isDegraded() || peer.hasJustResumed(nowMillis)))) {
          // The time for which the peer was silent or paused is the failure detector's subject.
          long waitMillis = wait.getWaitMillis() - (nowMillis - peer.heardMillis);
          waitMillis =
              Math.min(waitMillis, Math.min(node.getConnectedMillis(), peer.getConnectedMillis()));
          links.add(new Link(worker.name, wait.getPeer(), Math.max(0, waitMillis)));
        }
      }
    }
    return HealthPolicy.attributeWaits(
        present,
        ledgerNodes,
        links,
        slowMillis,
        ledgerNodes.stream()
            .filter(name -> nowMillis - getNode(name).lastSlowMillis < 3 * slowMillis)
            .toList());
  }

  /** An attempt that only waits for the ledger, or is one batch behind, receives no burst. */
  private static boolean isReplaying(Attempt attempt) {
    return attempt.getAppliedBatch() < attempt.startPlannedBatch - 1;
  }

  /** Returns null for a coordinator that recently did not follow this leader either. */
  private @Nullable Degradation findSilentLinks(String coordinator, long nowMillis) {
    Node node = getNode(coordinator);
    if (context.getLogStatus().laggingMembers().contains(coordinator)) {
      node.resumedMillis = nowMillis;
    }
    List<String> peers =
        silenceReports.keySet().stream()
            .filter(link -> link.target().equals(coordinator))
            .map(Link::source)
            .filter(peer -> !getNode(peer).backoff.isDegraded())
            .toList();
    return peers.isEmpty() || nowMillis - node.resumedMillis < 3 * slowMillis
        ? null
        : Degradation.newBuilder().addAllPeers(peers).build();
  }

  /** The links of a coordinator or ledger node stay under measurement, so it needs no test. */
  private void advanceOtherNode(String name, @Nullable Degradation finding, long nowMillis) {
    if (finding != null) {
      getNode(name).lastSlowMillis = nowMillis;
    }
    getNode(name).backoff.advanceState(finding, true, nowMillis);
    updateAlarms(name, "", nowMillis);
  }

  private void advanceWorker(WorkerView worker, @Nullable Degradation finding, long nowMillis) {
    Node node = getNode(worker.name);
    LoadTest test = node.loadTest;
    // A test that fills a slow link also delays the polls, but a crash closes the connection.
    boolean silenced = test != null && !worker.isLive() && !worker.isDisconnected();
    node.backoff.advanceState(
        silenced ? node.backoff.getDegradation() : finding,
        test != null && test.getId() == node.report.getLoadTestId() && node.isPresent(nowMillis),
        nowMillis);
    if (node.backoff.getState() != DegradationBackoff.State.TESTING || !worker.isLive()) {
      node.loadTest = null;
    } else if (node.loadTest == null) {
      node.loadTest = createLoadTest(worker, node.backoff.getDegradation());
    }
  }

  /**
   * The test takes slowMillis on a link that just sustains the median worker's rate, and on a disk
   * that sustains twice that, since a ledger node may share it.
   */
  private LoadTest createLoadTest(WorkerView worker, Degradation degradation) {
    List<WorkerView> others = new ArrayList<>(state.workers.listEligible());
    others.remove(worker);
    Set<String> peers = new LinkedHashSet<>();
    for (String name : degradation.getPeersList()) {
      WorkerView peer = state.workers.findWorker(name);
      if (peer == null ? nodesByName.containsKey(name) : peer.isEligible()) {
        peers.add(name);
      }
    }
    for (int index = 0; index < others.size() && peers.size() < MIN_TEST_PEER_COUNT; index++) {
      peers.add(others.get(index).name);
    }
    List<HealthReport> reports = others.stream().map(other -> getNode(other.name).report).toList();
    long sentRate = HealthPolicy.findMedian(reports, HealthReport::getSentBytesPerSecond);
    long writtenRate = HealthPolicy.findMedian(reports, HealthReport::getWrittenBytesPerSecond);
    return LoadTest.newBuilder()
        .setId(context.environment.getRandom().nextLong())
        .addAllPeers(peers)
        .setLinkBytes(sentRate * slowMillis / 2_000)
        .setDiskBytes(degradation.getDisk() ? Math.max(1, 2 * writtenRate * slowMillis / 1_000) : 0)
        .build();
  }

  /** A slow worker keeps its load if input could not become durable without its domain. */
  private void markWorkers(long nowMillis) {
    Set<String> healthyDomains =
        state.workers.getWorkers().stream()
            .filter(worker -> worker.isLive() && !worker.isDraining())
            .filter(worker -> !getNode(worker.name).backoff.isDegraded())
            .map(worker -> worker.domain)
            .collect(Collectors.toSet());
    for (WorkerView worker : state.workers.getWorkers()) {
      DegradationBackoff backoff = getNode(worker.name).backoff;
      boolean required =
          backoff.isDegraded()
              && worker.isLive()
              && !worker.isDraining()
              && healthyDomains.size() < context.cluster.getDurableDomainCount()
              && healthyDomains.add(worker.domain);
      boolean degraded = backoff.isDegraded() && !required;
      boolean changed = degraded != worker.isDegraded();
      state.workers.setDegradation(worker, degraded ? backoff.getDegradation() : null, nowMillis);
      if (changed) {

        logChange(worker.name, degraded, backoff.getDegradation());
      }
      updateAlarms(
          worker.name,
          required
              ? " Too few healthy workers remain to take its load."
              : " Other workers have taken its load.",
          nowMillis);
    }
  }

  private void logChange(String name, boolean degraded, Degradation degradation) {
    if (degraded) {
      LOGGER.warn(
          "Worker {} is degraded: slowDisk={}, slowPeers={}",
          name,
          degradation.getDisk(),
          degradation.getPeersList());
      context
          .getMetric("worker_degradations_total", "Times that a worker was avoided as slow.")
          .increment();
    } else {
      LOGGER.info("Worker {} is no longer avoided", name);
    }
  }

  private void updateCommands() {
    HealthCommands.Builder common = HealthCommands.newBuilder();
    state.workers.getWorkers().stream()
        .filter(WorkerView::isDegraded)
        .forEach(worker -> common.addDegradedWorkers(worker.name));
    HealthCommands commonCommands = common.build();
    for (WorkerView worker : state.workers.getWorkers()) {
      if (worker.getAnsweredPollNumber() > 0) {
        HealthCommands.Builder commands = commonCommands.toBuilder();
        Optional.ofNullable(worker.getDegradation()).ifPresent(commands::setDegradation);
        Optional.ofNullable(getNode(worker.name).loadTest).ifPresent(commands::setLoadTest);
        getNode(worker.name).commands = commands.build();
      }
    }
  }

  private void updateAlarms(String name, String consequence, long nowMillis) {
    DegradationBackoff backoff = getNode(name).backoff;
    if (!backoff.isDegraded()) {
      context.alarms.clearAlarm(SLOW_DISK, name);
      context.alarms.clearAlarm(SLOW_LINK, name);
    } else if (backoff.getSlowMillis(nowMillis) >= ALARM_DELAY_MILLIS) {
      Degradation degradation = backoff.getDegradation();
      if (degradation.getDisk()) {
        context.alarms.raiseAlarm(
            SLOW_DISK, name, "The disk of %s is slow or hung.%s".formatted(name, consequence));
      }
      if (degradation.getPeersCount() > 0) {
        context.alarms.raiseAlarm(
            SLOW_LINK,
            name,
            "The link between %s and %s is slow or broken.%s"
                .formatted(name, String.join(", ", degradation.getPeersList()), consequence));
      }
    }
  }
}
