package io.tallystream.runtime.net;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.security.AdminSecret;
import java.io.IOException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * A node connection without TLS, which passes messages only after both ends have proved that they
 * know the {@link AdminSecret}. Each end sends a nonce, and then a MAC of its side, the listener's
 * address and both nonces. A proof is therefore useless on any other connection, also to a program
 * that listens on the port of a stopped node.
 */
final class SecretHandshake implements Connection, ConnectionHandler {
  private static final int NONCE_BYTE_COUNT = 16;

  /** What the connections of one node share. {@code onRefused} receives the reason. */
  record Context(AdminSecret secret, RandomGenerator random, Consumer<String> onRefused) {}

  private final Context context;
  private final Endpoint listener;
  private final boolean accepted;
  private final byte[] nonce = new byte[NONCE_BYTE_COUNT];
  private final List<ByteSlice> delayedMessages = new ArrayList<>();
  private long delayedBytes;
  private @Nullable Connection socket;
  private @Nullable ConnectionHandler handler;
  private byte @Nullable [] expectedProof;
  private boolean proved;
  private boolean closed;

  private SecretHandshake(Context context, Endpoint listener, boolean accepted) {
    this.context = context;
    this.listener = listener;
    this.accepted = accepted;
    context.random().nextBytes(nonce);
  }

  /** Returns the handler of {@code socket}, which {@code listener} has accepted. */
  static ConnectionHandler acceptConnection(
      Context context,
      Endpoint listener,
      Connection socket,
      Function<Connection, ConnectionHandler> acceptor) {
    SecretHandshake handshake = new SecretHandshake(context, listener, /* accepted= */ true);
    handshake.socket = socket;
    handshake.handler = acceptor.apply(handshake);
    return handshake;
  }

  /** Opens a connection to {@code listener} with {@code connector}. */
  static Connection openConnection(
      Context context,
      Endpoint listener,
      ConnectionHandler handler,
      Function<ConnectionHandler, Connection> connector) {
    SecretHandshake handshake = new SecretHandshake(context, listener, /* accepted= */ false);
    handshake.handler = handler;
    handshake.socket = connector.apply(handshake);
    handshake.getSocket().sendMessage(ByteSlice.wrap(handshake.nonce));
    return handshake;
  }

  @Override
  public void handleMessage(ByteSlice message) {
    if (proved) {
      Objects.requireNonNull(handler).handleMessage(message);
    } else if (!closed) {
      advanceHandshake(message);
    }
  }

  @Override
  public @Nullable ByteSlice findBuffer(int length) {
    return proved ? Objects.requireNonNull(handler).findBuffer(length) : null;
  }

  @Override
  public void handleClose() {
    closed = true;
    Objects.requireNonNull(handler).handleClose();
  }

  @Override
  public void sendMessage(ByteSlice message) {
    if (proved) {
      getSocket().sendMessage(message);
    } else if (!closed) {
      delayedMessages.add(message);
      delayedBytes += message.length();
    }
  }

  @Override
  public long getQueuedBytes() {
    return delayedBytes + getSocket().getQueuedBytes();
  }

  @Override
  public boolean isDelivered() {
    return proved && getSocket().isDelivered();
  }

  @Override
  public boolean isEstablished() {
    return getSocket().isEstablished();
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    getSocket().setReadEnabled(enabled);
  }

  @Override
  public void close() {
    closed = true;
    getSocket().close();
  }

  private void advanceHandshake(ByteSlice message) {
    if (expectedProof == null && message.length() == NONCE_BYTE_COUNT) {
      sendProof(message.toByteArray());
    } else if (expectedProof != null
        && message.length() == expectedProof.length
        && MessageDigest.isEqual(expectedProof, message.toByteArray())) {
      proved = true;
      delayedMessages.forEach(getSocket()::sendMessage);
      delayedMessages.clear();
      delayedBytes = 0;
    } else {
      refusePeer(
          "the peer did not prove the secret in %s; all nodes need that file and this release"
              .formatted(context.secret().file()));
    }
  }

  private void sendProof(byte[] peerNonce) {
    try {
      context.secret().createIfMissing();
      byte[] proof = computeProof(accepted, nonce, peerNonce);
      expectedProof = computeProof(!accepted, peerNonce, nonce);
      if (accepted) {
        getSocket().sendMessage(ByteSlice.wrap(nonce));
      }
      getSocket().sendMessage(ByteSlice.wrap(proof));
    } catch (IOException failure) {
      refusePeer("cannot read the secret: " + failure);
    }
  }

  private byte[] computeProof(boolean byListener, byte[] proverNonce, byte[] verifierNonce)
      throws IOException {
    String subject = (byListener ? "listening on " : "connecting to ") + listener;
    return context.secret().computeMac(proverNonce, verifierNonce, subject.getBytes(UTF_8));
  }

  private void refusePeer(String reason) {
    context.onRefused().accept("Closing a connection to %s: %s".formatted(listener, reason));
    close();
  }

  private Connection getSocket() {
    return Objects.requireNonNull(socket);
  }
}
