package io.tallystream.runtime.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.runtime.Endpoint;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class PortReservationTest {
  @Test
  void listenerThatAcceptsNoConnectionIsNotAReservation() throws IOException {
    try (ServerSocket paused = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
      Endpoint endpoint =
          new Endpoint(paused.getInetAddress().getHostAddress(), paused.getLocalPort());

      assertThat(PortReservation.isReserved(endpoint, 200)).isFalse();
    }
  }
}
