package io.tallystream.benchmarks.traffic;

import io.tallystream.benchmarks.workload.Traffic;

/** Maps popularity ranks to subscriber ids and back. Ids are in the {@code Digits} encoding. */
public final class SubscriberIds {
  private static final long FIRST_IMSI = 1_310_150_000_000_000L;
  private static final long IMSI_COUNT = 1_000_000_000L;
  private static final long FIRST_18_DIGIT_ID = 1_000_000_000_000_000_000L;
  private static final long MAX_STRIDE = 1L << 32;

  private final int subscriberCount;
  private final long firstId;
  private final long slotCount;
  private final long stride;
  private final Permutation slotsByRank;

  public SubscriberIds(Traffic traffic) {
    subscriberCount = traffic.subscribers().count();
    Traffic.IdPattern pattern = traffic.subscribers().idPattern();
    firstId = pattern == Traffic.IdPattern.IMSI ? FIRST_IMSI : FIRST_18_DIGIT_ID;
    slotCount =
        switch (pattern) {
          case IMSI -> IMSI_COUNT;
          case STRIDED -> subscriberCount;
          case RANDOM -> FIRST_18_DIGIT_ID;
        };
    stride =
        pattern == Traffic.IdPattern.STRIDED
            ? Math.min(MAX_STRIDE, Long.highestOneBit(FIRST_18_DIGIT_ID / subscriberCount))
            : 1;
    slotsByRank = new Permutation(slotCount, traffic.seed());
  }

  public long getId(int rank) {
    return firstId + slotsByRank.mapForward(rank) * stride;
  }

  /** Returns the rank of {@code id}, or -1 if the workload has no such subscriber. */
  public int findRank(long id) {
    long offset = id - firstId;
    if (offset < 0 || offset % stride != 0 || offset / stride >= slotCount) {
      return -1;
    }
    long rank = slotsByRank.mapBackward(offset / stride);
    return rank < subscriberCount ? (int) rank : -1;
  }
}
