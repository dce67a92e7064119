package io.tallystream.protocol.site;

import java.util.Comparator;

/** Consecutive ids of one stream. */
public record IdRange(long siteId, long streamId, long firstSequence, long count) {
  /** Orders ranges by their first ids. */
  public static final Comparator<IdRange> ID_ORDER =
      Comparator.comparingLong(IdRange::siteId)
          .thenComparingLong(IdRange::streamId)
          .thenComparingLong(IdRange::firstSequence);

  /** Follows an invalid range in an error message. */
  public static final String VALIDITY_RULE =
      " must have at least one id, and only ids from 0 to 2^63-1";

  /** A query for this sequence of an unused stream only waits for all earlier input. */
  public static final long BARRIER_SEQUENCE = 1L << 62;

  public boolean isValid() {
    return count > 0 && (siteId | streamId | firstSequence | getLastSequence()) >= 0;
  }

  public long getLastSequence() {
    return firstSequence + (count - 1);
  }

  public boolean hasSameStream(IdRange other) {
    return siteId == other.siteId && streamId == other.streamId;
  }

  /** Returns the range of this stream from {@code first} up to and including {@code last}. */
  public IdRange withSequences(long first, long last) {
    return new IdRange(siteId, streamId, first, last - first + 1);
  }
}
