package io.tallystream.runtime.net;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoEventLoop;
import io.netty.channel.SingleThreadIoEventLoop;
import io.netty.util.NetUtil;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Connection;
import io.tallystream.runtime.ConnectionHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.EventLoop.Timer;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.Network;
import io.tallystream.runtime.NodeEnvironment;
import io.tallystream.runtime.SiteReadQueue;
import io.tallystream.runtime.ThrottledWarning;
import io.tallystream.runtime.net.SocketConnection.SocketSetup;
import io.tallystream.runtime.security.AdminSecret;
import io.tallystream.runtime.security.TlsContext;
import io.tallystream.runtime.security.TlsContext.Side;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The {@link Network} of a real process. All of it runs on the main event loop's thread. */
public final class NettyNetwork implements Network {
  public static final long DEFAULT_SITE_POLL_INTERVAL_MILLIS = 10;

  private static final Logger LOG = LoggerFactory.getLogger(NettyNetwork.class);

  private final SingleThreadIoEventLoop loop;
  private final NodeEnvironment environment;
  private final Consumer<Runnable> callbackGuard;
  private final SharedBuffers buffers = new SharedBuffers();
  private final HandshakeScheduler handshakeScheduler;
  private final SitePoller sitePoller;
  private final SiteReadQueue siteReads;
  private final ArrayDeque<SocketConnection> connectionsToFlush = new ArrayDeque<>();

  private final ConnectionLimiter limiter;
  private final ThrottledWarning tlsWarning;
  private final @Nullable TlsContext tls;
  private @Nullable AddressCache resolver;
  private final AddressSelector siteAddresses = new AddressSelector();
  private SecretHandshake.@Nullable Context nodeSecret;

  /** The node's own address if it is one of several on loopback, so that firewalls can match it. */
  private @Nullable InetSocketAddress loopbackSource;

  /** {@code callbackGuard} runs each callback of role code, and halts the node if it throws. */
  public NettyNetwork(
      SingleThreadIoEventLoop loop,
      NodeEnvironment environment,
      @Nullable TlsContext tls,
      Consumer<Runnable> callbackGuard) {
    this.loop = loop;
    this.environment = environment;
    this.tls = tls;
    this.callbackGuard = callbackGuard;
    limiter =
        new ConnectionLimiter(
            environment.getMetrics(),
            Runtime.getRuntime().maxMemory(),
            environment.getEventLoop()::getMonotonicMillis);
    tlsWarning = new ThrottledWarning(LOG, environment.getEventLoop());
    handshakeScheduler = new HandshakeScheduler(environment.getEventLoop());
    siteReads = new SiteReadQueue(environment.getEventLoop(), environment.getMetrics());
    sitePoller = new SitePoller(loop, DEFAULT_SITE_POLL_INTERVAL_MILLIS);
  }

  /** Makes both ends of every later node connection prove that they know {@code secret}. */
  public void requireNodeSecret(AdminSecret secret) {
    ThrottledWarning warning = new ThrottledWarning(LOG, environment.getEventLoop());
    Metric refusals =
        getMetric("network_secret_failures_total", "Node connections closed for a wrong secret");
    nodeSecret =
        new SecretHandshake.Context(
            secret,
            new SecureRandom(),
            reason -> {
              refusals.increment();
              warning.logWarning(() -> reason);
            });
  }

  /** Gives this network the secret and the source address of {@code parent}. Call on its loop. */
  public void inheritIdentity(NettyNetwork parent) {
    loopbackSource = parent.loopbackSource;
    if (parent.nodeSecret != null) {
      requireNodeSecret(parent.nodeSecret.secret());
    }
  }

  @Override
  public void listen(
      Endpoint endpoint, Audience audience, Function<Connection, ConnectionHandler> acceptor) {
    if (endpoint.host().startsWith("127.") && !endpoint.host().equals("127.0.0.1")) {
      loopbackSource = new InetSocketAddress(endpoint.host(), 0);
    }
    SecretHandshake.Context secret = audience == Audience.NODES ? nodeSecret : null;
    Function<Connection, ConnectionHandler> guarded =
        secret == null
            ? acceptor
            : socket -> SecretHandshake.acceptConnection(secret, endpoint, socket, acceptor);
    Consumer<Channel> channelAcceptor =
        channel -> callbackGuard.accept(() -> acceptChannel(channel, audience, guarded));
    Sockets.listen(
        loop,
        endpoint,
        tls != null,
        tls == null && audience == Audience.SITES
            ? restrictToTrustedUsers(endpoint, channelAcceptor)
            : channelAcceptor);
  }

  /** The site protocol has no credential without TLS. */
  @SuppressWarnings("FutureReturnValueIgnored") // The check never fails.
  private Consumer<Channel> restrictToTrustedUsers(Endpoint endpoint, Consumer<Channel> acceptor) {
    PeerUserCheck check = new PeerUserCheck();
    ThrottledWarning warning = new ThrottledWarning(LOG, environment.getEventLoop());
    return channel ->
        check
            .checkPeer(channel)
            .thenAcceptAsync(
                trusted -> {
                  if (trusted) {
                    acceptor.accept(channel);
                    return;
                  }
                  warning.logWarning(
                      () ->
                          "Refused a connection to %s whose peer has closed it or runs as another user; other users need a cluster with TLS"
                              .formatted(endpoint));
                  channel.unsafe().closeForcibly();
                },
                loop);
  }

  private void acceptChannel(
      Channel channel, Audience audience, Function<Connection, ConnectionHandler> acceptor) {
    SocketConnection connection = new SocketConnection(this, audience);
    SocketAddress remoteAddress = channel.remoteAddress();
    if (remoteAddress == null
        || (audience == Audience.SITES && tls != null && !tls.isAcceptingSites())
        || !configureChannel(channel, audience, /* accepted= */ true)
        || !limiter.admitConnection(connection, audience)) {
      channel.unsafe().closeForcibly();
      return;
    }
    connection.setHandler(acceptor.apply(connection));
    Side side = audience == Audience.NODES ? Side.NODE_LISTENER : Side.SITE_LISTENER;
    TlsCodec codec =
        tls == null
            ? null
            : new TlsCodec(tls.createServerEngine(side), new TlsSession(tls, side), buffers);
    RawSocket socket = RawSocket.detachFrom(channel);
    connection.attachSocket(
        socket, selectLoop(socket, audience), codec, new SocketSetup(remoteAddress, null, false));
  }

  @Override
  public Connection connect(Endpoint endpoint, Audience audience, ConnectionHandler handler) {
    return audience == Audience.NODES && nodeSecret != null
        ? SecretHandshake.openConnection(
            nodeSecret, endpoint, handler, handshake -> openSocket(endpoint, audience, handshake))
        : openSocket(endpoint, audience, handler);
  }

  private Connection openSocket(Endpoint endpoint, Audience audience, ConnectionHandler handler) {
    SocketConnection connection = new SocketConnection(this, audience);
    connection.setHandler(handler);
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(endpoint.host());
    if (literal != null) {
      executeLater(() -> openChannel(literal, endpoint, audience, connection));
    } else {
      if (resolver == null) {
        resolver =
            new AddressCache(
                environment.createSerialExecutor("resolver"),
                environment.createSerialExecutor("resolver-refresh"));
      }
      resolver.resolveHost(
          endpoint.host(),
          addresses -> {
            // A node's host is one machine; a site's endpoint may name several workers or load
            // balancers.
            InetAddress address =
                audience == Audience.SITES
                    ? siteAddresses.selectAddress(endpoint, addresses, connection)
                    : addresses.get(0);
            executeLater(() -> openChannel(address, endpoint, audience, connection));
          },
          failure -> connection.close());
    }
    return connection;
  }

  @Override
  public void configureSitePolling(long intervalMillis, boolean pollsAll) {
    sitePoller.configurePolling(intervalMillis, pollsAll);
  }

  @Override
  public void pollSites(long nextCallMillis) {
    sitePoller.pollNow(nextCallMillis);
  }

  @Override
  public void limitSiteReads(BooleanSupplier hasCapacity) {
    siteReads.setCondition(hasCapacity);
  }

  private void openChannel(
      InetAddress address, Endpoint endpoint, Audience audience, SocketConnection connection) {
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
    configureChannel(channel, audience, /* accepted= */ false);
    if (audience == Audience.SITES) {
      // A site resends whatever is unanswered, so it closes with a reset. That leaves no TIME_WAIT
      // entry, of which a host with many sites would collect enough to exhaust its ports.
      channel.config().setOption(ChannelOption.SO_LINGER, 0);
      Sockets.limitUnsentBytes(channel);
    }
    Side side = audience == Audience.NODES ? Side.NODE_CLIENT : Side.SITE_CLIENT;
    TlsCodec codec =
        tls == null
            ? null
            : new TlsCodec(
                tls.createClientEngine(side, endpoint), new TlsSession(tls, side), buffers);
    RawSocket socket = RawSocket.detachFrom(channel);
    SocketSetup setup =
        new SocketSetup(
            new InetSocketAddress(address, endpoint.port()),
            address.isLoopbackAddress() ? loopbackSource : null,
            true);
    connection.attachSocket(socket, selectLoop(socket, audience), codec, setup);
  }

  /** Returns false if the peer has already reset the connection. */
  private static boolean configureChannel(Channel channel, Audience audience, boolean accepted) {
    try {
      if (accepted && audience == Audience.SITES) {
        Sockets.selectRenoCongestionControl(channel);
      }
      channel.config().setOption(ChannelOption.TCP_NODELAY, true);
      Sockets.setDeliveryTimeout(channel, audience.getDeliveryTimeoutMillis());
      return true;
    } catch (ChannelException reset) {
      return false;
    }
  }

  private IoEventLoop selectLoop(RawSocket socket, Audience audience) {
    return audience == Audience.SITES ? sitePoller.assignLoop(socket) : loop;
  }

  void closeSocket(RawSocket socket) {
    sitePoller.removeSocket(socket);
    try {
      socket.close();
    } catch (IOException failure) {
      LOG.debug("Closing a socket failed: {}", failure.toString());
    }
  }

  SitePoller getSitePoller() {
    return sitePoller;
  }

  HandshakeScheduler getHandshakeScheduler() {
    return handshakeScheduler;
  }

  SiteReadQueue getSiteReads() {
    return siteReads;
  }

  SharedBuffers getBuffers() {
    return buffers;
  }

  boolean usesTls() {
    return tls != null;
  }

  Timer schedule(long delayMillis, Runnable action) {
    return environment.getEventLoop().schedule(delayMillis, action);
  }

  void haltNode(Throwable cause) {
    environment.haltNode(cause);
  }

  void executeLater(Runnable action) {
    environment.getEventLoop().execute(action);
  }

  void deliverMessage(ConnectionHandler handler, ByteSlice message) {
    callbackGuard.accept(() -> handler.handleMessage(message));
  }

  void requestFlush(SocketConnection connection) {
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

  void reportTlsFailure(@Nullable SocketAddress remoteAddress, String reason) {
    getMetric("network_tls_failures_total", "Connections closed for a TLS or credential error")
        .increment();
    tlsWarning.logWarning(() -> "TLS with %s failed: %s".formatted(remoteAddress, reason));
  }

  private Metric getMetric(String name, String help) {
    return environment.getMetrics().getMetric(name, help);
  }
}
