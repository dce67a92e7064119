package io.tallystream.coordinator.leader.state;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Predicate;

/** How recent each worker's inventory is, on the leader's monotonic clock. */
public final class ReportTimes {
  private static final long NEVER = Long.MIN_VALUE;

  /** A report that answers a poll after {@code pollNumber} is from after {@code markMillis}. */
  private static final class Progress {
    long pollNumber;
    long markMillis = NEVER;
    long reportedMillis = NEVER;
  }

  private final Map<WorkerView, Progress> progressByWorker = new HashMap<>();

  /** Called before a round of polls. */
  public void startRound(Collection<WorkerView> workers, long nowMillis) {
    progressByWorker.keySet().retainAll(new HashSet<>(workers));
    for (WorkerView worker : workers) {
      Progress progress = updateProgress(worker);
      if (progress.reportedMillis == progress.markMillis) {
        progress.pollNumber = worker.getSentPollNumber();
        progress.markMillis = nowMillis;
      }
    }
  }

  /**
   * Returns the time before which every acknowledged block has been reported by a live worker. Such
   * a block is in {@code durableDomainCount} domains, so fewer than that may be silent, and none if
   * a worker of another domain may have lost its copy.
   */
  public OptionalLong findReportedUntilMillis(
      Collection<WorkerView> workers, int durableDomainCount) {
    return findReportedUntilMillis(workers, durableDomainCount, WorkerView::isReconciled);
  }

  /** As above, where {@code hasIntactDisk} selects the workers that have lost no copy. */
  public OptionalLong findReportedUntilMillis(
      Collection<WorkerView> workers, int durableDomainCount, Predicate<WorkerView> hasIntactDisk) {
    Map<String, Long> timesByDomain = new HashMap<>();
    for (WorkerView worker : workers) {
      long reportedMillis = updateProgress(worker).reportedMillis;
      timesByDomain.merge(
          worker.domain,
          worker.isLive() && !worker.hasUnreadableBlocks() ? reportedMillis : NEVER,
          Math::min);
    }
    List<Map.Entry<String, Long>> times =
        timesByDomain.entrySet().stream().sorted(Map.Entry.comparingByValue()).toList();
    if (times.isEmpty() || WorkerRegistry.countUnreadableDomains(workers) >= durableDomainCount) {
      return OptionalLong.empty();
    }
    String slowestDomain = times.get(0).getKey();
    boolean othersHaveCopies =
        workers.stream()
            .allMatch(worker -> hasIntactDisk.test(worker) || worker.domain.equals(slowestDomain));
    long timeMillis =
        times.get(othersHaveCopies ? Math.min(durableDomainCount, times.size()) - 1 : 0).getValue();
    return timeMillis == NEVER ? OptionalLong.empty() : OptionalLong.of(timeMillis);
  }

  private Progress updateProgress(WorkerView worker) {
    Progress progress = progressByWorker.computeIfAbsent(worker, absent -> new Progress());
    if (worker.getReport().getPollNumber() > progress.pollNumber) {
      progress.reportedMillis = progress.markMillis;
    }
    return progress;
  }
}
