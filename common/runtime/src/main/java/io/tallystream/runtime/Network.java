package io.tallystream.runtime;

import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * Connections that carry messages, each prefixed on the wire with its length as a little-endian
 * 32-bit integer. All calls and callbacks happen on the main event loop, and no callback happens
 * inside a call other than {@link #pollSites}.
 */
public interface Network {
  /** Below the least answer timeout of a site; see {@link ConnectionHandler#handleReadDelay}. */
  long READ_DELAY_MILLIS = 200;

  long READ_DELAY_REPEAT_MILLIS = 2_000;

  /** Who is at the other end, which selects limits, socket options and credentials. */
  enum Audience {
    /** Cluster nodes and administration commands; messages of up to 256 MiB. */
    NODES(256 << 20, 1_000, 2_800),
    /** Sites; many connections, and messages of up to 4 MiB. */
    SITES(4 << 20, 10_000, 60_000);

    private final int maxMessageBytes;
    private final int connectTimeoutMillis;
    private final int deliveryTimeoutMillis;

    Audience(int maxMessageBytes, int connectTimeoutMillis, int deliveryTimeoutMillis) {
      this.maxMessageBytes = maxMessageBytes;
      this.connectTimeoutMillis = connectTimeoutMillis;
      this.deliveryTimeoutMillis = deliveryTimeoutMillis;
    }

    /** Returns the time after which an unanswered connection attempt fails. */
    public int getConnectTimeoutMillis() {
      return connectTimeoutMillis;
    }

    /**
     * Returns the time after which a connection closes if the peer's host takes none of its data. A
     * new connection then replaces it, instead of TCP's exponential retransmission backoff.
     */
    public int getDeliveryTimeoutMillis() {
      return deliveryTimeoutMillis;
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

  /**
   * Delivers, within this call, messages that wait in site sockets which are otherwise read at an
   * interval. Call it from a timer, never from a connection's callback.
   *
   * @param nextCallMillis the time within which the caller promises to call again, which replaces
   *     the regular reads until then; 0 promises nothing
   */
  default void pollSites(long nextCallMillis) {}

  /**
   * Sets how site connections that open later are read.
   *
   * @param intervalMillis the time between polls; with 0, every connection is read at once
   * @param pollsAll whether to poll the first few connections too, instead of reading them at once
   */
  default void configureSitePolling(long intervalMillis, boolean pollsAll) {}

  /**
   * Reads site connections only while {@code hasCapacity} holds, each in its turn. One read may
   * deliver several messages, so this limits the load and is no exact bound.
   */
  default void limitSiteReads(BooleanSupplier hasCapacity) {}
}
