package io.tallystream.coordinator.leader.state;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.state.FailureDetector.Liveness;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Members;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Degradation;
import io.tallystream.protocol.proto.DiskLevel;
import io.tallystream.protocol.proto.Membership;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.runtime.Metrics;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The workers and their liveness. A wrong suspicion costs work, never correctness. */
public final class WorkerRegistry {
  private static final Logger LOGGER = LoggerFactory.getLogger(WorkerRegistry.class);

  private static final long DELAY_DECAY_MILLIS = Timeouts.SETTLE_MILLIS;

  /** Keeps one long pause from counting for more than a slow answer. */
  private static final long MAX_DELAY_MILLIS = 500;

  private static final long UTILIZATION_DECAY_MILLIS = 20_000;

  private final ClusterSpec cluster;
  private final long epoch;
  private final BackgroundBudget budget;
  private final Metrics metrics;
  private final Map<String, WorkerView> workersByName = new LinkedHashMap<>();
  private long membershipVersion = -1;
  private FailureDetector detector;
  private long admittedRecordCount;
  private long timeoutMillis;
  private long typicalDelayMillis;
  private double utilization;
  private long lastFailureMillis = Long.MIN_VALUE;

  WorkerRegistry(ClusterSpec cluster, long epoch, BackgroundBudget budget, Metrics metrics) {
    this.cluster = cluster;
    this.epoch = epoch;
    this.budget = budget;
    this.metrics = metrics;
    detector = createDetector();
  }

  /** Follows the committed membership, and returns the workers that have left. */
  List<WorkerView> applyMembership(Membership membership, long nowMillis) {
    List<WorkerView> removed = new ArrayList<>();
    if (membership.getVersion() == membershipVersion) {
      return removed;
    }
    membershipVersion = membership.getVersion();
    budget.recordChange(false, nowMillis);
    for (WorkerMember member : Members.mergeWorkers(cluster, membership).values()) {
      NodeSpec node = Members.toNode(member);
      WorkerView current = workersByName.get(node.name());
      if (current != null
          && (member.getState() == WorkerMember.State.REMOVED || !current.node.equals(node))) {
        workersByName.remove(node.name());
        current.live = false;
        removed.add(current);
      }
      if (member.getState() != WorkerMember.State.REMOVED) {
        workersByName.computeIfAbsent(node.name(), name -> new WorkerView(node, nowMillis))
                .draining =
            member.getState() == WorkerMember.State.DRAINING;
      }
    }
    detector = createDetector();
    timeoutMillis = Math.max(timeoutMillis, detector.minTimeoutMillis());
    return removed;
  }

  public Collection<WorkerView> getWorkers() {
    return workersByName.values();
  }

  public @Nullable WorkerView findWorker(String name) {
    return workersByName.get(name);
  }

  public List<WorkerView> listEligible() {
    return getWorkers().stream().filter(WorkerView::isEligible).toList();
  }

  public int countUnreachable() {
    return (int) getWorkers().stream().filter(worker -> !worker.live).count();
  }

  /** Counts the silence of each worker from before this epoch. */
  public void adoptSilence(ToLongFunction<String> silenceMillis) {
    getWorkers().forEach(worker -> worker.silenceMillis = silenceMillis.applyAsLong(worker.name));
  }

  /** Returns whether {@code worker} is unreachable, and not merely yet to answer a new leader. */
  public boolean hasTimedOut(WorkerView worker) {
    return worker.disconnected || (!worker.live && worker.silenceMillis >= timeoutMillis);
  }

  /** Returns whether {@code domain} has workers, all of which have timed out. */
  public boolean isDomainUnreachable(String domain) {
    List<WorkerView> members =
        getWorkers().stream().filter(worker -> worker.domain.equals(domain)).toList();
    return !members.isEmpty() && members.stream().allMatch(this::hasTimedOut);
  }

  /**
   * Sets why the worker's load is moved away, or null. A change counts like one of liveness, since
   * the same work has to move.
   */
  public void setDegradation(WorkerView worker, @Nullable Degradation degradation, long nowMillis) {
    boolean changed = (degradation != null) != worker.isDegraded();
    worker.degradation = degradation;
    if (changed) {
      worker.healthChangeMillis = nowMillis;
      recordChange(worker.isDegraded(), nowMillis);
    }
  }

  public Liveness getLiveness(WorkerView worker, long nowMillis) {
    return worker.live
        ? Liveness.LIVE
        : detector.classifyUnreachable(
            worker.disconnected, nowMillis - worker.livenessChangeMillis);
  }

  public FailureDetector getDetector() {
    return detector;
  }

  public long getLastFailureMillis() {
    return lastFailureMillis;
  }

  public long getPollIntervalMillis() {
    return Math.max(
        cluster.getSetting(CoordinatorSettings.POLL_INTERVAL), workersByName.size() / 2);
  }

  /** Returns the silence after which a worker of average utilization is suspected. */
  public long getTimeoutMillis() {
    return timeoutMillis;
  }

  private FailureDetector createDetector() {
    return new FailureDetector(
        Math.max(
            cluster.getSetting(CoordinatorSettings.WORKER_TIMEOUT), 2 * getPollIntervalMillis()),
        cluster.getSetting(CoordinatorSettings.STRAGGLER_TIMEOUT),
        cluster.getSetting(CoordinatorSettings.REPAIR_DELAY));
  }

  private void recordChange(boolean failure, long nowMillis) {
    budget.recordChange(failure, nowMillis);
    if (failure) {
      lastFailureMillis = nowMillis;
    }
  }

  private void updateLoad(long nowMillis) {
    int suspectedCount = 0;
    for (WorkerView worker : getWorkers()) {
      if (getLiveness(worker, nowMillis) == Liveness.SUSPECTED) {
        suspectedCount++;
      }
    }
    budget.recordLoad(
        detector.computeLoad(utilization, typicalDelayMillis, suspectedCount, workersByName.size()),
        nowMillis);
  }

  /** Returns whether {@code report} is newer than the last one, which it then replaces. */
  boolean acceptReport(WorkerView worker, WorkerReport report, long nowMillis) {
    boolean isNewer =
        report.getIncarnation() == worker.report.getIncarnation()
            ? report.getReportNumber() > worker.report.getReportNumber()
            : report.getPollNumber() > worker.report.getPollNumber();
    if (report.getEpoch() != epoch || !isNewer) {
      return false;
    }
    recordAnswer(worker, report.getPollNumber(), nowMillis);
    recordAdmissions(worker, report);
    WorkerReport previous = worker.report;
    worker.report = report;
    worker.reportMillis = nowMillis;
    worker.inventoryDiscarded = false;
    worker.expectDirectoryVersion(report.getDirectoryVersion());
    worker.peakUtilization =
        Math.max(worker.peakUtilization, worker.findUtilizationSince(previous).orElse(0));
    worker.disconnected = false;
    setLive(worker, true, nowMillis);
    return true;
  }

  /** Resets the timeout of a live worker. A suspected or restarted one must send a full report. */
  public void acceptHeartbeat(WorkerView worker, WorkerReport report, long nowMillis) {
    if (worker.live
        && report.getEpoch() == epoch
        && report.getIncarnation() == worker.report.getIncarnation()
        && report.getPollNumber() > worker.answeredPollNumber) {
      recordAnswer(worker, report.getPollNumber(), nowMillis);
      recordAdmissions(worker, report);
    }
  }

  /** Returns the records that workers have admitted while they answered this leader. */
  public long getAdmittedRecordCount() {
    return admittedRecordCount;
  }

  private void recordAdmissions(WorkerView worker, WorkerReport report) {
    long reportedCount = report.getAdmittedRecordCount();
    // The input of a whole silence would appear as a burst.
    if (!worker.live || ClusterState.isFirstReport(worker.report, report)) {
      worker.admittedRecordCount = reportedCount;
    } else if (reportedCount > worker.admittedRecordCount) {
      admittedRecordCount += reportedCount - worker.admittedRecordCount;
      worker.admittedRecordCount = reportedCount;
    }
  }

  private void recordAnswer(WorkerView worker, long pollNumber, long nowMillis) {
    if (worker.report.getReportNumber() > 0
        && !worker.disconnected
        && worker.sentPollNumber > worker.answeredPollNumber) {
      worker.peakDelayMillis =
          Math.max(
              worker.peakDelayMillis,
              (double) Math.min(getMaxDelayMillis(), nowMillis - worker.awaitedSinceMillis));
    }
    worker.awaitedSinceMillis = nowMillis;
    worker.answeredPollNumber = Math.max(worker.answeredPollNumber, pollNumber);
    worker.silenceMillis = 0;
  }

  public void handleDisconnect(WorkerView worker, long nowMillis) {
    worker.disconnected = true;
    setLive(worker, false, nowMillis);
  }

  /**
   * Adds {@code elapsedMillis} to the silence of workers that owe an answer, and suspects the late.
   *
   * @param backlogUtilization the backlog, relative to that of a saturated cluster
   * @param lineageMillis the time in which the cluster could publish the unreleased records
   */
  public void detectFailures(
      long elapsedMillis, double backlogUtilization, long lineageMillis, long nowMillis) {
    double[] delays =
        getWorkers().stream().mapToDouble(this::getRecentDelayMillis).sorted().toArray();
    typicalDelayMillis = (long) delays[(delays.length - 1) / 2];
    utilization =
        Math.max(
            backlogUtilization,
            getWorkers().stream()
                .mapToDouble(worker -> worker.peakUtilization)
                .average()
                .orElse(0));

    timeoutMillis = detector.computeTimeoutMillis(typicalDelayMillis, utilization, lineageMillis);

    for (WorkerView worker : getWorkers()) {
      worker.peakDelayMillis *= 1 - (double) elapsedMillis / DELAY_DECAY_MILLIS;
      if (worker.sentPollNumber > worker.answeredPollNumber) {
        worker.silenceMillis += elapsedMillis;
      }
      worker.peakUtilization *= 1 - (double) elapsedMillis / UTILIZATION_DECAY_MILLIS;
      if (worker.silenceMillis
          >= detector.computeTimeoutMillis(
              typicalDelayMillis, Math.max(utilization, worker.peakUtilization), lineageMillis)) {
        setLive(worker, false, nowMillis);
      }
    }
    updateLoad(nowMillis);
  }

  /** Counts an answer that is still awaited too, since all workers may become slow at once. */
  private double getRecentDelayMillis(WorkerView worker) {
    long awaitedMillis = hasTimedOut(worker) ? 0 : worker.silenceMillis;
    return Math.max(worker.peakDelayMillis, (double) Math.min(getMaxDelayMillis(), awaitedMillis));
  }

  private long getMaxDelayMillis() {
    return Math.max(MAX_DELAY_MILLIS, 3 * getPollIntervalMillis());
  }

  /** Returns the number of copies that the eligible workers can hold in distinct domains. */
  public int getAchievableCopyCount() {
    return Math.min(ClusterSpec.TARGET_COPY_COUNT, countDomains(listEligible()));
  }

  /** Like {@link #getAchievableCopyCount}, without the workers on which no checkpoint fits. */
  public int getCheckpointCopyCount() {
    return Math.min(
        ClusterSpec.TARGET_COPY_COUNT,
        countDomains(
            listEligible().stream()
                .filter(worker -> isDiskBelow(worker, DiskLevel.DISK_LEVEL_NO_CHECKPOINTS))
                .toList()));
  }

  /** Returns whether the worker has space for the copies that are refused from {@code limit} on. */
  public static boolean isDiskBelow(WorkerView worker, DiskLevel limit) {
    return worker.report.getStorage().getDiskLevelValue() < limit.getNumber();
  }

  /**
   * Returns the number of domains in which read errors may hide a live worker's blocks. Beside an
   * incomplete scan, a worker that has lost data counts too, since it may have held a hidden
   * block's other copy.
   */
  public static int countUnreadableDomains(Collection<WorkerView> workers) {
    boolean anyScanIncomplete = workers.stream().anyMatch(WorkerRegistry::hasIncompleteScan);
    return countDomains(
        workers.stream()
            .filter(
                worker ->
                    worker.hasUnreadableBlocks()
                        || hasIncompleteScan(worker)
                        || (anyScanIncomplete && worker.hasLostData()))
            .toList());
  }

  private static boolean hasIncompleteScan(WorkerView worker) {
    return worker.live && worker.report.getStorage().getUnreadable().getIncompleteScan();
  }

  /** Returns whether data that no inventory lists may exist behind a read error. */
  public boolean mayHideData() {
    return countUnreadableDomains(getWorkers()) >= cluster.getDurableDomainCount()
        || getWorkers().stream()
            .anyMatch(
                worker ->
                    worker.hasUnreadableBlocks()
                        || (worker.live
                            && worker.report.getStorage().getUnreadable().getCheckpointsCount()
                                > 0));
  }

  public static int countDomains(Collection<WorkerView> workers) {
    Set<String> domains = new HashSet<>();
    workers.forEach(worker -> domains.add(worker.domain));
    return domains.size();
  }

  /**
   * Returns eligible workers below {@code diskLimit} that, added to {@code replicas}, cover {@code
   * copyCount} domains. The choice is a rendezvous hash of {@code key}, so it is stable while the
   * workers are.
   */
  public List<WorkerView> chooseAdditionalReplicas(
      Collection<WorkerView> replicas, int copyCount, long key, DiskLevel diskLimit) {
    return chooseAdditionalReplicas(
        replicas, copyCount, key, worker -> isDiskBelow(worker, diskLimit));
  }

  /** Chooses among the eligible workers that satisfy {@code hasSpace}. */
  public List<WorkerView> chooseAdditionalReplicas(
      Collection<WorkerView> replicas, int copyCount, long key, Predicate<WorkerView> hasSpace) {
    Set<String> domains = new HashSet<>();
    replicas.forEach(replica -> domains.add(replica.domain));
    List<WorkerView> chosen = new ArrayList<>();
    while (domains.size() < copyCount) {
      WorkerView best = null;
      for (WorkerView worker : getWorkers()) {
        if (worker.isEligible()
            && hasSpace.test(worker)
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

  private void setLive(WorkerView worker, boolean live, long nowMillis) {
    if (worker.live == live) {
      return;
    }
    worker.live = live;
    worker.livenessChangeMillis = nowMillis;
    recordChange(!live, nowMillis);
    if (!live) {
      LOGGER.warn(
          "Worker {} is unreachable: disconnected={}, silenceMillis={}",
          worker.name,
          worker.disconnected,
          worker.silenceMillis);
      metrics
          .getMetric("worker_suspicions_total", "Times that a live worker became unreachable.")
          .increment();
    }
  }
}
