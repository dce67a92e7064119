package io.tallystream.protocol;

/** The work of comparing resends with their originals, in records. */
public final class ResendCost {
  private static final int RECORDS_PER_FRAME = 64;

  private ResendCost() {}

  public static long computeCost(long frameCount, long recordCount) {
    return RECORDS_PER_FRAME * frameCount + recordCount;
  }
}
