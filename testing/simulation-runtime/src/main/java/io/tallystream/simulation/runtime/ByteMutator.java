package io.tallystream.simulation.runtime;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Damages bytes, for fuzz tests and corrupt files. */
public final class ByteMutator {
  private static final int MAX_RANGE_BYTES = 600;

  private ByteMutator() {}

  /** Returns a copy of {@code original} with one random change. */
  public static byte[] mutateBytes(byte[] original, RandomGenerator random) {
    if (original.length == 0) {
      return new byte[] {(byte) random.nextInt()};
    }
    byte[] bytes = original.clone();
    int start = random.nextInt(bytes.length);
    int maxLength = Math.min(bytes.length - start, random.nextBoolean() ? 10 : MAX_RANGE_BYTES);
    int length = random.nextInt(1, maxLength + 1);
    switch (random.nextInt(7)) {
      case 0 -> bytes[start] ^= (byte) (1 << random.nextInt(8));
      case 1 -> bytes[start] = (byte) random.nextInt();
      case 2 -> Arrays.fill(bytes, start, start + length, (byte) 0);
      case 3 -> Arrays.fill(bytes, start, start + length, (byte) 0xFF);
      case 4 ->
          System.arraycopy(
              original, random.nextInt(bytes.length - length + 1), bytes, start, length);
      case 5 -> bytes = Arrays.copyOf(bytes, start);
      default -> {
        bytes = Arrays.copyOf(bytes, bytes.length + length);
        System.arraycopy(original, start, bytes, start + length, original.length - start);
      }
    }
    return bytes;
  }
}
