package io.tallystream.ledger.audit;

/**
 * Tells a disk that is filling up from one that another process has filled for a moment, which must
 * not cost any of the audit trail. Its estimate of the free space falls only gradually.
 */
final class DiskShortage {
  private static final int RESERVED_FILE_COUNT = 64;

  /** The estimate falls by at most one part in this many for each sample. */
  private static final int DECAY_DIVISOR = 32;

  private static final long UNSAMPLED = -1;

  private final long reserveBytes;
  private long estimatedFreeBytes = UNSAMPLED;

  DiskShortage(long fileBytes) {
    reserveBytes = RESERVED_FILE_COUNT * fileBytes;
  }

  /** Returns whether the free space has fallen below both the reserve and {@code trailBytes}. */
  boolean addSample(long usableBytes, long trailBytes) {
    long requiredBytes = Math.min(trailBytes, reserveBytes);
    // A store is also opened again after a write has failed on a full disk.
    long previousBytes = estimatedFreeBytes == UNSAMPLED ? 2 * requiredBytes : estimatedFreeBytes;
    estimatedFreeBytes = Math.max(usableBytes, previousBytes - previousBytes / DECAY_DIVISOR);
    return estimatedFreeBytes < requiredBytes;
  }
}
