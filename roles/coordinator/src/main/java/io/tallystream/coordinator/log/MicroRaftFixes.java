package io.tallystream.coordinator.log;

import io.microraft.RaftEndpoint;
import io.microraft.RaftRole;
import io.microraft.impl.RaftNodeImpl;
import io.microraft.impl.state.FollowerState;
import io.microraft.impl.state.LeaderState;
import io.microraft.impl.state.RaftState;
import io.tallystream.protocol.proto.RaftAppend;
import io.tallystream.protocol.proto.RaftAppendRejected;
import io.tallystream.protocol.proto.RaftMessage;
import org.jspecify.annotations.Nullable;

/**
 * Corrections to MicroRaft 0.9 that need its {@code impl} classes; see journal/metadata-log.md.
 * {@link LogCompactor} holds the one for snapshots. Runs on the Raft loop.
 */
final class MicroRaftFixes {
  /** Matches no request, so a response with it leaves flow control unchanged. */
  private static final long NO_FLOW_SEQUENCE = -1;

  private final RaftNodeImpl node;
  private final RaftState state;
  private final LogMetrics metrics;

  MicroRaftFixes(RaftNodeImpl node, LogMetrics metrics) {
    this.node = node;
    this.state = node.state();
    this.metrics = metrics;
  }

  /** Runs before the library handles {@code message}, and returns the message to handle. */
  RaftMessage prepareMessage(String sender, RaftMessage message) {
    switch (message.getBodyCase()) {
      case APPEND_REJECTED -> rewindFollower(sender, message);
      case PRE_VOTE_RESPONSE -> adoptHigherTerm(message);
      case SNAPSHOT_CHUNK -> {
        return replaceObsoleteSnapshot(message);
      }
      default -> {}
    }
    return message;
  }

  /**
   * The library steps back one entry per round trip and never below {@code matchIndex}, so it would
   * not repair a follower that restarted on an old disk.
   */
  private void rewindFollower(String sender, RaftMessage message) {
    FollowerState follower = findFollower(sender, message.getTerm());
    RaftAppendRejected rejection = message.getAppendRejected();
    if (follower == null || rejection.getNextIndex() != follower.nextIndex()) {
      return;
    }
    long nextIndex = Math.max(1, Math.min(follower.nextIndex() - 1, rejection.getLastIndex() + 1));
    follower.nextIndex(nextIndex);
    if (follower.matchIndex() >= nextIndex) {
      follower.matchIndex(0);
      metrics.followerRewinds.increment();
    }
  }

  /**
   * The library ignores the term of a refusal, so the only member with a complete log could keep
   * proposing a term that the others have passed. A refusal for a short log echoes the proposed
   * term, which must not be adopted.
   */
  private void adoptHigherTerm(RaftMessage response) {
    if (!response.getPreVoteResponse() && response.getTerm() - 1 > state.term()) {
      node.toFollower(response.getTerm());
      metrics.adoptedTerms.increment();
    }
  }

  /**
   * The library does not respond to a snapshot below its commit index, and the leader would offer
   * it forever. It responds to an append below its commit index with that index.
   */
  private RaftMessage replaceObsoleteSnapshot(RaftMessage message) {
    if (message.getSnapshotChunk().getPosition().getIndex() >= state.commitIndex()) {
      return message;
    }
    return message.toBuilder()
        .setAppend(RaftAppend.newBuilder().setPrevious(message.getSnapshotChunk().getPosition()))
        .build();
  }

  /** Counts a ping or pong as a heartbeat, since an fsync delays the library's own. */
  void recordContact(String peerName, int term) {
    FollowerState follower = findFollower(peerName, term);
    if (follower != null) {
      follower.responseReceived(NO_FLOW_SEQUENCE, node.getClock().millis());
    } else if (term == state.term() && new RaftGroup.Member(peerName).equals(state.leader())) {
      node.leaderHeartbeatReceived();
    }
  }

  /**
   * After a response that does not advance {@code matchIndex}, such as one to a leadership
   * confirmation, the library would leave new entries unsent until the next heartbeat.
   */
  void sendPendingEntries() {
    LeaderState leaderState = state.leaderState();
    if (leaderState == null) {
      return;
    }
    for (RaftEndpoint peer : state.remoteMembers()) {
      if (leaderState.getFollowerState(peer).nextIndex() <= state.log().lastLogOrSnapshotIndex()) {
        node.sendAppendEntriesRequest(peer);
      }
    }
  }

  /**
   * Replaces the library's election timeout, which starts the next term without a pre-vote and also
   * fires for candidacies that have ended.
   */
  void abandonCandidacy(int term) {
    if (state.role() == RaftRole.CANDIDATE && state.term() == term) {
      node.toFollower(term);
      node.runPreVote();
    }
  }

  private @Nullable FollowerState findFollower(String name, int term) {
    LeaderState leaderState = state.leaderState();
    return leaderState == null || term != state.term()
        ? null
        : leaderState.getFollowerStateOrNull(new RaftGroup.Member(name));
  }
}
