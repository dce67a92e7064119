package io.tallystream.http;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import java.util.Objects;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Sends a streamed response as one with a length. HTTP/1.0 has no chunks, so its client could not
 * tell a stream that failed from a complete one.
 */
final class BufferingResponder implements HttpResponder {
  private static final int MAX_BODY_BYTES = 256 << 10;

  private final HttpResponder target;
  private final Executor httpThread;
  private final ByteWriter body = new ByteWriter(64);
  private @Nullable HttpResponse head;

  BufferingResponder(HttpResponder target, Executor httpThread) {
    this.target = target;
    this.httpThread = httpThread;
  }

  @Override
  public void sendResponse(HttpResponse response) {
    target.sendResponse(response);
  }

  @Override
  public synchronized void startStream(HttpResponse response) {
    head = response;
    body.writeBytes(response.body());
  }

  @Override
  public synchronized void writeChunk(ByteSlice chunk, Runnable onWritable) {
    if (chunk.length() > MAX_BODY_BYTES - body.asSlice().length()) {
      sendResponse(
          HttpResponse.createError(
              505,
              "a response of over %d bytes needs HTTP/1.1; in nginx, set proxy_http_version 1.1"
                  .formatted(MAX_BODY_BYTES)));
    } else {
      body.writeBytes(chunk);
      httpThread.execute(onWritable);
    }
  }

  @Override
  public synchronized void finishStream() {
    HttpResponse started = Objects.requireNonNull(head);
    sendResponse(new HttpResponse(started.status(), started.headers(), body.asSlice()));
  }

  @Override
  public void abortStream() {
    target.abortStream();
  }

  @Override
  public void setCloseListener(Runnable listener) {
    target.setCloseListener(listener);
  }

  @Override
  public boolean isInputClosed() {
    return target.isInputClosed();
  }
}
