package io.tallystream.cluster.admin;

import java.time.Duration;
import org.slf4j.LoggerFactory;

/**
 * Logs what a long-running command waits for. The interval exceeds other commands' default
 * timeouts.
 */
public final class WaitWarning {
  private static final Duration INTERVAL = Duration.ofSeconds(90);

  private long dueNanos = System.nanoTime() + INTERVAL.toNanos();

  public void logIfDue(String problem) {
    if (System.nanoTime() - dueNanos >= 0) {
      dueNanos = System.nanoTime() + INTERVAL.toNanos();
      LoggerFactory.getLogger(WaitWarning.class)
          .warn(
              "Still waiting for the cluster ({}); if nodes were moved or replaced, update cluster.conf",
              problem);
    }
  }
}
