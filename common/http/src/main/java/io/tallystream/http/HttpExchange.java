package io.tallystream.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import java.util.concurrent.RejectedExecutionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes the response to one request. Every call is passed to the HTTP thread, in order. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed operation closes its channel.
final class HttpExchange implements HttpResponder {
  private static final Logger LOG = LoggerFactory.getLogger(HttpExchange.class);

  private static final HttpResponse MEMORY_EXHAUSTED =
      HttpResponse.createUnavailable("slow clients have yet to take too many responses; resend");

  private enum State {
    UNANSWERED,
    STREAMING,
    FINISHING,
    ENDED
  }

  private final HttpConnection connection;
  private final Channel channel;
  private final boolean chunkingSupported;
  private boolean keepAlive;
  private State state = State.UNANSWERED;
  private int pendingWriteCount;
  private @Nullable Runnable closeListener;

  HttpExchange(
      HttpConnection connection, Channel channel, io.netty.handler.codec.http.HttpRequest head) {
    this.connection = connection;
    this.channel = channel;
    chunkingSupported = !head.protocolVersion().equals(HttpVersion.HTTP_1_0);
    keepAlive = chunkingSupported && HttpUtil.isKeepAlive(head);
  }

  void disableKeepAlive() {
    keepAlive = false;
  }

  void runHandler(HttpHandler handler, HttpRequest request) {
    HttpResponder responder =
        chunkingSupported
            ? this
            : new BufferingResponder(this, action -> executeInState(State.UNANSWERED, action));
    runGuarded(() -> handler.handleRequest(request, responder));
  }

  @Override
  public void sendResponse(HttpResponse response) {
    executeInState(
        State.UNANSWERED,
        () ->
            writeResponse(
                connection.reserveResponseBytes(response.body().length())
                    ? response
                    : MEMORY_EXHAUSTED));
  }

  private void writeResponse(HttpResponse response) {
    DefaultHttpResponse head = createHead(response);
    HttpUtil.setContentLength(head, response.body().length());
    channel.write(head);
    writeLastContent(new DefaultLastHttpContent(wrapSlice(response.body())));
  }

  @Override
  public void startStream(HttpResponse response) {
    executeInState(
        State.UNANSWERED,
        () -> {
          DefaultHttpResponse head = createHead(response);
          HttpUtil.setTransferEncodingChunked(head, true);
          state = State.STREAMING;
          channel.write(head);
          writeContent(new DefaultHttpContent(wrapSlice(response.body())), () -> {});
        });
  }

  @Override
  public void writeChunk(ByteSlice chunk, Runnable onWritable) {
    executeInState(
        State.STREAMING, () -> writeContent(new DefaultHttpContent(wrapSlice(chunk)), onWritable));
  }

  @Override
  public void finishStream() {
    executeInState(State.STREAMING, () -> writeLastContent(LastHttpContent.EMPTY_LAST_CONTENT));
  }

  @Override
  public void abortStream() {
    executeInState(State.UNANSWERED, connection::closeConnection);
    executeInState(State.STREAMING, connection::closeConnection);
  }

  @Override
  public void setCloseListener(Runnable listener) {
    executeOnHttpThread(
        () -> {
          if (state == State.ENDED) {
            listener.run();
          } else {
            closeListener = listener;
          }
        });
  }

  @Override
  public boolean isInputClosed() {
    return connection.isInputClosed();
  }

  void endExchange() {
    state = State.ENDED;
    Runnable listener = closeListener;
    closeListener = null;
    if (listener != null) {
      runGuarded(listener);
    }
  }

  private DefaultHttpResponse createHead(HttpResponse response) {
    DefaultHttpResponse head =
        new DefaultHttpResponse(
            HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(response.status()));
    head.headers()
        .set("X-Content-Type-Options", "nosniff")
        .set("Cross-Origin-Resource-Policy", "same-origin")
        .set("X-Frame-Options", "DENY")
        .set("Cache-Control", "no-store");
    response.headers().forEach(head.headers()::set);
    HttpUtil.setKeepAlive(head, keepAlive);
    return head;
  }

  private void writeLastContent(LastHttpContent content) {
    state = State.FINISHING;
    writeContent(
        content,
        () -> {
          endExchange();
          connection.handleResponseEnd(keepAlive);
        });
  }

  /** Writes in parts, each of which restarts the client's timeout once the socket has taken it. */
  private void writeContent(HttpContent content, Runnable onWritten) {
    connection.setAwaitingClient(true);
    ByteBuf bytes = content.content();
    while (bytes.readableBytes() > HttpConnection.MIN_PROGRESS_BYTES) {
      writePart(
          new DefaultHttpContent(bytes.readRetainedSlice(HttpConnection.MIN_PROGRESS_BYTES)),
          () -> {});
    }
    writePart(content, onWritten);
    channel.flush();
  }

  private void writePart(HttpContent part, Runnable onWritten) {
    pendingWriteCount++;
    channel
        .write(part)
        .addListener(
            write -> {
              connection.setAwaitingClient(--pendingWriteCount > 0);
              if (!write.isSuccess()) {
                connection.closeConnection();
              } else if (state != State.ENDED) {
                runGuarded(onWritten);
              }
            });
  }

  private void executeInState(State expectedState, Runnable action) {
    executeOnHttpThread(
        () -> {
          if (state == expectedState) {
            action.run();
          }
        });
  }

  private void executeOnHttpThread(Runnable action) {
    try {
      channel.eventLoop().execute(() -> runGuarded(action));
    } catch (RejectedExecutionException shutDown) {
      // The server has stopped, and so has closed the connection.
    }
  }

  private void runGuarded(Runnable action) {
    try {
      action.run();
    } catch (MalformedDataException invalidInput) {
      failExchange(HttpResponse.createError(400, String.valueOf(invalidInput.getMessage())));
    } catch (RuntimeException | Error failure) {
      LOG.error("An HTTP handler failed", failure);
      failExchange(HttpResponse.createError(500, "internal error; see the node's log"));
    }
  }

  private void failExchange(HttpResponse response) {
    sendResponse(response);
    executeInState(State.STREAMING, connection::closeConnection);
  }

  private static ByteBuf wrapSlice(ByteSlice slice) {
    return Unpooled.wrappedBuffer(slice.array(), slice.offset(), slice.length());
  }
}
