package io.tallystream.benchmarks.feed;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.client.FrameListener;
import io.tallystream.client.SendException;
import io.tallystream.runtime.EventLoop;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sends each frame as one JSON Lines request to {@code POST /v1/records}. */
final class HttpSender implements RecordSender {
  private static final int MAX_PENDING_REQUESTS = 4;
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);
  private static final long RETRY_DELAY_MILLIS = 100;

  private final HttpClient httpClient;
  private final EventLoop eventLoop;
  private final List<URI> receivers;
  private int receiverIndex;
  private int pendingRequestCount;
  private boolean closed;

  HttpSender(HttpClient httpClient, EventLoop eventLoop, List<URI> receivers, int affinity) {
    this.httpClient = httpClient;
    this.eventLoop = eventLoop;
    this.receivers = receivers;
    receiverIndex = affinity % receivers.size();
  }

  @Override
  public boolean isConnected() {
    return true;
  }

  @Override
  public boolean hasCapacity() {
    return pendingRequestCount < MAX_PENDING_REQUESTS;
  }

  @Override
  public void sendRecords(
      long siteId, long streamId, long firstSequence, Columns records, FrameListener listener) {
    StringBuilder body = new StringBuilder(220 * records.getRowCount());
    for (int row = 0; row < records.getRowCount(); row++) {
      body.append("{\"site_id\":").append(siteId).append(",\"stream_id\":").append(streamId);
      body.append(",\"sequence\":").append(firstSequence + row);
      body.append(",\"subscriber_id\":\"").append(Digits.decodeDigits(records.getLong(0, row)));
      body.append('"');
      for (int field = 1; field < records.getSchema().getFieldCount(); field++) {
        body.append(",\"").append(records.getSchema().getField(field).name()).append("\":");
        body.append(records.getLong(field, row));
      }
      body.append("}\n");
    }
    pendingRequestCount++;
    postBody(body.toString(), listener);
  }

  @Override
  public void close() {
    closed = true;
  }

  private void postBody(String body, FrameListener listener) {
    int usedIndex = receiverIndex;
    HttpRequest request =
        HttpRequest.newBuilder(receivers.get(usedIndex))
            .header("Content-Type", "application/x-ndjson")
            .timeout(REQUEST_TIMEOUT)
            .POST(HttpRequest.BodyPublishers.ofString(body))
            .build();
    var unused =
        httpClient
            .sendAsync(request, HttpResponse.BodyHandlers.ofString())
            .whenComplete(
                (response, failure) ->
                    eventLoop.execute(() -> handleResponse(response, usedIndex, body, listener)));
  }

  private void handleResponse(
      @Nullable HttpResponse<String> response, int usedIndex, String body, FrameListener listener) {
    if (closed) {
      listener.handleFailure(new SendException("the sender was closed"));
    } else if (response == null || response.statusCode() == HttpURLConnection.HTTP_UNAVAILABLE) {
      receiverIndex = (usedIndex + 1) % receivers.size();
      eventLoop.schedule(RETRY_DELAY_MILLIS, () -> postBody(body, listener));
    } else if (response.statusCode() == HttpURLConnection.HTTP_OK) {
      pendingRequestCount--;
      listener.handleAcknowledgement();
    } else {
      listener.handleFailure(
          new SendException(
              "HTTP status=%d: %s".formatted(response.statusCode(), response.body())));
    }
  }
}
