package io.tallystream.coordinator.leader.time;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.scheduling.MemoryGuard;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.proto.WaitingSite;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Collection;
import java.util.List;

/** Decides whether expiry time must wait for records that a worker has deferred. */
final class WaitingSenders {
  private final LeaderContext context;
  private final WaitingSites sites;

  /** When no worker last limited a site. */
  private long unlimitedMillis;

  /**
   * Initially true, because a worker that reported it to an earlier leader may have been removed.
   */
  private boolean mayWaitForStateMemory = true;

  WaitingSenders(LeaderContext context) {
    this.context = context;
    sites =
        new WaitingSites(
            context.metadata.getLastHeader().getTimes().getWaitingSitesList(),
            context.metadata.getExpiryTimeMillis());
    unlimitedMillis = context.getMonotonicMillis();
  }

  /** Limited sites hold it only for watermark_max_lag, and never fill the memory of the others. */
  boolean holdsExpiryTime(Collection<WorkerView> workers, long nowMillis) {
    List<WorkerReport> reports =
        workers.stream().filter(WorkerView::isLive).map(WorkerView::getReport).toList();
    boolean limitsSite = reports.stream().anyMatch(report -> report.getLimitedSiteIdsCount() > 0);
    if (!limitsSite) {
      unlimitedMillis = nowMillis;
    }
    if (reports.stream().anyMatch(WorkerReport::getStateMemoryFull)) {
      // An unreachable worker cannot report its deferrals.
      mayWaitForStateMemory |=
          reports.size() < workers.size()
              || reports.stream().anyMatch(WorkerReport::getDeferredForStateMemory);
    } else if (!reports.isEmpty()) {
      mayWaitForStateMemory = false;
    }
    return mayWaitForStateMemory || (limitsSite && !hasHoldEnded(nowMillis) && !lacksMemory());
  }

  /** Returns the sites whose keys are kept, although they no longer hold expiry time. */
  List<WaitingSite> updateSites(
      Collection<WorkerView> workers,
      double stateMemoryUsage,
      long expiryTimeMillis,
      long nowMillis) {
    if (hasHoldEnded(nowMillis) || !sites.listSites().isEmpty()) {
      sites.updateSites(
          workers.stream()
              .filter(WorkerView::isLive)
              .flatMap(worker -> worker.getReport().getLimitedSiteIdsList().stream())
              .toList(),
          expiryTimeMillis,
          getMaxLagMillis());
    }
    sites.applyMemoryLimit(stateMemoryUsage);
    if (lacksMemory()) {
      sites.clearSites();
    }
    return sites.listSites();
  }

  private boolean hasHoldEnded(long nowMillis) {
    return nowMillis - unlimitedMillis >= getMaxLagMillis();
  }

  private long getMaxLagMillis() {
    return context.metadata.getLastHeader().getTimes().getMaxLagMillis();
  }

  private boolean lacksMemory() {
    return context.alarms.isRaised(MemoryGuard.MEMORY_LOW)
        || context.alarms.isRaised(MemoryGuard.MEMORY_FULL);
  }
}
