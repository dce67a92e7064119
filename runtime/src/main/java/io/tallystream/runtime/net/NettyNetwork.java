package io.tallystream.runtime.net;

import io.tallystream.runtime.ThrottledWarning;
import io.tallystream.runtime.security.TlsContext;
import io.tallystream.runtime.security.TlsContext.Side;
import javax.net.ssl.SSLException;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import java.util.Objects;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.NetUtil;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.Network;
import io.tallystream.runtime.TaskExecutor;
import io.tallystream.runtime.process.ProcessEnvironment;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Network} of a real process. All of it runs on the main event loop's thread. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel.
public final class NettyNetwork implements Network {
  public static final long DEFAULT_SITE_POLL_INTERVAL_MILLIS = 10;

  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

  private final SingleThreadIoEventLoop loop;
  private final ProcessEnvironment environment;
  private final SitePoller sitePoller;
  private final ArrayDeque<NettyConnection> connectionsToFlush = new ArrayDeque<>();

  private final ConnectionLimiter limiter;
  private final ThrottledWarning tlsWarning;
  private final @Nullable TlsContext tls;
  private @Nullable TaskExecutor resolver;

  /** The node's own address if it is one of several on loopback, so that firewalls can match it. */
  private @Nullable InetSocketAddress loopbackSource;

  public NettyNetwork(SingleThreadIoEventLoop loop, ProcessEnvironment environment) {
    this.loop = loop;
    this.environment = environment;
    tls = environment.getTlsContext();
    limiter = new ConnectionLimiter(environment.getMetrics(), Runtime.getRuntime().maxMemory());
    tlsWarning = new ThrottledWarning(LOG, environment.getEventLoop());
    sitePoller = new SitePoller(loop, DEFAULT_SITE_POLL_INTERVAL_MILLIS);
  }

  public void setSitePollIntervalMillis(long intervalMillis) {
    sitePoller.setIntervalMillis(intervalMillis);
  }

  @Override
  public void listen(
      Endpoint endpoint, Audience audience, Function<Connection, ConnectionHandler> acceptor) {
    if (endpoint.host().startsWith("127.") && !endpoint.host().equals("127.0.0.1")) {
      loopbackSource = new InetSocketAddress(endpoint.host(), 0);
    }
    Sockets.listen(
        loop,
        endpoint,
        tls != null,
        channel -> environment.runGuarded(() -> acceptChannel(channel, audience, acceptor)));
  }

  private void acceptChannel(
      Channel channel, Audience audience, Function<Connection, ConnectionHandler> acceptor) {
    Side side = audience == Audience.NODES ? Side.NODE_LISTENER : Side.SITE_LISTENER;
    NettyConnection connection = createConnection(audience, side);
    if (!limiter.admitConnection(connection, audience)) {
      channel.unsafe().closeForcibly();
      return;
    }
    connection.setHandler(acceptor.apply(connection));
    if (tls != null) {
      tls.secureAcceptedChannel(channel, side);
    }
    registerChannel(channel, audience, connection);
  }

  private NettyConnection createConnection(Audience audience, Side side) {
    return new NettyConnection(this, audience, tls == null ? null : new TlsSession(tls, side));
  }

  private static Side getClientSide(Audience audience) {
    return audience == Audience.NODES ? Side.NODE_CLIENT : Side.SITE_CLIENT;
  }

  @Override
  public Connection connect(Endpoint endpoint, Audience audience, ConnectionHandler handler) {
    NettyConnection connection = createConnection(audience, getClientSide(audience));
    connection.setHandler(handler);
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(endpoint.host());
    if (literal != null) {
      executeLater(() -> openChannel(literal, endpoint, audience, connection));
    } else {
      if (resolver == null) {
        resolver = environment.createSerialExecutor("resolver");
      }
      resolver.submitTask(
          () -> InetAddress.getByName(endpoint.host()),
          address -> openChannel(address, endpoint, audience, connection),
          failure -> connection.close());
    }
    return connection;
  }

  private void openChannel(
      InetAddress address, Endpoint endpoint, Audience audience, NettyConnection connection) {
    if (connection.isClosed()) {
      return;
    }
    Channel channel;
    try {
      channel = Sockets.createClientChannel();
    } catch (ChannelException noDescriptor) {
      LOG.warn("Cannot open a socket to {}: {}", endpoint, String.valueOf(noDescriptor.getCause()));
      connection.close();
      return;
    }
    channel.config().setConnectTimeoutMillis(audience.getConnectTimeoutMillis());
    if (tls != null) {
      tls.secureConnectingChannel(channel, getClientSide(audience), endpoint);
    }
    registerChannel(channel, audience, connection);
    channel
        .connect(
            new InetSocketAddress(address, endpoint.port()),
            address.isLoopbackAddress() ? loopbackSource : null)
        .addListener(
            future -> {
              // With no listener on a local port, TCP can connect a socket to itself.
              if (!future.isSuccess() || channel.remoteAddress().equals(channel.localAddress())) {
                connection.close();
              }
            });
  }

  private void registerChannel(Channel channel, Audience audience, NettyConnection connection) {
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    Sockets.setDeliveryTimeout(channel, audience.getDeliveryTimeoutMillis());
    // A read that does not fill its buffer is the last one, so the minimum exceeds a usual frame.
    channel
        .config()
        .setRecvByteBufAllocator(new AdaptiveRecvByteBufAllocator(4 << 10, 4 << 10, 128 << 10));
    connection.attachChannel(channel);
    (audience == Audience.SITES ? sitePoller.assignLoop(channel) : loop).register(channel);
  }

  void executeLater(Runnable action) {
    environment.getEventLoop().execute(action);
  }

  void deliverMessage(ConnectionHandler handler, ByteSlice message) {
    environment.runGuarded(() -> handler.handleMessage(message));
  }

  void requestFlush(NettyConnection connection) {
    if (connectionsToFlush.isEmpty()) {
      executeLater(this::flushConnections);
    }
    connectionsToFlush.add(connection);
  }

  private void flushConnections() {
    while (!connectionsToFlush.isEmpty()) {
      connectionsToFlush.remove().flushMessages();
    }
  }

  ConnectionLimiter getLimiter() {
    return limiter;
  }

  void countOversizedMessage() {
    getMetric("network_oversized_messages_total", "Connections closed for a message over the limit")
        .increment();
  }

  void reportFailure(Channel channel, Throwable cause) {
    if (cause instanceof Error) {
      environment.haltNode(cause);
    }
    Throwable reason = cause instanceof DecoderException ? cause.getCause() : cause;
    if (reason instanceof SSLException) {
      getMetric("network_tls_failures_total", "Connections closed for a TLS or credential error")
          .increment();
      String detail = Objects.requireNonNullElse(reason.getCause(), reason).getMessage();
      tlsWarning.logWarning(
          () ->
              "TLS with %s failed: %s"
                  .formatted(
                      channel.remoteAddress(),
                      // That exception's message has a hex dump of what the peer sent.
                      reason instanceof NotSslRecordException
                          ? "the peer does not use TLS"
                          : detail));
    } else {
      LOG.debug("Connection with {} failed: {}", channel.remoteAddress(), cause.toString());
    }
  }

  private Metric getMetric(String name, String help) {
    return environment.getMetrics().getMetric(name, help);
  }
}
