package io.tallystream.runtime.net;

import com.sun.management.UnixOperatingSystemMXBean;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.runtime.Network.Audience;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongSupplier;

/** Keeps the peers of a node from exhausting its file descriptors or its heap. */
final class ConnectionLimiter {
  /** Descriptors that accepted connections leave for files, HTTP and outgoing connections. */
  private static final int RESERVED_DESCRIPTORS = 2048;

  /** Descriptors that site connections also leave for connections from other nodes. */
  private static final int NODE_DESCRIPTORS = 1024;

  /** Allowed under any descriptor limit; a node with fewer never loads the management classes. */
  private static final int MIN_CONNECTION_LIMIT = 512;

  /** An accepted connection's share of the heap, TLS state included, with a wide margin. */
  private static final int HEAP_BYTES_PER_CONNECTION = 16 << 10;

  private static final long STALL_MILLIS = 2_000;

  private final Set<SocketConnection> accepted = new LinkedHashSet<>();

  /** The accepted connections that have not yet delivered a message, the oldest first. */
  private final Set<SocketConnection> silent = new LinkedHashSet<>();

  /** The site connections that hold an incomplete message, the oldest message first. */
  private final Map<SocketConnection, Integer> incompleteBytes = new LinkedHashMap<>();

  /** When each of those last received bytes, the earliest first. */
  private final Map<SocketConnection, Long> receiveMillis = new LinkedHashMap<>();

  private final LongSupplier monotonicMillis;
  private final long maxHeapBytes;
  private final Metric acceptedGauge;
  private final Metric refusedConnections;
  private final Metric evictedConnections;
  private long totalIncompleteBytes;
  private long connectionLimit;

  ConnectionLimiter(Metrics metrics, long maxHeapBytes, LongSupplier monotonicMillis) {
    this.monotonicMillis = monotonicMillis;
    this.maxHeapBytes = maxHeapBytes;
    acceptedGauge = metrics.getMetric("network_accepted_connections", "Open accepted connections");
    refusedConnections =
        metrics.getMetric(
            "network_refused_connections_total", "Connections refused at the connection limit");
    evictedConnections =
        metrics.getMetric(
            "network_evicted_connections_total", "Silent or slow connections closed at a limit");
  }

  /**
   * Returns whether {@code connection} may be accepted. At the limit it replaces the oldest silent
   * one, so that connections without a credential cannot lock out those with one.
   */
  boolean admitConnection(SocketConnection connection, Audience audience) {
    if (accepted.size() >= MIN_CONNECTION_LIMIT && accepted.size() >= getLimit(audience)) {
      if (silent.isEmpty()) {
        refusedConnections.increment();
        return false;
      }
      evictConnection(silent.iterator().next());
    }
    accepted.add(connection);
    silent.add(connection);
    acceptedGauge.set(accepted.size());
    return true;
  }

  void recordFirstMessage(SocketConnection connection) {
    silent.remove(connection);
  }

  /**
   * Records the memory that a site's incomplete message holds. Over the limit, stalled connections
   * are closed, and then the one with the newest message, so that older ones finish.
   */
  void setIncompleteBytes(SocketConnection connection, int byteCount) {
    Integer previous =
        byteCount == 0
            ? incompleteBytes.remove(connection)
            : incompleteBytes.put(connection, byteCount);
    totalIncompleteBytes += byteCount - Objects.requireNonNullElse(previous, 0);
    receiveMillis.remove(connection);
    if (byteCount > 0) {
      receiveMillis.put(connection, monotonicMillis.getAsLong());
    }
    long limit = Math.max(2L * Audience.SITES.getMaxMessageBytes(), maxHeapBytes / 8);
    while (totalIncompleteBytes > limit) {
      Map.Entry<SocketConnection, Long> earliest = receiveMillis.entrySet().iterator().next();
      evictConnection(
          monotonicMillis.getAsLong() - earliest.getValue() >= STALL_MILLIS
              ? earliest.getKey()
              : incompleteBytes.keySet().stream().reduce((older, newer) -> newer).orElseThrow());
    }
  }

  void removeConnection(SocketConnection connection) {
    totalIncompleteBytes -= Objects.requireNonNullElse(incompleteBytes.remove(connection), 0);
    silent.remove(connection);
    receiveMillis.remove(connection);
    accepted.remove(connection);
    acceptedGauge.set(accepted.size());
  }

  private void evictConnection(SocketConnection connection) {
    evictedConnections.increment();
    removeConnection(connection);
    connection.close();
  }

  private long getLimit(Audience audience) {
    if (connectionLimit == 0) {
      long descriptorLimit =
          ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean unix
              ? unix.getMaxFileDescriptorCount()
              : Integer.MAX_VALUE;
      connectionLimit =
          Math.max(
              MIN_CONNECTION_LIMIT + NODE_DESCRIPTORS,
              Math.min(
                  descriptorLimit - RESERVED_DESCRIPTORS,
                  maxHeapBytes / HEAP_BYTES_PER_CONNECTION));
    }
    return connectionLimit - (audience == Audience.SITES ? NODE_DESCRIPTORS : 0);
  }
}
