package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.CoordinatorSettings;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sets each worker's share of partitions and sites so that the machines become equally busy. A
 * batch waits for its slowest worker, so even shares would hold every machine to the speed of the
 * slowest; see journal/load-shares.md.
 */
final class LoadShareController {
  /** While no machine is busier than this, none limits the cluster, and shares stay. */
  private static final double MIN_PEAK_UTILIZATION = 0.5;

  /** A smaller difference from the mean utilization is noise. */
  private static final double TOLERANCE = 0.04;

  /** Below 1, because moves take effect about one interval later. */
  private static final double GAIN = 0.6;

  private static final double MIN_SHARE = 0.25;

  private final LeaderContext context;
  private final WorkerRegistry workers;
  private Map<WorkerView, WorkerReport> previousReports = Map.of();
  private long previousMillis;

  LoadShareController(LeaderContext context, WorkerRegistry workers) {
    this.context = context;
    this.workers = workers;
    previousMillis = context.getMonotonicMillis();
  }

  void adjustSharesIfDue() {
    long nowMillis = context.getMonotonicMillis();
    if (nowMillis - previousMillis
        < context.getSetting(CoordinatorSettings.SITE_BALANCE_INTERVAL)) {
      return;
    }
    Map<WorkerView, WorkerReport> reports = new TreeMap<>();
    Map<WorkerView, Double> utilizations = new TreeMap<>();
    for (WorkerView worker : workers.listEligible()) {
      reports.put(worker, worker.report);
      worker
          .findUtilizationSince(previousReports.getOrDefault(worker, worker.report))
          .ifPresent(utilization -> utilizations.put(worker, utilization));
    }
    if (utilizations.values().stream().anyMatch(value -> value > MIN_PEAK_UTILIZATION)) {
      adjustShares(utilizations);
    }
    previousReports = reports;
    previousMillis = nowMillis;
  }

  private void adjustShares(Map<WorkerView, Double> utilizations) {
    double meanUtilization = computeMean(utilizations.values());
    Map<WorkerView, Double> shares = new TreeMap<>();
    utilizations.forEach(
        (worker, utilization) -> {
          double error = meanUtilization - utilization;
          double factor = Math.abs(error) < TOLERANCE ? 1 : 1 + GAIN * error;
          shares.put(worker, worker.getLoadShare() * factor);
        });
    double meanShare = computeMean(shares.values());
    double maxShare = context.getSetting(CoordinatorSettings.MAX_LOAD_SHARE_PERCENT) / 100.0;
    // If the mean is 1, a maximum of 1 excludes any share below 1.
    double minShare = maxShare > 1 ? MIN_SHARE : 1;
    shares.forEach(
        (worker, share) -> {
          int percent =
              (int) Math.round(100 * Math.max(minShare, Math.min(maxShare, share / meanShare)));
          if (percent != Math.round(100 * worker.getLoadShare())) {
            worker.loadSharePercent = percent;
            worker.nextPoll.setLoadSharePercent(percent);
            context
                .getMetric("load_share_changes_total", "Changes of a worker's share of the load.")
                .increment();
          }
        });
  }

  private static double computeMean(Collection<Double> values) {
    return values.stream().mapToDouble(Double::doubleValue).average().orElseThrow();
  }
}
