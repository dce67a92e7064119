package io.tallystream.runtime;

import io.tallystream.api.data.ByteSlice;
import org.jspecify.annotations.Nullable;

/** Receives the events of one {@link Connection}. */
public interface ConnectionHandler {
  /** Receives one message, which the handler may keep. */
  void handleMessage(ByteSlice message);

  /**
   * Returns the {@code length} bytes into which the next message is read, or null for a new array.
   */
  default @Nullable ByteSlice findBuffer(int length) {
    return null;
  }

  /**
   * Runs when input has waited {@link Network#READ_DELAY_MILLIS} because of {@link
   * Network#limitSiteReads}, and again every {@link Network#READ_DELAY_REPEAT_MILLIS}.
   */
  default void handleReadDelay() {}

  /** Runs once, last, when either end closes the connection or connecting fails. */
  void handleClose();
}
