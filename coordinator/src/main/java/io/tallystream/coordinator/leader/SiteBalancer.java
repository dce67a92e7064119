package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.CoordinatorSettings;
import io.tallystream.protocol.proto.SiteTransfer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Asks the receivers with the most input to send sites to those with the least. */
final class SiteBalancer {

  /** A receiver within this share of the mean rate keeps its sites. */
  private static final double TOLERANCE = 0.25;

  private record Load(WorkerView worker, long recordsPerSecond) {}

  private final LeaderContext context;
  private final WorkerRegistry workers;
  private Map<WorkerView, Long> previousCounts = Map.of();
  private long previousMillis;
  private long lastOverloadMillis = Long.MIN_VALUE;

  SiteBalancer(LeaderContext context, WorkerRegistry workers) {
    this.context = context;
    this.workers = workers;
    previousMillis = context.getMonotonicMillis();
  }

  void balanceIfDue() {
    long nowMillis = context.getMonotonicMillis();
    // Under overload, rates show what receivers manage rather than what sites send.
    if (workers.isOverloaded()) {
      lastOverloadMillis = nowMillis;
    }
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
    if (lastOverloadMillis < previousMillis
        && workers.getLastChangeMillis() < previousMillis
        && workers.getLastFailureMillis() < nowMillis - 4 * intervalMillis) {
      orderTransfers(loads);
    }
    previousCounts = counts;
    previousMillis = nowMillis;
  }

  private void orderTransfers(List<Load> loads) {
    loads.sort(Comparator.comparingLong(Load::recordsPerSecond));
    double meanRate = loads.stream().mapToLong(Load::recordsPerSecond).average().orElse(0);
    double minTransferRate =
        (double) context.getSetting(CoordinatorSettings.MIN_SITE_TRANSFER_RATE);
    int lightIndex = 0;
    double deficit = loads.isEmpty() ? 0 : meanRate - loads.get(0).recordsPerSecond();
    for (int heavyIndex = loads.size() - 1; heavyIndex > lightIndex; heavyIndex--) {
      Load light = loads.get(lightIndex);
      Load heavy = loads.get(heavyIndex);
      long gap = heavy.recordsPerSecond() - light.recordsPerSecond();
      double rate = Math.min(deficit, heavy.recordsPerSecond() - meanRate);
      if (gap < Math.max((double) minTransferRate, 2 * TOLERANCE * meanRate) || rate <= 0) {
        return;
      }
      heavy
          .worker()
          .nextPoll
          .setSiteTransfer(
              SiteTransfer.newBuilder()
                  .setReceiver(light.worker().node.getSiteEndpoint().toString())
                  .setRecordsPerSecond((long) rate));
      deficit -= rate;
      if (deficit < 1) {
        deficit = meanRate - loads.get(++lightIndex).recordsPerSecond();
      }
    }
  }
}
