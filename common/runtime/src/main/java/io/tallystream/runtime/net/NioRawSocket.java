package io.tallystream.runtime.net;

import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoOps;
import io.netty.channel.nio.NioSelectableChannelIoHandle;
import io.netty.util.concurrent.Future;
import java.io.IOException;
import java.net.SocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A {@link RawSocket} on the JDK's selector, for platforms without epoll. */
final class NioRawSocket implements RawSocket {
  private final SocketChannel channel;
  private @Nullable IoRegistration registration;

  NioRawSocket(SocketChannel channel) {
    this.channel = channel;
  }

  @Override
  public void register(IoEventLoop loop, Listener listener) throws IOException {
    if (registration != null) {
      registration.cancel();
    }
    Future<IoRegistration> result =
        loop.register(
            new NioSelectableChannelIoHandle<SocketChannel>(channel) {
              @Override
              protected void handle(SocketChannel readyChannel, SelectionKey key) {
                listener.handleReady(false);
              }
            });
    if (!result.isSuccess()) {
      throw new IOException("cannot register a socket", result.cause());
    }
    registration = result.getNow();
  }

  @Override
  public void setInterests(boolean readable, boolean writable) {
    NioIoOps interests = readable ? NioIoOps.READ : NioIoOps.NONE;
    NioIoOps writeInterest = channel.isConnectionPending() ? NioIoOps.CONNECT : NioIoOps.WRITE;
    Objects.requireNonNull(registration)
        .submit(writable ? interests.with(writeInterest) : interests);
  }

  @Override
  public void startConnect(SocketAddress remote, @Nullable SocketAddress local) throws IOException {
    if (local != null) {
      channel.bind(local);
    }
    channel.connect(remote);
  }

  @Override
  public boolean finishConnect() throws IOException {
    return channel.finishConnect();
  }

  @Override
  public @Nullable SocketAddress getLocalAddress() throws IOException {
    return channel.getLocalAddress();
  }

  @Override
  public int readBytes(ByteBuffer target) throws IOException {
    return channel.read(target);
  }

  @Override
  public void writeBytes(ByteBuffer source) throws IOException {
    channel.write(source);
  }

  @Override
  public void close() throws IOException {
    if (registration != null) {
      registration.cancel();
    }
    channel.close();
  }
}
