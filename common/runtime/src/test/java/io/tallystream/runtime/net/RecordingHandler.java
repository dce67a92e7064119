package io.tallystream.runtime.net;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Keeps the events of a connection for a test thread. */
public final class RecordingHandler implements ConnectionHandler {
  public final Queue<byte[]> messages = new ConcurrentLinkedQueue<>();
  public final AtomicInteger closeCount = new AtomicInteger();

  /** Creates a handler that sends every message back. */
  public static ConnectionHandler createEchoHandler(Connection connection) {
    return createHandler(connection::sendMessage);
  }

  public static ConnectionHandler createHandler(Consumer<ByteSlice> consumer) {
    return new ConnectionHandler() {
      @Override
      public void handleMessage(ByteSlice message) {
        consumer.accept(message);
      }

      @Override
      public void handleClose() {}
    };
  }

  @Override
  public void handleMessage(ByteSlice message) {
    messages.add(message.toByteArray());
  }

  @Override
  public void handleClose() {
    closeCount.incrementAndGet();
  }
}
