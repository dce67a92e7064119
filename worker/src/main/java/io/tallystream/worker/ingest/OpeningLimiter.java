package io.tallystream.worker.ingest;

import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Limits the rate at which a site opens streams and sequence gaps, each of which costs the
 * coordinators an entry of the sequence index.
 *
 * <p>A receiver knows only the span of sequences that it has accepted from each recent stream. A
 * frame that overlaps or touches the span continues the stream, fills a gap or is a resend, and is
 * always admitted. Any other frame is an opening and takes a token from its site's bucket.
 */
final class OpeningLimiter {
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

  private static final class Span {
    long firstSequence;
    long lastSequence;

    Span(long firstSequence, long lastSequence) {
      this.firstSequence = firstSequence;
      this.lastSequence = lastSequence;
    }

    boolean touchesFrame(ValidFrame frame) {
      return frame.firstSequence() - 1 <= lastSequence
          && frame.getLastSequence() >= firstSequence - 1;
    }

    void addFrame(ValidFrame frame) {
      firstSequence = Math.min(firstSequence, frame.firstSequence());
      lastSequence = Math.max(lastSequence, frame.getLastSequence());
    }
  }

  private static final int MAX_TRACKED_ENTRIES = 65_536;
  private static final double MILLIS_PER_HOUR = 3_600_000;

  private final long maxOpeningsPerHour;

  // Both maps forget their oldest entry when full. A forgotten stream costs its site one opening.
  private final Map<StreamKey, Span> spans = new LinkedHashMap<>();

  /** The time at which each site's bucket is full again. */
  private final Map<Long, Double> refillMillisBySite = new LinkedHashMap<>();

  OpeningLimiter(long maxOpeningsPerHour) {
    this.maxOpeningsPerHour = maxOpeningsPerHour;
  }

  /** Admits {@code frame} and returns null, or says when its site may open a stream or gap. */
  @Nullable Deferral admitFrame(ValidFrame frame, long nowMillis) {
    Span span = spans.get(new StreamKey(frame.siteId(), frame.streamId()));
    if (span != null && span.touchesFrame(frame)) {
      span.addFrame(frame);
      return null;
    }
    return admitFrames(List.of(frame), nowMillis);
  }

  /** Admits all of {@code frames} or none. A site is charged at most one full bucket per call. */
  @Nullable Deferral admitFrames(List<ValidFrame> frames, long nowMillis) {
    Map<StreamKey, Span> newSpans = new LinkedHashMap<>();
    Map<Long, Long> openingCountsBySite = new LinkedHashMap<>();
    for (ValidFrame frame : frames) {
      StreamKey key = new StreamKey(frame.siteId(), frame.streamId());
      Span span = newSpans.getOrDefault(key, spans.get(key));
      if (span == null || !span.touchesFrame(frame)) {
        openingCountsBySite.merge(frame.siteId(), 1L, Long::sum);
      }
      Span extended =
          span == null
              ? new Span(frame.firstSequence(), frame.getLastSequence())
              : new Span(span.firstSequence, span.lastSequence);
      extended.addFrame(frame);
      newSpans.put(key, extended);
    }
    Map<Long, Double> newRefillMillis = new HashMap<>();
    for (Map.Entry<Long, Long> openings : openingCountsBySite.entrySet()) {
      double chargeMillis =
          MILLIS_PER_HOUR * Math.min(1, (double) openings.getValue() / maxOpeningsPerHour);
      double debtMillis =
          Math.max(
              0,
              refillMillisBySite.getOrDefault(openings.getKey(), (double) nowMillis) - nowMillis);
      if (debtMillis + chargeMillis > MILLIS_PER_HOUR) {
        return Deferral.createSiteLimit(
            (int) Math.ceil(debtMillis + chargeMillis - MILLIS_PER_HOUR),
            "site_id=%d opens more than max_site_openings_per_hour=%d streams and sequence gaps"
                .formatted(openings.getKey(), maxOpeningsPerHour));
      }
      newRefillMillis.put(openings.getKey(), nowMillis + debtMillis + chargeMillis);
    }
    newSpans.forEach((key, span) -> putBounded(spans, key, span));
    newRefillMillis.forEach((siteId, millis) -> putBounded(refillMillisBySite, siteId, millis));
    return null;
  }

  private static <K, V> void putBounded(Map<K, V> map, K key, V value) {
    map.remove(key);
    map.put(key, value);
    if (map.size() > MAX_TRACKED_ENTRIES) {
      map.remove(map.keySet().iterator().next());
    }
  }
}
