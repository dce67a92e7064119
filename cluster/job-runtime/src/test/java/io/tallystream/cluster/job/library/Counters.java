package io.tallystream.cluster.job.library;

import java.util.HashMap;
import java.util.Map;

/** A library with counters, of which only some affect the results of later calls. */
public final class Counters {
  private static long callCount;

  private final Map<Long, String> textsByValue = new HashMap<>();
  private int entryCount;
  private int digitCount;
  private int seed;

  public static long incrementCount() {
    return ++callCount;
  }

  public synchronized String formatCached(long value) {
    if (textsByValue.putIfAbsent(value, Long.toString(value)) == null) {
      entryCount++;
    }
    return textsByValue.get(value);
  }

  public int countDistinct(long value) {
    formatCached(value);
    return entryCount;
  }

  public int countDigits(long value) {
    digitCount = 0;
    for (long rest = value; rest != 0; rest /= 10) {
      digitCount++;
    }
    return digitCount;
  }

  public int getSeed(int constant) {
    if (seed == 0) {
      seed = 31 * constant;
    }
    return seed;
  }
}
