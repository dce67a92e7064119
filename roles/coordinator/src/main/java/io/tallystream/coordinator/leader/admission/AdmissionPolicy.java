package io.tallystream.coordinator.leader.admission;

import io.tallystream.protocol.config.Timeouts;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Computes the input rate that holds the acknowledged backlog at a target delay, and divides it
 * among the workers; see journal/admission.md.
 *
 * @param targetDelayMillis the time in which the cluster should be able to publish its backlog
 */
record AdmissionPolicy(long targetDelayMillis) {
  /** A long backlog shrinks at half the capacity, and sites get answers meanwhile. */
  private static final double MIN_CAPACITY_FRACTION = 0.5;

  /** A change of the rate shows only a batch later, so a gain of 1 makes the rate oscillate. */
  private static final double GAIN = 0.5;

  /** The part of the rate that ignores recent input, so that a worker with none can gain some. */
  private static final double RESERVED_FRACTION = 0.25;

  /** While no batch is late, the rate doubles in this time, in case the capacity has risen. */
  private static final double DOUBLING_MILLIS = Timeouts.SETTLE_MILLIS;

  /**
   * Returns the records per second to admit.
   *
   * @param delayMillis the time that the backlog takes at {@code capacityPerSecond}
   * @param punctualMillis the time since a batch was last late
   */
  double computeRate(double capacityPerSecond, double delayMillis, long punctualMillis) {
    double headroom = Math.pow(2, Math.max(0, punctualMillis / DOUBLING_MILLIS - 1));
    return capacityPerSecond
        * Math.max(
            MIN_CAPACITY_FRACTION, 2 * headroom - 1 + GAIN * (1 - delayMillis / targetDelayMillis));
  }

  /**
   * Returns each worker's fraction of the rate. Applied repeatedly, it moves unused rate to the
   * workers that use theirs, and divides it among those by {@code loadShares}.
   */
  static double[] divideRate(double[] recentInputs, double[] loadShares) {
    double totalInput = Arrays.stream(recentInputs).sum();
    double totalShare = Arrays.stream(loadShares).sum();
    return IntStream.range(0, loadShares.length)
        .mapToDouble(
            index ->
                totalInput > 0
                    ? RESERVED_FRACTION * loadShares[index] / totalShare
                        + (1 - RESERVED_FRACTION) * recentInputs[index] / totalInput
                    : loadShares[index] / totalShare)
        .toArray();
  }
}
