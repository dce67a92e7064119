package io.tallystream.benchmarks.traffic;

import io.tallystream.benchmarks.workload.Traffic.Subscribers;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Arrays;

/**
 * Draws popularity ranks in constant time with Walker's alias method. The first ranks have a bucket
 * each; a later bucket spans 1/128 of its first rank and is uniform inside.
 */
final class RankSampler {
  private static final int BUCKET_WIDTH_DIVISOR = 128;
  private static final long ONE = 1L << 32;

  private final int[] bucketStarts;
  private final long[] thresholds;
  private final int[] aliases;
  private final double[] bucketShares;

  RankSampler(Subscribers subscribers) {
    IntArrayList starts = new IntArrayList();
    for (int rank = 0; rank < subscribers.count(); ) {
      starts.add(rank);
      int bound = rank < subscribers.hotCount() ? subscribers.hotCount() : subscribers.count();
      rank = Math.min(bound, rank + Math.max(1, rank / BUCKET_WIDTH_DIVISOR));
    }
    thresholds = new long[starts.size()];
    aliases = new int[starts.size()];
    starts.add(subscribers.count());
    bucketStarts = starts.toIntArray();
    bucketShares = computeShares(subscribers);
    fillAliasTable(bucketShares);
  }

  /** Returns a rank for two independent, uniformly distributed words. */
  int sampleRank(long bucketBits, long offsetBits) {
    int bucket = (int) (((bucketBits >>> 32) * aliases.length) >>> 32);
    if ((bucketBits & (ONE - 1)) >= thresholds[bucket]) {
      bucket = aliases[bucket];
    }
    return bucketStarts[bucket] + (int) (((offsetBits >>> 32) * getWidth(bucket)) >>> 32);
  }

  /** Returns the share of all records that belongs to {@code rank}. */
  double getShare(int rank) {
    int index = Arrays.binarySearch(bucketStarts, rank);
    int bucket = index >= 0 ? index : -index - 2;
    return bucketShares[bucket] / getWidth(bucket);
  }

  private int getWidth(int bucket) {
    return bucketStarts[bucket + 1] - bucketStarts[bucket];
  }

  private double[] computeShares(Subscribers subscribers) {
    double[] shares = new double[aliases.length];
    for (int bucket = 0; bucket < shares.length; bucket++) {
      double middleRank = bucketStarts[bucket] + (getWidth(bucket) + 1) / 2.0;
      shares[bucket] = getWidth(bucket) * StrictMath.pow(middleRank, -subscribers.zipfExponent());
    }
    double scale = (1 - subscribers.hotShare()) / Arrays.stream(shares).sum();
    for (int bucket = 0; bucket < shares.length; bucket++) {
      shares[bucket] *= scale;
      if (bucketStarts[bucket] < subscribers.hotCount()) {
        shares[bucket] += subscribers.hotShare() * getWidth(bucket) / subscribers.hotCount();
      }
    }
    return shares;
  }

  private void fillAliasTable(double[] shares) {
    IntArrayList underfull = new IntArrayList();
    IntArrayList overfull = new IntArrayList();
    for (int bucket = 0; bucket < shares.length; bucket++) {
      aliases[bucket] = bucket;
      thresholds[bucket] = Math.round(shares[bucket] * shares.length * ONE);
      (thresholds[bucket] < ONE ? underfull : overfull).add(bucket);
    }
    while (!underfull.isEmpty() && !overfull.isEmpty()) {
      int small = underfull.popInt();
      int large = overfull.popInt();
      aliases[small] = large;
      thresholds[large] -= ONE - thresholds[small];
      (thresholds[large] < ONE ? underfull : overfull).add(large);
    }
  }
}
