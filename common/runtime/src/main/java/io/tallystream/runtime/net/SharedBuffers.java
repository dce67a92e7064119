package io.tallystream.runtime.net;

import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The direct buffers that all connections of a loop use in turn, so that they stay in cache. */
final class SharedBuffers {
  static final int CAPACITY = 128 << 10;

  /** More than a TLS record's 16 KiB of plaintext and its overhead. */
  static final int TLS_RECORD_CAPACITY = 20 << 10;

  final ByteBuffer input = ByteBuffer.allocateDirect(CAPACITY);
  final ByteBuffer output = ByteBuffer.allocateDirect(CAPACITY);
  private @Nullable ByteBuffer plaintext;

  /** Returns an empty buffer for the plaintext of one TLS record. */
  ByteBuffer clearPlaintext() {
    if (plaintext == null) {
      plaintext = ByteBuffer.allocateDirect(TLS_RECORD_CAPACITY);
    }
    return plaintext.clear();
  }

  static byte[] copyRemaining(ByteBuffer buffer) {
    byte[] bytes = new byte[buffer.remaining()];
    buffer.get(bytes);
    return bytes;
  }
}
