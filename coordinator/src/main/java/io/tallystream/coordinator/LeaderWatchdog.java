package io.tallystream.coordinator;

import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.runtime.NodeEnvironment;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lets a follower depose a leader that has its quorum but cannot reach a ledger shard, and so would
 * never publish. A shard that receives no fence sends its status to every coordinator; a shard that
 * is down sends nothing, and causes no election.
 */
final class LeaderWatchdog {
  private static final Logger LOGGER = LoggerFactory.getLogger(LeaderWatchdog.class);

  /** A longer gap between a shard's reports means that it was fenced in between. */
  private static final long MAX_REPORT_GAP_MILLIS = 1_000;

  private static final long MIN_ELECTION_DELAY_MILLIS = 1_000;

  private record Outage(long term, long electionMillis, long lastReportMillis) {}

  private final NodeEnvironment environment;
  private final MetadataLog log;
  private final Map<String, Outage> outagesByShard = new HashMap<>();

  LeaderWatchdog(NodeEnvironment environment, MetadataLog log) {
    this.environment = environment;
    this.log = log;
  }

  /** Receives a status that reached this node while it does not lead. */
  void handleStatus(String shard, ShardStatus status, Metadata metadata) {
    MetadataLog.Status logStatus = log.getStatus();
    Outage outage = outagesByShard.remove(shard);
    // Another leader cannot help if the ledger is ahead of the log.
    if (logStatus.leader().isEmpty()
        || status.getEpoch()
            > logStatus.term() + metadata.getHistory().getResolution().getEpochOffset()
        || status.getPublishedBatch() > metadata.getIntentBatch()) {
      return;
    }
    long nowMillis = environment.getEventLoop().getMonotonicMillis();
    if (outage == null
        || outage.term != logStatus.term()
        || nowMillis - outage.lastReportMillis > MAX_REPORT_GAP_MILLIS) {
      long delayMillis =
          environment
              .getRandom()
              .nextLong(MIN_ELECTION_DELAY_MILLIS, 2 * MIN_ELECTION_DELAY_MILLIS);
      outagesByShard.put(shard, new Outage(logStatus.term(), nowMillis + delayMillis, nowMillis));
    } else if (nowMillis < outage.electionMillis) {
      outagesByShard.put(shard, new Outage(outage.term, outage.electionMillis, nowMillis));
    } else {
      LOGGER.warn(
          "Starting an election: leader={} does not reach {}", logStatus.leader().get(), shard);
      environment
          .getMetrics()
          .getMetric(
              "leader_depositions_total", "Elections started because the leader missed a shard.")
          .increment();
      log.startElection();
    }
  }
}
