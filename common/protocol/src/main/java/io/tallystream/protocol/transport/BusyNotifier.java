package io.tallystream.protocol.transport;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.BusyNotice;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.runtime.EventLoop;
import io.tallystream.runtime.NodeEnvironment;
import java.util.List;

/**
 * Tells the coordinators, from a thread with its own connections, that the main event loop is late
 * but consumes CPU time. A node that has crashed, is paused, blocked or cut off sends nothing, so
 * its timeout stays short. See journal/busy-notices.md.
 */
public final class BusyNotifier {
  /** An action that takes longer counts as a fault, since it may never end. */
  public static final long MAX_BUSY_MILLIS = Timeouts.RESTART_MILLIS;

  private final NodeEnvironment environment;
  private final EventLoop mainLoop;
  private final List<String> recipients;
  private final long intervalMillis;
  private volatile long mainTickMillis;
  private volatile int raftTerm;
  private volatile List<NodeSpec> currentNodes = List.of();

  // Only the notifier's thread uses these two.
  private long cpuNanos;
  private long nextConnectMillis = Long.MIN_VALUE;

  private BusyNotifier(NodeEnvironment environment, List<String> recipients, long intervalMillis) {
    this.environment = environment;
    this.recipients = recipients;
    this.intervalMillis = intervalMillis;
    mainLoop = environment.getEventLoop();
    mainTickMillis = mainLoop.getMonotonicMillis();
  }

  /** Checks the main event loop every {@code intervalMillis}. Call it on that loop. */
  public static BusyNotifier start(
      NodeEnvironment environment,
      ClusterSpec cluster,
      String nodeName,
      Messenger mainMessenger,
      long intervalMillis) {
    List<String> recipients =
        cluster.getNodes(Role.COORDINATOR).stream()
            .map(NodeSpec::name)
            .filter(name -> !name.equals(nodeName))
            .toList();
    BusyNotifier notifier = new BusyNotifier(environment, recipients, intervalMillis);
    notifier.mainLoop.scheduleRepeating(intervalMillis, () -> notifier.recordTick(mainMessenger));
    NodeEnvironment thread = environment.createNetworkThread("notifier");
    thread
        .getEventLoop()
        .execute(
            () -> {
              NetworkMessenger messenger =
                  NetworkMessenger.startSecondary(thread, cluster, nodeName);
              thread
                  .getEventLoop()
                  .scheduleRepeating(intervalMillis, () -> notifier.checkMainLoop(messenger));
            });
    return notifier;
  }

  /** Sets the {@code raft_term} of later notices. */
  public void setRaftTerm(int term) {
    raftTerm = term;
  }

  private void recordTick(Messenger mainMessenger) {
    mainTickMillis = mainLoop.getMonotonicMillis();
    currentNodes =
        recipients.stream().flatMap(name -> mainMessenger.findPeer(name).stream()).toList();
  }

  private void checkMainLoop(NetworkMessenger messenger) {
    long nowMillis = mainLoop.getMonotonicMillis();
    if (nowMillis >= nextConnectMillis) {
      nextConnectMillis = nowMillis + Timeouts.RETRY_MILLIS;
      currentNodes.forEach(messenger::addPeer);
      recipients.forEach(messenger::openLink);
    }
    long previousCpuNanos = cpuNanos;
    cpuNanos = environment.readEventLoopCpuNanos();
    long silenceMillis = nowMillis - mainTickMillis;
    if (2 * silenceMillis > 3 * intervalMillis
        && silenceMillis < MAX_BUSY_MILLIS
        && cpuNanos > previousCpuNanos) {
      environment
          .getMetrics()
          .getMetric(
              "busy_notices_total", "Checks that found the main event loop late and running.")
          .increment();
      Envelope notice =
          Envelope.newBuilder()
              .setBusyNotice(
                  BusyNotice.newBuilder().setRaftTerm(raftTerm).setSilenceMillis(silenceMillis))
              .build();
      recipients.forEach(name -> messenger.sendMessage(name, Priority.CONTROL, notice));
    }
  }
}
