package io.tallystream.client;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.site.SiteCodec;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.protocol.site.SiteMessage.DataFrame;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Network;
import io.tallystream.runtime.NodeEnvironment;

/** A connection that starts with a hello and decodes answers. It is silent once closed. */
final class ReceiverConnection implements ConnectionHandler {
  /** Receives the events of a connection. */
  interface Listener {
    void handleAnswer(ReceiverConnection source, SiteMessage answer);

    void handleDisconnect(ReceiverConnection source, String reason);
  }

  private final Endpoint receiver;
  private final int version;
  private final long openedMillis;
  private final Listener listener;
  private final Connection connection;

  private boolean welcomed;
  private boolean closed;

  ReceiverConnection(
      NodeEnvironment environment, Endpoint receiver, int version, Listener listener) {
    this.version = version;
    this.receiver = receiver;
    this.listener = listener;
    openedMillis = environment.getEventLoop().getMonotonicMillis();
    connection = environment.getNetwork().connect(receiver, Network.Audience.SITES, this);
    connection.sendMessage(SiteCodec.encodeMessage(new SiteMessage.Hello(version)));
  }

  long getOpenedMillis() {
    return openedMillis;
  }

  long getReadDelayMillis() {
    return connection.getReadDelayMillis();
  }

  boolean isEstablished() {
    return connection.isEstablished();
  }

  /** Returns whether a handshake is under way that may still succeed. */
  boolean isAwaitingWelcome(long nowMillis) {
    return isEstablished()
        && !isWelcomed()
        && nowMillis - openedMillis < AdaptiveTimeout.MAX_TIMEOUT_MILLIS;
  }

  Endpoint getReceiver() {
    return receiver;
  }

  boolean isWelcomed() {
    return welcomed;
  }

  boolean supportsQueries() {
    return version > SiteMessage.CLUSTER_ID_VERSION;
  }

  /** Sends an encoded {@link DataFrame} or query, after the welcome. */
  void sendFrame(ByteSlice message) {
    connection.sendMessage(message);
  }

  void close() {
    closed = true;
    connection.close();
  }

  @Override
  public void handleMessage(ByteSlice message) {
    if (closed) {
      return;
    }
    SiteMessage answer;
    try {
      answer = SiteCodec.decodeMessage(message);
    } catch (MalformedDataException exception) {
      close();
      listener.handleDisconnect(this, "malformed answer: " + exception.getMessage());
      return;
    }
    if (answer instanceof SiteMessage.Welcome) {
      welcomed = true;
    }
    listener.handleAnswer(this, answer);
  }

  @Override
  public void handleClose() {
    if (!closed) {
      closed = true;
      String reason =
          connection
              .findTlsFailure()
              .map(TlsProblems::describeFailure)
              .orElseGet(this::describeClose);
      listener.handleDisconnect(this, reason);
    }
  }

  private String describeClose() {
    if (isWelcomed()) {
      return "connection closed";
    }
    return isEstablished()
        ? "the worker closed the connection before its welcome; if the cluster uses TLS, check"
            + " that the client has a valid credential"
        : "cannot connect";
  }
}
