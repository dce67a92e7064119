package io.tallystream.runtime.security;

import io.tallystream.runtime.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import javax.security.auth.x500.X500Principal;
import org.jspecify.annotations.Nullable;

/**
 * Records the issuers of the credentials that a node's clients use, so that a rotation of the
 * authority can wait for those clients. Thread-safe.
 */
public final class RecentClients {
  /** A client that has not replaced its credential, and the time since it last used that. */
  public record OutdatedClient(Identity identity, Duration idleTime) {}

  /** A request that the clients of every issuer but {@code expectedIssuer} reconnect. */
  public record ReconnectRequest(X500Principal expectedIssuer) {}

  /** How long a client stays listed after its last use of a credential. */
  public static final Duration RETENTION = Duration.ofMinutes(10);

  private static final int MAX_ENTRY_COUNT = 65_536;

  private record Key(Principal principal, X500Principal issuer) {}

  /** The times are values of {@link System#nanoTime}. */
  private record Use(long generation, long firstNanos, long lastNanos) {}

  private final Map<Key, Use> uses = new HashMap<>();
  private volatile long intervalNumber;
  private volatile @Nullable ReconnectRequest reconnectRequest;

  /** An open connection records one use for each value. */
  public long getIntervalNumber() {
    return intervalNumber;
  }

  public @Nullable ReconnectRequest getReconnectRequest() {
    return reconnectRequest;
  }

  public synchronized void recordUse(Identity client, X500Principal issuer) {
    Key key = new Key(client.principal(), issuer);
    Use previous = uses.get(key);
    long nowNanos = System.nanoTime();
    if (previous != null || uses.size() < MAX_ENTRY_COUNT) {
      long firstNanos = previous == null ? nowNanos : previous.firstNanos();
      uses.put(key, new Use(client.generation(), firstNanos, nowNanos));
    }
  }

  /** Forgets the uses before {@link #RETENTION}. Call it every few seconds. */
  public synchronized void startInterval() {
    long nowNanos = System.nanoTime();
    uses.values().removeIf(use -> nowNanos - use.lastNanos() > RETENTION.toNanos());
    intervalNumber++;
  }

  /**
   * Ends each open client connection of another issuer than {@code expectedIssuer} at its next
   * message, because a client reads its new file only when it connects.
   */
  public void requestReconnects(X500Principal expectedIssuer) {
    reconnectRequest = new ReconnectRequest(expectedIssuer);
  }

  /**
   * Returns the clients that have used another issuer's credential, and have not changed to one of
   * the expected issuer since; empty before {@link #requestReconnects}.
   */
  public synchronized Optional<List<OutdatedClient>> findOutdatedClients() {
    ReconnectRequest request = reconnectRequest;
    if (request == null) {
      return Optional.empty();
    }
    long nowNanos = System.nanoTime();
    List<OutdatedClient> clients = new ArrayList<>();
    uses.forEach(
        (key, use) -> {
          Use replacement = uses.get(new Key(key.principal(), request.expectedIssuer()));
          // A use after the replacement's first one comes from another host of the same holder.
          if (!key.issuer().equals(request.expectedIssuer())
              && (replacement == null || use.lastNanos() - replacement.firstNanos() > 0)) {
            clients.add(
                new OutdatedClient(
                    new Identity(key.principal(), use.generation()),
                    Duration.ofNanos(nowNanos - use.lastNanos())));
          }
        });
    return Optional.of(clients);
  }
}
