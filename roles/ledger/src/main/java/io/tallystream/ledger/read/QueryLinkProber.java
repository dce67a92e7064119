package io.tallystream.ledger.read;

import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.transport.LinkMonitor;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Priority;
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

  /** Twice the size of a probe, so that the probes alone do not count as progress. */
  private static final long MIN_PROGRESS_BYTES_PER_PROBE = 2L * LinkMonitor.MIN_PADDING_BYTES;

  private final Messenger messenger;
  private final Supplier<List<String>> peerNames;
  private final Supplier<List<String>> silentPeers;

  /** The probes since a peer's last reply. Unlike a time, this excludes pauses and outages. */
  private final Map<String, Long> unansweredCountsByPeer = new HashMap<>();

  /** The transferred bytes of a peer's link at its first unanswered probe. */
  private final Map<String, Long> startBytesByPeer = new HashMap<>();

  /** {@code silentPeers} supplies those of {@code peerNames} whose heartbeats are overdue. */
  QueryLinkProber(
      Messenger messenger, Supplier<List<String>> peerNames, Supplier<List<String>> silentPeers) {
    this.messenger = messenger;
    this.peerNames = peerNames;
    this.silentPeers = silentPeers;
  }

  void startProbing(EventLoop eventLoop, LinkMonitor monitor) {

    monitor.setBackgroundReplyListener(unansweredCountsByPeer::remove);
    eventLoop.scheduleRepeating(PROBE_INTERVAL_MILLIS, () -> sendProbes(monitor));
  }

  /** Returns the peers whose heartbeats or replies are overdue. */
  List<String> listUnreachablePeers() {
    List<String> silentNames = silentPeers.get();
    return peerNames.get().stream()
        .filter(
            peer ->
                silentNames.contains(peer)
                    || unansweredCountsByPeer.getOrDefault(peer, 0L) > MAX_UNANSWERED_COUNT)
        .toList();
  }

  /** Restarts the count while other data moves, since a probe waits behind it on a slow link. */
  private void countProbe(String peer) {
    long byteCount = messenger.getLinkState(peer, Priority.QUERY).getTransferredBytes();
    long probeCount = unansweredCountsByPeer.getOrDefault(peer, 0L);
    if (probeCount == 0
        || byteCount - startBytesByPeer.getOrDefault(peer, 0L)
            > probeCount * MIN_PROGRESS_BYTES_PER_PROBE) {
      startBytesByPeer.put(peer, byteCount);
      probeCount = 0;
    }
    unansweredCountsByPeer.put(peer, probeCount + 1);
  }

  private void sendProbes(LinkMonitor monitor) {
    List<String> silentNames = silentPeers.get();
    for (String peer : peerNames.get()) {
      if (!silentNames.contains(peer)) {
        countProbe(peer);
        monitor.sendBackgroundProbe(peer);
      }
    }
  }
}
