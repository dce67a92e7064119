package io.tallystream.ledger.audit;

/**
 * Tells a disk that is filling up from one that another process has filled for a moment, which must
 * not cost any of the audit trail. Its estimate of the free space falls only gradually.
 */
final class DiskShortage {
  private static final int RESERVED_FILE_COUNT = 64;

  /** The estimate falls by at most one part in this many for each sample. */
  private static final int DECAY_DIVISOR = 32;

  private final long reserveBytes;
  private long estimatedFreeBytes;

  DiskShortage(long fileBytes) {
    reserveBytes = RESERVED_FILE_COUNT * fileBytes;
    // A store is also opened again after a write has failed on a full disk.
    estimatedFreeBytes = 2 * reserveBytes;
  }

  /** Returns whether the free space has fallen below both the reserve and {@code trailBytes}. */
  boolean addSample(long usableBytes, long trailBytes) {
    estimatedFreeBytes =
        Math.max(usableBytes, estimatedFreeBytes - estimatedFreeBytes / DECAY_DIVISOR);
    return estimatedFreeBytes < Math.min(trailBytes, reserveBytes);
  }
}
