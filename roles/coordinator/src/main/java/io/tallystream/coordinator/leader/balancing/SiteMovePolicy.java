package io.tallystream.coordinator.leader.balancing;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.leader.state.BackgroundBudget.Work;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.TransferSites;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToDoubleFunction;

/** Asks the receivers with more than their share of the input to send sites to those with less. */
public record SiteMovePolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {
  /**
   * The gap between two receivers, relative to the mean rate, below which they keep their sites.
   */
  private static final double EVEN_TOLERANCE = 0.5;

  /** The same once the shares differ, which shows that some machine is busy. */
  private static final double UNEVEN_TOLERANCE = 0.1;

  private record Load(WorkerView worker, long recordsPerSecond) {}

  @Override
  public List<Command> planCommands() {
    long startMillis = state.balancing.getWindowStartMillis();
    List<Load> loads = new ArrayList<>();
    for (WorkerView worker : state.workers.listEligible()) {
      state
          .balancing
          .findWindowReport(worker)
          .map(
              earlier ->
                  worker.getReport().getReceivedRecordCount() - earlier.getReceivedRecordCount())
          .ifPresent(
              count -> loads.add(new Load(worker, count * 1_000 / (nowMillis - startMillis))));
    }
    // A machine with more input than it can take keeps the budget from ever allowing a move.
    if (loads.stream().anyMatch(load -> load.worker().getLoadShare() != 1)) {
      return planTransfers(loads, UNEVEN_TOLERANCE);
    }
    return state.budget.allows(Work.SITE_MOVE, startMillis)
        ? planTransfers(loads, EVEN_TOLERANCE)
        : List.of();
  }

  private List<Command> planTransfers(List<Load> loads, double tolerance) {
    double totalRate = loads.stream().mapToLong(Load::recordsPerSecond).sum();
    double ratePerShare =
        totalRate / loads.stream().mapToDouble(load -> load.worker().getLoadShare()).sum();
    ToDoubleFunction<Load> getExcess =
        load -> load.recordsPerSecond() - ratePerShare * load.worker().getLoadShare();
    loads.sort(Comparator.comparingDouble(getExcess));
    double minGap =
        Math.max(
            (double) state.cluster.getSetting(CoordinatorSettings.MIN_SITE_TRANSFER_RATE),
            tolerance * ratePerShare);
    List<Command> commands = new ArrayList<>();
    int lightIndex = 0;
    double receivedRate = 0;
    for (int heavyIndex = loads.size() - 1; heavyIndex > lightIndex; heavyIndex--) {
      Load light = loads.get(lightIndex);
      Load heavy = loads.get(heavyIndex);
      double deficit = -getExcess.applyAsDouble(light) - receivedRate;
      double excess = getExcess.applyAsDouble(heavy);
      if (excess - getExcess.applyAsDouble(light) < minGap
          || excess <= 0
          || deficit + excess <= 0) {
        break;
      }
      // A receiver with a large excess passes its target's share; later rounds spread that further.
      double rate = Math.min(excess, (excess + deficit) / 2);
      commands.add(new TransferSites(heavy.worker(), light.worker(), (long) rate));
      receivedRate += rate;
      if (lightIndex + 1 < heavyIndex
          && deficit - rate < -getExcess.applyAsDouble(loads.get(lightIndex + 1))) {
        lightIndex++;
        receivedRate = 0;
      }
    }
    return commands;
  }
}
