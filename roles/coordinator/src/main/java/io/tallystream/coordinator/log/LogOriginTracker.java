package io.tallystream.coordinator.log;

import io.tallystream.protocol.proto.RaftLogOrigin;
import io.tallystream.protocol.proto.RaftMessage;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Tracks the {@link RaftLogOrigin} of each member. Raft keeps every committed entry only while a
 * majority has lost none, and a member's start may have lost any.
 */
final class LogOriginTracker {
  private record PeerOrigin(int term, RaftLogOrigin origin) {}

  private final RaftGroup group;
  private final Map<String, PeerOrigin> originsByPeer = new HashMap<>();
  private RaftLogOrigin ownOrigin = RaftLogOrigin.RAFT_LOG_ORIGIN_LOST;

  LogOriginTracker(RaftGroup group) {
    this.group = group;
  }

  RaftLogOrigin getOwnOrigin() {
    return ownOrigin;
  }

  void setOwnOrigin(RaftLogOrigin origin) {
    ownOrigin = origin;
  }

  void recordMessage(String sender, RaftMessage message) {
    originsByPeer.put(sender, new PeerOrigin(message.getTerm(), message.getLogOrigin()));
  }

  /**
   * Returns the best origin that a majority has, of this member and those heard in {@code term}.
   */
  RaftLogOrigin getMajorityOrigin(long term) {
    List<RaftLogOrigin> origins =
        listOrigins(originsByPeer.values().stream().filter(peer -> peer.term() >= term));
    if (isMajority(origins.stream().filter(RaftLogOrigin.RAFT_LOG_ORIGIN_VERIFIED::equals))) {
      return RaftLogOrigin.RAFT_LOG_ORIGIN_VERIFIED;
    }
    if (isMajority(
        origins.stream()
            .filter(
                origin -> isIntact(origin) && origin != RaftLogOrigin.RAFT_LOG_ORIGIN_COPIED))) {
      return RaftLogOrigin.RAFT_LOG_ORIGIN_RECOVERED;
    }
    return origins.contains(RaftLogOrigin.RAFT_LOG_ORIGIN_COPIED)
        ? RaftLogOrigin.RAFT_LOG_ORIGIN_COPIED
        : RaftLogOrigin.RAFT_LOG_ORIGIN_LOST;
  }

  /**
   * Returns whether this member has lost its log, and the members with logs are no majority without
   * {@code absentNames}. If none has a log, as in a new cluster, none can be stale.
   */
  boolean needsAbsentMembers(List<String> absentNames) {
    List<RaftLogOrigin> intactOrigins =
        listOrigins(
                originsByPeer.entrySet().stream()
                    .filter(entry -> !absentNames.contains(entry.getKey()))
                    .map(Map.Entry::getValue))
            .stream()
            .filter(LogOriginTracker::isIntact)
            .toList();
    return !isIntact(ownOrigin) && !intactOrigins.isEmpty() && !isMajority(intactOrigins.stream());
  }

  private List<RaftLogOrigin> listOrigins(Stream<PeerOrigin> peers) {
    return Stream.concat(Stream.of(ownOrigin), peers.map(PeerOrigin::origin)).toList();
  }

  private static boolean isIntact(RaftLogOrigin origin) {
    return origin != RaftLogOrigin.RAFT_LOG_ORIGIN_LOST;
  }

  private boolean isMajority(Stream<RaftLogOrigin> origins) {
    return 2 * origins.count() > group.memberNames().size();
  }
}
