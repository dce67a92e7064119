package io.tallystream.cluster.admin.job;

import io.tallystream.cluster.admin.Polling;
import io.tallystream.cluster.config.ClusterConfig;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Orders a command after the input that the cluster has already acknowledged. */
public final class EarlierInput {
  private EarlierInput() {}

  /**
   * Returns whether all input that was acknowledged before the call is planned within {@code
   * timeout} and three batch intervals.
   *
   * @param readDelayMillis gets how long an acknowledged record may have been unplanned
   */
  public static boolean waitUntilPlanned(
      ClusterConfig config, Duration timeout, Supplier<Optional<Long>> readDelayMillis) {
    long startNanos = System.nanoTime();
    return Polling.waitUntil(
        timeout.plusMillis(3 * config.spec().batchIntervalMillis()),
        () -> {
          long elapsedMillis = Duration.ofNanos(System.nanoTime() - startNanos).toMillis();
          return readDelayMillis
              .get()
              .filter(delayMillis -> delayMillis < elapsedMillis)
              .isPresent();
        });
  }
}
