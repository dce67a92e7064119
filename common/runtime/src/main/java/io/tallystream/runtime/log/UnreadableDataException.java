package io.tallystream.runtime.log;

import java.io.IOException;

/**
 * A read has failed with an I/O error. Unlike after a {@link CorruptDataException}, the stored
 * bytes may be intact, so the caller must not delete them.
 */
public final class UnreadableDataException extends IOException {
  private static final long serialVersionUID = 1L;

  UnreadableDataException(String fileName, long offset, int length, IOException cause) {
    super(
        "cannot read file=%s at offset=%d, length=%d: %s"
            .formatted(fileName, offset, length, cause.getMessage()),
        cause);
  }
}
