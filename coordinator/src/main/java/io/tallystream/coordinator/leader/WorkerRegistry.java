package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.CoordinatorSettings;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.proto.WorkerReport;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The workers and their liveness. A wrong suspicion costs work, never correctness. */
final class WorkerRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerRegistry.class);

  private static final long DELAY_DECAY_MILLIS = 2_000;

  /** Keeps one long pause from counting for more than a slow answer. */
  private static final long MAX_DELAY_MILLIS = 500;

  private static final long UTILIZATION_DECAY_MILLIS = 20_000;

  private final LeaderContext context;
  private final Map<String, WorkerView> workersByName = new LinkedHashMap<>();
  private final BackgroundBudget budget = new BackgroundBudget();
  private long membershipVersion = -1;
  private long timeoutMillis;
  private long lastChangeMillis;
  private long lastFailureMillis = Long.MIN_VALUE;

  WorkerRegistry(LeaderContext context) {
    this.context = context;
    applyMembership();
    timeoutMillis = getMinTimeoutMillis();
  }

  /** Follows the committed membership, and returns the workers that have left. */
  List<WorkerView> applyMembership() {
    Membership membership = context.metadata.getMembership();
    List<WorkerView> removed = new ArrayList<>();
    if (membership.getVersion() == membershipVersion) {
      return removed;
    }
    membershipVersion = membership.getVersion();
    lastChangeMillis = context.getMonotonicMillis();
    for (WorkerMember member : Members.mergeWorkers(context.cluster, membership).values()) {
      NodeSpec node = Members.toNode(member);
      WorkerView current = workersByName.get(node.name());
      if (current != null
          && (member.getState() == WorkerMember.State.REMOVED || !current.node.equals(node))) {
        workersByName.remove(node.name());
        current.live = false;
        removed.add(current);
      }
      if (member.getState() != WorkerMember.State.REMOVED) {
        workersByName.computeIfAbsent(node.name(), name -> new WorkerView(node, lastChangeMillis))
                .draining =
            member.getState() == WorkerMember.State.DRAINING;
      }
    }
    return removed;
  }

  Collection<WorkerView> getWorkers() {
    return workersByName.values();
  }

  @Nullable WorkerView findWorker(String name) {
    return workersByName.get(name);
  }

  List<WorkerView> listEligible() {
    return getWorkers().stream().filter(WorkerView::isEligible).toList();
  }

  int countUnreachable() {
    return (int) getWorkers().stream().filter(worker -> !worker.live).count();
  }

  /** Returns when a worker last became live or unreachable. */
  long getLastChangeMillis() {
    return lastChangeMillis;
  }

  /** Counts a change of health like one of liveness, since the same work has to move. */
  void recordHealthChange(WorkerView worker) {
    lastChangeMillis = context.getMonotonicMillis();
    worker.healthChangeMillis = lastChangeMillis;
    if (worker.isDegraded()) {
      lastFailureMillis = lastChangeMillis;
    }
  }

  long getLastFailureMillis() {
    return lastFailureMillis;
  }

  /** Returns whether every worker has been live for long enough to trust that data is missing. */
  boolean isStable() {
    return countUnreachable() == 0 && context.getMonotonicMillis() - lastChangeMillis > 2_000;
  }

  long getPollIntervalMillis() {
    return Math.max(
        context.getSetting(CoordinatorSettings.POLL_INTERVAL), workersByName.size() / 2);
  }

  /** Returns the silence after which a worker of average utilization is suspected. */
  long getTimeoutMillis() {
    return timeoutMillis;
  }

  BackgroundBudget getBudget() {
    return budget;
  }

  private long getMinTimeoutMillis() {
    return Math.max(
        context.getSetting(CoordinatorSettings.WORKER_TIMEOUT), 2 * getPollIntervalMillis());
  }

  /** Returns whether {@code report} is newer than the last one, which it then replaces. */
  boolean acceptReport(WorkerView worker, WorkerReport report) {
    boolean isNewer =
        report.getIncarnation() == worker.report.getIncarnation()
            ? report.getReportNumber() > worker.report.getReportNumber()
            : report.getPollNumber() > worker.report.getPollNumber();
    if (report.getEpoch() != context.epoch || !isNewer) {
      return false;
    }
    recordAnswer(worker, report.getPollNumber());
    WorkerReport previous = worker.report;
    worker.report = report;
    worker.peakUtilization =
        Math.max(worker.peakUtilization, worker.findUtilizationSince(previous).orElse(0));
    worker.disconnected = false;
    setLive(worker, true);
    return true;
  }

  /** Resets the timeout of a live worker. A suspected or restarted one must send a full report. */
  void acceptBriefReport(WorkerView worker, WorkerReport report) {
    if (worker.live
        && report.getEpoch() == context.epoch
        && report.getIncarnation() == worker.report.getIncarnation()
        && report.getPollNumber() > worker.answeredPollNumber) {
      recordAnswer(worker, report.getPollNumber());
    }
  }

  private void recordAnswer(WorkerView worker, long pollNumber) {
    if (worker.report.getReportNumber() > 0
        && !worker.disconnected
        && worker.sentPollNumber > worker.answeredPollNumber) {
      worker.peakDelayMillis =
          Math.max(
              worker.peakDelayMillis,
              (double)
                  Math.min(
                      getMaxDelayMillis(),
                      context.getMonotonicMillis() - worker.awaitedSinceMillis));
    }
    worker.awaitedSinceMillis = context.getMonotonicMillis();
    worker.answeredPollNumber = Math.max(worker.answeredPollNumber, pollNumber);
    worker.silenceMillis = 0;
  }

  void handleDisconnect(WorkerView worker) {
    worker.disconnected = true;
    setLive(worker, false);
  }

  /**
   * Adds {@code elapsedMillis} to the silence of workers that owe an answer, and suspects the late.
   *
   * @param backlogUtilization the backlog, relative to that of a saturated cluster
   * @param lineageMillis the time in which the cluster could publish the unreleased records
   */
  void detectFailures(long elapsedMillis, double backlogUtilization, long lineageMillis) {
    double[] delays =
        getWorkers().stream().mapToDouble(this::getRecentDelayMillis).sorted().toArray();
    long typicalDelayMillis = (long) delays[(delays.length - 1) / 2];
    double utilization =
        Math.max(
            backlogUtilization,
            getWorkers().stream()
                .mapToDouble(worker -> worker.peakUtilization)
                .average()
                .orElse(0));
    FailureDetector detector = new FailureDetector(getMinTimeoutMillis());
    timeoutMillis = detector.computeTimeoutMillis(typicalDelayMillis, utilization, lineageMillis);
    budget.recordLoad(
        detector.isSlow(typicalDelayMillis) ? BackgroundBudget.OVERLOAD : utilization,
        context.getMonotonicMillis());
    for (WorkerView worker : getWorkers()) {
      worker.peakDelayMillis *= 1 - (double) elapsedMillis / DELAY_DECAY_MILLIS;
      if (worker.sentPollNumber > worker.answeredPollNumber) {
        worker.silenceMillis += elapsedMillis;
      }
      worker.peakUtilization *= 1 - (double) elapsedMillis / UTILIZATION_DECAY_MILLIS;
      if (worker.silenceMillis
          >= detector.computeTimeoutMillis(
              typicalDelayMillis, Math.max(utilization, worker.peakUtilization), lineageMillis)) {
        setLive(worker, false);
      }
    }
  }

  /** Counts an answer that is still awaited too, since all workers may become slow at once. */
  private double getRecentDelayMillis(WorkerView worker) {
    boolean lost = worker.disconnected || (!worker.live && worker.silenceMillis > timeoutMillis);
    long awaitedMillis = lost ? 0 : worker.silenceMillis;
    return Math.max(worker.peakDelayMillis, (double) Math.min(getMaxDelayMillis(), awaitedMillis));
  }

  private long getMaxDelayMillis() {
    return Math.max(MAX_DELAY_MILLIS, 3 * getPollIntervalMillis());
  }

  /**
   * Returns whether {@code worker} is live or has been unreachable for less than the repair delay.
   */
  boolean isRecentlyLive(WorkerView worker) {
    return worker.live
        || context.getMonotonicMillis() - worker.livenessChangeMillis
            < context.getSetting(CoordinatorSettings.REPAIR_DELAY);
  }

  /** Returns the number of copies that the eligible workers can hold in distinct domains. */
  int getAchievableCopyCount() {
    return Math.min(ClusterSpec.TARGET_COPY_COUNT, countDomains(listEligible()));
  }

  static int countDomains(Collection<WorkerView> workers) {
    Set<String> domains = new HashSet<>();
    workers.forEach(worker -> domains.add(worker.domain));
    return domains.size();
  }

  /**
   * Returns eligible workers that, added to {@code holders}, cover {@code copyCount} domains. The
   * choice is a rendezvous hash of {@code key}, so it is stable while the workers are.
   */
  List<WorkerView> chooseAdditionalHolders(
      Collection<WorkerView> holders, int copyCount, long key) {
    Set<String> domains = new HashSet<>();
    holders.forEach(holder -> domains.add(holder.domain));
    List<WorkerView> chosen = new ArrayList<>();
    while (domains.size() < copyCount) {
      WorkerView best = null;
      for (WorkerView worker : getWorkers()) {
        if (worker.isEligible()
            && !domains.contains(worker.domain)
            && (best == null || computeRank(worker, key) > computeRank(best, key))) {
          best = worker;
        }
      }
      if (best == null) {
        break;
      }
      chosen.add(best);
      domains.add(best.domain);
    }
    return chosen;
  }

  private static long computeRank(WorkerView worker, long key) {
    return HashCommon.murmurHash3(key * 0x9E3779B97F4A7C15L + worker.name.hashCode());
  }

  private void setLive(WorkerView worker, boolean live) {
    if (worker.live == live) {
      return;
    }
    worker.live = live;
    lastChangeMillis = context.getMonotonicMillis();
    worker.livenessChangeMillis = lastChangeMillis;
    if (!live) {
      lastFailureMillis = lastChangeMillis;
      LOGGER.warn(
          "Worker {} is unreachable: disconnected={}, silenceMillis={}",
          worker.name,
          worker.disconnected,
          worker.silenceMillis);
      context
          .getMetric("worker_suspicions_total", "Times that a live worker became unreachable.")
          .increment();
    }
  }
}
