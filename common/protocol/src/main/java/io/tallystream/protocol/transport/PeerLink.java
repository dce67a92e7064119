package io.tallystream.protocol.transport;

import io.tallystream.protocol.proto.Envelope;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.EventLoop;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The foreground or background link to one peer. It sends on the newest connection, whichever end
 * opened it: a peer connects only when it has none, so an older one is dead or redundant.
 */
@SuppressWarnings("ReferenceEquality") // Connections have no other identity.
final class PeerLink implements LinkState {
  private static final long MIN_RECONNECT_DELAY_MILLIS = 10;
  private static final long MAX_RECONNECT_DELAY_MILLIS = 250;

  private final EventLoop eventLoop;
  private final FrameWriter writer;
  private final boolean remote;

  /** Opens a connection, or returns null if the peer has no known address. */
  private final Function<PeerLink, @Nullable Connection> connector;

  private @Nullable Connection inbound;
  private @Nullable Connection outbound;
  private @Nullable Connection current;
  private long reconnectDelayMillis;
  private long nextAttemptMillis = Long.MIN_VALUE;
  private boolean attemptScheduled;
  private long transferredBytes;
  private int connectionNumber;

  /** {@code remote} tells whether the peer is in another failure domain. */
  PeerLink(FlowControl flow, boolean remote, Function<PeerLink, @Nullable Connection> connector) {
    eventLoop = flow.eventLoop();
    writer = new FrameWriter(flow);
    this.remote = remote;
    this.connector = connector;
  }

  FrameWriter getWriter() {
    return writer;
  }

  boolean isRemote() {
    return remote;
  }

  @Override
  public boolean isSilent() {
    return writer.isPeerSilent();
  }

  @Override
  public int getConnectionNumber() {
    return connectionNumber;
  }

  @Override
  public boolean isDelivered() {
    return current != null && writer.isEmpty() && current.isDelivered();
  }

  @Override
  public long getTransferredBytes() {
    return transferredBytes;
  }

  void addReceivedBytes(int chunkBytes) {
    transferredBytes += chunkBytes;
  }

  void addCredit(Connection connection, int byteCount) {
    if (connection == current) {
      transferredBytes += byteCount;
      writer.addCredit(byteCount);
    }
  }

  /** Returns whether {@code envelope} is sent in chunks. */
  boolean sendEnvelope(Priority priority, Envelope envelope) {
    boolean chunked = writer.addEnvelope(priority, envelope);
    connectIfClosed();
    return chunked;
  }

  void connectIfClosed() {
    if (current == null) {
      requestConnection();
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

  /** Forgets a closed connection. If it was in use, discards the queue and returns true. */
  boolean removeConnection(Connection connection) {
    inbound = inbound == connection ? null : inbound;
    outbound = outbound == connection ? null : outbound;
    if (current != connection) {
      return false;
    }
    switchTo(null);
    return true;
  }

  /** The queue is discarded when the connection reports that it has closed. */
  void closeCurrentConnection() {
    closeIfPresent(current);
  }

  void closeConnections() {
    closeIfPresent(inbound);
    closeIfPresent(outbound);
    switchTo(null);
  }

  private void requestConnection() {
    long nowMillis = eventLoop.getMonotonicMillis();
    if (nowMillis >= nextAttemptMillis) {
      openConnection();
    } else if (!attemptScheduled) {
      attemptScheduled = true;
      eventLoop.schedule(
          nextAttemptMillis - nowMillis,
          () -> {
            attemptScheduled = false;
            if (current == null && !writer.isEmpty()) {
              openConnection();
            }
          });
    }
  }

  private void openConnection() {
    reconnectDelayMillis =
        Math.min(
            MAX_RECONNECT_DELAY_MILLIS,
            Math.max(MIN_RECONNECT_DELAY_MILLIS, 2 * reconnectDelayMillis));
    nextAttemptMillis = eventLoop.getMonotonicMillis() + reconnectDelayMillis;
    closeIfPresent(outbound);
    outbound = connector.apply(this);
    switchTo(outbound);
  }

  private void switchTo(@Nullable Connection connection) {
    connectionNumber += current == null ? 0 : 1;
    current = connection;
    if (connection == null) {
      writer.discardEnvelopes();
    } else {
      writer.setConnection(connection);
    }
  }

  private static void closeIfPresent(@Nullable Connection connection) {
    if (connection != null) {
      connection.close();
    }
  }
}
