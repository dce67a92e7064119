package io.tallystream.runtime;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;

/** Finds free loopback ports below those that test clusters and test databases use. */
public final class TestPorts {
  private TestPorts() {}

  public static Endpoint findFreeEndpoint() {
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(11_000, 19_000);
      try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return new Endpoint("127.0.0.1", socket.getLocalPort());
      } catch (IOException inUse) {
        // Try another port.
      }
    }
  }
}
