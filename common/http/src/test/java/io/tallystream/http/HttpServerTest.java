package io.tallystream.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.runtime.Endpoint;
import io.tallystream.runtime.TestPorts;
import io.tallystream.runtime.process.ProcessEnvironment;
import io.tallystream.runtime.security.AdminSecret;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HttpServerTest {
  private static final String CLOSE = "Connection: close\r\n\r\n";

  private final ProcessEnvironment environment = ProcessEnvironment.createForClient("http");
  private final Endpoint endpoint = TestPorts.findFreeEndpoint();
  private final HttpRoutes routes = new HttpRoutes();
  private final AtomicInteger uploadCount = new AtomicInteger();

  @TempDir Path directory;

  @BeforeEach
  void startServer() {
    routes.addRoute(
        "GET",
        "/items/{id}",
        Access.READ,
        (request, responder) -> {
          String text = request.getPathParameter("id") + request.findQueryParameter("q").orElse("");
          environment
              .getEventLoop()
              .execute(
                  () -> responder.sendResponse(HttpResponse.createJson(200, "<" + text + ">")));
        });
    routes.addRoute(
        "POST",
        "/upload",
        Access.INGEST,
        (request, responder) -> {
          uploadCount.incrementAndGet();
          if (request.body().length() == 0) {
            throw new MalformedDataException("the \"body\" is empty");
          }
          responder.sendResponse(HttpResponse.createJson(200, "<" + request.body().length() + ">"));
        });
    HttpServer.startServer(
        environment,
        endpoint,
        routes,
        new AdminAuthenticator(new AdminSecret(directory.resolve("secret")), "node-0"),
        HttpRequest.MAX_BODY_BYTES);
  }

  @AfterEach
  void stopServer() {
    environment.close();
  }

  @Test
  void answersAReadThatFailsOnTheMainLoopWithoutHalting() throws IOException {
    routes.addRoute(
        "GET",
        "/failing",
        Access.READ,
        HttpHandler.runOnLoop(
            environment.getEventLoop(),
            (request, responder) -> {
              throw new IllegalStateException("count=4400000");
            }));

    assertThat(exchangeText("GET /failing HTTP/1.1\r\n\r\nGET /items/2 HTTP/1.1\r\n" + CLOSE))
        .containsSubsequence("500 Internal Server Error", "200 OK", "<2>");
  }

  @Test
  void refusesLargeResponsesWhileSlowClientsHoldTheLimit() throws IOException {
    HttpResponse large = HttpResponse.createJson(200, " ".repeat(HttpRequest.MAX_BODY_BYTES));
    routes.addRoute(
        "GET", "/large", Access.READ, (request, responder) -> responder.sendResponse(large));
    String request = "GET /large HTTP/1.1\r\n" + CLOSE;
    try (Socket slowClient = sendText(request)) {
      assertThat(slowClient.getInputStream().read()).isEqualTo('H');

      assertThat(exchangeText(request).substring(0, 12)).isEqualTo("HTTP/1.1 503");
      assertThat(exchangeText("GET /items/1 HTTP/1.1\r\n" + CLOSE)).contains("200 OK");
    }
    await().until(() -> exchangeText(request).length() > HttpRequest.MAX_BODY_BYTES);
  }

  @Test
  void sendsALargeChunkInPartsThatEachRestartTheTimeout() throws IOException {
    routes.addRoute(
        "GET",
        "/large",
        Access.READ,
        (request, responder) -> {
          responder.startStream(HttpResponse.createJson(200, ""));
          responder.writeChunk(
              ByteSlice.wrap("x".repeat(2 * 65_536 + 5).getBytes(UTF_8)), responder::finishStream);
        });

    String body = exchangeText("GET /large HTTP/1.1\r\n" + CLOSE).split("\r\n\r\n", -1)[1];

    assertThat(body.replace("x".repeat(65_536), "PART").lines())
        .endsWith("10000", "PART", "10000", "PART", "5", "xxxxx", "0");
  }

  @Test
  void answersPipelinedRequestsInOrder() throws IOException {
    String response =
        exchangeText("GET /items/1?q=%20a HTTP/1.1\r\n\r\nGET /items/2 HTTP/1.1\r\n" + CLOSE);

    assertThat(response).containsSubsequence("200 OK", "<1 a>", "200 OK", "<2>");
  }

  @ParameterizedTest
  @CsvSource({
    "GET /missing HTTP/1.1, Accept: */*, 404",
    "GET /upload HTTP/1.1, Accept: */*, 405",
    "GET /items/%zz HTTP/1.1, Accept: */*, 400",
    "not http, Accept: */*, 400",
    "POST /upload HTTP/1.1, Content-Length: -1, 400",
    "POST /upload HTTP/1.1, Content-Encoding: gzip, 415",
    "POST /upload HTTP/1.1, Origin: https://page.example, 403",
    "POST /upload HTTP/1.1, Origin: null, 403",
    "POST /upload HTTP/1.1, Host: rebound.example:7411, 403",
    "GET /items/1 HTTP/1.1, Host: 127.0.0.1.rebound.example, 403",
  })
  void refusesBeforeHandler(String requestLine, String header, int expectedStatus)
      throws IOException {
    String response = exchangeText(requestLine + "\r\n" + header + "\r\n" + CLOSE);

    assertThat(response).startsWith("HTTP/1.1 " + expectedStatus).contains("{\"error\": ");
    assertThat(uploadCount).hasValue(0);
  }

  @Test
  void adminRouteRequiresSecret() throws IOException {
    routes.addRoute(
        "GET",
        "/admin",
        Access.ADMIN,
        (request, responder) -> responder.sendResponse(HttpResponse.createJson(200, "{}")));
    AdminSecret secret = new AdminSecret(directory.resolve("secret"));
    String request = "GET /admin HTTP/1.1\r\nAuthorization: %s\r\n" + CLOSE;
    assertThat(exchangeText(request.replace("%s", "Bearer "))).startsWith("HTTP/1.1 401");

    secret.createIfMissing();
    String authorization = secret.readAuthorization();
    secret.createIfMissing();

    assertThat(Files.getPosixFilePermissions(secret.file()))
        .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    assertThat(exchangeText("GET /admin HTTP/1.1\r\n" + CLOSE)).startsWith("HTTP/1.1 401");
    assertThat(exchangeText(request.replace("%s", authorization + "0"))).startsWith("HTTP/1.1 401");
    assertThat(exchangeText(request.replace("%s", authorization))).startsWith("HTTP/1.1 200");
  }

  @Test
  void acceptsOnlyTheTokenOfItsOwnNameAndNonce() throws IOException {
    routes.addRoute(
        "GET",
        "/admin",
        Access.ADMIN,
        (request, responder) -> responder.sendResponse(HttpResponse.createJson(200, "{}")));
    AdminSecret secret = new AdminSecret(directory.resolve("secret"));
    secret.createIfMissing();
    String response =
        exchangeText("GET " + AdminAuthenticator.NONCE_PATH + " HTTP/1.1\r\n" + CLOSE);
    String nonce = response.substring(response.lastIndexOf('\n') + 1);

    assertThat(requestWithToken(secret, "node-0", nonce)).startsWith("HTTP/1.1 200");
    assertThat(requestWithToken(secret, "node-1", nonce)).startsWith("HTTP/1.1 401");
    assertThat(requestWithToken(secret, "node-0", nonce + "0")).startsWith("HTTP/1.1 401");
  }

  private String requestWithToken(AdminSecret secret, String nodeName, String nonce)
      throws IOException {
    String authorization = AdminAuthenticator.computeAuthorization(secret, nodeName, nonce);
    return exchangeText("GET /admin HTTP/1.1\r\nAuthorization: " + authorization + "\r\n" + CLOSE);
  }

  @Test
  void acceptsSameOriginRequest() throws IOException {
    String headers = "Host: localhost:1\r\nOrigin: http://localhost:1\r\n";

    assertThat(exchangeText("GET /items/1 HTTP/1.1\r\n" + headers + CLOSE)).contains("<1>");
  }

  @Test
  void refusesLongRequestLineAndHeaders() throws IOException {
    assertThat(exchangeText("GET /" + "a".repeat(9_000) + " HTTP/1.1\r\n" + CLOSE))
        .startsWith("HTTP/1.1 414");
    assertThat(exchangeText("GET / HTTP/1.1\r\nA: " + "a".repeat(33_000) + "\r\n" + CLOSE))
        .startsWith("HTTP/1.1 431");
  }

  @Test
  void mapsMalformedDataTo400() throws IOException {
    assertThat(exchangeText("POST /upload HTTP/1.1\r\n" + CLOSE))
        .startsWith("HTTP/1.1 400")
        .contains("{\"error\": \"the \\\"body\\\" is empty\"}");
  }

  @Test
  void acceptsBodyUpToLimit() throws IOException {
    int limit = HttpRequest.MAX_BODY_BYTES;
    String head = "POST /upload HTTP/1.1\r\nContent-Length: %d\r\n" + CLOSE;
    String chunkedHead = "POST /upload HTTP/1.1\r\nTransfer-Encoding: chunked\r\n" + CLOSE;
    String body = "a".repeat(limit);

    assertThat(exchangeText(head.formatted(limit) + body)).contains("<" + limit + ">");
    assertThat(exchangeText(head.formatted(limit + 1) + body + "a")).startsWith("HTTP/1.1 413");
    assertThat(exchangeText(chunkedHead + "1000001\r\n" + body + "a\r\n0\r\n\r\n"))
        .startsWith("HTTP/1.1 413");
    assertThat(uploadCount).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource({"5, HTTP/1.1 100", "99999999999, HTTP/1.1 413"})
  void answersExpectationBeforeBody(long length, String expectedStart) throws IOException {
    try (Socket socket =
        sendText(
            "POST /upload HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n"
                .formatted(length))) {
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo(expectedStart);
    }
  }

  @Test
  void streamsNoFasterThanClientReads() throws IOException {
    AtomicInteger chunkCount = new AtomicInteger();
    AtomicBoolean ended = new AtomicBoolean();
    routes.addRoute(
        "GET",
        "/stream",
        Access.READ,
        (request, responder) -> {
          responder.setCloseListener(() -> ended.set(true));
          responder.startStream(HttpResponse.createText(200, "text/plain", ""));
          writeChunks(responder, chunkCount);
        });

    try (Socket socket = sendText("GET /stream HTTP/1.1\r\n" + CLOSE)) {
      assertThat(socket.getInputStream().readNBytes(4 << 20)).hasSize(4 << 20);
      assertThat(exchangeText("GET /items/1 HTTP/1.1\r\n" + CLOSE)).contains("<1>");
    }
    await().untilTrue(ended);
    assertThat(chunkCount.get()).isBetween(4, 99);

    chunkCount.set(98);
    assertThat(exchangeText("GET /stream HTTP/1.1\r\n" + CLOSE).endsWith("\r\n0\r\n\r\n")).isTrue();
  }

  @Test
  void sendsNoStreamWithoutLengthOverHttp10() throws IOException {
    routes.addRoute(
        "GET",
        "/stream/{length}",
        Access.READ,
        (request, responder) -> {
          responder.startStream(HttpResponse.createText(200, "text/plain", "head"));
          responder.writeChunk(
              ByteSlice.wrap(new byte[Integer.parseInt(request.getPathParameter("length"))]),
              responder::finishStream);
        });
    assertThat(exchangeText("GET /stream/6 HTTP/1.0\r\n\r\n"))
        .startsWith("HTTP/1.1 200")
        .containsIgnoringCase("content-length: 10");
    assertThat(exchangeText("GET /stream/300000 HTTP/1.0\r\n\r\n")).startsWith("HTTP/1.1 505");
  }

  @Test
  void idleConnectionsDoNotExcludeNewClient() throws IOException {
    List<Socket> idleSockets = new ArrayList<>();
    try {
      for (int index = 0; index < HttpServer.MAX_CONNECTIONS; index++) {
        idleSockets.add(sendText("GET /it"));
      }

      assertThat(exchangeText("GET /items/1 HTTP/1.1\r\n" + CLOSE)).contains("<1>");
      assertThat(idleSockets.get(0).getInputStream().read()).isEqualTo(-1);
    } finally {
      for (Socket socket : idleSockets) {
        socket.close();
      }
    }
  }

  @Test
  void refusesRequestForAnotherCluster() throws IOException {
    routes.setClusterId("staging");
    assertThat(exchangeText("GET /items/1 HTTP/1.1\r\nTally-Cluster: billing\r\n" + CLOSE))
        .startsWith("HTTP/1.1 421");
    assertThat(exchangeText("GET /items/1 HTTP/1.1\r\nTally-Cluster: staging\r\n" + CLOSE))
        .contains("<1>");
  }

  @Test
  void slowUploadYieldsItsMemoryToSmallerOne() throws IOException {
    String head = "POST /upload HTTP/1.1\r\nContent-Length: %d\r\n" + CLOSE;
    int smallLength = 1 << 20;
    try (Socket oldest = sendText(head.formatted(HttpRequest.MAX_BODY_BYTES / 2) + "a");
        Socket slow = sendText(head.formatted(HttpRequest.MAX_BODY_BYTES / 2) + "a")) {
      await()
          .untilAsserted(
              () -> {
                oldest.getOutputStream().write('a');
                slow.getOutputStream().write('a');
                assertThat(exchangeText(head.formatted(smallLength) + "a".repeat(smallLength)))
                    .contains("<" + smallLength + ">");
              });
    }
  }

  @Test
  void advancingUploadKeepsItsMemory() throws IOException {
    int limit = HttpRequest.MAX_BODY_BYTES;
    String head = "POST /upload HTTP/1.1\r\nContent-Length: " + limit + "\r\n" + CLOSE;
    // The socket buffers cannot hold all this, so the server has begun to read when it is written.
    try (Socket first = sendText(head + "a".repeat(limit - 1));
        Socket second = sendText(head + "a")) {
      assertThat(new String(second.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 503");
      first.getOutputStream().write('a');
      assertThat(new String(first.getInputStream().readAllBytes(), UTF_8))
          .contains("<" + limit + ">");
    }
  }

  @Test
  void stalledUploadYieldsItsMemoryToSmallRequest() throws IOException {
    int limit = HttpRequest.MAX_BODY_BYTES;
    String head = "POST /upload HTTP/1.1\r\nContent-Length: %d\r\n" + CLOSE;
    try (Socket stalled = sendText(head.formatted(limit) + "a".repeat(limit - 1))) {
      await()
          .untilAsserted(
              () -> {
                assertThat(exchangeText(head.formatted(1) + "a")).contains("<1>");
                assertThat(stalled.getInputStream().available()).isPositive();
              });
      assertThat(new String(stalled.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 503");
    }
  }

  private static void writeChunks(HttpResponder responder, AtomicInteger chunkCount) {
    if (chunkCount.getAndIncrement() == 100) {
      responder.finishStream();
    } else {
      responder.writeChunk(
          ByteSlice.wrap(new byte[1 << 20]), () -> writeChunks(responder, chunkCount));
    }
  }

  private Socket sendText(String request) throws IOException {
    Socket socket = new Socket(endpoint.host(), endpoint.port());
    socket.setSoTimeout(20_000);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private String exchangeText(String request) throws IOException {
    try (Socket socket = sendText(request)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }

  @Test
  void answersCompleteRequestsAfterHalfClose() throws IOException {
    AtomicReference<HttpResponder> pendingResponder = new AtomicReference<>();
    routes.addRoute(
        "POST",
        "/deferred",
        Access.INGEST,
        (request, responder) -> pendingResponder.set(responder));
    try (Socket socket = sendText("POST /deferred HTTP/1.1\r\nContent-Length: 1\r\n\r\na")) {
      socket.shutdownOutput();
      await().until(() -> pendingResponder.get() != null);
      // The server's one thread reads the end of the input before it answers another connection.
      assertThat(exchangeText("GET /items/1 HTTP/1.1\r\n" + CLOSE)).contains("<1>");
      Objects.requireNonNull(pendingResponder.get())
          .sendResponse(HttpResponse.createJson(200, "<stored>"));

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8)).contains("<stored>");
    }
  }

  @Test
  void reportsDisconnectOfClientThatAwaitsResponse() throws IOException {
    AtomicReference<HttpResponder> pendingResponder = new AtomicReference<>();
    routes.addRoute(
        "GET", "/poll", Access.READ, (request, responder) -> pendingResponder.set(responder));
    Socket socket = sendText("GET /poll HTTP/1.1\r\n\r\n");
    await().until(() -> pendingResponder.get() != null);
    HttpResponder responder = Objects.requireNonNull(pendingResponder.get());
    assertThat(responder.isInputClosed()).isFalse();

    socket.close();

    await().until(responder::isInputClosed);
  }

  @Test
  void discardsIncompleteRequestAfterHalfClose() throws IOException {
    try (Socket socket =
        sendText(
            "GET /items/1 HTTP/1.1\r\n\r\nGET /items/2 HTTP/1.1\r\n\r\nPOST /upload HTTP/1.1\r\nContent-Length: 2\r\n\r\na")) {
      socket.shutdownOutput();

      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8))
          .containsSubsequence("<1>", "<2>");
      assertThat(uploadCount).hasValue(0);
    }
  }

  @Test
  void answersEveryPipelinedRequestAfterHalfClose() throws IOException {
    routes.addRoute(
        "GET",
        "/delayed",
        Access.READ,
        HttpHandler.runOnLoop(
            environment.getEventLoop(),
            (request, responder) ->
                environment
                    .getEventLoop()
                    .schedule(
                        100,
                        () -> responder.sendResponse(HttpResponse.createJson(200, "<done>")))));
    try (Socket socket = sendText("GET /delayed HTTP/1.1\r\n\r\n".repeat(3))) {
      socket.shutdownOutput();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8).split("<done>", -1))
          .hasSize(4);
    }
  }
}
