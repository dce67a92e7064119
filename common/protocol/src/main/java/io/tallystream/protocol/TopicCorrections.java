package io.tallystream.protocol;

/**
 * Recognizes the streams that can hold corrections of Kafka messages. Any sender may count their
 * ids, because a source with a site's credential would otherwise bill a corrected message again.
 */
public final class TopicCorrections {
  /** A topic's site id has 63 random bits, so this misses one topic in 2^23. */
  private static final long MIN_SITE_ID = 1L << 40;

  /** Lower correction streams hold markers, which are hashes of names and of content. */
  private static final long MIN_STREAM_ID = CorrectionIds.toStreamId(16);

  private TopicCorrections() {}

  public static boolean mayHoldCorrections(long siteId, long streamId) {
    // The site id of the markers of rows has the form of a correction stream.
    return siteId >= MIN_SITE_ID
        && !CorrectionIds.isCorrectionStream(siteId)
        && CorrectionIds.isCorrectionStream(streamId)
        && streamId >= MIN_STREAM_ID;
  }
}
