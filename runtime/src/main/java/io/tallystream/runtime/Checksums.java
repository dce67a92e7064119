package io.tallystream.runtime;

import io.tallystream.api.data.ByteSlice;
import java.util.zip.CRC32C;

/** The checksum of every stored and wire format. */
public final class Checksums {
  private Checksums() {}

  /** Returns the CRC32C of the concatenation of {@code parts}. */
  public static int computeCrc32c(ByteSlice... parts) {
    CRC32C checksum = new CRC32C();
    for (ByteSlice part : parts) {
      checksum.update(part.array(), part.offset(), part.length());
    }
    return (int) checksum.getValue();
  }
}
