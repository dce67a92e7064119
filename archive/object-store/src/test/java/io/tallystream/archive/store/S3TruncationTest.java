package io.tallystream.archive.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.tallystream.runtime.store.ObjectKey;
import io.tallystream.runtime.store.ObjectStore;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A server that closes each connection within its response. */
class S3TruncationTest {
  private static final ObjectKey PARENT = new ObjectKey("backups");
  private static final String STATUS_LINE = "HTTP/1.1 200 OK\r\n";
  private static final String LAST_PAGE = formatPage("2", "<IsTruncated>false</IsTruncated>");

  private ServerSocket server;
  private ObjectStore store;
  private volatile UnaryOperator<String> responsesByRequestLine;

  @BeforeEach
  void startServer() throws IOException {
    server = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
    Thread thread = new Thread(this::answerRequests);
    thread.setDaemon(true);
    thread.start();
    S3Server.configureClients("http://127.0.0.1:" + server.getLocalPort());
    store = ObjectStores.openStore("s3://archive");
  }

  @AfterEach
  void stopServer() throws IOException {
    store.close();
    server.close();
  }

  @Test
  void refusesTruncatedPageOfAListing() throws IOException {
    String firstPage =
        formatResponse(
            formatPage(
                "1",
                "<IsTruncated>true</IsTruncated><NextContinuationToken>t</NextContinuationToken>"));
    String lastPage = formatResponse(LAST_PAGE);
    responsesByRequestLine = line -> line.contains("continuation-token") ? lastPage : firstPage;
    assertThat(store.listObjects(PARENT))
        .containsExactly(PARENT.resolveChild("1"), PARENT.resolveChild("2"));

    for (int length :
        new int[] {STATUS_LINE.length(), lastPage.indexOf('<'), lastPage.indexOf("<Contents>")}) {
      responsesByRequestLine =
          line -> line.contains("continuation-token") ? lastPage.substring(0, length) : firstPage;
      assertThatIOException().isThrownBy(() -> store.listObjects(PARENT));
    }
  }

  @Test
  void refusesListingWithoutItsContinuation() {
    responsesByRequestLine =
        line -> formatResponse(formatPage("1", "<IsTruncated>true</IsTruncated>"));

    assertThatIOException()
        .isThrownBy(() -> store.listObjects(PARENT))
        .withMessageContaining("incomplete");
  }

  @Test
  void refusesTruncatedObject() throws IOException {
    ObjectKey key = PARENT.resolveChild("1");
    String response = formatResponse("content");
    responsesByRequestLine = line -> response;
    assertThat(store.findObject(key)).contains("content".getBytes(UTF_8));

    for (int length :
        new int[] {STATUS_LINE.length(), response.indexOf("content"), response.length() - 1}) {
      responsesByRequestLine = line -> response.substring(0, length);
      assertThatIOException().isThrownBy(() -> store.findObject(key));
    }
  }

  private static String formatPage(String name, String continuation) {
    return "<ListBucketResult>%s<Contents><Key>backups/%s</Key></Contents></ListBucketResult>"
        .formatted(continuation, name);
  }

  private static String formatResponse(String body) {
    return STATUS_LINE
        + "Connection: close\r\nContent-Length: "
        + body.length()
        + "\r\n\r\n"
        + body;
  }

  private void answerRequests() {
    while (!server.isClosed()) {
      try (Socket socket = server.accept()) {
        BufferedReader request =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8));
        String requestLine = request.lines().takeWhile(line -> !line.isEmpty()).toList().get(0);
        socket.getOutputStream().write(responsesByRequestLine.apply(requestLine).getBytes(UTF_8));
      } catch (IOException closed) {
        // The test has closed the server, or the client its connection.
      }
    }
  }
}
