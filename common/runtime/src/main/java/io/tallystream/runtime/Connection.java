package io.tallystream.runtime;

import io.tallystream.api.data.ByteSlice;
import java.util.Optional;

/** An ordered, reliable message stream. Messages in flight when it closes may be lost. */
public interface Connection {
  /** Queues {@code message}, whose bytes must not change afterwards. Does nothing once closed. */
  void sendMessage(ByteSlice message);

  /** Returns the bytes that were queued and not yet accepted by the operating system. */
  long getQueuedBytes();

  /** Returns whether the peer's host is known to have acknowledged every message. */
  default boolean isDelivered() {
    return false;
  }

  /** Returns whether the peer's host has accepted the connection. TLS may still be starting. */
  boolean isEstablished();

  /** Returns for how long, at most, input has waited unread because this process is behind. */
  default long getReadDelayMillis() {
    return 0;
  }

  /** Suspends or resumes reading. Messages that were already read are still delivered. */
  void setReadEnabled(boolean enabled);

  /** Returns the authenticated peer. It is known once the first message has arrived. */
  default Principal getPrincipal() {
    return Principal.LOCAL;
  }

  /** Returns why TLS failed, if that closed the connection. Retrying is then unlikely to help. */
  default Optional<String> findTlsFailure() {
    return Optional.empty();
  }

  /** Closes the connection after writing what the socket accepts at once. */
  void close();
}
