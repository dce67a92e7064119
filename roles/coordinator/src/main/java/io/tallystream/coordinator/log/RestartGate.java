package io.tallystream.coordinator.log;

import io.tallystream.protocol.proto.RaftMessage;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.protocol.proto.RaftProbe;
import io.tallystream.protocol.proto.RaftProbeResponse;
import io.tallystream.protocol.proto.RaftTermState;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Treats every start as a start on an old disk, since that cannot be detected locally. The member
 * stays out of Raft until probes have bounded what it may have forgotten: a term in which it may
 * have voted, and a floor up to which it may have acknowledged entries. Until its log reaches the
 * floor, it helps to elect only candidates that have. See journal/metadata-log.md.
 */
final class RestartGate {
  private final RaftGroup group;
  private final RandomGenerator random;
  private final Set<String> awaitedPeers = new LinkedHashSet<>();
  private final Set<String> absentPeers = new LinkedHashSet<>();
  private long nonce;
  private int probeCount;
  private RaftPosition roundMaximum = Positions.ZERO;
  private int highestTerm;
  private RaftPosition floor = Positions.ZERO;
  private boolean open;
  private boolean caughtUp;

  RestartGate(RaftGroup group, RandomGenerator random) {
    this.group = group;
    this.random = random;
    open = group.listPeerNames().isEmpty();
    startRound();
  }

  boolean isOpen() {
    return open;
  }

  boolean isCaughtUp() {
    return caughtUp;
  }

  /** Returns the members that have not responded in the current round. */
  List<String> listAwaitedPeers() {
    return caughtUp ? List.of() : List.copyOf(awaitedPeers);
  }

  /** Returns the members that should receive {@link #createProbe} now. */
  List<String> listProbeTargets() {
    return open ? listAwaitedPeers() : group.listPeerNames();
  }

  /** Creates the next probe. While the gate is closed, a retry also asks for a barrier. */
  RaftProbe createProbe() {
    return RaftProbe.newBuilder().setNonce(nonce).setBarrier(!open && probeCount++ > 0).build();
  }

  void handleResponse(String sender, int term, RaftProbeResponse response) {
    if (caughtUp || response.getNonce() != nonce) {
      return;
    }
    highestTerm = Math.max(highestTerm, term);
    if (response.getBarrier()) {
      // The no-op reached a quorum without this member, so no earlier candidacy can still win.
      completeRound(response.getPosition());
      return;
    }
    if (!open && response.hasPredecessor()) {
      // The previous process has stated what this one may have forgotten.
      highestTerm = Math.max(highestTerm, response.getPredecessor().getTerm());
      completeRound(response.getPredecessor().getLastEntry());
      return;
    }
    if (Positions.isBefore(roundMaximum, response.getPosition())) {
      roundMaximum = response.getPosition();
    }
    if (awaitedPeers.remove(sender) && awaitedPeers.isEmpty()) {
      completeRound(roundMaximum);
    }
  }

  /**
   * Stops waiting for {@code peerNames} until the next start. The operator asserts by this that no
   * other member's disk is stale, so that plain Raft is safe among them.
   *
   * @return why this is refused, or empty
   */
  Optional<String> resumeWithout(List<String> peerNames) {
    for (String name : peerNames) {
      if (!group.isPeer(name)) {
        return Optional.of(
            "name=%s is not another coordinator than %s".formatted(name, group.localName()));
      }
    }
    int memberCount = group.memberNames().size();
    int remainingCount = memberCount - Set.copyOf(peerNames).size();
    if (2 * remainingCount <= memberCount) {
      return Optional.of(
          "without %s, only %d of %d coordinators remain, which is no majority"
              .formatted(peerNames, remainingCount, memberCount));
    }
    absentPeers.clear();
    absentPeers.addAll(peerNames);
    if (!caughtUp) {
      startRound();
    }
    return Optional.empty();
  }

  /** Returns the term state with which an open gate lets Raft start. It always holds a vote. */
  RaftTermState raiseTermState(RaftTermState stored, RaftPosition lastEntry) {
    int term = Math.max(highestTerm, Math.max(stored.getTerm(), lastEntry.getTerm()));
    return term == stored.getTerm() && !stored.getVotedFor().isEmpty()
        ? stored
        : RaftTermState.newBuilder().setTerm(term).setVotedFor(group.localName()).build();
  }

  void recordLastEntry(RaftPosition lastEntry) {
    caughtUp |= open && !Positions.isBefore(lastEntry, floor);
  }

  /**
   * Returns whether Raft may receive {@code message}. A vote may answer a request of an earlier
   * start, whose log was longer, so none counts until this log has reached the floor.
   */
  boolean allowsIncoming(RaftMessage message) {
    return (message.hasPreVoteResponse() || message.hasVoteResponse())
        ? caughtUp
        : allowsMessage(message);
  }

  /** Returns whether Raft may send {@code message}; {@link #allowsIncoming} is stricter. */
  boolean allowsMessage(RaftMessage message) {
    return switch (message.getBodyCase()) {
      case PRE_VOTE_REQUEST -> allowsCandidate(message.getPreVoteRequest());
      case VOTE_REQUEST -> allowsCandidate(message.getVoteRequest());
      default -> open;
    };
  }

  private boolean allowsCandidate(RaftPosition lastEntry) {
    return caughtUp || (open && !Positions.isBefore(lastEntry, floor));
  }

  /** A later round may lower the floor, since an uncommitted tail can vanish from every log. */
  private void completeRound(RaftPosition roundFloor) {
    if (!open || Positions.isBefore(roundFloor, floor)) {
      floor = roundFloor;
    }
    open = true;
    startRound();
  }

  private void startRound() {
    nonce = random.nextLong();
    awaitedPeers.clear();
    roundMaximum = Positions.ZERO;
    awaitedPeers.addAll(group.listPeerNames());
    awaitedPeers.removeAll(absentPeers);
  }
}
