package io.tallystream.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.runtime.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PortReservationTest {
  @Test
  void listenerThatAcceptsNoConnectionIsNotAReservation() throws IOException {
    try (ServerSocket paused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      assertThat(PortReservation.isReserved(getEndpoint(paused), 200)).isFalse();
    }
  }

  @Test
  void proxyThatClosesConnectionsIsNotAReservation() throws IOException {
    try (ServerSocket proxy = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      CompletableFuture<Boolean> reserved =
          CompletableFuture.supplyAsync(
              () -> PortReservation.isReserved(getEndpoint(proxy), 60_000));
      try (Socket connection = proxy.accept()) {
        connection.shutdownOutput();

        assertThat(reserved.join()).isFalse();
      }
    }
  }

  @Test
  void answersTheQueryAndNoHttpRequest() throws IOException {
    Endpoint endpoint;
    try (ServerSocket unused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      endpoint = getEndpoint(unused);
    }
    PortReservation reservation = PortReservation.reservePort(endpoint, /* encrypted= */ false);
    try (Socket client = new Socket(endpoint.host(), endpoint.port())) {
      client.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.US_ASCII));

      assertThat(client.getInputStream().read()).isEqualTo(-1);
      assertThat(PortReservation.isReserved(endpoint, 60_000)).isTrue();
    } finally {
      reservation.releasePort();
    }
  }

  private static Endpoint getEndpoint(ServerSocket listener) {
    return new Endpoint(listener.getInetAddress().getHostAddress(), listener.getLocalPort());
  }
}
