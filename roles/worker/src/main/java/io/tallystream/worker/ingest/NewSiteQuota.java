package io.tallystream.worker.ingest;

import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.IntSupplier;

/**
 * Bounds the sites that this receiver has admitted and that no ledger node has confirmed yet. The
 * bound is the worker's share of the ledger's free site ids, so that a burst cannot exceed their
 * limit before the ledger has counted it.
 */
final class NewSiteQuota {
  /** What all workers share without a recent answer, so that sites connect during an outage. */
  private static final int DEFAULT_FREE_COUNT = 1 << 17;

  private static final int MIN_DEFAULT_QUOTA = 1 << 13;
  private static final int MAX_QUOTA = 1 << 19;

  /** After this time, other workers may have used the free ids of an answer. */
  static final long ANSWER_EXPIRY_MILLIS = 10_000;

  private final IntSupplier workerCount;

  /** Keys are salted, so that a sender cannot choose site ids that collide. */
  private final LongLinkedOpenHashSet unconfirmedKeys = new LongLinkedOpenHashSet();

  private final long hashSalt;
  private long freeCount = Long.MAX_VALUE;
  private long answerExpiryMillis = Long.MIN_VALUE;

  NewSiteQuota(IntSupplier workerCount, long hashSalt) {
    this.workerCount = workerCount;
    this.hashSalt = hashSalt;
  }

  boolean hasRecentAnswer(long nowMillis) {
    return nowMillis < answerExpiryMillis;
  }

  long computeQuota(long nowMillis) {
    int count = Math.max(1, workerCount.getAsInt());
    return Math.min(
        freeCount / count,
        hasRecentAnswer(nowMillis)
            ? MAX_QUOTA
            : Math.max(MIN_DEFAULT_QUOTA, DEFAULT_FREE_COUNT / count));
  }

  /** Returns whether the quota has room for those of {@code siteIds} that it does not count yet. */
  boolean hasRoomFor(List<Long> siteIds, long nowMillis) {
    long addedCount =
        siteIds.stream().filter(id -> !unconfirmedKeys.contains(id ^ hashSalt)).count();
    return addedCount == 0 || unconfirmedKeys.size() + addedCount <= computeQuota(nowMillis);
  }

  void addSites(List<Long> siteIds) {
    siteIds.forEach(id -> unconfirmedKeys.add(id ^ hashSalt));
  }

  int getUnconfirmedCount() {
    return unconfirmedKeys.size();
  }

  /** Returns up to {@code maxCount} unconfirmed sites; consecutive calls rotate through all. */
  List<Long> selectUnconfirmedSites(int maxCount) {
    List<Long> siteIds = new ArrayList<>();
    while (siteIds.size() < Math.min(maxCount, unconfirmedKeys.size())) {
      long key = unconfirmedKeys.firstLong();
      unconfirmedKeys.addAndMoveToLast(key);
      siteIds.add(key ^ hashSalt);
    }
    return siteIds;
  }

  /** {@code answeredFreeCount} must already exclude {@code confirmedIds}. */
  void applyAnswer(List<Long> confirmedIds, OptionalLong answeredFreeCount, long nowMillis) {
    confirmedIds.forEach(id -> unconfirmedKeys.remove(id ^ hashSalt));
    if (answeredFreeCount.isPresent()) {
      freeCount = answeredFreeCount.getAsLong();
      answerExpiryMillis = nowMillis + ANSWER_EXPIRY_MILLIS;
    }
  }
}
