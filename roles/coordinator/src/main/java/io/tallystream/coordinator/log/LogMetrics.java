package io.tallystream.coordinator.log;

import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.Metrics.Metric;

/** The metadata log's counters. */
final class LogMetrics {
  final Metric leaderTerms;
  final Metric leaderDisconnects;
  final Metric followerRewinds;
  final Metric adoptedTerms;
  final Metric barriers;
  final Metric blockedVotes;
  final Metric snapshotsTaken;
  final Metric snapshotsInstalled;
  final Metric preparations;
  final Metric damagedRecoveries;
  final Metric damagedSnapshots;
  final Metric suppressedPings;
  final Metric droppedMessages;

  LogMetrics(Metrics metrics) {
    leaderTerms = metrics.getMetric("metadata_leader_terms_total", "Terms that this node led");
    leaderDisconnects =
        metrics.getMetric(
            "metadata_leader_disconnects_total", "Leaders abandoned after a closed connection");
    followerRewinds =
        metrics.getMetric(
            "metadata_follower_rewinds_total", "Followers found to have lost acknowledged entries");
    adoptedTerms =
        metrics.getMetric(
            "metadata_adopted_terms_total", "Higher terms learned from a refused pre-vote");
    barriers =
        metrics.getMetric(
            "metadata_gate_barriers_total", "Restart gates opened by a leader's no-op");
    blockedVotes =
        metrics.getMetric(
            "metadata_gate_blocked_votes_total", "Election messages dropped by the restart gate");
    snapshotsTaken = metrics.getMetric("metadata_snapshots_taken_total", "Snapshots taken");
    snapshotsInstalled =
        metrics.getMetric("metadata_snapshots_installed_total", "Snapshots received from a leader");
    preparations =
        metrics.getMetric(
            "metadata_preparations_total", "Entries and snapshots prepared off the main loop");
    damagedRecoveries =
        metrics.getMetric(
            "metadata_damaged_recoveries_total", "Starts that lost entries to damaged files");
    damagedSnapshots =
        metrics.getMetric(
            "metadata_snapshot_damage_total",
            "Damaged snapshots that were written again from memory");
    suppressedPings =
        metrics.getMetric(
            "metadata_suppressed_pings_total", "Heartbeats omitted because the disk was stalled");
    droppedMessages =
        metrics.getMetric(
            "metadata_dropped_messages_total",
            "Raft messages dropped as invalid or by a full queue");
  }
}
