package io.tallystream.benchmarks.traffic;

import io.tallystream.metering.UsageRecord;
import java.util.Arrays;
import java.util.Random;

/**
 * Draws log-normal volumes as the product of three entries of a log-normal table, which needs no
 * transcendental function per record and gives the same result on every JVM.
 */
final class VolumeSampler {
  private static final double MEDIAN_BYTES = 50_000;
  private static final double SIGMA = 2.5;
  private static final long MAX_BYTES = 8_000_000_000L;
  private static final int INDEX_BITS = 10;
  private static final int INDEX_MASK = (1 << INDEX_BITS) - 1;

  private static final double MEAN_BYTES = MEDIAN_BYTES * StrictMath.exp(SIGMA * SIGMA / 2);
  private static final long MEDIAN_UPLINK_PERCENT = 15;

  private final double[] uplinkShares = new double[1 << INDEX_BITS];
  private final boolean fixedUplinkShare;
  private final double[] factors = new double[1 << INDEX_BITS];

  VolumeSampler(long seed, double uplinkShareSigma) {
    // Mirroring and rescaling the samples makes the median and sigma exact.
    Random random = new Random(seed);
    double[] samples = new double[factors.length / 2];
    Arrays.setAll(samples, index -> random.nextGaussian());
    double variance = Arrays.stream(samples).map(value -> value * value).sum() / samples.length;
    double scale = SIGMA / StrictMath.sqrt(3 * variance);
    for (int index = 0; index < samples.length; index++) {
      factors[2 * index] = StrictMath.exp(samples[index] * scale);
      factors[2 * index + 1] = StrictMath.exp(-samples[index] * scale);
    }
    fixedUplinkShare = uplinkShareSigma == 0;
    double medianOdds = MEDIAN_UPLINK_PERCENT / (100.0 - MEDIAN_UPLINK_PERCENT);
    for (int index = 0; index < uplinkShares.length; index++) {
      double odds = medianOdds * StrictMath.exp(uplinkShareSigma * random.nextGaussian());
      uplinkShares[index] = odds / (1 + odds);
    }
  }

  /** Returns the uplink's part of {@code totalBytes}, for the low 10 bits of {@code bits}. */
  long sampleUplinkBytes(long totalBytes, int bits) {
    return fixedUplinkShare
        ? totalBytes * MEDIAN_UPLINK_PERCENT / 100
        : (long) (totalBytes * uplinkShares[bits & INDEX_MASK]);
  }

  /** Returns a volume that stands for {@code recordCount} records: within 25% of their mean. */
  static long sampleSummedBytes(double recordCount, int bits) {
    double factor = 1 + bits / (4.0 * Integer.MAX_VALUE);
    return Math.min(UsageRecord.MAX_VOLUME_BYTES, (long) (recordCount * MEAN_BYTES * factor));
  }

  /** Returns a volume for the low 30 bits of {@code bits}. */
  long sampleBytes(int bits) {
    double product =
        factors[bits & INDEX_MASK]
            * factors[(bits >>> INDEX_BITS) & INDEX_MASK]
            * factors[(bits >>> (2 * INDEX_BITS)) & INDEX_MASK];
    return Math.min(MAX_BYTES, (long) (MEDIAN_BYTES * product));
  }
}
