package io.tallystream.simulation.runtime;

import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;

/** The real CPU time of one host's actions. It excludes garbage collection and compilation. */
public final class CpuMeter {
  private final ThreadMXBean threads = ManagementFactory.getThreadMXBean();
  private long mainLoopNanos;
  private long otherThreadNanos;
  private long maxMainLoopActionNanos;

  CpuMeter() {}

  public long getMainLoopNanos() {
    return mainLoopNanos;
  }

  public long getOtherThreadNanos() {
    return otherThreadNanos;
  }

  public long getMaxMainLoopActionNanos() {
    return maxMainLoopActionNanos;
  }

  /** Runs {@code action}, and returns its CPU time in microseconds. */
  long measureAction(boolean onMainLoop, Runnable action) {
    long startNanos = threads.getCurrentThreadCpuTime();
    action.run();
    long nanos = threads.getCurrentThreadCpuTime() - startNanos;
    if (onMainLoop) {
      mainLoopNanos += nanos;
      maxMainLoopActionNanos = Math.max(maxMainLoopActionNanos, nanos);
    } else {
      otherThreadNanos += nanos;
    }
    return (nanos + 500) / 1_000;
  }
}
