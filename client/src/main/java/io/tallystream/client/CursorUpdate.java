package io.tallystream.client;

import org.jspecify.annotations.Nullable;

/**
 * A compare-and-set of a spool's cursor, which is the application's position in its source.
 *
 * @param previous the position before the records of the send, or null if the spool has no cursor
 *     yet
 * @param next the position after them
 */
public record CursorUpdate(@Nullable String previous, String next) {
  static final int MAX_LENGTH = 65_536;

  public CursorUpdate {
    if (next.length() > MAX_LENGTH) {
      throw new IllegalArgumentException(
          "cursor length=%d must be at most %d".formatted(next.length(), MAX_LENGTH));
    }
  }
}
