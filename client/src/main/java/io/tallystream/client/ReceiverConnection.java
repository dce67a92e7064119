package io.tallystream.client;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.site.SiteCodec;
import io.tallystream.protocol.site.SiteMessage;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Network;

/** A connection that starts with a hello and decodes answers. It is silent once closed. */
final class ReceiverConnection implements ConnectionHandler {
  /** Receives the events of a connection. */
  interface Listener {
    void handleAnswer(ReceiverConnection source, SiteMessage answer);

    void handleDisconnect(ReceiverConnection source, String reason);
  }

  private final Endpoint receiver;
  private final Listener listener;
  private final Connection connection;
  private boolean welcomed;
  private boolean closed;

  ReceiverConnection(Network network, Endpoint receiver, Listener listener) {
    this.receiver = receiver;
    this.listener = listener;
    connection = network.connect(receiver, Network.Audience.SITES, this);
    connection.sendMessage(SiteCodec.encodeMessage(new SiteMessage.Hello(SiteMessage.VERSION)));
  }

  Endpoint getReceiver() {
    return receiver;
  }

  boolean isWelcomed() {
    return welcomed;
  }

  void sendMessage(ByteSlice message) {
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
    welcomed |= answer instanceof SiteMessage.Welcome;
    listener.handleAnswer(this, answer);
  }

  @Override
  public void handleClose() {
    if (!closed) {
      closed = true;
      String reason =
          connection
              .findTlsFailure()
              .map(failure -> "TLS failed; is the credential revoked or expired? " + failure)
              .orElse(welcomed ? "connection closed" : "cannot connect");
      listener.handleDisconnect(this, reason);
    }
  }
}
