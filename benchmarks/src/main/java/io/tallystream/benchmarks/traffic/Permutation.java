package io.tallystream.benchmarks.traffic;

import it.unimi.dsi.fastutil.HashCommon;
import java.math.BigInteger;

/**
 * A seeded, invertible shuffle of the integers from 0 up to {@code size}: rounds of multiplication
 * and xor-shift on the enclosing power of two, repeated until the result is in range.
 */
public final class Permutation {
  private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;
  private static final long INVERSE_MULTIPLIER =
      BigInteger.valueOf(MULTIPLIER).modInverse(BigInteger.ONE.shiftLeft(Long.SIZE)).longValue();
  private static final int ROUND_COUNT = 3;

  private final long size;
  private final long mask;
  private final int shift;
  private final long key;

  public Permutation(long size, long seed) {
    this.size = size;
    int bitCount = Math.max(1, Long.SIZE - Long.numberOfLeadingZeros(size - 1));
    mask = -1L >>> (Long.SIZE - bitCount);
    // With a shift of at least half the width, the xor-shift is its own inverse.
    shift = (bitCount + 1) / 2;
    key = HashCommon.murmurHash3(seed + MULTIPLIER);
  }

  public long mapForward(long index) {
    long value = index;
    do {
      for (int round = 0; round < ROUND_COUNT; round++) {
        value = ((value + key) * MULTIPLIER) & mask;
        value ^= value >>> shift;
      }
    } while (value >= size);
    return value;
  }

  long mapBackward(long image) {
    long value = image;
    do {
      for (int round = 0; round < ROUND_COUNT; round++) {
        value ^= value >>> shift;
        value = (value * INVERSE_MULTIPLIER - key) & mask;
      }
    } while (value >= size);
    return value;
  }
}
