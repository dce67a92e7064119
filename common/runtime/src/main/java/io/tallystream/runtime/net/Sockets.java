package io.tallystream.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.DefaultSelectStrategyFactory;
import io.netty.channel.EventLoop;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.RawUnixChannelOption;
import io.netty.util.concurrent.RejectedExecutionHandlers;
import io.tallystream.runtime.Endpoint;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Creates loops and sockets: on epoll where it is available, and on NIO elsewhere. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel.
public final class Sockets {
  /** The address to which this process binds its ports, if that is not the advertised host. */
  public static final String LISTEN_ADDRESS_PROPERTY = "tallystream.listenAddress";

  private static final Logger LOG = LoggerFactory.getLogger(Sockets.class);
  private static final int ACCEPT_BACKLOG = 65_535;
  private static final long ACCEPT_RETRY_MILLIS = 500;
  private static final long MAX_UNSENT_BYTES = 32 << 10;
  private static final int KEEPALIVE_IDLE_SECONDS = 60;
  private static final int KEEPALIVE_INTERVAL_SECONDS = 10;

  /** A chain of tasks delays the next poll of the sockets by about this much at most. */
  private static final long TASK_QUANTUM_MILLIS = 5;

  private static final byte[] RENO = "reno".getBytes(StandardCharsets.US_ASCII);
  private static final RawUnixChannelOption TCP_CONGESTION =
      new RawUnixChannelOption("TCP_CONGESTION", /* level= */ 6, /* optname= */ 13, RENO.length);

  private Sockets() {}

  public static SingleThreadIoEventLoop createLoop(ThreadFactory threadFactory) {
    return new SingleThreadIoEventLoop(
        null,
        threadFactory,
        createIoHandlerFactory(0),
        Integer.MAX_VALUE,
        RejectedExecutionHandlers.reject(),
        TASK_QUANTUM_MILLIS);
  }

  /** With epoll, one poll handles at most {@code maxEvents} sockets, unless that is 0. */
  static IoHandlerFactory createIoHandlerFactory(int maxEvents) {
    return Epoll.isAvailable()
        ? EpollIoHandler.newFactory(maxEvents, DefaultSelectStrategyFactory.INSTANCE)
        : NioIoHandler.newFactory();
  }

  static Channel createClientChannel() {
    return Epoll.isAvailable() ? new EpollSocketChannel() : new NioSocketChannel();
  }

  /**
   * Selects Reno, which Linux always permits. Answers to a site are a few bytes, so the bandwidth
   * model and the pacing timers of a default such as BBR only cost CPU.
   */
  static void selectRenoCongestionControl(Channel channel) {
    if (Epoll.isAvailable()) {
      channel.config().setOption(TCP_CONGESTION, ByteBuffer.wrap(RENO));
    }
  }

  /**
   * Keeps what the peer does not read out of the kernel, without limiting the data in flight.
   * Thousands of full send buffers would exhaust the host's TCP memory, which stalls every
   * connection on it.
   */
  public static void limitUnsentBytes(Channel channel) {
    if (Epoll.isAvailable()) {
      channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES);
    }
  }

  /**
   * Makes the kernel close {@code channel} once sent data stays unacknowledged for {@code
   * timeoutMillis}, or an idle peer stops answering probes.
   */
  static void setDeliveryTimeout(Channel channel, int timeoutMillis) {
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
    if (Epoll.isAvailable()) {
      channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, timeoutMillis);
      channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, KEEPALIVE_IDLE_SECONDS);
      channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, KEEPALIVE_INTERVAL_SECONDS);
    }
  }

  /**
   * Listens for connections to {@code advertised}, and passes each accepted, unregistered channel
   * to {@code acceptor}.
   *
   * @param encrypted whether the acceptor requires TLS, without which only loopback is allowed
   * @throws UncheckedIOException if the endpoint cannot be bound
   */
  public static void listen(
      EventLoop loop, Endpoint advertised, boolean encrypted, Consumer<Channel> acceptor) {
    Endpoint endpoint =
        new Endpoint(
            System.getProperty(LISTEN_ADDRESS_PROPERTY, advertised.host()), advertised.port());
    InetSocketAddress address = new InetSocketAddress(endpoint.host(), endpoint.port());
    if (address.isUnresolved()) {
      throw createListenFailure(endpoint, "the host name is unknown");
    }
    if (!encrypted && !address.getAddress().isLoopbackAddress()) {
      throw createListenFailure(
          endpoint,
          "an address other than loopback requires TLS; `tally cluster init` creates the"
              + " credentials");
    }
    Channel server =
        Epoll.isAvailable() ? new EpollServerSocketChannel() : new NioServerSocketChannel();
    server.config().setOption(ChannelOption.SO_REUSEADDR, true);
    server.config().setOption(ChannelOption.SO_BACKLOG, ACCEPT_BACKLOG);
    server.pipeline().addLast(new AcceptHandler(acceptor));
    // On the loop's own thread, both operations complete before they return.
    loop.register(server).syncUninterruptibly();
    ChannelFuture binding = server.bind(address).awaitUninterruptibly();
    if (!binding.isSuccess()) {
      server.close();
      throw createListenFailure(endpoint, String.valueOf(binding.cause().getMessage()));
    }
  }

  private static UncheckedIOException createListenFailure(Endpoint endpoint, String reason) {
    String message = "cannot listen on %s: %s".formatted(endpoint, reason);
    return new UncheckedIOException(message, new IOException(message));
  }

  private static final class AcceptHandler extends ChannelInboundHandlerAdapter {
    private final Consumer<Channel> acceptor;

    AcceptHandler(Consumer<Channel> acceptor) {
      this.acceptor = acceptor;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      acceptor.accept((Channel) message);
    }

    /** Pauses, because a listener that has run out of file descriptors stays ready. */
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      Channel server = context.channel();
      LOG.warn("Cannot accept on {}: {}", server.localAddress(), cause.toString());
      server.config().setAutoRead(false);
      context
          .executor()
          .schedule(
              () -> server.config().setAutoRead(true), ACCEPT_RETRY_MILLIS, TimeUnit.MILLISECONDS);
    }
  }
}
