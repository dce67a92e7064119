package peers;

import java.lang.management.ManagementFactory;

/** Non-transactional in-memory sink (2 GiB) that retains the last totals emitted per subscriber. */
public final class Ledger {
  private static final long[] TOTALS = new long[3 * UsageGenerator.SUBSCRIBER_COUNT];
  private static volatile boolean hasOutput;

  private Ledger() {}

  public static void writeTotals(long subscriberId, long uplink, long downlink, long count) {
    if (!hasOutput) {
      reportFirstOutput();
    }
    int offset = 3 * UsageGenerator.getRank(subscriberId);
    TOTALS[offset] = uplink;
    TOTALS[offset + 1] = downlink;
    TOTALS[offset + 2] = count;
  }

  /** Returns the last record count emitted for the subscriber with the given rank. */
  public static long getRecordCount(int rank) {
    return TOTALS[3 * rank + 2];
  }

  public static long countKeys() {
    long keyCount = 0;
    for (int rank = 0; rank < UsageGenerator.SUBSCRIBER_COUNT; rank++) {
      keyCount += Long.signum(getRecordCount(rank));
    }
    return keyCount;
  }

  /** Prints the key count and asserts that the sum of all totals equals expected. */
  public static void verifyTotals(Checksum expected) {
    Checksum actual = new Checksum();
    for (int rank = 0; rank < UsageGenerator.SUBSCRIBER_COUNT; rank++) {
      actual.addUsage(rank, TOTALS[3 * rank], TOTALS[3 * rank + 1], TOTALS[3 * rank + 2]);
    }
    System.out.println("KEYS " + countKeys());
    actual.assertMatches(expected);
  }

  private static synchronized void reportFirstOutput() {
    if (!hasOutput) {
      hasOutput = true;
      System.out.println(
          "FIRST_OUTPUT uptimeMs=" + ManagementFactory.getRuntimeMXBean().getUptime());
    }
  }
}
