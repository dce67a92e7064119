package io.tallystream.protocol;

import io.tallystream.api.data.Schema;

/** The rejects of {@code session-totals} whose cumulative counters are partly billed. */
public final class SessionRejects {
  private static final String START_DATE_FIELD_NAME = "session_start_date";

  private SessionRejects() {}

  /**
   * Returns whether a reject with {@code reason} can be accepted only as another session, which
   * would bill its whole counters again.
   */
  public static boolean mayBeCounted(String reason, Schema inputSchema) {
    return inputSchema.findFieldIndex(START_DATE_FIELD_NAME) >= 0
        && (reason.equals("session_start_date_missing") || reason.equals("key_finalized"));
  }
}
