package io.tallystream.runtime.security;

import io.tallystream.runtime.Principal;
import java.time.Duration;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The peers that have recently used a certificate which expires soon. Thread-safe. */
public final class ExpiringPeers {
  /** A peer, and when its certificate expires. */
  public record Peer(Principal principal, Instant expiry) {}

  /** What later certificates of the same holder say about an expiring one. */
  private enum Renewal {
    NONE,
    REPLACED,
    /** It was used again after a later one, so another host still has it. */
    PARTIAL
  }

  private record Use(long expiryMillis, long horizonMillis, Renewal renewal) {}

  /** How long a peer stays listed after its last use, unless it presents a later certificate. */
  private static final Duration RETENTION = Duration.ofHours(1);

  private final Map<Principal, Use> usesByPeer = new ConcurrentHashMap<>();
  private volatile long horizonMillis = Long.MIN_VALUE;

  /** Returns the time before which an expiry counts as soon. Record one use per value. */
  public long getHorizonMillis() {
    return horizonMillis;
  }

  public void recordUse(Principal peer, long expiryMillis) {
    long currentMillis = horizonMillis;
    if (expiryMillis < currentMillis) {
      usesByPeer.compute(
          peer,
          (key, use) ->
              new Use(
                  expiryMillis,
                  currentMillis,
                  use == null || use.renewal() == Renewal.NONE ? Renewal.NONE : Renewal.PARTIAL));
    } else {
      usesByPeer.computeIfPresent(
          peer,
          (key, use) ->
              use.renewal() == Renewal.NONE
                  ? new Use(use.expiryMillis(), use.horizonMillis(), Renewal.REPLACED)
                  : use);
    }
  }

  /**
   * Moves the horizon, and returns the peers whose certificates expire before it, earliest first.
   */
  public List<Peer> advanceHorizon(Instant horizon) {
    horizonMillis = horizon.toEpochMilli();
    long oldestMillis = horizon.minus(RETENTION).toEpochMilli();
    usesByPeer
        .values()
        .removeIf(use -> use.horizonMillis() < oldestMillis || use.expiryMillis() >= horizonMillis);
    return usesByPeer.entrySet().stream()
        .filter(entry -> entry.getValue().renewal() != Renewal.REPLACED)
        .map(
            entry ->
                new Peer(entry.getKey(), Instant.ofEpochMilli(entry.getValue().expiryMillis())))
        .sorted(Comparator.comparing(Peer::expiry).thenComparing(peer -> peer.principal().name()))
        .toList();
  }
}
