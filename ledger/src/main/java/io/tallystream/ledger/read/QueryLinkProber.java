package io.tallystream.ledger.read;

import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.transport.LinkMonitor;
import io.tallystream.runtime.EventLoop;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * Finds the ledger nodes whose heartbeats arrive although scans cannot. Scans use the background
 * connection and large packets, and heartbeats use neither. The probes also open that connection at
 * the start, before a certificate can have expired.
 */
final class QueryLinkProber {
  private static final long PROBE_INTERVAL_MILLIS = Timeouts.REPORT_MILLIS;
  private static final long MAX_UNANSWERED_COUNT = Timeouts.LOSS_MILLIS / PROBE_INTERVAL_MILLIS;

  private final List<String> peerNames;
  private final Supplier<List<String>> silentPeers;

  /** The probes since a peer's last reply. Unlike a time, this excludes pauses and outages. */
  private final Map<String, Long> unansweredCountsByPeer = new HashMap<>();

  /** {@code silentPeers} supplies those of {@code peerNames} whose heartbeats are overdue. */
  QueryLinkProber(List<String> peerNames, Supplier<List<String>> silentPeers) {
    this.peerNames = peerNames;
    this.silentPeers = silentPeers;
  }

  void startProbing(EventLoop eventLoop, LinkMonitor monitor) {
    if (!peerNames.isEmpty()) {
      monitor.setBackgroundReplyListener(unansweredCountsByPeer::remove);
      eventLoop.scheduleRepeating(PROBE_INTERVAL_MILLIS, () -> sendProbes(monitor));
    }
  }

  /** Returns the peers whose heartbeats or replies are overdue. */
  List<String> listUnreachablePeers() {
    List<String> silentNames = silentPeers.get();
    return peerNames.stream()
        .filter(
            peer ->
                silentNames.contains(peer)
                    || unansweredCountsByPeer.getOrDefault(peer, 0L) > MAX_UNANSWERED_COUNT)
        .toList();
  }

  private void sendProbes(LinkMonitor monitor) {
    List<String> silentNames = silentPeers.get();
    for (String peer : peerNames) {
      if (!silentNames.contains(peer)) {
        unansweredCountsByPeer.merge(peer, 1L, Long::sum);
        monitor.sendBackgroundProbe(peer);
      }
    }
  }
}
