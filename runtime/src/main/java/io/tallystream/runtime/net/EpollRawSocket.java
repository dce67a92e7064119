package io.tallystream.runtime.net;

import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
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

/** A {@link RawSocket} on Netty's native epoll transport. */
final class EpollRawSocket implements RawSocket, EpollIoHandle {
  private final Socket socket;
  private @Nullable Listener listener;
  private @Nullable IoRegistration registration;

  EpollRawSocket(Socket socket) {
    this.socket = socket;
  }

  @Override
  public void register(IoEventLoop loop, Listener newListener) throws IOException {
    listener = newListener;
    Future<IoRegistration> result = loop.register(this);
    if (!result.isSuccess()) {
      throw new IOException("cannot register a socket", result.cause());
    }
    registration = result.getNow();
  }

  @Override
  public void setInterests(boolean readable, boolean writable) {
    // A socket submitted with NONE receives no events after a later submission either.
    EpollIoOps interests = readable ? EpollIoOps.EPOLLIN : EpollIoOps.EPOLLERR;
    Objects.requireNonNull(registration)
        .submit(writable ? interests.with(EpollIoOps.EPOLLOUT) : interests);
  }

  @Override
  public void handle(IoRegistration source, IoEvent event) {
    boolean failed = ((EpollIoEvent) event).ops().contains(EpollIoOps.EPOLLERR);
    Objects.requireNonNull(listener).handleReady(failed);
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
    return count;
  }

  @Override
  public void writeBytes(ByteBuffer source) throws IOException {
    int count = socket.sendAddress(Buffer.memoryAddress(source), source.position(), source.limit());
    source.position(source.position() + count);
  }

  @Override
  public void close() throws IOException {
    if (registration != null) {
      registration.cancel();
    }
    socket.close();
  }
}
