package io.tallystream.simulation.cluster;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.http.HttpRequest;
import io.tallystream.http.HttpResponder;
import io.tallystream.http.HttpResponse;
import io.tallystream.http.HttpRoutes;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.Principal;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Calls a node's HTTP handler without a socket, and collects the response. */
public final class HttpExchange implements HttpResponder {
  private final SimulatedNode node;
  private final EventLoop httpLoop;
  private final Consumer<HttpResponse> onResponse;
  private final ByteWriter streamedBody = new ByteWriter(256);
  private final long startMillis;
  private @Nullable HttpResponse head;
  private Runnable closeListener = () -> {};
  private boolean closed;

  private HttpExchange(SimulatedNode node, Consumer<HttpResponse> onResponse) {
    this.node = node;
    this.httpLoop = node.getHttpLoop();
    this.onResponse = onResponse;
    this.startMillis = node.getStartMillis();
  }

  /**
   * Sends a GET request, and returns a test of whether it is still in progress. {@code onResponse}
   * does not run unless a complete response arrives.
   */
  public static BooleanSupplier getResource(
      SimulatedNode node, String path, Consumer<HttpResponse> onResponse) {
    return sendRequest(node, "GET", path, "", onResponse);
  }

  /** Like {@link #getResource}, for a POST request. */
  public static void postCsv(
      SimulatedNode node, String path, String body, Consumer<HttpResponse> onResponse) {
    sendRequest(node, "POST", path, body, onResponse);
  }

  private static BooleanSupplier sendRequest(
      SimulatedNode node,
      String method,
      String path,
      String csvBody,
      Consumer<HttpResponse> onResponse) {
    if (node.getHost().isRunning()) {
      QueryStringDecoder target = new QueryStringDecoder(path);
      HttpRoutes.Match route =
          node.getRoutes().findMatches(target.path()).stream()
              .filter(match -> match.method().equals(method))
              .findFirst()
              .orElseThrow();
      HttpRequest request =
          new HttpRequest(
              method,
              target.path(),
              route.pathParameters(),
              target.parameters(),
              Map.of("content-type", "text/csv"),
              ByteSlice.wrap(csvBody.getBytes(StandardCharsets.UTF_8)),
              Principal.LOCAL);
      HttpExchange exchange = new HttpExchange(node, onResponse);
      exchange.httpLoop.execute(() -> route.handler().handleRequest(request, exchange));
      return exchange::isOpen;
    }
    return () -> false;
  }

  private boolean isOpen() {
    return !closed && node.getHost().isRunning() && node.getStartMillis() == startMillis;
  }

  @Override
  public void sendResponse(HttpResponse response) {
    if (isOpen()) {
      onResponse.accept(response);
    }
    abortStream();
  }

  @Override
  public void startStream(HttpResponse newHead) {
    head = newHead;
    streamedBody.writeBytes(newHead.body());
  }

  @Override
  public void writeChunk(ByteSlice chunk, Runnable onWritable) {
    streamedBody.writeBytes(chunk);
    httpLoop.schedule(node.drawClientDelayMillis(), onWritable);
  }

  @Override
  public void finishStream() {
    HttpResponse started = Objects.requireNonNull(head);
    sendResponse(new HttpResponse(started.status(), started.headers(), streamedBody.asSlice()));
  }

  @Override
  public void abortStream() {
    if (!closed) {
      closed = true;
      httpLoop.execute(() -> closeListener.run());
    }
  }

  @Override
  public void setCloseListener(Runnable listener) {
    closeListener = listener;
  }
}
