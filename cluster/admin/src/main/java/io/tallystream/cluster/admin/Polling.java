package io.tallystream.cluster.admin;

import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions outside this process. */
public final class Polling {
  private static final long INTERVAL_MILLIS = 40;

  private Polling() {}

  /** Returns whether {@code condition} became true within {@code timeout}. */
  public static boolean waitUntil(Duration timeout, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      try {
        Thread.sleep(INTERVAL_MILLIS);
      } catch (InterruptedException interruption) {
        Thread.currentThread().interrupt();
        throw new ClusterException("interrupted while waiting for the nodes", interruption);
      }
    }
    return true;
  }
}
