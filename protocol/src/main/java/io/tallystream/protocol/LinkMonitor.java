package io.tallystream.protocol;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallystream.protocol.Messenger.Lane;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LinkProbe;
import io.tallystream.protocol.proto.LinkWait;
import io.tallystream.protocol.proto.SilentCoordinator;
import io.tallystream.runtime.EventLoop;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Measures how long messages to each peer wait, with a probe that is queued behind them and that
 * the peer returns. Idle links are not probed, and a pause of either process does not count.
 *
 * <p>A worker measures all its links, a ledger node those to the coordinators, and a coordinator
 * only answers.
 */
public final class LinkMonitor {
  /** Exceeds a jumbo frame, so that a new connection does not hide the loss of large packets. */
  private static final int MIN_PADDING_BYTES = 10_000;

  private static final long IDLE_TIMEOUT_MILLIS = 10_000;
  private static final long MIN_REPORTED_WAIT_MILLIS = 100;
  private static final long NOT_WAITING = Long.MAX_VALUE;

  /** One lane to one peer. Times are on the clock of {@link #getActiveMillis}. */
  private final class Link {
    final RecentPeak finishedWait = new RecentPeak(intervals.getRetentionMillis());
    boolean usedSinceProbe;
    long usedMillis;
    long probedMillis;
    long waitingSinceMillis = NOT_WAITING;

    long getOpenWaitMillis(long nowMillis) {
      return Math.max(0, nowMillis - waitingSinceMillis);
    }
  }

  private final EventLoop eventLoop;
  private final Messenger messenger;
  private final HealthIntervals intervals;
  private final List<String> coordinators;
  private final List<String> ledgerNodes;
  private final Map<Lane, Map<String, Link>> linksByLane = new EnumMap<>(Lane.class);
  private long tickCount;
  private long lastTickMillis;
  private long resumedMillis;
  private long sentBytes;

  private LinkMonitor(EventLoop eventLoop, ClusterSpec cluster, Messenger messenger) {
    this.eventLoop = eventLoop;
    this.messenger = messenger;
    intervals = HealthIntervals.fromCluster(cluster);
    coordinators = cluster.getNodes(Role.COORDINATOR).stream().map(NodeSpec::name).toList();
    ledgerNodes = cluster.getNodes(Role.LEDGER).stream().map(NodeSpec::name).toList();
    lastTickMillis = eventLoop.getMonotonicMillis();
    resumedMillis = lastTickMillis;
  }

  /** Starts the monitor of a node that has {@code role}. Call on the main event loop. */
  public static LinkMonitor start(
      EventLoop eventLoop, ClusterSpec cluster, Role role, Messenger messenger) {
    LinkMonitor monitor = new LinkMonitor(eventLoop, cluster, messenger);
    messenger.setHandler(
        Envelope.BodyCase.LINK_PROBE,
        (sender, envelope) -> monitor.handleProbe(sender, envelope.getLinkProbe()));
    if (role != Role.COORDINATOR) {
      messenger.setSendListener(
          (peer, lane, envelope) -> {
            if (role == Role.WORKER || monitor.coordinators.contains(peer)) {
              monitor.recordMessage(peer, lane, envelope);
            }
          });
    }
    eventLoop.scheduleRepeating(monitor.intervals.probeMillis(), monitor::runTick);
    return monitor;
  }

  /** Returns the time since this process started or was last paused. */
  public long getRunningMillis() {
    return isTickLate() ? 0 : eventLoop.getMonotonicMillis() - resumedMillis;
  }

  /** Returns a running total of the bytes of the measured messages. */
  public long getSentBytes() {
    return sentBytes;
  }

  /** Returns each peer's longest recent wait, unless it is short. */
  public List<LinkWait> listWaits() {
    long nowMillis = getActiveMillis();
    Map<String, Long> waitsByPeer = new TreeMap<>();
    for (Map<String, Link> links : linksByLane.values()) {
      links.forEach(
          (peer, link) -> {
            long waitMillis =
                Math.max(link.getOpenWaitMillis(nowMillis), link.finishedWait.getPeak(nowMillis));
            if (waitMillis >= MIN_REPORTED_WAIT_MILLIS) {
              waitsByPeer.merge(peer, waitMillis, Math::max);
            }
          });
    }
    return waitsByPeer.entrySet().stream()
        .map(
            wait ->
                LinkWait.newBuilder().setPeer(wait.getKey()).setWaitMillis(wait.getValue()).build())
        .toList();
  }

  /** Measures the links to the coordinators as if a message had been sent to each. */
  public void watchCoordinators() {
    coordinators.forEach(coordinator -> useLink(coordinator, Lane.DEFAULT));
  }

  /** Sends a probe that carries {@code byteCount} bytes in each direction. */
  public void sendLoad(String peer, int byteCount) {
    sendProbe(
        peer, Lane.DEFAULT, useLink(peer, Lane.DEFAULT), Math.max(MIN_PADDING_BYTES, byteCount));
  }

  private void recordMessage(String peer, Lane lane, Envelope envelope) {
    // A seed fills its queue with whole partitions by design.
    if (!envelope.hasLinkProbe()
        && !envelope.hasSilentCoordinator()
        && !envelope.hasSeedRequest()) {
      sentBytes += Integer.toUnsignedLong(envelope.getSerializedSize());
      useLink(peer, lane);
    }
  }

  private Link useLink(String peer, Lane lane) {
    Link link = getLinks(lane).computeIfAbsent(peer, absent -> new Link());
    link.usedSinceProbe = true;
    link.usedMillis = tickCount * intervals.probeMillis();
    return link;
  }

  private Map<String, Link> getLinks(Lane lane) {
    return linksByLane.computeIfAbsent(lane, absent -> new LinkedHashMap<>());
  }

  private void handleProbe(String sender, LinkProbe probe) {
    Lane lane = probe.getBulk() ? Lane.BULK : Lane.DEFAULT;
    if (!probe.getReply()) {
      LinkProbe.Builder reply =
          probe.toBuilder().setReply(true).setRunningMillis(getRunningMillis());
      messenger.sendMessage(sender, lane, Envelope.newBuilder().setLinkProbe(reply).build());
      return;
    }
    Link link = getLinks(lane).get(sender);
    long sentMillis = probe.getSentMillis();
    // Any other reply is repeated, or is meant for an earlier start of this node.
    if (link != null && sentMillis >= link.waitingSinceMillis && sentMillis <= link.probedMillis) {
      long nowMillis = getActiveMillis();
      link.finishedWait.addSample(
          Math.min(nowMillis - sentMillis, probe.getRunningMillis()), nowMillis);
      link.waitingSinceMillis = sentMillis < link.probedMillis ? link.probedMillis : NOT_WAITING;
    }
  }

  private void runTick() {
    if (isTickLate()) {
      resumedMillis = eventLoop.getMonotonicMillis();
    }
    lastTickMillis = eventLoop.getMonotonicMillis();
    tickCount++;
    long nowMillis = getActiveMillis();
    List<String> silentCoordinators = new ArrayList<>();
    linksByLane.forEach(
        (lane, links) -> {
          links
              .entrySet()
              .removeIf(entry -> isObsolete(entry.getKey(), entry.getValue(), nowMillis));
          links.forEach(
              (peer, link) -> {
                probeIfDue(peer, lane, link, nowMillis);
                if (lane == Lane.DEFAULT
                    && link.getOpenWaitMillis(nowMillis) >= intervals.getSlowWaitMillis()
                    && coordinators.contains(peer)) {
                  silentCoordinators.add(peer);
                }
              });
        });
    silentCoordinators.forEach(silent -> reportSilence(silent, silentCoordinators));
  }

  /** A broken link to a deposed leader or ledger node is idle, and is measured until it works. */
  private boolean isObsolete(String peer, Link link, long nowMillis) {
    return nowMillis - link.usedMillis > IDLE_TIMEOUT_MILLIS
        && (link.waitingSinceMillis == NOT_WAITING
            || !(coordinators.contains(peer) || ledgerNodes.contains(peer)));
  }

  /** An unanswered probe is repeated, since it may have been lost with its connection. */
  private void probeIfDue(String peer, Lane lane, Link link, long nowMillis) {
    boolean waiting = link.waitingSinceMillis != NOT_WAITING;
    if ((waiting || link.usedSinceProbe)
        && nowMillis - link.probedMillis >= intervals.getSlowWaitMillis() / 2) {
      sendProbe(peer, lane, link, waiting ? MIN_PADDING_BYTES : 0);
    }
  }

  private void sendProbe(String peer, Lane lane, Link link, int paddingBytes) {
    link.usedSinceProbe = false;
    link.probedMillis = getActiveMillis();
    link.waitingSinceMillis = Math.min(link.waitingSinceMillis, link.probedMillis);
    ByteString padding = UnsafeByteOperations.unsafeWrap(new byte[paddingBytes]);
    LinkProbe.Builder probe =
        LinkProbe.newBuilder()
            .setSentMillis(link.probedMillis)
            .setBulk(lane == Lane.BULK)
            .setPadding(padding);
    messenger.sendMessage(peer, lane, Envelope.newBuilder().setLinkProbe(probe).build());
  }

  /** Tells the silent coordinator too, on the lane that no large packet has blocked. */
  private void reportSilence(String silent, List<String> silentCoordinators) {
    Envelope report =
        Envelope.newBuilder()
            .setSilentCoordinator(SilentCoordinator.newBuilder().setName(silent))
            .build();
    messenger.sendMessage(silent, Lane.BULK, report);
    for (String coordinator : coordinators) {
      if (!silentCoordinators.contains(coordinator)) {
        messenger.sendMessage(coordinator, Lane.DEFAULT, report);
      }
    }
  }

  private boolean isTickLate() {
    return eventLoop.getMonotonicMillis() - lastTickMillis > 2 * intervals.probeMillis();
  }

  /** Returns a clock that stands still while this process is paused. */
  private long getActiveMillis() {
    return tickCount * intervals.probeMillis()
        + Math.min(intervals.probeMillis(), eventLoop.getMonotonicMillis() - lastTickMillis);
  }
}
