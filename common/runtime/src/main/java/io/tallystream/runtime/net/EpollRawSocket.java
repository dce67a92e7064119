package io.tallystream.runtime.net;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.ManualIoEventLoop;
import io.netty.channel.epoll.EpollIoEvent;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.unix.Buffer;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A {@link RawSocket} on Netty's native epoll transport. A polled socket is edge-triggered for as
 * long as one read drains it, which spares the next poll a check of a socket that has left the
 * cache (journal/site-socket-polling.md).
 */
final class EpollRawSocket implements RawSocket, EpollIoHandle {
  // From linux/tcp.h: the option, and the offsets of tcpi_unacked and tcpi_notsent_bytes.
  private static final int IPPROTO_TCP = 6;
  private static final int TCP_INFO = 11;
  private static final int UNACKED_OFFSET = 24;
  private static final int NOTSENT_BYTES_OFFSET = 144;

  private static final ThreadLocal<ByteBuffer> TCP_INFO_BUFFER =
      ThreadLocal.withInitial(
          () -> ByteBuffer.allocateDirect(NOTSENT_BYTES_OFFSET + Integer.BYTES));

  private final Socket socket;
  private @Nullable Listener listener;
  private @Nullable IoRegistration registration;
  private boolean edgeTriggered;
  private boolean readable;
  private boolean writable;

  EpollRawSocket(Socket socket) {
    this.socket = socket;
  }

  @Override
  public void register(IoEventLoop loop, Listener newListener) throws IOException {
    if (registration != null) {
      registration.cancel();
    }
    listener = newListener;
    edgeTriggered = loop instanceof ManualIoEventLoop;
    Future<IoRegistration> result = loop.register(this);
    if (!result.isSuccess()) {
      throw new IOException("cannot register a socket", result.cause());
    }
    registration = result.getNow();
  }

  @Override
  public void setInterests(boolean newReadable, boolean newWritable) {
    readable = newReadable;
    writable = newWritable;
    // A socket submitted with NONE receives no events after a later submission either.
    EpollIoOps interests = readable ? EpollIoOps.EPOLLIN : EpollIoOps.EPOLLERR;
    if (writable) {
      interests = interests.with(EpollIoOps.EPOLLOUT);
    } else if (readable && edgeTriggered) {
      interests = interests.with(EpollIoOps.EPOLLET).with(EpollIoOps.EPOLLRDHUP);
    }
    Objects.requireNonNull(registration).submit(interests);
  }

  @Override
  public void handle(IoRegistration source, IoEvent event) {
    EpollIoOps events = ((EpollIoEvent) event).ops();
    boolean failed = events.contains(EpollIoOps.EPOLLERR);
    // The end of the stream may share its edge with the data before it.
    if (failed || events.contains(EpollIoOps.EPOLLRDHUP)) {
      switchToLevelTriggered();
    }
    Objects.requireNonNull(listener).handleReady(failed);
  }

  private void switchToLevelTriggered() {
    if (edgeTriggered) {
      edgeTriggered = false;
      setInterests(readable, writable);
    }
  }

  @Override
  public FileDescriptor fd() {
    return socket;
  }

  @Override
  public void startConnect(SocketAddress remote, @Nullable SocketAddress local) throws IOException {
    if (local != null) {
      socket.bind(local);
    }
    socket.connect(remote);
  }

  @Override
  public boolean finishConnect() throws IOException {
    return socket.finishConnect();
  }

  @Override
  public @Nullable SocketAddress getLocalAddress() {
    return socket.localAddress();
  }

  @Override
  public int readBytes(ByteBuffer target) throws IOException {
    int count = socket.recvAddress(Buffer.memoryAddress(target), target.position(), target.limit());
    target.position(target.position() + Math.max(0, count));
    if (!target.hasRemaining()) {
      switchToLevelTriggered();
    }
    return count;
  }

  @Override
  public void writeBytes(ByteBuffer source) throws IOException {
    int count = socket.sendAddress(Buffer.memoryAddress(source), source.position(), source.limit());
    source.position(source.position() + count);
  }

  @Override
  public boolean isDelivered() {
    // A kernel that lacks the field leaves this value.
    ByteBuffer info = TCP_INFO_BUFFER.get().clear().putInt(NOTSENT_BYTES_OFFSET, -1);
    try {
      socket.getRawOpt(IPPROTO_TCP, TCP_INFO, info);
    } catch (IOException failure) {
      return false;
    }
    return info.getInt(UNACKED_OFFSET) == 0 && info.getInt(NOTSENT_BYTES_OFFSET) == 0;
  }

  @Override
  public void close() throws IOException {
    if (registration != null) {
      registration.cancel();
    }
    socket.close();
  }
}
