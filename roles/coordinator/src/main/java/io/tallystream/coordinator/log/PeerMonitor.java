package io.tallystream.coordinator.log;

import io.tallystream.protocol.proto.RaftPong;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tracks which followers have recently reported, in a pong, that they are up to date. */
final class PeerMonitor {
  private final RaftGroup group;
  private final Map<String, Long> upToDateMillisByPeer = new HashMap<>();

  PeerMonitor(RaftGroup group) {
    this.group = group;
  }

  /** A pong that is only behind the commit index is tolerated: an append may be in flight. */
  void recordPong(String peerName, RaftPong pong, long nowMillis) {
    if (!pong.getReachedFloor()) {
      markLagging(peerName);
    } else if (pong.getReachedCommitIndex()) {
      upToDateMillisByPeer.put(peerName, nowMillis);
    }
  }

  void markLagging(String peerName) {
    upToDateMillisByPeer.remove(peerName);
  }

  List<String> listLaggingPeers(long nowMillis) {
    long minMillis = nowMillis - group.leaderTimeoutMillis();
    return group.listPeerNames().stream()
        .filter(name -> upToDateMillisByPeer.getOrDefault(name, Long.MIN_VALUE) < minMillis)
        .toList();
  }
}
