package io.tallystream.protocol;

/** The state that a worker keeps in its heap. It spills the rest; see journal/spilling.md. */
public final class StateMemoryLimit {
  private static final double HEAP_SHARE = 0.6;

  /** Buffers and caches take about this much of any heap. */
  private static final long RESERVED_BYTES = 48 << 20;

  private static final double LARGE_STATE_HEAP_SHARE = 0.4;
  private static final long MIN_LARGE_STATE_BYTES = 16 << 20;

  private StateMemoryLimit() {}

  /**
   * Returns the size beyond which a state may not fit in the heap beside its checkpoint's image.
   */
  public static long computeLargeStateBytes(long heapBytes) {
    return Math.max(
        MIN_LARGE_STATE_BYTES,
        Math.min(
            (heapBytes - RESERVED_BYTES) / 2,
            (long) (LARGE_STATE_HEAP_SHARE * (double) heapBytes)));
  }

  public static long computeLimitBytes(long heapBytes) {
    return Math.max(heapBytes / 4, (long) (HEAP_SHARE * (double) heapBytes) - RESERVED_BYTES);
  }
}
