package io.tallystream.protocol;

/**
 * Recognizes the streams that {@code tally send} may have derived from a file. The sequence index
 * lists their sites, so that the unregistered files of earlier releases are found.
 */
public final class HashedSites {
  private static final long MIN_HASH = 1L << 32;

  private HashedSites() {}

  /** Covers release 0.1, which hashed the whole file. This misses one hash in 2^24. */
  public static boolean isHashedStream(long siteId, long streamId) {
    return isHashedSite(siteId, streamId) && streamId >= MIN_HASH;
  }

  /** Also covers the later releases, which derive a stream id of 32 bits. */
  public static boolean isHashedSite(long siteId, long streamId) {
    return siteId >= MIN_HASH && !CorrectionIds.isCorrectionStream(streamId);
  }
}
