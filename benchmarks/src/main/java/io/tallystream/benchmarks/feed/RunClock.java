package io.tallystream.benchmarks.feed;

import java.util.concurrent.TimeUnit;

/**
 * Monotonic time since the start of a run's first phase, which processes agree on by wall clock.
 */
public final class RunClock {
  private final long startNanos;

  public RunClock(long startEpochMillis) {
    startNanos =
        System.nanoTime()
            + TimeUnit.MILLISECONDS.toNanos(startEpochMillis - System.currentTimeMillis());
  }

  /** Returns the time since the start, which is negative before it. */
  public long getMillis() {
    return Math.floorDiv(System.nanoTime() - startNanos, 1_000_000);
  }

  public void sleepUntil(long timeMillis) throws InterruptedException {
    Thread.sleep(Math.max(0, timeMillis - getMillis()));
  }
}
