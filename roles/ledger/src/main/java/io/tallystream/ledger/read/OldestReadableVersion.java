package io.tallystream.ledger.read;

import io.tallystream.api.sink.Retention;
import io.tallystream.protocol.config.Timeouts;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Tracks which versions of a shard's totals readers may still ask for. */
public final class OldestReadableVersion {
  static final long PIN_MILLIS = 2 * Timeouts.MAX_PAUSE_MILLIS;

  private record Publication(long batch, long timeMillis) {}

  private final long floorMillis;
  private final Deque<Publication> recentPublications = new ArrayDeque<>();
  private final NavigableMap<Long, Long> expiryMillisByPinnedBatch = new TreeMap<>();
  private final NavigableMap<Long, Long> expiryMillisByCopiedBatch = new TreeMap<>();
  private long lastBatch;
  private long settledBatch;
  private long longScanExpiryMillis = Long.MIN_VALUE;

  public OldestReadableVersion(long floorMillis) {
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

  /** Returns the oldest batch that may have been the visible one within {@code floorMillis}. */
  public long getFloorBatch(long nowMillis) {
    while (!recentPublications.isEmpty()
        && nowMillis - recentPublications.getFirst().timeMillis() >= floorMillis) {
      settledBatch = recentPublications.removeFirst().batch();
    }
    // Another shard may be one batch behind, and then that batch is the visible one.
    return Math.max(0, settledBatch - 1);
  }

  public Retention getRetention(long nowMillis, long replicatedAuditBatch, long historyBytes) {
    expiryMillisByPinnedBatch.values().removeIf(expiryMillis -> expiryMillis <= nowMillis);
    long floorBatch = getFloorBatch(nowMillis);
    long pinnedBatch =
        expiryMillisByPinnedBatch.isEmpty() ? floorBatch : expiryMillisByPinnedBatch.firstKey();
    expiryMillisByCopiedBatch.values().removeIf(expiryMillis -> expiryMillis <= nowMillis);
    long deletableBatch =
        expiryMillisByCopiedBatch.isEmpty()
            ? replicatedAuditBatch
            : Math.min(replicatedAuditBatch, Math.max(0, expiryMillisByCopiedBatch.firstKey() - 1));
    return new Retention(
        floorBatch, Math.min(floorBatch, pinnedBatch), deletableBatch, historyBytes);
  }

  /** Returns whether a running scan reads a version that only its pin retains. */
  public boolean hasLongScan(long nowMillis) {
    return nowMillis < longScanExpiryMillis;
  }

  /** Keeps the history from {@code batch} on, for a copy that continues after that batch. */
  void pinHistory(long batch, long nowMillis) {
    expiryMillisByCopiedBatch.put(batch, nowMillis + PIN_MILLIS);
  }

  void pinBatch(long batch, long nowMillis) {
    expiryMillisByPinnedBatch.put(batch, nowMillis + PIN_MILLIS);
    if (batch < settledBatch) {
      longScanExpiryMillis = nowMillis + PIN_MILLIS / 3;
    }
  }
}
