package io.tallystream.cluster.admin;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.Proxy;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.URI;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ResponseBodyTest {
  @ParameterizedTest
  @ValueSource(
      strings = {
        "HTTP/1.1 200 OK\r\nContent-Length: 4\r\n\r\nbody",
        "HTTP/1.1 409 Conflict\r\nContent-Length: 4\r\n\r\nbody",
        "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nbody\r\n0\r\n\r\n"
      })
  void failsForEveryTruncationThatLosesPartOfTheBody(String response) throws IOException {
    assertThat(readBody(response)).isEqualTo("body");
    for (int length = 0; length < response.indexOf("body") + 4; length++) {
      String truncated = response.substring(0, length);
      assertThatIOException().as(truncated).isThrownBy(() -> readBody(truncated));
    }
  }

  private static String readBody(String response) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      new Thread(() -> answerRequests(server, response)).start();
      HttpURLConnection request =
          (HttpURLConnection)
              URI.create("http://127.0.0.1:" + server.getLocalPort())
                  .toURL()
                  .openConnection(Proxy.NO_PROXY);
      request.setRequestProperty("Connection", "close");
      try (InputStream body = ResponseBody.openBodyOrError(request)) {
        return new String(body.readAllBytes(), US_ASCII);
      }
    }
  }

  /** {@link HttpURLConnection} repeats a request whose response has no status line. */
  private static void answerRequests(ServerSocket server, String response) {
    while (!server.isClosed()) {
      try (Socket client = server.accept()) {
        new BufferedReader(new InputStreamReader(client.getInputStream(), US_ASCII))
            .lines()
            .takeWhile(line -> !line.isEmpty())
            .forEach(line -> {});
        client.getOutputStream().write(response.getBytes(US_ASCII));
      } catch (IOException | UncheckedIOException closed) {
        // The loop ends with the server.
      }
    }
  }
}
