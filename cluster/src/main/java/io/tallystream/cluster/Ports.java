package io.tallystream.cluster;

import io.tallystream.runtime.Endpoint;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Checks whether TCP ports of this machine are free. */
public final class Ports {
  private static final int FIRST_CANDIDATE_PORT = 20_000;

  /** Linux takes the ports of outgoing connections from here on. */
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private static final int MAX_ATTEMPTS = 200;

  private Ports() {}

  /** Returns the first of {@code portCount} consecutive loopback ports that are free now. */
  public static int findFreeRange(int portCount) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int basePort =
          ThreadLocalRandom.current()
              .nextInt(FIRST_CANDIDATE_PORT, FIRST_EPHEMERAL_PORT - portCount);
      if (IntStream.range(basePort, basePort + portCount)
          .allMatch(port -> findBindError(new Endpoint("127.0.0.1", port)).isEmpty())) {
        return basePort;
      }
    }
    throw new ClusterException("found no range of %d free ports".formatted(portCount));
  }

  /** Returns why no server can listen on {@code endpoint}, if so. */
  static Optional<String> findBindError(Endpoint endpoint) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.setReuseAddress(true);
      socket.bind(new InetSocketAddress(endpoint.host(), endpoint.port()));
      return Optional.empty();
    } catch (IOException failure) {
      return Optional.of("cannot listen on %s: %s".formatted(endpoint, failure.getMessage()));
    }
  }
}
