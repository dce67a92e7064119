package io.tallystream.runtime.net;

import io.netty.channel.IoEventLoop;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.EventLoop.Timer;
import io.tallystream.runtime.Network.Audience;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.SiteReadQueue;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/**
 * One socket. A usual frame takes one read, and the messages sent during one pass of the event loop
 * leave in one write. Between messages, the connection holds no buffer.
 */
final class SocketConnection implements Connection, RawSocket.Listener {
  /** Long, because a storm of sites queues; clients move on earlier by their own timeouts. */
  private static final long SITE_HANDSHAKE_TIMEOUT_MILLIS = 60_000;

  private static final long NODE_HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  /** Half of Linux's initial receive window. Beside such a read, a wake-up costs little. */
  private static final int BULK_READ_BYTES = 32 << 10;

  private final NettyNetwork network;
  private final Audience audience;
  private final MessageDecoder decoder;
  private final MessageQueue outgoing = new MessageQueue();
  private @Nullable ConnectionHandler handler;
  private @Nullable RawSocket socket;
  private @Nullable TlsCodec tls;
  private @Nullable SocketAddress remoteAddress;
  private @Nullable String tlsFailure;
  private @Nullable Timer setupTimeout;

  /** Bytes that the kernel did not accept. While there are any, the socket awaits writability. */
  private byte @Nullable [] unsentBytes;

  /** Since when every read of a site's socket has left input. */
  private long backlogStartMillis = SiteReadQueue.NO_BACKLOG;

  private long receivedBytes;
  private boolean connecting;
  private boolean handshakeStarted;
  private boolean eventsDeferred;
  private boolean messageReceived;
  private boolean flushRequested;
  private boolean readEnabled = true;
  private boolean writeFailed;
  private boolean closed;

  SocketConnection(NettyNetwork network, Audience audience) {
    this.network = network;
    this.audience = audience;
    int initialCapacity = audience == Audience.NODES ? 4 << 20 : 16 << 10;
    decoder =
        new MessageDecoder(
            audience.getMaxMessageBytes(),
            initialCapacity,
            audience == Audience.NODES
                ? length -> Objects.requireNonNull(handler).findBuffer(length)
                : null);
  }

  void setHandler(ConnectionHandler newHandler) {
    handler = newHandler;
  }

  /** Takes over {@code newSocket}, and uses it as it is or starts to connect it. */
  void attachSocket(
      RawSocket newSocket, IoEventLoop loop, @Nullable TlsCodec codec, SocketSetup setup) {
    socket = newSocket;
    tls = codec;
    remoteAddress = setup.remoteAddress();
    connecting = setup.outgoing();
    try {
      newSocket.register(loop, this);
      if (connecting) {
        newSocket.startConnect(setup.remoteAddress(), setup.localAddress());
        setupTimeout = network.schedule(audience.getConnectTimeoutMillis(), this::expireConnect);
      } else {
        startSession();
      }
      updateInterests();
    } catch (IOException failure) {
      failConnection(failure);
    }
  }

  /** The addresses of a socket, and whether this end opens it. */
  record SocketSetup(
      SocketAddress remoteAddress, @Nullable SocketAddress localAddress, boolean outgoing) {}

  boolean isClosed() {
    return closed;
  }

  boolean hasReceivedMessage() {
    return messageReceived;
  }

  @Override
  public void sendMessage(ByteSlice message) {
    if (message.length() > audience.getMaxMessageBytes()) {
      throw new IllegalArgumentException(
          "message length=%d must be at most %d"
              .formatted(message.length(), audience.getMaxMessageBytes()));
    }
    if (!closed) {
      outgoing.addMessage(message);
      requestFlush();
    }
  }

  @Override
  public long getQueuedBytes() {
    return outgoing.getByteCount() + (unsentBytes == null ? 0 : unsentBytes.length);
  }

  @Override
  public boolean isDelivered() {
    return socket != null
        && !closed
        && !connecting
        && getQueuedBytes() == 0
        && socket.isDelivered();
  }

  @Override
  public boolean isEstablished() {
    return remoteAddress != null && !connecting;
  }

  @Override
  public long getReadDelayMillis() {
    return eventsDeferred ? Integer.MAX_VALUE : network.getSitePoller().getReadDelayMillis();
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    if (readEnabled != enabled) {
      readEnabled = enabled;
      updateInterests();
    }
  }

  @Override
  public Principal getPrincipal() {
    if (tls == null) {
      return network.usesTls() ? Principal.ANONYMOUS : Principal.LOCAL;
    }
    return tls.getPrincipal();
  }

  @Override
  public Optional<String> findTlsFailure() {
    return Optional.ofNullable(tlsFailure);
  }

  @Override
  public void close() {
    if (!closed) {
      closed = true;
      network.executeLater(this::releaseSocket);
    }
  }

  @Override
  public void handleReady(boolean failed) {
    if (audience != Audience.SITES || connecting || failed) {
      processEvents(failed);
    } else if (!isInHandshake() && (!messageReceived || network.getSiteReads().canReadNow())) {
      // A hello is no input, and a site that waited for its welcome would open more connections.
      processEvents(false);
    } else if (!eventsDeferred) {
      deferEvents();
    }
  }

  private boolean isInHandshake() {
    return tls != null && !tls.isAuthenticated();
  }

  private void deferEvents() {
    eventsDeferred = true;
    updateInterests();
    if (isInHandshake()) {
      network.getHandshakeScheduler().submitStep(this::processDeferredEvents, handshakeStarted);
      handshakeStarted = true;
    } else {
      network
          .getSiteReads()
          .submitRead(this::processDeferredEvents, backlogStartMillis, this::reportReadDelay);
    }
  }

  private void reportReadDelay() {
    if (!closed) {
      Objects.requireNonNull(handler).handleReadDelay();
    }
  }

  /** Returns the number of bytes that were read. */
  private int processDeferredEvents() {
    long previousBytes = receivedBytes;
    eventsDeferred = false;
    updateInterests();
    processEvents(false);
    return (int) (receivedBytes - previousBytes);
  }

  private void processEvents(boolean failed) {
    try {
      if (connecting && !closed) {
        finishConnect();
      } else if (!closed) {
        if (unsentBytes != null) {
          flushMessages();
        }
        if (readEnabled || failed) {
          readMessages();
        }
      }
    } catch (IOException failure) {
      failConnection(failure);
    } catch (MalformedDataException oversized) {
      network.countOversizedMessage();
      close();
    } catch (RuntimeException | Error bug) {
      network.haltNode(bug);
    }
  }

  private void finishConnect() throws IOException {
    if (getSocket().finishConnect()) {
      // With no listener on a local port, TCP can connect a socket to itself.
      if (Objects.equals(getSocket().getLocalAddress(), remoteAddress)) {
        throw new IOException("the socket connected to itself");
      }
      connecting = false;
      cancelSetupTimeout();
      updateInterests();
      startSession();
    }
  }

  private void expireConnect() {
    if (connecting) {
      close();
    }
  }

  private void startSession() {
    if (tls != null) {
      setupTimeout =
          network.schedule(
              audience == Audience.SITES
                  ? SITE_HANDSHAKE_TIMEOUT_MILLIS
                  : NODE_HANDSHAKE_TIMEOUT_MILLIS,
              this::close);
    }
    requestFlush();
  }

  private void readMessages() throws IOException {
    // The quota keeps a flooding peer from delaying the others.
    int remainingReads = audience == Audience.NODES ? 8 : 2;
    long previousBytes = receivedBytes;
    boolean bufferFilled = true;
    while (bufferFilled && remainingReads-- > 0 && !closed) {
      ByteBuffer input = network.getBuffers().input.clear();
      if (tls != null) {
        tls.restoreInput(input);
      }
      // The second read finds a peer that gave up waiting, before its handshake costs anything.
      if (getSocket().readBytes(input) < 0
          || (tls != null
              && tls.isAwaitingHello()
              && input.hasRemaining()
              && getSocket().readBytes(input) < 0)) {
        close();
        return;
      }
      bufferFilled = !input.hasRemaining() && readEnabled;
      receivedBytes += input.flip().remaining();
      if (tls == null) {
        decodeMessages(input);
      } else if (!tls.decryptRecords(input, this::decodeMessages, this::flushMessages)) {
        close();
      } else if (setupTimeout != null && tls.isAuthenticated()) {
        cancelSetupTimeout();
        requestFlush();
      }
    }
    if (audience == Audience.SITES && !closed) {
      recordSiteRead(receivedBytes - previousBytes, bufferFilled || decoder.getBufferedBytes() > 0);
    }
  }

  private void recordSiteRead(long byteCount, boolean inputLeft) {
    SitePoller poller = network.getSitePoller();
    long nowMillis = getMonotonicMillis();
    // A receive window may be smaller than the buffer, so a backlog need not fill that.
    boolean bulk =
        byteCount >= BULK_READ_BYTES
            || (inputLeft && backlogStartMillis != SiteReadQueue.NO_BACKLOG);
    backlogStartMillis =
        inputLeft ? Math.min(backlogStartMillis, nowMillis) : SiteReadQueue.NO_BACKLOG;
    if (inputLeft) {
      poller.expectMoreInput();
    }
    moveToLoop(
        bulk
            ? poller.promoteSocket(getSocket(), nowMillis)
            : poller.demoteSocket(getSocket(), nowMillis));
  }

  private static long getMonotonicMillis() {
    return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
  }

  private void decodeMessages(ByteBuffer input) {
    while (!closed && input.hasRemaining() && checkCredential()) {
      int bufferedBefore = decoder.getBufferedBytes();
      ByteSlice message = decoder.decodeMessage(input);
      if (audience == Audience.SITES && decoder.getBufferedBytes() + bufferedBefore > 0) {
        network.getLimiter().setIncompleteBytes(this, decoder.getBufferedBytes());
      }
      if (message != null) {
        if (!messageReceived) {
          messageReceived = true;
          network.getLimiter().recordFirstMessage(this);
        }
        network.deliverMessage(Objects.requireNonNull(handler), message);
      }
    }
  }

  /** Returns whether the peer's credential is still valid, and closes the connection otherwise. */
  private boolean checkCredential() {
    boolean valid = tls == null || tls.getPrincipal().kind() != Principal.Kind.ANONYMOUS;
    if (!valid) {
      outgoing.clear();
      close();
    }
    return valid;
  }

  private void requestFlush() {
    if (!flushRequested && unsentBytes == null) {
      flushRequested = true;
      network.requestFlush(this);
    }
  }

  /** Writes until nothing is left or the kernel accepts no more. */
  void flushMessages() {
    flushRequested = false;
    if (socket == null
        || connecting
        || (tls != null && tls.isAuthenticated() && !checkCredential())) {
      return;
    }
    boolean wasBlocked = unsentBytes != null;
    ByteBuffer output = network.getBuffers().output;
    try {
      do {
        fillOutput(output.clear());
        if (output.flip().hasRemaining()) {
          socket.writeBytes(output);
        }
      } while (output.limit() > 0 && !output.hasRemaining());
    } catch (SSLException failure) {
      // The engine writes its alert, and throws at the next call.
      if (!closed && output.position() > 0) {
        unsentBytes = SharedBuffers.copyRemaining(output.flip());
      }
      failConnection(failure);
      return;
    } catch (IOException failure) {
      writeFailed = true;
      failConnection(failure);
      return;
    }
    if (output.hasRemaining()) {
      unsentBytes = SharedBuffers.copyRemaining(output);
      if (getQueuedBytes() >= SharedBuffers.CAPACITY && audience == Audience.SITES && !closed) {
        moveToLoop(network.getSitePoller().promoteSocket(getSocket(), getMonotonicMillis()));
      }
    }
    if (wasBlocked != (unsentBytes != null)) {
      updateInterests();
    }
  }

  private void moveToLoop(@Nullable IoEventLoop loop) {
    if (loop != null) {
      try {
        getSocket().register(loop, this);
        updateInterests();
      } catch (IOException failure) {
        failConnection(failure);
      }
    }
  }

  private void fillOutput(ByteBuffer output) throws SSLException {
    if (unsentBytes != null) {
      output.put(unsentBytes);
      unsentBytes = null;
    } else if (tls == null) {
      outgoing.drainTo(output);
    } else {
      tls.encryptMessages(outgoing, output);
    }
  }

  private void updateInterests() {
    if (socket != null && !closed) {
      socket.setInterests(
          readEnabled && !connecting && !eventsDeferred,
          (connecting || unsentBytes != null) && !eventsDeferred);
    }
  }

  private void failConnection(IOException failure) {
    if (!closed) {
      if (failure instanceof SSLException tlsException) {
        tlsFailure = TlsCodec.describeFailure(tlsException);
        network.reportTlsFailure(remoteAddress, tlsFailure);
      }
      if (failure instanceof SSLException && tls != null && unsentBytes == null) {
        ByteBuffer output = network.getBuffers().output.clear();
        tls.writeAlert(output);
        unsentBytes = SharedBuffers.copyRemaining(output.flip());
      }
    }
    outgoing.clear();
    close();
  }

  /**
   * A peer that refuses the credential sends an alert and resets, which a write may notice first.
   */
  private void readPendingAlert(TlsCodec codec) {
    ByteBuffer input = network.getBuffers().input.clear();
    codec.restoreInput(input);
    try {
      getSocket().readBytes(input);
      codec.decryptRecords(input.flip(), plaintext -> {}, () -> {});
    } catch (SSLException alert) {
      tlsFailure = TlsCodec.describeFailure(alert);
    } catch (IOException reset) {
      // The peer gave no reason.
    }
  }

  private void releaseSocket() {
    if (writeFailed && !messageReceived && tls != null && tlsFailure == null) {
      readPendingAlert(tls);
    }
    flushMessages();
    cancelSetupTimeout();
    outgoing.clear();
    unsentBytes = null;
    if (socket != null) {
      network.closeSocket(socket);
      socket = null;
    }
    if (tls != null) {
      tls.releaseEngine();
    }
    network.getLimiter().removeConnection(this);
    Objects.requireNonNull(handler).handleClose();
  }

  private void cancelSetupTimeout() {
    if (setupTimeout != null) {
      setupTimeout.cancel();
      setupTimeout = null;
    }
  }

  private RawSocket getSocket() {
    return Objects.requireNonNull(socket);
  }
}
