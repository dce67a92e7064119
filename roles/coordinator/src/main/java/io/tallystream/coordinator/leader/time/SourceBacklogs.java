package io.tallystream.coordinator.leader.time;

import io.tallystream.protocol.proto.BatchTimes;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;

/**
 * Delays each watermark until the sources have delivered the records that were waiting for them, as
 * in Kafka. Streams hold the watermark only from their first record. A registered source is awaited
 * without a limit, and any other for watermark_max_lag at most. Times are on the monotonic clock.
 */
public final class SourceBacklogs {
  /** A live source reports within this time, also to a new leader. */
  private static final long REPORT_TIMEOUT_MILLIS = 15_000;

  private static final int MAX_SOURCE_COUNT = 4096;
  private static final int MAX_LOGGED_SOURCE_COUNT = 64;
  private static final int PROPOSALS_PER_DELAY = 64;

  /** All that reached a source before {@code deliveredUntilMillis} is acknowledged. */
  private record Report(
      long timeMillis, long deliveredUntilMillis, boolean hasLongBacklog, boolean finished) {}

  private record Proposal(long timeMillis, long watermarkMillis) {}

  private final long startMillis;
  private final boolean inherited;
  private final Map<String, Report> reportsBySource = new TreeMap<>();

  /** The {@code deliveredUntilMillis} of each registered source. */
  private final Map<String, Long> registeredSources = new TreeMap<>();

  private final Deque<Proposal> proposals = new ArrayDeque<>();
  private long previousAllocationMillis = Long.MIN_VALUE;
  private OptionalLong releasedMillis = OptionalLong.empty();

  /** As of the previous allocation, whose input {@link InputProgress} awaits. */
  private long deliveredUntilMillis = Long.MIN_VALUE;

  /** The same for the registered sources, including those that were removed since. */
  private long registeredDeliveredUntilMillis = Long.MAX_VALUE;

  /** When a registered source was last removed. */
  private long removalMillis = Long.MIN_VALUE;

  /** {@code inherited} says whether a source reported to the previous leader. */
  public SourceBacklogs(boolean inherited, long nowMillis) {
    this.inherited = inherited;
    startMillis = nowMillis;
  }

  /**
   * Returns false if there are too many sources.
   *
   * @param backlogAgeMillis how long a record may have waited for the source; empty if it has
   *     finished
   */
  public boolean recordReport(String sourceId, OptionalLong backlogAgeMillis, long nowMillis) {
    if (registeredSources.containsKey(sourceId)) {
      backlogAgeMillis.ifPresent(age -> registeredSources.put(sourceId, nowMillis - age));
      return true;
    }
    Report previous = reportsBySource.remove(sourceId);
    if (previous != null && backlogAgeMillis.isEmpty()) {
      // Its last records are acknowledged, but only a later allocation awaits their plan.
      reportsBySource.put(
          sourceId, new Report(nowMillis, previous.deliveredUntilMillis, false, true));
      return true;
    }
    if (reportsBySource.size() == MAX_SOURCE_COUNT) {
      return false;
    }
    backlogAgeMillis.ifPresent(
        age ->
            reportsBySource.put(
                sourceId,
                new Report(nowMillis, nowMillis - age, age > REPORT_TIMEOUT_MILLIS, false)));
    return true;
  }

  /**
   * Sets the sources that the registry names. One that is new has delivered nothing until it
   * reports.
   */
  public void setRegisteredSources(List<String> sourceIds, long nowMillis) {
    if (registeredSources.keySet().retainAll(sourceIds)) {
      removalMillis = nowMillis;
    }
    for (String id : sourceIds) {
      reportsBySource.remove(id);
      if (registeredSources.putIfAbsent(id, Long.MIN_VALUE) == null) {
        registeredDeliveredUntilMillis = Long.MIN_VALUE;
      }
    }
  }

  /** Takes the previous leader's {@link #listBacklogSourceIds}. */
  public void inheritBacklogs(List<String> sourceIds) {
    sourceIds.forEach(
        id -> reportsBySource.put(id, new Report(startMillis, Long.MIN_VALUE, true, false)));
  }

  /** Returns the sources that are awaited even while they are silent: their records still wait. */
  public List<String> listBacklogSourceIds() {
    return reportsBySource.entrySet().stream()
        .filter(source -> source.getValue().hasLongBacklog)
        .map(Map.Entry::getKey)
        .limit(MAX_LOGGED_SOURCE_COUNT)
        .toList();
  }

  public boolean hasSources(long nowMillis) {
    return !reportsBySource.isEmpty() || awaitsReports(nowMillis);
  }

  /** Returns whether a source is further behind than its reports explain. */
  public boolean hasBacklog(long nowMillis) {
    return reportsBySource.values().stream()
            .anyMatch(report -> report.deliveredUntilMillis < nowMillis - REPORT_TIMEOUT_MILLIS)
        || registeredSources.keySet().stream().anyMatch(id -> hasBacklog(id, nowMillis));
  }

  public boolean hasBacklog(String registeredSourceId, long nowMillis) {
    return registeredSources.getOrDefault(registeredSourceId, nowMillis)
        < nowMillis - REPORT_TIMEOUT_MILLIS;
  }

  /** Called once for each allocation. Returns the latest proposal that passes no waiting record. */
  public OptionalLong delayWatermark(
      OptionalLong proposedMillis, BatchTimes times, long nowMillis) {
    long timeoutMillis = Math.max(REPORT_TIMEOUT_MILLIS, times.getIdleTimeoutMillis());
    reportsBySource
        .values()
        .removeIf(
            report ->
                nowMillis - report.timeMillis
                    >= Math.max(
                        timeoutMillis, report.hasLongBacklog ? times.getMaxLagMillis() : 0));
    reportsBySource
        .values()
        .removeIf(
            report ->
                report.finished
                    && report.timeMillis + InputProgress.CONCURRENCY_MILLIS
                        <= previousAllocationMillis);
    long maxReleaseMillis = registeredDeliveredUntilMillis;
    // A removed source's records are acknowledged, but only a later allocation awaits their plan.
    boolean awaitsRemovedSource = removalMillis + InputProgress.CONCURRENCY_MILLIS > nowMillis;
    registeredDeliveredUntilMillis =
        registeredSources.values().stream()
            .reduce(awaitsRemovedSource ? maxReleaseMillis : Long.MAX_VALUE, Math::min);
    previousAllocationMillis = nowMillis;
    if (proposedMillis.isEmpty()
        || (!hasSources(nowMillis) && maxReleaseMillis == Long.MAX_VALUE)) {
      clearWatermarks();
      return proposedMillis;
    }
    if (proposals.isEmpty()
        || (nowMillis - proposals.getLast().timeMillis) * PROPOSALS_PER_DELAY
            >= nowMillis - proposals.getFirst().timeMillis) {
      proposals.add(new Proposal(nowMillis, proposedMillis.getAsLong()));
    }
    long releaseMillis =
        Math.min(
            maxReleaseMillis, Math.max(deliveredUntilMillis, nowMillis - times.getMaxLagMillis()));
    while (!proposals.isEmpty() && proposals.getFirst().timeMillis <= releaseMillis) {
      releasedMillis = OptionalLong.of(proposals.removeFirst().watermarkMillis);
    }
    deliveredUntilMillis =
        awaitsReports(nowMillis)
            ? Long.MIN_VALUE
            : reportsBySource.values().stream()
                .mapToLong(Report::deliveredUntilMillis)
                .min()
                .orElse(Long.MAX_VALUE);
    // The delivered records may have added a slower stream.
    return releasedMillis.stream()
        .map(released -> Math.min(released, proposedMillis.getAsLong()))
        .findFirst();
  }

  /** Drops the watermarks from before a reset of plan time. */
  public void clearWatermarks() {
    proposals.clear();
    releasedMillis = OptionalLong.empty();
  }

  private boolean awaitsReports(long nowMillis) {
    return inherited && nowMillis - startMillis < REPORT_TIMEOUT_MILLIS;
  }
}
