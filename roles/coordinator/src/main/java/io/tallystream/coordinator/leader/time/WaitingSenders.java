package io.tallystream.coordinator.leader.time;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Decides whether expiry time must wait for records that a worker has deferred. */
final class WaitingSenders {
  private final LeaderContext context;
  private final Map<String, Long> incarnationsByWorker = new HashMap<>();
  private long keyExpiryPauseMillis;
  private long previousAllocationMillis;

  /** Whether a limited site may have waited since the previous allocation. */
  private boolean hasLimitedSite;

  /** When the last limited site has retried, even if the worker that deferred it has crashed. */
  private long retryDeadlineMillis;

  /** When no worker last limited a site. */
  private long unlimitedMillis;

  WaitingSenders(LeaderContext context) {
    this.context = context;
    keyExpiryPauseMillis = context.metadata.getKeyExpiryPauseMillis();
    unlimitedMillis = context.getMonotonicMillis();
    previousAllocationMillis = unlimitedMillis;
    // A worker may have deferred a site, and crashed before the previous leader logged that.
    retryDeadlineMillis =
        unlimitedMillis
            + (context.metadata.getPlannedBatch() > 0 ? Timeouts.MAX_SITE_DELAY_MILLIS : 0);
  }

  /**
   * Limited sites hold it only for watermark_max_lag, so that windows close. They stop the expiry
   * of keys without a limit; see {@link #advanceKeyExpiryPause}.
   */
  boolean holdsExpiryTime(Collection<WorkerView> workers, long nowMillis) {
    List<WorkerReport> reports =
        workers.stream().filter(WorkerView::isLive).map(WorkerView::getReport).toList();
    boolean limitsSite = reports.stream().anyMatch(report -> report.getLimitedSiteIdsCount() > 0);
    if (limitsSite) {
      retryDeadlineMillis = nowMillis + Timeouts.MAX_SITE_DELAY_MILLIS;
    } else {
      unlimitedMillis = nowMillis;
    }
    hasLimitedSite |= nowMillis < retryDeadlineMillis;
    return limitsSite && !hasHoldEnded(nowMillis);
  }

  /**
   * Returns the next allocation's {@code key_expiry_pause_millis}.
   *
   * @param elapsedMillis the expiry time since the previous call
   */
  long advanceKeyExpiryPause(Collection<WorkerView> workers, long nowMillis, long elapsedMillis) {
    workers.forEach(worker -> assumeUnreportedDeferrals(worker, nowMillis));
    previousAllocationMillis = nowMillis;
    if (hasLimitedSite || nowMillis < retryDeadlineMillis) {
      keyExpiryPauseMillis += elapsedMillis;
    }
    hasLimitedSite = false;
    return keyExpiryPauseMillis;
  }

  /** A worker may have deferred a site after its last report, and a crash loses that fact. */
  private void assumeUnreportedDeferrals(WorkerView worker, long nowMillis) {
    if (!worker.isLive()) {
      retryDeadlineMillis =
          Math.max(
              retryDeadlineMillis,
              worker.getLivenessChangeMillis() + Timeouts.MAX_SITE_DELAY_MILLIS);
      return;
    }
    hasLimitedSite |= worker.getReportMillis() <= previousAllocationMillis;
    long incarnation = worker.getReport().getIncarnation();
    Long previousIncarnation = incarnationsByWorker.put(worker.name, incarnation);
    if (previousIncarnation != null && previousIncarnation != incarnation) {
      retryDeadlineMillis = nowMillis + Timeouts.MAX_SITE_DELAY_MILLIS;
    }
  }

  private boolean hasHoldEnded(long nowMillis) {
    return nowMillis - unlimitedMillis >= getMaxLagMillis();
  }

  private long getMaxLagMillis() {
    return context.metadata.getLastHeader().getTimes().getMaxLagMillis();
  }
}
