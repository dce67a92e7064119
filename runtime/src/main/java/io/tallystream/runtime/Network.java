package io.tallystream.runtime;

import java.util.function.Function;

/**
 * Connections that carry messages, each prefixed on the wire with its length as a little-endian
 * 32-bit integer. All calls and callbacks happen on the main event loop, and no callback happens
 * inside a call.
 */
public interface Network {
  /** Who is at the other end, which selects limits, socket options and credentials. */
  enum Audience {
    /** Cluster nodes and administration commands; messages of up to 256 MiB. */
    NODES(256 << 20),
    /** Sites; many connections, and messages of up to 4 MiB. */
    SITES(4 << 20);

    private final int maxMessageBytes;

    Audience(int maxMessageBytes) {
      this.maxMessageBytes = maxMessageBytes;
    }

    public int getMaxMessageBytes() {
      return maxMessageBytes;
    }
  }

  /** Accepts connections until the node stops; {@code acceptor} creates the handler of each. */
  void listen(
      Endpoint endpoint, Audience audience, Function<Connection, ConnectionHandler> acceptor);

  /** Starts to connect. Messages queue until connected; a failure closes the connection. */
  Connection connect(Endpoint endpoint, Audience audience, ConnectionHandler handler);
}
