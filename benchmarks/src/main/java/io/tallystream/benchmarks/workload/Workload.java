package io.tallystream.benchmarks.workload;

import java.util.List;
import java.util.Map;

/**
 * A parsed workload file.
 *
 * @param limits the greatest allowed value of each named report figure
 * @param finalProbe whether one more record per key is sent and checked after the main check
 * @param ignoredFields the paths of the fields that have no effect
 */
public record Workload(
    String name,
    ClusterShape cluster,
    Traffic traffic,
    TotalsModel totalsModel,
    List<Fault> faults,
    LedgerReads ledgerReads,
    Map<String, Double> limits,
    boolean finalProbe,
    List<String> ignoredFields) {

  /** The cluster to create. */
  public record ClusterShape(
      String job,
      int workerCount,
      int coordinatorCount,
      int ledgerShardCount,
      int partitionCount,
      long batchIntervalMillis,
      boolean tls,
      Map<String, Long> settings) {}

  /** The reads that run beside the load; 0 disables either kind. */
  public record LedgerReads(int lookupsPerSecond, long scanIntervalMillis) {}

  /** The function from records to totals that the checker expects of the job. */
  public enum TotalsModel {
    USAGE_TOTALS,
    PERIOD_TOTALS,
    /** The job's totals are unknown to the checker, which verifies only the manifests. */
    NONE
  }
}
