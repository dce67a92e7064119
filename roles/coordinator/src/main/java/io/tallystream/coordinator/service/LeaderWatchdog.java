package io.tallystream.coordinator.service;

import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.protocol.HealthIntervals;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BusyNotice;
import io.tallystream.protocol.proto.SilentCoordinator;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.transport.LinkMonitor;
import io.tallystream.runtime.NodeEnvironment;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a follower depose a leader that has its quorum but does not answer the probes of a ledger
 * node, of two workers, which may hold the only copies of a block, or of one without which no block
 * gets copies in enough live domains. Those nodes tell the other coordinators; a node that is down
 * sends nothing, and causes no election.
 */
public final class LeaderWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderWatchdog.class);

  /** The delay doubles with each election in a series, in case no coordinator reaches all nodes. */
  private static final int MAX_BACKOFF_EXPONENT = 5;

  private static final long NO_ELECTION = Long.MAX_VALUE;

  private final NodeEnvironment environment;
  private final ClusterSpec cluster;
  private final MetadataLog log;
  private final LinkMonitor links;
  private final Supplier<List<WorkerMember>> workers;
  private final Supplier<List<String>> ledgerNames;

  /** A longer gap between a node's reports means that the leader answered in between. */
  private final long maxReportGapMillis;

  private final Map<String, Long> reportMillisByNode = new TreeMap<>();
  private long term;
  private long electionMillis = NO_ELECTION;
  private long lastElectionMillis;
  private int backoffExponent;

  /** Until then, the leader's busy event loop explains the reports. */
  private long leaderBusyUntilMillis = Long.MIN_VALUE;

  private long firstLeaderlessReportMillis;
  private long lastLeaderlessReportMillis = Long.MIN_VALUE / 2;

  /** Until then, the nodes that were cut off together with this one may still be reconnecting. */
  private long reconnectionEndMillis = Long.MIN_VALUE;

  public LeaderWatchdog(
      NodeEnvironment environment,
      ClusterSpec cluster,
      MetadataLog log,
      LinkMonitor links,
      Supplier<List<WorkerMember>> workers,
      Supplier<List<String>> ledgerNames) {
    this.ledgerNames = ledgerNames;
    this.links = links;
    this.workers = workers;
    this.environment = environment;
    this.cluster = cluster;
    this.log = log;
    maxReportGapMillis = HealthIntervals.fromCluster(cluster).getSlowWaitMillis();
  }

  void handleReport(String sender, SilentCoordinator silent) {
    MetadataLog.Status logStatus = log.getStatus();
    long nowMillis = environment.getEventLoop().getMonotonicMillis();
    trackIsolation(logStatus.leader().isPresent(), nowMillis);
    if (nowMillis < reconnectionEndMillis
        || logStatus.leader().filter(silent.getName()::equals).isEmpty()) {
      return;
    }
    if (term != logStatus.term()) {
      term = logStatus.term();
      reportMillisByNode.clear();
    }
    reportMillisByNode.values().removeIf(millis -> nowMillis - millis > maxReportGapMillis);
    if (!isLeaderInsufficient()) {
      electionMillis = NO_ELECTION;
    }
    reportMillisByNode.put(sender, nowMillis);
    if (reportMillisByNode.size() == 1 && !hasLedgerReport()) {
      workers.get().forEach(worker -> links.probePeer(worker.getName()));
    }
    long busyDelayMillis = nowMillis < leaderBusyUntilMillis ? Timeouts.LOSS_MILLIS : 0;
    if (nowMillis - busyDelayMillis >= electionMillis) {
      startElection(silent.getName(), nowMillis);
    } else if (electionMillis == NO_ELECTION && isLeaderInsufficient()) {
      if (nowMillis - lastElectionMillis > Timeouts.HISTORY_MILLIS) {
        backoffExponent = 0;
      }
      long delayMillis = Timeouts.RETRY_MILLIS << backoffExponent;
      electionMillis = nowMillis + environment.getRandom().nextLong(delayMillis, 2 * delayMillis);
    }
  }

  /** A leader that is busy for this long answers no node, and a successor would be as busy. */
  public void handleBusyNotice(String sender, BusyNotice notice) {
    if (2 * notice.getSilenceMillis() >= maxReportGapMillis
        && log.getStatus().leader().filter(sender::equals).isPresent()) {
      leaderBusyUntilMillis =
          environment.getEventLoop().getMonotonicMillis() + 2 * maxReportGapMillis;
    }
  }

  private void trackIsolation(boolean hasLeader, long nowMillis) {
    if (hasLeader) {
      return;
    }
    if (nowMillis - lastLeaderlessReportMillis > maxReportGapMillis) {
      firstLeaderlessReportMillis = nowMillis;
    }
    lastLeaderlessReportMillis = nowMillis;
    if (nowMillis - firstLeaderlessReportMillis >= Timeouts.SETTLE_MILLIS) {
      reconnectionEndMillis = nowMillis + Timeouts.MAX_PAUSE_MILLIS;
    }
  }

  private boolean isLeaderInsufficient() {
    return reportMillisByNode.size() >= 2 || hasLedgerReport() || needsReportingWorker();
  }

  private boolean needsReportingWorker() {
    List<WorkerMember> liveWorkers =
        workers.get().stream()
            .filter(worker -> links.getSilenceMillis(worker.getName()) < maxReportGapMillis)
            .toList();
    return needsReportingWorkerAmong(liveWorkers)
        || needsReportingWorkerAmong(
            liveWorkers.stream()
                .filter(worker -> !links.isRefusingReplicas(worker.getName()))
                .toList());
  }

  private boolean needsReportingWorkerAmong(List<WorkerMember> members) {
    return hasDurableDomainCount(members.stream())
        && !hasDurableDomainCount(
            members.stream().filter(worker -> !reportMillisByNode.containsKey(worker.getName())));
  }

  private boolean hasDurableDomainCount(Stream<WorkerMember> members) {
    return members.map(WorkerMember::getDomain).distinct().count()
        >= cluster.getDurableDomainCount();
  }

  private boolean hasLedgerReport() {
    return ledgerNames.get().stream().anyMatch(reportMillisByNode::containsKey);
  }

  private void startElection(String leader, long nowMillis) {
    LOGGER.warn(
        "Starting an election: leader={} does not reach {}", leader, reportMillisByNode.keySet());
    environment
        .getMetrics()
        .getMetric("leader_depositions_total", "Elections started because the leader missed nodes.")
        .increment();
    reportMillisByNode.clear();
    electionMillis = NO_ELECTION;
    lastElectionMillis = nowMillis;
    backoffExponent = Math.min(MAX_BACKOFF_EXPONENT, backoffExponent + 1);
    log.startElection();
  }
}
