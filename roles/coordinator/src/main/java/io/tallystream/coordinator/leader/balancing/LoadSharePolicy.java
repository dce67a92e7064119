package io.tallystream.coordinator.leader.balancing;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.SetLoadShare;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Sets each worker's share of partitions and sites so that the machines become equally busy. A
 * batch waits for its slowest worker, so even shares would hold every machine to the speed of the
 * slowest; see journal/load-shares.md.
 */
public record LoadSharePolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {
  /**
   * While no machine is busier than this, its CPU is not the limit, and uneven shares would only
   * overload some links.
   */
  private static final double MIN_PEAK_UTILIZATION = 0.75;

  /** A smaller difference from the mean utilization is noise. */
  private static final double TOLERANCE = 0.04;

  /** Below 1, because moves take effect about one interval later. */
  private static final double GAIN = 0.6;

  private static final double MIN_SHARE = 0.25;

  /** A move copies its state, so the shares of larger states follow only lasting differences. */
  private static final double MAX_FULL_GAIN_STATE_BYTES = 256 << 20;

  @Override
  public List<Command> planCommands() {
    Map<WorkerView, Double> utilizations = new TreeMap<>();
    for (WorkerView worker : state.workers.listEligible()) {
      worker
          .findUtilizationSince(state.balancing.findWindowReport(worker).orElse(worker.getReport()))
          .ifPresent(utilization -> utilizations.put(worker, utilization));
    }
    return utilizations.values().stream().anyMatch(value -> value > MIN_PEAK_UTILIZATION)
        ? planShares(utilizations)
        : List.of();
  }

  private List<Command> planShares(Map<WorkerView, Double> utilizations) {
    double meanUtilization = computeMean(utilizations.values());
    double meanStateBytes = (double) state.stateSizes.getTotalBytes() / utilizations.size();
    double gain = GAIN / Math.max(1, meanStateBytes / MAX_FULL_GAIN_STATE_BYTES);
    Map<WorkerView, Double> shares = new TreeMap<>();
    utilizations.forEach(
        (worker, utilization) -> {
          double error = meanUtilization - utilization;
          double factor = Math.abs(error) < TOLERANCE ? 1 : 1 + gain * error;
          shares.put(worker, worker.getLoadShare() * factor);
        });
    double meanShare = computeMean(shares.values());
    double maxShare = state.cluster.getSetting(CoordinatorSettings.MAX_LOAD_SHARE_PERCENT) / 100.0;
    // If the mean is 1, a maximum of 1 excludes any share below 1.
    double minShare = maxShare > 1 ? MIN_SHARE : 1;
    List<Command> commands = new ArrayList<>();
    shares.forEach(
        (worker, share) -> {
          int percent =
              (int) Math.round(100 * Math.max(minShare, Math.min(maxShare, share / meanShare)));
          if (percent != Math.round(100 * worker.getLoadShare())) {
            commands.add(new SetLoadShare(worker, percent));
          }
        });
    return commands;
  }

  private static double computeMean(Collection<Double> values) {
    return values.stream().mapToDouble(Double::doubleValue).average().orElseThrow();
  }
}
