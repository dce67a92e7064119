package io.tallystream.worker.ingest;

import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.IntervalSet.Interval;
import io.tallystream.protocol.SiteReserve;
import io.tallystream.worker.admission.AdmissionState;
import io.tallystream.worker.admission.CorrectionAllowance;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate at which a site opens streams and sequence gaps, each of which costs the
 * coordinators an interval of the id index.
 *
 * <p>A receiver knows the intervals that it has admitted from each recent stream. Input that
 * overlaps or touches one of them adds no interval, and is always admitted. Any other is an
 * opening, and takes a token from its site's bucket. Intervals hold {@code sequence - 1}, so that
 * the end of a frame at 2^63-1 does not overflow.
 *
 * <p>Corrections have the gaps of the rejects that they replace, which their sender cannot avoid.
 * They take tokens only beyond their {@link CorrectionAllowance}, or while the cluster is at its
 * limit.
 *
 * <p>While the cluster is at its limit, sites that are new to this receiver also share a bucket, so
 * that a sender cannot escape the limit with new site ids. While the ledger has no room for more
 * sites, only those that it confirms are admitted, and a few single ones from its reserve.
 */
final class GapRateLimiter {
  private record StreamKey(long siteId, long streamId) implements Comparable<StreamKey> {
    // The generated methods go through method handles, which only the C2 compiler inlines.
    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof StreamKey key && siteId == key.siteId && streamId == key.streamId;
    }

    @Override
    public int hashCode() {
      return 31 * Long.hashCode(siteId) + Long.hashCode(streamId);
    }

    // The order keeps lookups logarithmic when ids collide in the hash table.
    @Override
    public int compareTo(StreamKey other) {
      int order = Long.compare(siteId, other.siteId);
      return order != 0 ? order : Long.compare(streamId, other.streamId);
    }
  }

  /**
   * A connection's latest stream, which spares its next frame a lookup. A connection's state
   * extends this class, because a separate object would be another cache miss.
   */
  static class StreamCache {
    private @Nullable HighestInterval highest;
  }

  /** A limit on the sites that this receiver does not remember. */
  interface NewSiteLimit {
    /** Returns why input of {@code siteIds} must wait, or null. */
    @Nullable Deferral checkSites(List<Long> siteIds);

    /** Receives the sites of input that was admitted. */
    void recordSites(List<Long> siteIds);
  }

  /** The two buckets of new sites. A request for one site does not wait behind those for many. */
  private static final int SINGLE_SITE_BUCKET = 0;

  private static final int MULTIPLE_SITE_BUCKET = 1;

  /** For sites that are new only to this receiver, which a flood of invented ids does not empty. */
  private static final int KNOWN_SITE_BUCKET = 2;

  /** The time in which a lookup has usually confirmed a known site. */
  private static final int LOOKUP_DELAY_MILLIS = 500;

  /** A stream's highest interval, which nearly every frame extends. */
  private static final class HighestInterval {
    final long siteId;
    final long streamId;
    long start;
    long end;

    /** Whether it has left the map, so that a {@link StreamCache} must not use it. */
    boolean removed;

    /** The {@code continuationCount} when it last entered the continued streams; 0 if never. */
    long continuationNumber;

    HighestInterval(StreamKey key, Interval interval) {
      siteId = key.siteId();
      streamId = key.streamId();
      start = interval.start();
      end = interval.end();
    }

    boolean touchesInterval(long otherStart, long otherEnd) {
      return otherStart <= end && otherEnd >= start;
    }
  }

  private static final int MAX_TRACKED_ENTRIES = 65_536;

  /** An interval takes 70 to 200 bytes, so the two maps take at most a tenth of the heap. */
  private static final int HEAP_BYTES_PER_LOWER_INTERVAL = 4_096;

  private static final double MILLIS_PER_HOUR = 3_600_000;

  /** What every site keeps while the cluster is at its limit, so that it can open a stream. */
  private static final long MIN_NEW_INTERVALS_PER_HOUR = 60;

  private final long maxNewIntervalsPerHour;
  private final long maxLowerAdditionCount;
  private final AdmissionState admission;
  private final BooleanSupplier refusesNewSites;
  private final UnaryOperator<List<Long>> selectUnknownSites;
  private final NewSiteLimit newSiteLimit;

  // The maps forget entries when full. A forgotten interval costs its site one opening.
  private final Map<StreamKey, HighestInterval> highestIntervals = new LinkedHashMap<>();
  private Map<StreamKey, IntervalSet> lowerIntervals = new HashMap<>();

  /** The former {@link #lowerIntervals}, so that a full map forgets none of the latest ones. */
  private Map<StreamKey, IntervalSet> previousLowerIntervals = new HashMap<>();

  /**
   * Holds the highest intervals that were extended, which a flood of new streams does not evict.
   */
  private final Map<StreamKey, HighestInterval> continuedIntervals = new LinkedHashMap<>();

  /** The time at which each site's bucket is full again. */
  private final Map<Long, Double> refillMillisBySite = new LinkedHashMap<>();

  private final double[] newSiteRefillMillis = {
    Double.NEGATIVE_INFINITY, Double.NEGATIVE_INFINITY, Double.NEGATIVE_INFINITY
  };

  /** The sites that have continued a stream, which a flood of other site ids does not evict. */
  private final Map<Long, Boolean> continuingSites = new LinkedHashMap<>();

  private double reserveRefillMillis = Double.NEGATIVE_INFINITY;
  private long lowerAdditionCount;
  private long continuationCount;

  GapRateLimiter(
      long maxNewIntervalsPerHour,
      long heapBytes,
      AdmissionState admission,
      BooleanSupplier refusesNewSites,
      UnaryOperator<List<Long>> selectUnknownSites,
      NewSiteLimit newSiteLimit) {
    this.newSiteLimit = newSiteLimit;
    this.maxNewIntervalsPerHour = maxNewIntervalsPerHour;
    maxLowerAdditionCount =
        Math.max(MAX_TRACKED_ENTRIES / 2, heapBytes / HEAP_BYTES_PER_LOWER_INTERVAL);
    this.admission = admission;
    this.refusesNewSites = refusesNewSites;
    this.selectUnknownSites = selectUnknownSites;
  }

  /** Admits {@code frame} and returns null, or says when its site may open a stream or gap. */
  @Nullable Deferral admitFrame(ValidFrame frame, StreamCache cache, long nowMillis) {
    HighestInterval highest = cache.highest;
    if (highest == null
        || highest.removed
        || highest.siteId != frame.siteId()
        || highest.streamId != frame.streamId()) {
      highest = findHighestInterval(new StreamKey(frame.siteId(), frame.streamId()));
      cache.highest = highest;
    }
    if (highest == null
        || !extendIfTouching(highest, frame.firstSequence() - 1, frame.getLastSequence())) {
      return admitFrames(List.of(frame), nowMillis);
    }
    return null;
  }

  /** Admits all of {@code frames} or none. A full bucket admits any number, and goes into debt. */
  @Nullable Deferral admitFrames(List<ValidFrame> frames, long nowMillis) {
    Map<StreamKey, IntervalSet> added = new LinkedHashMap<>();
    for (ValidFrame frame : frames) {
      added
          .computeIfAbsent(
              new StreamKey(frame.siteId(), frame.streamId()), key -> new IntervalSet())
          .addInterval(frame.firstSequence() - 1, frame.getLastSequence());
    }
    Map<Long, Long> newIntervalCountsBySite = new LinkedHashMap<>();
    Map<Long, Long> exemptCountsBySite = new LinkedHashMap<>();
    added.forEach(
        (key, intervals) -> {
          for (Interval interval : intervals.listIntervals()) {
            if (!touchesKnownInterval(key, interval)) {
              boolean exempt =
                  exemptCountsBySite.getOrDefault(key.siteId(), 0L)
                      < getExemptCount(key, nowMillis);
              (exempt ? exemptCountsBySite : newIntervalCountsBySite)
                  .merge(key.siteId(), 1L, Long::sum);
            }
          }
        });
    List<Long> newSiteIds =
        added.keySet().stream().map(StreamKey::siteId).filter(this::isNewSite).distinct().toList();
    Deferral deferral = newSiteLimit.checkSites(newSiteIds);
    boolean usesReserve =
        (deferral != null || refusesNewSites.getAsBoolean())
            && takeReserveToken(newSiteIds, nowMillis);
    if (deferral == null || usesReserve) {
      deferral = chargeSites(newIntervalCountsBySite, usesReserve, nowMillis);
    }
    if (deferral == null) {
      newSiteLimit.recordSites(newSiteIds);
      exemptCountsBySite.forEach(admission.getCorrectionAllowance()::chargeOpenings);
      added.forEach(
          (key, intervals) ->
              intervals.listIntervals().forEach(interval -> addInterval(key, interval)));
    }
    return deferral;
  }

  private @Nullable Deferral chargeSites(
      Map<Long, Long> newIntervalCountsBySite, boolean usesReserve, long nowMillis) {
    long newIntervalsPerHour = computeNewIntervalsPerHour();
    Map<Long, Double> newRefillMillis = new LinkedHashMap<>();
    for (Map.Entry<Long, Long> newIntervals : newIntervalCountsBySite.entrySet()) {
      long siteId = newIntervals.getKey();
      double newIntervalCount = newIntervals.getValue();
      double requiredMillis = MILLIS_PER_HOUR * Math.min(1, newIntervalCount / newIntervalsPerHour);
      double debtMillis =
          Math.max(0, refillMillisBySite.getOrDefault(siteId, (double) nowMillis) - nowMillis);
      if (debtMillis + requiredMillis > MILLIS_PER_HOUR) {
        String reason = describeLimit(siteId, newIntervalsPerHour);
        admission.recordLimitedSite(siteId, reason, nowMillis);
        double delayMillis = debtMillis + requiredMillis - MILLIS_PER_HOUR;
        return Deferral.createSiteLimit(
            (int) Math.ceil(Math.min(MILLIS_PER_HOUR, delayMillis)), reason);
      }
      double chargeMillis =
          Math.max(requiredMillis, MILLIS_PER_HOUR * newIntervalCount / maxNewIntervalsPerHour);
      newRefillMillis.put(siteId, nowMillis + debtMillis + chargeMillis);
    }
    Deferral deferral = usesReserve ? null : chargeNewSites(newIntervalCountsBySite, nowMillis);
    if (deferral == null) {
      newRefillMillis.forEach((siteId, millis) -> putBounded(refillMillisBySite, siteId, millis));
    }
    return deferral;
  }

  /** The least rate lets all the sites that a receiver can track connect after its restart. */
  private @Nullable Deferral chargeNewSites(
      Map<Long, Long> newIntervalCountsBySite, long nowMillis) {
    if (!isClusterAtLimit()) {
      return null;
    }
    List<Long> newSiteIds =
        newIntervalCountsBySite.keySet().stream().filter(this::isNewSite).toList();
    if (newSiteIds.isEmpty()) {
      return null;
    }
    List<Long> unknownSiteIds = selectUnknownSites.apply(newSiteIds);
    if (!unknownSiteIds.isEmpty() && refusesNewSites.getAsBoolean()) {
      return Deferral.createSiteLimit(
          LOOKUP_DELAY_MILLIS,
          "the ledger has no room for new sites, and has not confirmed that it knows site_id=%d; see the alarm site_table_full"
              .formatted(unknownSiteIds.get(0)));
    }
    long newIntervalsPerHour = Math.max(MAX_TRACKED_ENTRIES, admission.getNewIntervalsPerHour());
    double chargeMillis =
        MILLIS_PER_HOUR
            * newSiteIds.stream().mapToLong(newIntervalCountsBySite::get).sum()
            / newIntervalsPerHour;
    int bucket = newSiteIds.size() == 1 ? SINGLE_SITE_BUCKET : MULTIPLE_SITE_BUCKET;
    if (unknownSiteIds.isEmpty()) {
      bucket = KNOWN_SITE_BUCKET;
    }
    double debtMillis = Math.max(0, newSiteRefillMillis[bucket] - nowMillis);
    double delayMillis = debtMillis + Math.min(MILLIS_PER_HOUR, chargeMillis) - MILLIS_PER_HOUR;
    if (delayMillis > 0) {
      String reason =
          "site_id=%d is one of the new sites that together open more than %d streams per hour while the cluster's id index is at a limit"
              .formatted(newSiteIds.get(0), newIntervalsPerHour);
      admission.recordLimitedSite(newSiteIds.get(0), reason, nowMillis);
      return Deferral.createSiteLimit(
          (int) Math.ceil(Math.min(MILLIS_PER_HOUR, delayMillis)), reason);
    }
    newSiteRefillMillis[bucket] = nowMillis + debtMillis + chargeMillis;
    return null;
  }

  private boolean isNewSite(long siteId) {
    return !refillMillisBySite.containsKey(siteId) && !continuingSites.containsKey(siteId);
  }

  private boolean isClusterAtLimit() {
    return admission.getNewIntervalsPerHour() > 0 || refusesNewSites.getAsBoolean();
  }

  /** Returns how many openings of the stream's site take no token. */
  private long getExemptCount(StreamKey key, long nowMillis) {
    return isClusterAtLimit() || !CorrectionIds.isCorrectionStream(key.streamId())
        ? 0
        : admission.getCorrectionAllowance().getRemainingCount(key.siteId(), nowMillis);
  }

  /**
   * Admits one site at a time, so that a request with many invented ids takes none of the reserve.
   */
  private boolean takeReserveToken(List<Long> newSiteIds, long nowMillis) {
    double refillMillis =
        Math.max(reserveRefillMillis, (double) nowMillis)
            + MILLIS_PER_HOUR / SiteReserve.SITES_PER_HOUR;
    if (!admission.hasSiteReserve()
        || refillMillis - nowMillis > MILLIS_PER_HOUR
        || selectUnknownSites.apply(newSiteIds).size() != 1) {
      return false;
    }
    reserveRefillMillis = refillMillis;
    return true;
  }

  private @Nullable HighestInterval findHighestInterval(StreamKey key) {
    HighestInterval continued = continuedIntervals.get(key);
    return continued != null ? continued : highestIntervals.get(key);
  }

  private boolean extendIfTouching(HighestInterval highest, long start, long end) {
    if (!highest.touchesInterval(start, end)) {
      return false;
    }
    if (start < highest.start || end > highest.end) {
      highest.start = Math.min(highest.start, start);
      highest.end = Math.max(highest.end, end);
      recordContinuation(highest);
    }
    return true;
  }

  /**
   * Reinserts {@code highest} only once it is halfway to eviction, to spare most frames the maps.
   */
  private void recordContinuation(HighestInterval highest) {
    if (highest.continuationNumber == 0
        || continuationCount - highest.continuationNumber > MAX_TRACKED_ENTRIES / 2) {
      highest.continuationNumber = ++continuationCount;
      StreamKey key = new StreamKey(highest.siteId, highest.streamId);
      highestIntervals.remove(key);
      continuedIntervals.remove(key);
      markRemoved(putBounded(continuedIntervals, key, highest));
      putBounded(continuingSites, highest.siteId, true);
    }
  }

  /** While the cluster is at its limit, the sites share this worker's part of it evenly. */
  private long computeNewIntervalsPerHour() {
    long workerLimit = admission.getNewIntervalsPerHour();
    long share = workerLimit / Math.max(1, refillMillisBySite.size());
    return workerLimit == 0
        ? maxNewIntervalsPerHour
        : Math.min(maxNewIntervalsPerHour, Math.max(MIN_NEW_INTERVALS_PER_HOUR, share));
  }

  private String describeLimit(long siteId, long newIntervalsPerHour) {
    return newIntervalsPerHour == maxNewIntervalsPerHour
        ? "site_id=%d opens more than max_site_openings_per_hour=%d streams and sequence gaps"
            .formatted(siteId, maxNewIntervalsPerHour)
        : "site_id=%d opens more than %d streams and sequence gaps per hour, its share while the cluster's id index is at a limit"
            .formatted(siteId, newIntervalsPerHour);
  }

  private boolean touchesKnownInterval(StreamKey key, Interval interval) {
    HighestInterval highest = findHighestInterval(key);
    return (highest != null && highest.touchesInterval(interval.start(), interval.end()))
        || touchesInterval(lowerIntervals.get(key), interval.start(), interval.end())
        || touchesInterval(previousLowerIntervals.get(key), interval.start(), interval.end());
  }

  private static boolean touchesInterval(@Nullable IntervalSet intervals, long start, long end) {
    return intervals != null && intervals.touchesInterval(start, end);
  }

  private void addInterval(StreamKey key, Interval interval) {
    HighestInterval highest = findHighestInterval(key);
    if (highest == null) {
      markRemoved(putBounded(highestIntervals, key, new HighestInterval(key, interval)));
    } else if (interval.start() > highest.end) {
      addLowerInterval(key, highest.start, highest.end);
      highest.start = interval.start();
      highest.end = interval.end();
      recordContinuation(highest);
    } else if (!extendIfTouching(highest, interval.start(), interval.end())) {
      addLowerInterval(key, interval.start(), interval.end());
    }
  }

  private static void markRemoved(@Nullable HighestInterval evicted) {
    if (evicted != null) {
      evicted.removed = true;
    }
  }

  private void addLowerInterval(StreamKey key, long start, long end) {
    IntervalSet previous = previousLowerIntervals.get(key);
    // Adding a resent interval again would evict those that are resent after it.
    if (previous != null && previous.containsInterval(start, end)) {
      return;
    }
    if (!touchesInterval(lowerIntervals.get(key), start, end)
        && ++lowerAdditionCount > maxLowerAdditionCount) {
      previousLowerIntervals = lowerIntervals;
      lowerIntervals = new HashMap<>();
      lowerAdditionCount = 1;
    }
    lowerIntervals.computeIfAbsent(key, absent -> new IntervalSet()).addInterval(start, end);
  }

  /** Returns the value that {@code value} replaces or evicts, if any. */
  private static <K, V> @Nullable V putBounded(Map<K, V> map, K key, V value) {
    V replaced = map.remove(key);
    map.put(key, value);
    return map.size() > MAX_TRACKED_ENTRIES ? map.remove(map.keySet().iterator().next()) : replaced;
  }
}
