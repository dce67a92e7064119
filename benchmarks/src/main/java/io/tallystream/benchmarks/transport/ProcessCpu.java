package io.tallystream.benchmarks.transport;

import java.time.Duration;

/** Reads the CPU time of this process. */
final class ProcessCpu {
  private ProcessCpu() {}

  /** Returns user plus system time of all threads. */
  static long getCpuNanos() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
  }
}
