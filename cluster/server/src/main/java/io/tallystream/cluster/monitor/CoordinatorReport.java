package io.tallystream.cluster.monitor;

import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.coordinator.status.ClusterStatus;
import io.tallystream.coordinator.status.TimeStatus;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A coordinator's answer to {@code GET /v1/status}.
 *
 * @param leaderStatus present only on the leader, as are the time, the samples and the ledger's
 *     metrics
 * @param samples one per second of this epoch, oldest first
 * @param metrics this node's metrics
 * @param ledgerMetrics the sums of the ledger shards' metrics
 */
public record CoordinatorReport(
    String clusterId,
    String name,
    long timeMillis,
    String job,
    int partitionCount,
    long batchIntervalMillis,
    MetadataLog.Status log,
    long plannedBatch,
    long releasedBatch,
    Optional<ClusterStatus.LeaderStatus> leaderStatus,
    List<Sample> samples,
    Map<String, Long> metrics,
    Map<String, Long> ledgerMetrics,
    List<String> unreachableLedgerNodes,
    Optional<TimeStatus> time,
    DashboardData dashboard) {
  /**
   * One point of the charts.
   *
   * @param recordsPerSecond the records that live workers admitted, resends included, averaged over
   *     a few seconds; empty in an epoch's first sample
   * @param pendingRecordCount empty while the published batch is unknown
   * @param latencyMillis the longest time from cut to publication among the batches that were
   *     published since the previous sample or are still unpublished; empty if there is none
   * @param latencyBatch the batch with that latency
   */
  public record Sample(
      long timeMillis,
      Optional<Double> recordsPerSecond,
      Optional<Long> pendingRecordCount,
      Optional<Long> latencyMillis,
      Optional<Long> latencyBatch) {}
}
