package io.tallystream.runtime;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import java.util.List;
import java.util.Optional;

/** An ordered, reliable message stream. Messages in flight when it closes may be lost. */
public interface Connection {
  /** Queues {@code message}, whose bytes must not change afterwards. Does nothing once closed. */
  void sendMessage(ByteSlice message);

  /** Like {@link #sendMessage} for the concatenation of {@code parts}, which a socket avoids. */
  default void sendParts(List<ByteSlice> parts) {
    ByteWriter message = new ByteWriter(sumLengths(parts));
    parts.forEach(message::writeBytes);
    sendMessage(message.asSlice());
  }

  /** Returns the length of the message that consists of {@code parts}. */
  static int sumLengths(List<ByteSlice> parts) {
    int length = 0;
    for (ByteSlice part : parts) {
      length = Math.addExact(length, part.length());
    }
    return length;
  }

  /** Returns the bytes that were queued and not yet accepted by the operating system. */
  long getQueuedBytes();

  /** Returns whether the peer's host has accepted the connection. TLS may still be starting. */
  boolean isEstablished();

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
