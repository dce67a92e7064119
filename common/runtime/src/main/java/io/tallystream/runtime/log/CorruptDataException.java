package io.tallystream.runtime.log;

import java.io.IOException;

/** Stored bytes are truncated, are on a bad sector or do not match their checksum. */
public final class CorruptDataException extends IOException {
  private static final long serialVersionUID = 1L;

  public CorruptDataException(String message) {
    super(message);
  }
}
