package io.tallystream.protocol.transport;

import io.tallystream.protocol.proto.Envelope;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The order in which messages to one peer are sent. Background priorities have a connection of
 * their own, so that their data is never ahead of other messages in a socket buffer, and they yield
 * to publication on all links of both nodes. Every priority has a guaranteed minimum share.
 */
public enum Priority {
  /** Polls, reports, launches, consensus and confirmations. They wait for no credit. */
  CONTROL(0),
  /** New blocks. Admission control bounds their rate, and a delay would replace the replica. */
  REPLICATION(1),
  /** Commits, and then map output, oldest batch first. */
  PUBLICATION(2),
  /** Small messages that must take the background connection. They wait for no credit. */
  BACKGROUND_CONTROL(3),
  /** Repairs, bootstraps, snapshots and the audit replicas. */
  SPARE_COPY(4),
  CHECKPOINT(5),
  /** Scans, exports and comparisons. */
  QUERY(6);

  private static final List<Priority> ALL = List.of(values());

  private final int code;

  Priority(int code) {
    this.code = code;
  }

  /** Returns the priority with the wire value {@code code}, or null. */
  static @Nullable Priority findByCode(int code) {
    return code >= 0 && code < ALL.size() ? ALL.get(code) : null;
  }

  /** Returns the priority of {@code envelope} if its sender names none. */
  public static Priority getDefault(Envelope envelope) {
    return switch (envelope.getBodyCase()) {
      case SHUFFLE_MESSAGE, STAGE_ROWS, RELAY_MESSAGE, COMMIT_REQUEST, RECORD_LOOKUP_RESULT ->
          PUBLICATION;
      default -> CONTROL;
    };
  }

  public boolean isBackground() {
    return compareTo(BACKGROUND_CONTROL) >= 0;
  }

  int getCode() {
    return code;
  }

  boolean needsCredit() {
    return this != CONTROL && this != BACKGROUND_CONTROL;
  }
}
