package io.tallystream.client;

import java.util.List;
import java.util.Optional;

/**
 * One record of a spool's log. A crash keeps all of it or none.
 *
 * @param storedMillis the wall-clock time of the send call; 0 in an entry of format version 1. Its
 *     lowest bit is {@link #mayReuseIds}.
 * @param refusalReason the cluster's answer for an entry of the refused log; otherwise empty
 */
record SpoolEntry(List<Frame> frames, Cursor cursor, long storedMillis, String refusalReason) {
  /**
   * The application's position in its source.
   *
   * @param version orders the cursors of one spool, from 1
   */
  record Cursor(long version, String value) {
    static final Cursor NONE = new Cursor(0, "");

    Optional<String> findValue() {
      return version == 0 ? Optional.empty() : Optional.of(value);
    }

    Cursor selectNewer(Cursor other) {
      return other.version > version ? other : this;
    }
  }

  /** Returns the {@link #storedMillis} of a send at {@code nowMillis}. */
  static long encodeTime(long nowMillis, boolean mayReuseIds) {
    return (Math.max(2, nowMillis) & ~1L) | (mayReuseIds ? 1 : 0);
  }

  /** Returns whether the application chose the ids, so that other records may have them too. */
  boolean mayReuseIds() {
    return (storedMillis & 1) != 0;
  }

  long getRecordCount() {
    long recordCount = 0;
    for (Frame frame : frames) {
      recordCount += frame.recordCount();
    }
    return recordCount;
  }
}
