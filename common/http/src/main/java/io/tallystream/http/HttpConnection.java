package io.tallystream.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.ReferenceCountUtil;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.runtime.Principal;
import io.tallystream.runtime.net.TlsSession;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Reads the requests of one connection and runs their exchanges, one at a time. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel.
final class HttpConnection extends ChannelInboundHandlerAdapter {
  /** How long a client may take to send a request's head, or to send or take the next bytes. */
  static final long CLIENT_TIMEOUT_SECONDS = 30;

  /** A client must send or take this much of a body within each timeout. */
  static final int MIN_PROGRESS_BYTES = 64 << 10;

  /** Large enough that a body of unknown length does not count as a small request. */
  private static final int MIN_CHUNKED_CAPACITY = HttpRequest.MAX_BODY_BYTES / 64;

  /** The limit on connections bounds the heap of these, so they are never refused. */
  private static final int MAX_UNCOUNTED_RESPONSE_BYTES = 16 << 10;

  private static final long STALL_NANOS = TimeUnit.SECONDS.toNanos(2);
  private static final long SLOW_UPLOAD_NANOS = TimeUnit.SECONDS.toNanos(CLIENT_TIMEOUT_SECONDS);

  private static final HttpResponse MEMORY_EXHAUSTED =
      HttpResponse.createUnavailable("too many request bodies are in progress; resend");

  private final HttpServer server;
  private final Channel channel;
  private final @Nullable TlsSession tlsSession;
  private final ArrayDeque<Object> pipelinedInput = new ArrayDeque<>();
  private @Nullable HttpExchange exchange;
  private RequestFilter.@Nullable Admission admission;
  private @Nullable Future<?> timeout;
  private byte[] body = new byte[0];
  private int bodyLength;
  private int maxBodyLength;
  private int reservedBytes;
  private int reservedResponseBytes;
  private long startNanos;
  private long lastContentNanos;
  private boolean lengthDeclared;
  private boolean requestComplete;
  private boolean refused;
  private boolean peerTrusted;
  private boolean responseComplete;
  private volatile boolean inputClosed;

  private HttpConnection(HttpServer server, Channel channel, @Nullable TlsSession tlsSession) {
    this.tlsSession = tlsSession;
    this.server = server;
    this.channel = channel;
  }

  static void attachTo(Channel channel, HttpServer server, @Nullable TlsSession tlsSession) {
    HttpDecoderConfig config =
        new HttpDecoderConfig()
            .setMaxInitialLineLength(RequestFilter.MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(RequestFilter.MAX_HEADER_BYTES)
            .setMaxChunkSize(MIN_PROGRESS_BYTES);
    channel.config().setOption(ChannelOption.ALLOW_HALF_CLOSURE, true);
    channel
        .pipeline()
        .addLast(new HttpServerCodec(config), new HttpConnection(server, channel, tlsSession));
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    server.setIdle(this, true);
    setAwaitingClient(true);
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      inputClosed = true;
      processInput();
    } else if (tlsSession != null
        && event instanceof SslHandshakeCompletionEvent handshake
        && handshake.isSuccess()) {
      try {
        tlsSession.authenticatePeer(channel.pipeline().get(SslHandler.class).engine());
      } catch (SSLException missingOrRevoked) {
        // The client stays anonymous, which public routes allow.
      }
    }
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    pipelinedInput.add(message);
    processInput();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    server.setIdle(this, false);
    setAwaitingClient(false);
    releaseBody();
    releaseResponse();
    pipelinedInput.forEach(ReferenceCountUtil::release);
    pipelinedInput.clear();
    if (exchange != null) {
      exchange.endExchange();
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    closeConnection();
  }

  void closeConnection() {
    channel.close();
  }

  /** Any thread may call. */
  boolean isInputClosed() {
    return inputClosed || !channel.isActive();
  }

  int getReservedBytes() {
    return reservedBytes;
  }

  /** Returns whether a response may stay in the heap until the client has taken it. */
  boolean reserveResponseBytes(int byteCount) {
    if (byteCount <= MAX_UNCOUNTED_RESPONSE_BYTES) {
      return true;
    }
    boolean isReserved = server.reserveResponseBytes(byteCount);
    reservedResponseBytes = isReserved ? byteCount : 0;
    return isReserved;
  }

  private void releaseResponse() {
    server.releaseResponseBytes(reservedResponseBytes);
    reservedResponseBytes = 0;
  }

  boolean isStalled() {
    return System.nanoTime() - lastContentNanos > STALL_NANOS;
  }

  /**
   * Returns whether, at its rate so far, the upload fills its reserved bytes only after a long
   * time.
   */
  boolean isSlow() {
    long elapsedNanos = System.nanoTime() - startNanos;
    return elapsedNanos > STALL_NANOS
        && (double) elapsedNanos * reservedBytes > (double) SLOW_UPLOAD_NANOS * bodyLength;
  }

  void refuseForMemory() {
    refuseRequest(MEMORY_EXHAUSTED, false);
  }

  /** Restarts or cancels the timeout that closes the connection of a stalled client. */
  void setAwaitingClient(boolean awaiting) {
    if (timeout != null) {
      timeout.cancel(false);
    }
    timeout =
        awaiting && channel.isActive()
            ? channel
                .eventLoop()
                .schedule(this::closeConnection, CLIENT_TIMEOUT_SECONDS, TimeUnit.SECONDS)
            : null;
  }

  /** Continues with the next request after a response has been written. */
  void handleResponseEnd(boolean keepAlive) {
    releaseBody();
    releaseResponse();
    responseComplete = true;
    server.setIdle(this, channel.isActive());
    setAwaitingClient(true);
    // Closing with unread input would reset the connection before the client reads the response.
    if (requestComplete ? !keepAlive : inputClosed) {
      closeConnection();
    } else if (requestComplete) {
      exchange = null;
      requestComplete = false;
      processInput();
    }
  }

  private void processInput() {
    while (!requestComplete && !pipelinedInput.isEmpty()) {
      // Unlike a 401, a close makes the client connect again, with its renewed credential.
      if (exchange == null && tlsSession != null && tlsSession.isReconnectRequired()) {
        closeConnection();
        return;
      }
      Object message = pipelinedInput.remove();
      try {
        if (message instanceof io.netty.handler.codec.http.HttpRequest head) {
          startRequest(head);
        }
        if (message instanceof HttpContent content) {
          readContent(content);
        }
      } catch (RefusedRequestException refusal) {
        // After a syntax error, the decoder emits nothing more.
        boolean lastPart =
            message instanceof LastHttpContent
                || ((HttpObject) message).decoderResult().isFailure();
        refuseRequest(refusal.getResponse(), lastPart);
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
    // Netty closes a channel that is read again after the end of its input.
    channel.config().setAutoRead(pipelinedInput.isEmpty() && !inputClosed);
    if (inputClosed
        && !requestComplete
        && pipelinedInput.isEmpty()
        && (!refused || responseComplete)) {
      closeConnection();
    }
  }

  private void startRequest(io.netty.handler.codec.http.HttpRequest head)
      throws RefusedRequestException {
    exchange = new HttpExchange(this, channel, head);
    responseComplete = false;
    admission =
        server
            .getGate()
            .admitRequest(head, tlsSession == null ? Principal.LOCAL : tlsSession.getPrincipal());
    maxBodyLength = HttpUtil.getContentLength(head, HttpRequest.MAX_BODY_BYTES);
    server.setIdle(this, false);
    lengthDeclared = HttpUtil.isContentLengthSet(head);
    startNanos = System.nanoTime();
    server.setUploading(this, true);
    lastContentNanos = System.nanoTime();
    setAwaitingClient(true);
    if (HttpUtil.is100ContinueExpected(head)) {
      channel.writeAndFlush(
          new DefaultFullHttpResponse(
              HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE, Unpooled.EMPTY_BUFFER));
    }
  }

  private void readContent(HttpContent content) throws RefusedRequestException {
    if (!refused) {
      RequestFilter.checkSyntax(content.decoderResult().cause());
      appendBody(content.content());
    }
    if (!(content instanceof LastHttpContent)) {
      return;
    }
    requestComplete = true;
    if (refused && responseComplete) {
      closeConnection();
    } else if (!refused && admission != null && exchange != null) {
      setAwaitingClient(false);
      server.setUploading(this, false);
      HttpRequest request = admission.attachBody(new ByteSlice(body, 0, bodyLength));
      body = new byte[0];
      if (admission.needsTrustedPeer() && !peerTrusted) {
        runForTrustedPeer(exchange, admission.handler(), request);
      } else {
        exchange.runHandler(admission.handler(), request);
      }
    }
  }

  private void runForTrustedPeer(HttpExchange pending, HttpHandler handler, HttpRequest request) {
    server
        .getPeerUserCheck()
        .checkPeer(channel)
        .thenAcceptAsync(
            trusted -> {
              peerTrusted = trusted;
              if (!trusted) {
                pending.sendResponse(
                    RequestFilter.createSecretRefusal(
                        "a request from another user than the cluster's"));
              } else if (channel.isActive()) {
                pending.runHandler(handler, request);
              }
            },
            channel.eventLoop());
  }

  private void appendBody(ByteBuf content) throws RefusedRequestException {
    int newLength = bodyLength + content.readableBytes();
    if (newLength > maxBodyLength) {
      throw RefusedRequestException.createBodyTooLarge();
    }
    if (newLength > body.length) {
      int capacity =
          lengthDeclared
              ? maxBodyLength
              : Math.min(maxBodyLength, Math.max(MIN_CHUNKED_CAPACITY, 4 * newLength));
      if (!server.reserveBytes(this, capacity - reservedBytes)) {
        throw new RefusedRequestException(MEMORY_EXHAUSTED);
      }
      reservedBytes = capacity;
      body = Arrays.copyOf(body, capacity);
    }
    if (newLength / MIN_PROGRESS_BYTES > bodyLength / MIN_PROGRESS_BYTES) {
      setAwaitingClient(true);
    }
    content.readBytes(body, bodyLength, newLength - bodyLength);
    bodyLength = newLength;
    lastContentNanos = System.nanoTime();
  }

  /** Answers at once, discards the rest of the request and then closes the connection. */
  private void refuseRequest(HttpResponse response, boolean lastPart) {
    refused = true;
    requestComplete = lastPart;
    releaseBody();
    if (exchange != null) {
      exchange.disableKeepAlive();
      exchange.sendResponse(response);
    }
  }

  private void releaseBody() {
    server.setUploading(this, false);
    server.releaseBytes(reservedBytes);
    reservedBytes = 0;
    bodyLength = 0;
    body = new byte[0];
  }
}
