package io.tallystream.protocol;

/**
 * Recognizes the streams that {@code tally send} of release 0.1 derived from a hash of a whole
 * file. The sequence index lists their sites, so that such a file is found again after it has
 * grown.
 */
public final class HashedSites {
  private static final long MIN_HASH = 1L << 32;

  private HashedSites() {}

  /** This misses one hash in 2^24. */
  public static boolean isHashedStream(long siteId, long streamId) {
    return siteId >= MIN_HASH
        && streamId >= MIN_HASH
        && !CorrectionIds.isCorrectionStream(streamId);
  }
}
