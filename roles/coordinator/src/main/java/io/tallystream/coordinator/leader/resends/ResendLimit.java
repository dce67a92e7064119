package io.tallystream.coordinator.leader.resends;

import io.tallystream.coordinator.metadata.resends.FrameRangeSet;
import io.tallystream.protocol.ResendCost;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.RefusedSites;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.LongArrays;
import it.unimi.dsi.fastutil.longs.LongRBTreeSet;
import it.unimi.dsi.fastutil.longs.LongSortedSet;
import java.util.Arrays;

/**
 * Limits the sites that resend faster than the cluster compares. Otherwise a rewound source would
 * fill the workers' logs, and all other input would queue behind it. See
 * journal/duplicate-proof.md.
 */
public final class ResendLimit {
  /** A few seconds of comparing, and far below the pending ranges that stop new blocks. */
  static final long MAX_PENDING_COST = 1 << 23;

  /** The pending resends of sites without a limit. */
  private static final long ORDINARY_COST = MAX_PENDING_COST / 16;

  /** A rewound source has few connections, so the credit is not divided among more workers. */
  private static final int MAX_CREDIT_SHARES = 16;

  private final LongSortedSet siteIds = new LongRBTreeSet();
  private long lastBusyMillis;
  private long lastBatch;

  /** Sets the fields of {@code sites} that concern resends, as of the planned {@code batch}. */
  public void applyLimit(
      FrameRangeSet pending,
      long batch,
      int workerCount,
      long nowMillis,
      RefusedSites.Builder sites) {
    long cost = ResendCost.computeCost(pending.getRangeCount(), pending.getRecordCount());
    if (cost > ORDINARY_COST) {
      lastBusyMillis = nowMillis;
    } else if (nowMillis - lastBusyMillis > Timeouts.SETTLE_MILLIS) {
      siteIds.clear();
    }
    if (cost > MAX_PENDING_COST && batch != lastBatch) {
      addLargestSites(pending, cost);
    }
    if (siteIds.isEmpty()) {
      sites.clearResendingSiteIds().clearResendCredit().clearCreditBatch();
    } else if (batch != lastBatch) {
      sites
          .clearResendingSiteIds()
          .addAllResendingSiteIds(siteIds)
          .setCreditBatch(batch)
          .setResendCredit(
              Math.max(0, MAX_PENDING_COST - cost)
                  / Math.max(1, Math.min(workerCount, MAX_CREDIT_SHARES)));
    }
    lastBatch = batch;
  }

  private void addLargestSites(FrameRangeSet pending, long cost) {
    Long2LongMap costsBySite = pending.getCostsBySite();
    long[] largestFirst = costsBySite.keySet().toLongArray();
    Arrays.sort(largestFirst);
    LongArrays.mergeSort(
        largestFirst, (left, right) -> Long.compare(costsBySite.get(right), costsBySite.get(left)));
    long remainingCost = cost;
    for (int index = 0; remainingCost > ORDINARY_COST; index++) {
      siteIds.add(largestFirst[index]);
      remainingCost -= costsBySite.get(largestFirst[index]);
    }
  }
}
