package io.tallystream.runtime;

import java.util.List;

/** Counts latencies in fixed buckets, any number of them per call. Thread-safe. */
public final class LatencyHistogram {
  /** Inclusive. They are densest around the usual acknowledgement and visibility latencies. */
  public static final List<Integer> UPPER_BOUNDS_MILLIS =
      List.of(
          2, 5, 10, 20, 30, 40, 50, 60, 70, 80, 100, 125, 150, 200, 250, 300, 400, 500, 600, 800,
          1_000, 1_100, 1_200, 1_350, 1_500, 1_750, 2_000, 2_500, 3_000, 4_000, 5_000, 7_500,
          10_000, 15_000, 30_000, 60_000, 300_000);

  /** {@code counts} is not cumulative. Its last element counts the latencies above every bound. */
  public record Snapshot(long[] counts, double sumMillis) {}

  private final String name;
  private final String help;
  private final long[] counts = new long[UPPER_BOUNDS_MILLIS.size() + 1];
  private double sumMillis;

  LatencyHistogram(String name, String help) {
    this.name = name;
    this.help = help;
  }

  public String getName() {
    return name;
  }

  public String getHelp() {
    return help;
  }

  /** Adds {@code count} latencies, distributed uniformly between the two limits. */
  public synchronized void addLatencies(long minMillis, long maxMillis, long count) {
    long addedCount = 0;
    int index = 0;
    while (index < UPPER_BOUNDS_MILLIS.size() && UPPER_BOUNDS_MILLIS.get(index) < maxMillis) {
      long coveredMillis = UPPER_BOUNDS_MILLIS.get(index) - minMillis;
      if (coveredMillis > 0) {
        long cumulativeCount = Math.round((double) count * coveredMillis / (maxMillis - minMillis));
        counts[index] += cumulativeCount - addedCount;
        addedCount = cumulativeCount;
      }
      index++;
    }
    counts[index] += count - addedCount;
    sumMillis += count * ((minMillis + maxMillis) / 2.0);
  }

  public synchronized Snapshot takeSnapshot() {
    return new Snapshot(counts.clone(), sumMillis);
  }
}
