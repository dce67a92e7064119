package io.tallystream.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.ssl.SslHandler;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.net.PeerUserCheck;
import io.tallystream.runtime.net.Sockets;
import io.tallystream.runtime.net.TlsSession;
import io.tallystream.runtime.process.ProcessEnvironment;
import io.tallystream.runtime.security.TlsContext;
import io.tallystream.runtime.security.TlsContext.Side;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** An HTTP/1.1 server with its own thread, which runs until its environment closes. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel.
public final class HttpServer {
  /**
   * Further connections replace the one that has been idle or uploading longest, or are refused.
   */
  public static final int MAX_CONNECTIONS = 1024;

  /** An upload yields to a request that is smaller by this factor. */
  private static final long LARGE_UPLOAD_FACTOR = 64;

  private final EventLoop loop;
  private final RequestFilter gate;
  private final @Nullable TlsContext tls;
  private final Set<HttpConnection> idleConnections = new LinkedHashSet<>();
  private final Set<HttpConnection> uploadingConnections = new LinkedHashSet<>();
  private final PeerUserCheck peerUserCheck = new PeerUserCheck();
  private final long maxBufferedBytes;
  private long bufferedBytes;
  private long unsentResponseBytes;
  private int connectionCount;

  private HttpServer(
      EventLoop loop, RequestFilter gate, @Nullable TlsContext tls, long maxBufferedBytes) {
    this.maxBufferedBytes = Math.max(HttpRequest.MAX_BODY_BYTES, maxBufferedBytes);
    this.tls = tls;
    this.loop = loop;
    this.gate = gate;
  }

  /**
   * Starts to listen. Any thread may call.
   *
   * @throws java.io.UncheckedIOException if {@code endpoint} cannot be bound
   */
  public static void startServer(
      ProcessEnvironment environment,
      Endpoint endpoint,
      HttpRoutes routes,
      @Nullable AdminAuthenticator authenticator) {
    startServer(environment, endpoint, routes, authenticator, Runtime.getRuntime().maxMemory() / 8);
  }

  /** Starts a server that refuses every admin request without TLS. */
  public static void startServer(
      ProcessEnvironment environment, Endpoint endpoint, HttpRoutes routes) {
    startServer(environment, endpoint, routes, null);
  }

  static void startServer(
      ProcessEnvironment environment,
      Endpoint endpoint,
      HttpRoutes routes,
      @Nullable AdminAuthenticator authenticator,
      long maxBufferedBytes) {
    if (authenticator != null) {
      authenticator.addNonceRoute(routes);
    }
    HttpServer server =
        new HttpServer(
            environment.createIoLoop("http"),
            new RequestFilter(endpoint, routes, authenticator),
            environment.getTlsContext(),
            maxBufferedBytes);
    server
        .loop
        .submit(
            () -> Sockets.listen(server.loop, endpoint, server.tls != null, server::acceptChannel))
        .syncUninterruptibly();
  }

  private void acceptChannel(Channel channel) {
    if (connectionCount >= MAX_CONNECTIONS) {
      Set<HttpConnection> candidates =
          idleConnections.isEmpty() ? uploadingConnections : idleConnections;
      if (candidates.isEmpty()) {
        channel.unsafe().closeForcibly();
        return;
      }
      HttpConnection oldest = candidates.iterator().next();
      candidates.remove(oldest);
      oldest.closeConnection();
    }
    connectionCount++;
    channel.closeFuture().addListener(future -> connectionCount--);
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    // Filling the send buffers of many slow exports would also delay lookups for seconds.
    Sockets.limitUnsentBytes(channel);
    TlsSession tlsSession = null;
    if (tls != null) {
      channel.pipeline().addLast(new SslHandler(tls.createServerEngine(Side.HTTP_LISTENER)));
      tlsSession = new TlsSession(tls, Side.HTTP_LISTENER);
    }
    HttpConnection.attachTo(channel, this, tlsSession);
    loop.register(channel);
  }

  PeerUserCheck getPeerUserCheck() {
    return peerUserCheck;
  }

  RequestFilter getGate() {
    return gate;
  }

  /** Records whether {@code connection} is without an admitted request. */
  void setIdle(HttpConnection connection, boolean idle) {
    if (idle) {
      idleConnections.add(connection);
    } else {
      idleConnections.remove(connection);
    }
  }

  /** Records whether the body of an admitted request of {@code connection} is still arriving. */
  void setUploading(HttpConnection connection, boolean uploading) {
    if (uploading) {
      uploadingConnections.add(connection);
    } else {
      uploadingConnections.remove(connection);
    }
  }

  /**
   * Reserves more heap for the body of {@code requester}. At the limit, a stalled upload is refused
   * instead, or one that started later or is far larger. The oldest one that advances always
   * finishes.
   */
  boolean reserveBytes(HttpConnection requester, int byteCount) {
    if (bufferedBytes + byteCount > maxBufferedBytes) {
      List<HttpConnection> uploads = List.copyOf(uploadingConnections);
      int requesterIndex = uploads.indexOf(requester);
      long requestedBytes = (long) requester.getReservedBytes() + byteCount;
      for (int index = uploads.size() - 1;
          index >= 0 && bufferedBytes + byteCount > maxBufferedBytes;
          index--) {
        HttpConnection upload = uploads.get(index);
        if (index != requesterIndex
            && (upload.isStalled()
                || index > requesterIndex
                || (index > 0
                    && upload.getReservedBytes()
                        > requestedBytes * (upload.isSlow() ? 2 : LARGE_UPLOAD_FACTOR)))) {
          upload.refuseForMemory();
        }
      }
    }
    if (bufferedBytes + byteCount > maxBufferedBytes) {
      return false;
    }
    bufferedBytes += byteCount;
    return true;
  }

  void releaseBytes(int byteCount) {
    bufferedBytes -= byteCount;
  }

  /** Responses have a limit of the same size as that of uploads. The last one may exceed it. */
  boolean reserveResponseBytes(int byteCount) {
    if (unsentResponseBytes >= maxBufferedBytes) {
      return false;
    }
    unsentResponseBytes += byteCount;
    return true;
  }

  void releaseResponseBytes(int byteCount) {
    unsentResponseBytes -= byteCount;
  }
}
