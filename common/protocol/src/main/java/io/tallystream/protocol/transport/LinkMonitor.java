package io.tallystream.protocol.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.tallystream.protocol.HealthIntervals;
import io.tallystream.protocol.RecentPeak;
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
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Measures how long messages to each peer wait, with a probe that is queued behind them and that
 * the peer returns. Idle links are not probed, nor are links between workers that have delivered
 * everything. A pause of either process does not count.
 *
 * <p>A worker measures all its links, a ledger node those to the coordinators, and a coordinator
 * only answers.
 */
public final class LinkMonitor {
  /** Exceeds a jumbo frame, so that a new connection does not hide the loss of large packets. */
  public static final int MIN_PADDING_BYTES = 10_000;

  private static final long IDLE_TIMEOUT_MILLIS = 10_000;
  private static final long MIN_REPORTED_WAIT_MILLIS = 100;

  /** A node that sends and receives one window in this time is busy: 35 MB/s by default. */
  private static final long BUSY_WINDOW_MILLIS = 60;

  private static final long NOT_WAITING = Long.MAX_VALUE;

  /**
   * The foreground or background link to one peer. Times are on the clock of {@link
   * #getActiveMillis}.
   */
  private final class Link {
    final RecentPeak finishedWait = new RecentPeak(intervals.getRetentionMillis());
    boolean usedSinceProbe;
    long usedMillis;
    long probedMillis;
    long waitingSinceMillis = NOT_WAITING;
    long transferredBytes;
    boolean moving;
    boolean refusesReplicas;

    /** The connection that the last probe took. */
    int connectionNumber;

    /** The last tick at which this link was moving data while the node was busy. */
    long busyMillis;

    long getOpenWaitMillis(long nowMillis) {
      return Math.max(0, nowMillis - Math.max(waitingSinceMillis, busyMillis));
    }
  }

  private final EventLoop eventLoop;
  private final Messenger messenger;
  private final HealthIntervals intervals;
  private final int windowBytes;
  private final List<String> coordinators;

  private final Map<Priority, Map<String, Link>> linksByPriority = new EnumMap<>(Priority.class);
  private BooleanSupplier refusesReplicas = () -> false;
  private Consumer<String> backgroundReplyListener = peer -> {};
  private long tickCount;
  private long lastTickMillis;
  private long resumedMillis;
  private long sentBytes;

  private LinkMonitor(EventLoop eventLoop, ClusterSpec cluster, Messenger messenger) {
    this.eventLoop = eventLoop;
    this.messenger = messenger;
    intervals = HealthIntervals.fromCluster(cluster);
    windowBytes =
        FlowControl.getWindowBytes(cluster.getSetting(MessengerSettings.MAX_QUEUED_BYTES));
    coordinators = cluster.getNodes(Role.COORDINATOR).stream().map(NodeSpec::name).toList();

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
          (peer, priority, envelope) -> {
            if (role == Role.WORKER || monitor.coordinators.contains(peer)) {
              monitor.recordMessage(peer, priority, envelope);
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
    for (Map<String, Link> links : linksByPriority.values()) {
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
    coordinators.forEach(coordinator -> useLink(coordinator, Priority.PUBLICATION));
  }

  /** Probes {@code peer} now, and then until it answers or its link is idle. */
  public void probePeer(String peer) {
    sendProbe(peer, Priority.PUBLICATION, useLink(peer, Priority.PUBLICATION), 0);
  }

  /** Returns the time for which {@code peer} has left a probe unanswered, or 0. */
  public long getSilenceMillis(String peer) {
    Link link = getLinks(Priority.PUBLICATION).get(peer);
    return link == null ? 0 : link.getOpenWaitMillis(getActiveMillis());
  }

  /** Sets the source of {@code refuses_replicas} in this node's replies. */
  public void setReplicaRefusalSupplier(BooleanSupplier refusesReplicas) {
    this.refusesReplicas = refusesReplicas;
  }

  /** Returns whether the last reply of {@code peer} had {@code refuses_replicas}. */
  public boolean isRefusingReplicas(String peer) {
    Link link = getLinks(Priority.PUBLICATION).get(peer);
    return link != null && link.refusesReplicas;
  }

  /** Sends a probe that carries {@code byteCount} bytes in each direction. */
  public void sendLoad(String peer, int byteCount) {
    sendProbe(
        peer,
        Priority.PUBLICATION,
        useLink(peer, Priority.PUBLICATION),
        Math.max(MIN_PADDING_BYTES, byteCount));
  }

  /** Sends an unmeasured probe on the background connection, in large packets both ways. */
  public void sendBackgroundProbe(String peer) {
    transmitProbe(peer, Priority.BACKGROUND_CONTROL, getActiveMillis(), MIN_PADDING_BYTES);
  }

  /** Sets the listener that gets the sender of each reply on a background connection. */
  public void setBackgroundReplyListener(Consumer<String> listener) {
    backgroundReplyListener = listener;
  }

  private void recordMessage(String peer, Priority priority, Envelope envelope) {
    if (!envelope.hasLinkProbe() && !envelope.hasSilentCoordinator()) {
      sentBytes += Integer.toUnsignedLong(envelope.getSerializedSize());
      useLink(peer, getProbePriority(priority.isBackground()));
    }
  }

  /** Background data waits by design, so its probe follows only what has been sent. */
  private static Priority getProbePriority(boolean background) {
    return background ? Priority.BACKGROUND_CONTROL : Priority.PUBLICATION;
  }

  private Link useLink(String peer, Priority priority) {
    Link link = getLinks(priority).computeIfAbsent(peer, absent -> new Link());
    link.usedSinceProbe = true;
    link.usedMillis = tickCount * intervals.probeMillis();
    return link;
  }

  private Map<String, Link> getLinks(Priority priority) {
    return linksByPriority.computeIfAbsent(priority, absent -> new LinkedHashMap<>());
  }

  private void handleProbe(String sender, LinkProbe probe) {
    Priority priority = getProbePriority(probe.getBackground());
    if (!probe.getReply()) {
      LinkProbe.Builder reply =
          probe.toBuilder()
              .setReply(true)
              .setRunningMillis(getRunningMillis())
              .setRefusesReplicas(refusesReplicas.getAsBoolean());
      messenger.sendMessage(sender, priority, Envelope.newBuilder().setLinkProbe(reply).build());
      return;
    }
    if (probe.getBackground()) {
      backgroundReplyListener.accept(sender);
    }
    Link link = getLinks(priority).get(sender);
    long sentMillis = probe.getSentMillis();
    // Any other reply is repeated, or is meant for an earlier start of this node.
    if (link != null && sentMillis >= link.waitingSinceMillis && sentMillis <= link.probedMillis) {
      long nowMillis = getActiveMillis();
      link.refusesReplicas = probe.getRefusesReplicas();
      link.finishedWait.addSample(
          Math.min(nowMillis - Math.max(sentMillis, link.busyMillis), probe.getRunningMillis()),
          nowMillis);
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
    markBusyLinks(nowMillis);
    List<String> silentCoordinators = new ArrayList<>();
    linksByPriority.forEach(
        (priority, links) -> {
          links
              .entrySet()
              .removeIf(entry -> isObsolete(entry.getKey(), entry.getValue(), nowMillis));
          links.forEach(
              (peer, link) -> {
                probeIfDue(peer, priority, link, nowMillis);
                if (priority == Priority.PUBLICATION
                    && link.getOpenWaitMillis(nowMillis) >= intervals.getSlowWaitMillis()
                    && coordinators.contains(peer)) {
                  silentCoordinators.add(peer);
                }
              });
        });
    silentCoordinators.forEach(silent -> reportSilence(silent, silentCoordinators));
  }

  /** A wait behind a burst is load, not a fault, while the node transfers at a high rate. */
  private void markBusyLinks(long nowMillis) {
    Map<String, Link> links = getLinks(Priority.PUBLICATION);
    long tickBytes = 0;
    for (Map.Entry<String, Link> entry : links.entrySet()) {
      Link link = entry.getValue();
      long totalBytes =
          messenger.getLinkState(entry.getKey(), Priority.PUBLICATION).getTransferredBytes();
      link.moving = totalBytes > link.transferredBytes;
      tickBytes += link.moving ? totalBytes - link.transferredBytes : 0;
      link.transferredBytes = totalBytes;
    }
    if (tickBytes * BUSY_WINDOW_MILLIS >= windowBytes * intervals.probeMillis()) {
      for (Link link : links.values()) {
        link.busyMillis = link.moving ? nowMillis : link.busyMillis;
      }
    }
  }

  /** A broken link to a deposed leader or ledger node is idle, and is measured until it works. */
  private boolean isObsolete(String peer, Link link, long nowMillis) {
    return nowMillis - link.usedMillis > IDLE_TIMEOUT_MILLIS
        && (link.waitingSinceMillis == NOT_WAITING || isWorker(peer));
  }

  /** An unanswered probe is repeated, since it may have been lost with its connection. */
  private void probeIfDue(String peer, Priority priority, Link link, long nowMillis) {
    boolean waiting = link.waitingSinceMillis != NOT_WAITING;
    if (!(waiting || link.usedSinceProbe)
        || nowMillis - link.probedMillis < intervals.getSlowWaitMillis() / 2) {
      return;
    }
    // Another worker measures the opposite direction itself.
    if (!waiting && isWorker(peer) && messenger.getLinkState(peer, priority).isDelivered()) {
      link.usedSinceProbe = false;
    } else {
      // Padding every repetition would itself fill a slow link.
      boolean reconnected =
          waiting
              && link.connectionNumber
                  != messenger.getLinkState(peer, priority).getConnectionNumber();
      sendProbe(peer, priority, link, reconnected ? MIN_PADDING_BYTES : 0);
    }
  }

  private boolean isWorker(String peer) {
    return !coordinators.contains(peer) && !messenger.listLedgerNames().contains(peer);
  }

  private void sendProbe(String peer, Priority priority, Link link, int paddingBytes) {
    link.connectionNumber = messenger.getLinkState(peer, priority).getConnectionNumber();
    link.usedSinceProbe = false;
    link.probedMillis = getActiveMillis();
    link.waitingSinceMillis = Math.min(link.waitingSinceMillis, link.probedMillis);
    transmitProbe(peer, priority, link.probedMillis, paddingBytes);
  }

  private void transmitProbe(String peer, Priority priority, long sentMillis, int paddingBytes) {
    ByteString padding = UnsafeByteOperations.unsafeWrap(new byte[paddingBytes]);
    LinkProbe.Builder probe =
        LinkProbe.newBuilder()
            .setSentMillis(sentMillis)
            .setBackground(priority.isBackground())
            .setPadding(padding);
    messenger.sendMessage(peer, priority, Envelope.newBuilder().setLinkProbe(probe).build());
  }

  /** Tells the silent coordinator too, on the connection that no large packet has blocked. */
  private void reportSilence(String silent, List<String> silentCoordinators) {
    Envelope report =
        Envelope.newBuilder()
            .setSilentCoordinator(SilentCoordinator.newBuilder().setName(silent))
            .build();
    messenger.sendMessage(silent, Priority.BACKGROUND_CONTROL, report);
    for (String coordinator : coordinators) {
      if (!silentCoordinators.contains(coordinator)) {
        messenger.sendMessage(coordinator, Priority.CONTROL, report);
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
