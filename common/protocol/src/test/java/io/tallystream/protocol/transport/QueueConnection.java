package io.tallystream.protocol.transport;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import java.util.ArrayDeque;

/** Keeps the sent messages until a test takes them. */
final class QueueConnection implements Connection {
  final ArrayDeque<ByteSlice> messages = new ArrayDeque<>();

  @Override
  public void sendMessage(ByteSlice message) {
    messages.add(message);
  }

  @Override
  public long getQueuedBytes() {
    return messages.stream().mapToLong(ByteSlice::length).sum();
  }

  @Override
  public boolean isEstablished() {
    return true;
  }

  @Override
  public void setReadEnabled(boolean enabled) {}

  @Override
  public void close() {}
}
