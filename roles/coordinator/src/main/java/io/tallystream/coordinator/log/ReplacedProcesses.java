package io.tallystream.coordinator.log;

import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The start nonces of the coordinators' processes that a later process has replaced. Members pass
 * them on, since one that was down or cut off during a peer's start cannot order its processes.
 */
final class ReplacedProcesses {
  private static final int MAX_NONCE_COUNT = 1_000;
  private static final int MAX_SENT_NONCE_COUNT = 32;

  private final Set<Long> nonces = new LinkedHashSet<>();

  boolean containsNonce(long startNonce) {
    return nonces.contains(startNonce);
  }

  void addNonces(Collection<Long> startNonces) {
    startNonces.forEach(nonce -> addBounded(nonces, nonce));
  }

  List<Long> listLatestNonces() {
    return nonces.stream().skip(Math.max(0, nonces.size() - MAX_SENT_NONCE_COUNT)).toList();
  }

  /** Adds {@code nonce}, and evicts the first one beyond {@link #MAX_NONCE_COUNT}. */
  static void addBounded(Set<Long> target, long nonce) {
    if (target.add(nonce) && target.size() > MAX_NONCE_COUNT) {
      target.remove(target.iterator().next());
    }
  }
}
