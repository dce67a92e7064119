package io.tallystream.cluster.admin.local;

import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.runtime.Endpoint;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds and checks free TCP ports of this machine. */
public final class Ports {
  private static final int FIRST_CANDIDATE_PORT = 20_000;

  /** Linux takes the ports of outgoing connections from here on. */
  private static final int FIRST_EPHEMERAL_PORT = 32_768;

  private static final int PORTS_PER_BLOCK = 50;
  private static final int MAX_ATTEMPTS = 200;

  /** Keeps the sockets reachable, so that they stay open until the process exits. */
  private static final List<DatagramSocket> RESERVATIONS = new CopyOnWriteArrayList<>();

  private Ports() {}

  /**
   * Returns the first of {@code portCount} consecutive loopback ports that are free now. No other
   * call, in any process, returns one of them until this process exits.
   */
  public static int findFreeRange(int portCount) {
    for (int attempt = 0; attempt < MAX_ATTEMPTS; attempt++) {
      int port =
          ThreadLocalRandom.current()
              .nextInt(FIRST_CANDIDATE_PORT, FIRST_EPHEMERAL_PORT - portCount);
      int basePort = port - port % PORTS_PER_BLOCK;
      if (reserveRange(basePort, basePort + portCount)) {
        return basePort;
      }
    }
    throw new ClusterException("found no range of %d free ports".formatted(portCount));
  }

  /** The UDP port with a block's first number is the block's lock; it leaves the TCP port free. */
  private static boolean reserveRange(int basePort, int endPort) {
    List<DatagramSocket> locks = new ArrayList<>();
    boolean free;
    try {
      for (int port = basePort; port < endPort; port += PORTS_PER_BLOCK) {
        locks.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
      }
      free =
          IntStream.range(basePort, endPort)
              .allMatch(port -> findBindError(new Endpoint("127.0.0.1", port)).isEmpty());
    } catch (SocketException reserved) {
      free = false;
    }
    if (free) {
      RESERVATIONS.addAll(locks);
    } else {
      locks.forEach(DatagramSocket::close);
    }
    return free;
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
