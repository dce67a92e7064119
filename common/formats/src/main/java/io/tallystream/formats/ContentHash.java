package io.tallystream.formats;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * Derives a stream's identity from the {@link RowDigest} of parsed values, so that it does not
 * depend on how they were written. The derivation must never change: a file sent again would be
 * billed again.
 */
public final class ContentHash {
  /**
   * The first two big-endian 64-bit words of the hash, without their sign bits. Unless release 0.1
   * assigned it, {@code streamId} has only the low 32 bits, which tells the two apart.
   */
  public record StreamIdentity(long siteId, long streamId) {
    private StreamIdentity truncateStreamId() {
      return new StreamIdentity(siteId, streamId & 0xFFFF_FFFFL);
    }
  }

  private ContentHash() {}

  /** Returns the identity of a source that the user has named. */
  public static StreamIdentity deriveFromName(String sourceName) {
    byte[] hash =
        RowDigest.createDigest().digest(("name:" + sourceName).getBytes(StandardCharsets.UTF_8));
    return parseIdentity(ByteBuffer.wrap(hash)).truncateStreamId();
  }

  private static StreamIdentity parseIdentity(ByteBuffer words) {
    return new StreamIdentity(words.getLong(0) & Long.MAX_VALUE, words.getLong(8) & Long.MAX_VALUE);
  }
}
