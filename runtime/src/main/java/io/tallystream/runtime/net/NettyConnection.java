package io.tallystream.runtime.net;

import io.tallystream.runtime.Principal;
import javax.net.ssl.SSLException;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Network.Audience;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One socket. The messages sent during one pass of the event loop leave in one write, and at most
 * one bounded buffer at a time waits in direct memory for the socket to accept it.
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel.
final class NettyConnection extends ChannelInboundHandlerAdapter implements Connection {
  private static final int MAX_WRITE_BYTES = 128 << 10;

  private final NettyNetwork network;
  private final Audience audience;
  private final @Nullable TlsSession tlsSession;
  private final MessageDecoder decoder;
  private final MessageQueue outgoing = new MessageQueue();
  private @Nullable Channel channel;
  private @Nullable ConnectionHandler handler;
  private int bytesInWrite;
  private boolean flushRequested;
  private boolean readEnabled = true;
  private boolean established;
  private boolean messageReceived;
  private boolean closed;

  NettyConnection(NettyNetwork network, Audience audience, @Nullable TlsSession tlsSession) {
    this.tlsSession = tlsSession;
    this.network = network;
    this.audience = audience;
    int initialCapacity = audience == Audience.NODES ? 4 << 20 : 16 << 10;
    decoder = new MessageDecoder(audience.getMaxMessageBytes(), initialCapacity);
  }

  void setHandler(ConnectionHandler newHandler) {
    handler = newHandler;
  }

  void attachChannel(Channel newChannel) {
    channel = newChannel;
    newChannel.config().setAutoRead(readEnabled);
    newChannel.pipeline().addLast(this);
    newChannel.closeFuture().addListener(future -> close());
  }

  boolean isClosed() {
    return closed;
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
    return outgoing.getByteCount() + bytesInWrite;
  }

  @Override
  public void setReadEnabled(boolean enabled) {
    readEnabled = enabled;
    if (channel != null && !closed) {
      channel.config().setAutoRead(enabled);
    }
  }

  @Override
  public Principal getPrincipal() {
    return tlsSession == null ? Principal.LOCAL : tlsSession.getPrincipal();
  }

  @Override
  public void close() {
    if (closed) {
      return;
    }
    closed = true;
    network.executeLater(
        () -> {
          flushMessages();
          outgoing.clear();
          network.getLimiter().removeConnection(this);
          if (channel != null && channel.isRegistered()) {
            channel.close();
          }
          Objects.requireNonNull(handler).handleClose();
        });
  }

  private void requestFlush() {
    if (!flushRequested && bytesInWrite == 0) {
      flushRequested = true;
      network.requestFlush(this);
    }
  }

  void flushMessages() {
    flushRequested = false;
    while (outgoing.getByteCount() > 0
        && bytesInWrite == 0
        && channel != null
        && established
        && checkCredential()) {
      int capacity = (int) Math.min(MAX_WRITE_BYTES, outgoing.getByteCount());
      ByteBuf buffer = channel.alloc().directBuffer(capacity);
      outgoing.drainTo(buffer);
      int byteCount = buffer.readableBytes();
      ChannelFuture write = channel.writeAndFlush(buffer);
      if (!write.isSuccess()) {
        bytesInWrite = byteCount;
        write.addListener(future -> handleWriteCompletion(future.isSuccess()));
      }
    }
  }

  private void handleWriteCompletion(boolean succeeded) {
    if (succeeded) {
      bytesInWrite = 0;
      requestFlush();
    } else {
      close();
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    if (tlsSession == null) {
      established = true;
      requestFlush();
    }
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) throws SSLException {
    if (tlsSession != null
        && event instanceof SslHandshakeCompletionEvent handshake
        && handshake.isSuccess()) {
      tlsSession.authenticatePeer(context.channel());
      established = true;
      requestFlush();
    }
  }

  /** Closes the connection if its peer is unidentified or revoked, and then returns false. */
  private boolean checkCredential() {
    boolean valid = getPrincipal().kind() != Principal.Kind.ANONYMOUS;
    if (!valid) {
      close();
    }
    return valid;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object input) {
    ByteBuf buffer = (ByteBuf) input;
    try {
      while (!closed && checkCredential() && buffer.isReadable()) {
        int bufferedBefore = decoder.getBufferedBytes();
        ByteSlice message = decoder.decodeMessage(buffer);
        if (audience == Audience.SITES && decoder.getBufferedBytes() != bufferedBefore) {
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
    } catch (MalformedDataException oversized) {
      network.countOversizedMessage();
      close();
    } finally {
      buffer.release();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    network.reportFailure(context.channel(), cause);
    close();
  }
}
