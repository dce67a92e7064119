package io.tallystream.runtime.store;

import java.io.EOFException;

/** A non-empty part of an object. */
public record ByteRange(long offset, int byteCount) {
  public ByteRange {
    if (offset < 0 || byteCount < 1 || offset > Long.MAX_VALUE - byteCount) {
      throw new IllegalArgumentException(
          "offset=%d must be at least 0, byteCount=%d at least 1, and their sum below 2^63"
              .formatted(offset, byteCount));
    }
  }

  /** Returns {@code content}, which was read from {@code location}, if it fills this range. */
  public byte[] requireComplete(byte[] content, String location) throws EOFException {
    if (content.length != byteCount) {
      throw new EOFException(
          "%s returned %d bytes for offset=%d, byteCount=%d"
              .formatted(location, content.length, offset, byteCount));
    }
    return content;
  }
}
