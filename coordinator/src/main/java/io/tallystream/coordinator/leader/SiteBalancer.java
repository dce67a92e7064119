package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.CoordinatorSettings;
import io.tallystream.coordinator.leader.BackgroundBudget.Work;
import io.tallystream.protocol.proto.SiteTransfer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToDoubleFunction;

/** Asks the receivers with more than their share of the input to send sites to those with less. */
final class SiteBalancer {
  /**
   * The gap between two receivers, relative to the mean rate, below which they keep their sites.
   */
  private static final double EVEN_TOLERANCE = 0.5;

  /** The same once the shares differ, which shows that some machine is busy. */
  private static final double UNEVEN_TOLERANCE = 0.1;

  private record Load(WorkerView worker, long recordsPerSecond) {}

  private final LeaderContext context;
  private final WorkerRegistry workers;
  private Map<WorkerView, Long> previousCounts = Map.of();
  private long previousMillis;

  SiteBalancer(LeaderContext context, WorkerRegistry workers) {
    this.context = context;
    this.workers = workers;
    previousMillis = context.getMonotonicMillis();
  }

  void balanceIfDue() {
    long nowMillis = context.getMonotonicMillis();
    long elapsedMillis = nowMillis - previousMillis;
    long intervalMillis = context.getSetting(CoordinatorSettings.SITE_BALANCE_INTERVAL);
    if (elapsedMillis < intervalMillis) {
      return;
    }
    Map<WorkerView, Long> counts = new TreeMap<>();
    List<Load> loads = new ArrayList<>();
    for (WorkerView worker : workers.listEligible()) {
      counts.put(worker, worker.report.getReceivedRecordCount());
      Long previousCount = previousCounts.get(worker);
      if (previousCount != null) {
        loads.add(
            new Load(
                worker,
                (worker.report.getReceivedRecordCount() - previousCount) * 1_000 / elapsedMillis));
      }
    }
    // After a failure, sites return to their own receivers by themselves.
    boolean stable =
        workers.getBudget().hasAllowedSince(Work.SITE_MOVE, previousMillis)
            && workers.getLastChangeMillis() < previousMillis
            && workers.getLastFailureMillis() < nowMillis - 4 * intervalMillis;
    // A machine with more input than it can take keeps the cluster from becoming stable.
    boolean evenShares = loads.stream().allMatch(load -> load.worker().getLoadShare() == 1);
    if (stable || !evenShares) {
      orderTransfers(loads, evenShares ? EVEN_TOLERANCE : UNEVEN_TOLERANCE);
    }
    previousCounts = counts;
    previousMillis = nowMillis;
  }

  private void orderTransfers(List<Load> loads, double tolerance) {
    double totalRate = loads.stream().mapToLong(Load::recordsPerSecond).sum();
    double ratePerShare =
        totalRate / loads.stream().mapToDouble(load -> load.worker().getLoadShare()).sum();
    ToDoubleFunction<Load> getExcess =
        load -> load.recordsPerSecond() - ratePerShare * load.worker().getLoadShare();
    loads.sort(Comparator.comparingDouble(getExcess));
    double minGap =
        Math.max(
            (double) context.getSetting(CoordinatorSettings.MIN_SITE_TRANSFER_RATE),
            tolerance * ratePerShare);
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
        return;
      }
      // A receiver with a large excess passes its target's share; later rounds spread that further.
      double rate = Math.min(excess, (excess + deficit) / 2);
      heavy
          .worker()
          .nextPoll
          .setSiteTransfer(
              SiteTransfer.newBuilder()
                  .setReceiver(light.worker().node.getSiteEndpoint().toString())
                  .setRecordsPerSecond((long) rate));
      receivedRate += rate;
      if (lightIndex + 1 < heavyIndex
          && deficit - rate < -getExcess.applyAsDouble(loads.get(lightIndex + 1))) {
        lightIndex++;
        receivedRate = 0;
      }
    }
  }
}
