package io.tallystream.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.IoEventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.AbstractNioChannel;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import org.jspecify.annotations.Nullable;

/**
 * A non-blocking socket that is registered with a Netty loop but has no channel pipeline. A site's
 * connection is used once a second, so each object on its path is a cache miss, and a channel's
 * objects add about 7 microseconds to each frame (journal/site-socket-polling.md).
 */
interface RawSocket {
  /** Receives a socket's events on its loop. */
  interface Listener {
    /** The socket is ready for one of its interests, or has {@code failed}. */
    void handleReady(boolean failed);
  }

  /** Takes over the socket of {@code channel}, which has its options set and is not registered. */
  static RawSocket detachFrom(Channel channel) {
    return channel instanceof EpollSocketChannel epollChannel
        ? new EpollRawSocket((Socket) epollChannel.fd())
        : new NioRawSocket((SocketChannel) ((AbstractNioChannel) channel).unsafe().ch());
  }

  /**
   * Registers with {@code loop}, from its thread, and leaves any earlier loop. The loop closes the
   * socket at shutdown.
   */
  void register(IoEventLoop loop, Listener listener) throws IOException;

  void setInterests(boolean readable, boolean writable);

  /** Starts to connect. The socket becomes writable when that has succeeded or failed. */
  void startConnect(SocketAddress remote, @Nullable SocketAddress local) throws IOException;

  boolean finishConnect() throws IOException;

  @Nullable SocketAddress getLocalAddress() throws IOException;

  /** Reads into the direct buffer {@code target}. Returns the count, or -1 at the end. */
  int readBytes(ByteBuffer target) throws IOException;

  /** Writes as much of the direct buffer {@code source} as the kernel accepts. */
  void writeBytes(ByteBuffer source) throws IOException;

  /** Returns whether the kernel is known to hold no unsent or unacknowledged data. */
  default boolean isDelivered() {
    return false;
  }

  void close() throws IOException;
}
