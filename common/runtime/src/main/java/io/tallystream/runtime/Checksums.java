package io.tallystream.runtime;

import io.tallystream.api.data.ByteSlice;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.zip.CRC32C;

/** The checksum of every stored and wire format. */
public final class Checksums {
  private Checksums() {}

  /** Returns the SHA-256 of {@code content}, where a hash must identify it. */
  public static byte[] computeSha256(ByteSlice content) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-256");
      digest.update(content.array(), content.offset(), content.length());
      return digest.digest();
    } catch (NoSuchAlgorithmException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /**
   * Returns the checksum for data that is stored inside another checksummed record. The CRC of data
   * followed by its own plain CRC depends only on the length, so the outer checksum could not tell
   * a stale payload from the current one.
   */
  public static int computeNestedChecksum(ByteSlice content) {
    return computeCrc32c(content) * 0x9E3779B1;
  }

  /** Returns the CRC32C of the concatenation of {@code parts}. */
  public static int computeCrc32c(ByteSlice... parts) {
    CRC32C checksum = new CRC32C();
    for (ByteSlice part : parts) {
      checksum.update(part.array(), part.offset(), part.length());
    }
    return (int) checksum.getValue();
  }
}
