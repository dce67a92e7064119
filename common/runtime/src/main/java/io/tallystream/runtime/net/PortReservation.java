package io.tallystream.runtime.net;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.timeout.ReadTimeoutHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.tallystream.runtime.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** Holds the port of a process that does not serve yet. It answers only {@link #isReserved}. */
public final class PortReservation {
  /** One byte, with which neither an HTTP request nor a TLS handshake starts. */
  private static final byte QUERY = '?';

  private static final byte[] ANSWER =
      "tallystream-reserved 1\n".getBytes(StandardCharsets.US_ASCII);
  private static final int QUERY_TIMEOUT_SECONDS = 10;

  private final EventLoop loop = Sockets.createLoop(new DefaultThreadFactory("reservation", true));

  private PortReservation() {}

  /** Takes the arguments of {@link Sockets#listen}, and throws as it does. */
  public static PortReservation reservePort(Endpoint endpoint, boolean encrypted) {
    PortReservation reservation = new PortReservation();
    EventLoop loop = reservation.loop;
    loop.submit(() -> Sockets.listen(loop, endpoint, encrypted, reservation::acceptChannel))
        .syncUninterruptibly();
    return reservation;
  }

  /**
   * Returns whether a reservation at {@code endpoint} answers within {@code timeoutMillis}. The
   * kernel also accepts connections for a paused process, and a proxy closes them for a stopped
   * one.
   */
  public static boolean isReserved(Endpoint endpoint, int timeoutMillis) {
    try (Socket socket = new Socket(Proxy.NO_PROXY)) {
      socket.connect(new InetSocketAddress(endpoint.host(), endpoint.port()), timeoutMillis);
      socket.setSoTimeout(timeoutMillis);
      socket.getOutputStream().write(QUERY);
      return Arrays.equals(socket.getInputStream().readNBytes(ANSWER.length), ANSWER);
    } catch (IOException unreachable) {
      return false;
    }
  }

  /** Returns once the port can be bound again. */
  public void releasePort() {
    loop.shutdownGracefully(0, 0, TimeUnit.SECONDS).syncUninterruptibly();
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failed registration closes its channel.
  private void acceptChannel(Channel channel) {
    channel.pipeline().addLast(new ReadTimeoutHandler(QUERY_TIMEOUT_SECONDS), new QueryHandler());
    loop.register(channel);
  }

  @SuppressWarnings("FutureReturnValueIgnored") // Every path closes the channel.
  private static final class QueryHandler extends SimpleChannelInboundHandler<ByteBuf> {
    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf request) {
      if (request.isReadable() && request.readByte() == QUERY) {
        context
            .writeAndFlush(Unpooled.wrappedBuffer(ANSWER))
            .addListener(ChannelFutureListener.CLOSE);
      } else {
        context.close();
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      context.close();
    }
  }
}
