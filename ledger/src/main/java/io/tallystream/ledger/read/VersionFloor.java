package io.tallystream.ledger.read;

import io.tallystream.api.sink.Retention;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Tracks which versions of a shard's totals readers may still ask for. */
public final class VersionFloor {
  static final long PIN_MILLIS = 6000;

  private record Publication(long batch, long timeMillis) {}

  private final long floorMillis;
  private final Deque<Publication> recentPublications = new ArrayDeque<>();
  private final NavigableMap<Long, Long> expiryMillisByPinnedBatch = new TreeMap<>();
  private long lastBatch;
  private long settledBatch;

  public VersionFloor(long floorMillis) {
    this.floorMillis = floorMillis;
  }

  public void recordPublishedBatch(long batch, long nowMillis) {
    if (batch < lastBatch) {
      recentPublications.clear();
      settledBatch = 0;
    }
    lastBatch = batch;
    recentPublications.add(new Publication(batch, nowMillis));
  }

  public Retention getRetention(long nowMillis, long archivedBatch, long historyBytes) {
    while (!recentPublications.isEmpty()
        && nowMillis - recentPublications.getFirst().timeMillis() >= floorMillis) {
      settledBatch = recentPublications.removeFirst().batch();
    }
    expiryMillisByPinnedBatch.values().removeIf(expiryMillis -> expiryMillis <= nowMillis);
    // Another shard may be one batch behind, and then that batch is the visible one.
    long floorBatch = Math.max(0, settledBatch - 1);
    long pinnedBatch =
        expiryMillisByPinnedBatch.isEmpty() ? floorBatch : expiryMillisByPinnedBatch.firstKey();
    return new Retention(
        floorBatch, Math.min(floorBatch, pinnedBatch), archivedBatch, historyBytes);
  }

  void pinBatch(long batch, long nowMillis) {
    expiryMillisByPinnedBatch.put(batch, nowMillis + PIN_MILLIS);
  }
}
