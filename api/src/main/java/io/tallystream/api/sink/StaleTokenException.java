package io.tallystream.api.sink;

import java.io.IOException;

/** A write changed nothing because its {@link WriteToken} is not the stored one. */
public final class StaleTokenException extends IOException {
  private static final long serialVersionUID = 1L;

  public StaleTokenException(WriteToken offered, WriteToken stored) {
    super("write has token=%s, but the sink has %s".formatted(offered, stored));
  }
}
