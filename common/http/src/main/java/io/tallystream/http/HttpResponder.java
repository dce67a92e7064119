package io.tallystream.http;

import io.tallystream.api.data.ByteSlice;

/**
 * Answers one request, with either {@link #sendResponse} or {@link #startStream}. Any thread may
 * call, at any later time. Calls do nothing once the client has disconnected.
 */
public interface HttpResponder {
  void sendResponse(HttpResponse response);

  /** Starts a chunked response with the status, headers and first bytes of {@code head}. */
  void startStream(HttpResponse head);

  /**
   * Queues {@code chunk}, and runs {@code onWritable} on the HTTP thread once the client can take
   * more. If the client disconnects or stops reading, the close listener runs instead.
   */
  void writeChunk(ByteSlice chunk, Runnable onWritable);

  void finishStream();

  /** Closes the connection, so that the client cannot take a partial body for a complete one. */
  void abortStream();

  /** Runs {@code listener} once on the HTTP thread when the exchange has ended, in any way. */
  void setCloseListener(Runnable listener);

  /**
   * Returns whether the client has closed its side of the connection. Until a write fails, a client
   * that has disconnected cannot be told from one that still awaits the response.
   */
  default boolean isInputClosed() {
    return false;
  }
}
