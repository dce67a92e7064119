package io.tallystream.protocol;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The sending side of one lane to one peer. It uses the newest connection, whichever end opened it:
 * a peer connects only when it has none, so an older one is dead or redundant.
 */
final class PeerLink {
  private static final long MIN_RECONNECT_DELAY_MILLIS = 10;

  private final EventLoop eventLoop;
  private final long maxReconnectDelayMillis;

  /** Opens a connection, or returns null if the peer has no known address. */
  private final Function<PeerLink, @Nullable Connection> connector;

  private final List<ByteSlice> delayedMessages = new ArrayList<>();
  private long delayedBytes;
  private @Nullable Connection inbound;
  private @Nullable Connection outbound;
  private @Nullable Connection current;
  private long reconnectDelayMillis;
  private long nextAttemptMillis = Long.MIN_VALUE;
  private boolean attemptScheduled;

  PeerLink(
      EventLoop eventLoop,
      long maxReconnectDelayMillis,
      Function<PeerLink, @Nullable Connection> connector) {
    this.eventLoop = eventLoop;
    this.maxReconnectDelayMillis = maxReconnectDelayMillis;
    this.connector = connector;
  }

  long getQueuedBytes() {
    return current == null ? delayedBytes : current.getQueuedBytes();
  }

  void sendMessage(ByteSlice message) {
    if (current != null) {
      current.sendMessage(message);
      return;
    }
    delayedMessages.add(message);
    delayedBytes += message.length();
    long nowMillis = eventLoop.getMonotonicMillis();
    if (nowMillis >= nextAttemptMillis) {
      openConnection();
    } else if (!attemptScheduled) {
      attemptScheduled = true;
      eventLoop.schedule(
          nextAttemptMillis - nowMillis,
          () -> {
            attemptScheduled = false;
            if (!delayedMessages.isEmpty()) {
              openConnection();
            }
          });
    }
  }

  /** Switches to a connection that the peer opened. */
  void adoptInbound(Connection connection) {
    closeIfPresent(inbound);
    inbound = connection;
    resetBackoff();
    switchTo(connection);
  }

  void resetBackoff() {
    reconnectDelayMillis = 0;
  }

  /** Forgets a closed connection, and returns whether it was the one in use. */
  @SuppressWarnings("ReferenceEquality")
  boolean removeConnection(Connection connection) {
    inbound = inbound == connection ? null : inbound;
    outbound = outbound == connection ? null : outbound;
    if (current != connection) {
      return false;
    }
    current = null;
    return true;
  }

  void closeConnections() {
    closeIfPresent(inbound);
    closeIfPresent(outbound);
    switchTo(null);
  }

  private void openConnection() {
    reconnectDelayMillis =
        Math.min(
            maxReconnectDelayMillis,
            Math.max(MIN_RECONNECT_DELAY_MILLIS, 2 * reconnectDelayMillis));
    nextAttemptMillis = eventLoop.getMonotonicMillis() + reconnectDelayMillis;
    closeIfPresent(outbound);
    outbound = connector.apply(this);
    switchTo(outbound);
  }

  private void switchTo(@Nullable Connection connection) {
    current = connection;
    if (connection != null) {
      delayedMessages.forEach(connection::sendMessage);
    }
    delayedMessages.clear();
    delayedBytes = 0;
  }

  private static void closeIfPresent(@Nullable Connection connection) {
    if (connection != null) {
      connection.close();
    }
  }
}
