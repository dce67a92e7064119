package io.tallystream.ledger.contract;

import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.Metrics.Metric;

/** What a shard has accepted and rejected since its process started. */
public record ContractMetrics(
    Metric committedRows,
    Metric rejectedRecords,
    Metric duplicates,
    Metric staleEpochs,
    Metric conflicts,
    Metric retries,
    Metric discards,
    Metric bootstraps,
    Metric reseeds,
    Metric publishedBatch) {
  public static ContractMetrics registerMetrics(Metrics metrics) {
    return new ContractMetrics(
        metrics.getMetric("ledger_committed_rows_total", "Rows that the shard committed."),
        metrics.getMetric(
            "ledger_rejected_records_total",
            "Rejected records in the batches that the shard published."),
        metrics.getMetric(
            "ledger_duplicate_writes_total", "Commits rejected because an earlier write won."),
        metrics.getMetric(
            "ledger_stale_epoch_writes_total", "Requests rejected for a lower epoch."),
        metrics.getMetric(
            "ledger_checksum_conflicts_total", "Writes rejected for their content; an alarm."),
        metrics.getMetric(
            "ledger_retried_commits_total", "Commits that the shard could not take yet."),
        metrics.getMetric("ledger_discards_total", "Times that unpublished commits were dropped."),
        metrics.getMetric(
            "ledger_seeded_partitions_total", "Partitions rebuilt from a worker's state."),
        metrics.getMetric("ledger_reseeds_total", "Rebuilds that the shard completed."),
        metrics.getMetric("ledger_published_batch", "The last batch that this shard published."));
  }
}
