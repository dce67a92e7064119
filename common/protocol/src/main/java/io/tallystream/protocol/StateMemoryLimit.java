package io.tallystream.protocol;

/** The state that a worker keeps in its heap. It spills the rest; see journal/spilling.md. */
public final class StateMemoryLimit {
  private static final double HEAP_SHARE = 0.6;

  /** Buffers and caches take about this much of any heap. */
  private static final long RESERVED_BYTES = 48 << 20;

  private StateMemoryLimit() {}

  public static long computeLimitBytes(long heapBytes) {
    return Math.max(heapBytes / 4, (long) (HEAP_SHARE * (double) heapBytes) - RESERVED_BYTES);
  }
}
