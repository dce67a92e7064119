package io.tallystream.coordinator.log;

import io.tallystream.protocol.proto.RaftLogOrigin;
import io.tallystream.protocol.proto.RaftMessage;
import java.util.LinkedHashSet;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Finds the processes of one peer that a later process has replaced. Such a process has passed its
 * {@link RestartGate} long ago, and knows nothing of its successor's votes and entries.
 *
 * <p>Start nonces have no order, and messages can be delayed. So a starting process replaces the
 * others only once it has answered a probe that was sent after they were seen.
 */
final class PeerProcessTracker {
  private record Challenge(long probeNonce, long startNonce, Set<Long> earlierNonces) {}

  private final Set<Long> admittedNonces = new LinkedHashSet<>();
  private final ReplacedProcesses replaced;
  private @Nullable Challenge challenge;
  private long challengeCount;

  /**
   * Whether another member has reported an admitted process as replaced. Its successor is then
   * probed too, because {@link FinalStateWitness} needs a response from it.
   */
  private boolean needsResponse;

  PeerProcessTracker(ReplacedProcesses replaced) {
    this.replaced = replaced;
  }

  /**
   * Returns false if the process that sent {@code message} has been replaced.
   *
   * @param ownStartNonce tells responses to this process from those to its predecessors, whose
   *     probes had the same nonces
   */
  boolean admitMessage(RaftMessage message, long ownStartNonce) {
    long startNonce = message.getStartNonce();
    if (replaced.containsNonce(startNonce)) {
      return false;
    }
    replaced.addNonces(message.getReplacedNoncesList());
    needsResponse |= admittedNonces.removeIf(replaced::containsNonce);
    ReplacedProcesses.addBounded(admittedNonces, startNonce);
    Challenge pending = challenge;
    if (pending != null
        && message.getProbeResponse().getNonce() == pending.probeNonce()
        && message.getProbeResponse().getProbeStartNonce() == ownStartNonce) {
      challenge = null;
      if (startNonce == pending.startNonce()) {
        admittedNonces.removeAll(pending.earlierNonces());
        replaced.addNonces(pending.earlierNonces());
        needsResponse = false;
      }
    } else if (needsChallenge(message) && (pending == null || pending.startNonce() != startNonce)) {
      Set<Long> earlierNonces = new LinkedHashSet<>(admittedNonces);
      earlierNonces.remove(startNonce);
      challenge = new Challenge(++challengeCount, startNonce, earlierNonces);
    }
    return true;
  }

  /** Returns whether every other process that was seen is known to precede {@code startNonce}. */
  boolean isLatest(long startNonce) {
    return admittedNonces.equals(Set.of(startNonce));
  }

  /** Returns the nonce of the probe that the peer should receive now, if any. */
  OptionalLong findProbeNonce() {
    return challenge == null ? OptionalLong.empty() : OptionalLong.of(challenge.probeNonce());
  }

  private boolean needsChallenge(RaftMessage message) {
    return admittedNonces.size() > 1 ? isStarting(message) : needsResponse;
  }

  /** An unknown process that has finished its start may be the earlier one. */
  private static boolean isStarting(RaftMessage message) {
    if (message.getLogOrigin() != RaftLogOrigin.RAFT_LOG_ORIGIN_LOST) {
      return message.getLogOrigin() != RaftLogOrigin.RAFT_LOG_ORIGIN_VERIFIED;
    }
    // Every process below feature level 5 has this origin, so only a probe of its gate counts.
    // That has a random 64-bit nonce, while the nonces of challenges count from 1.
    return message.getProbe().getNonce() >>> Integer.SIZE != 0;
  }
}
