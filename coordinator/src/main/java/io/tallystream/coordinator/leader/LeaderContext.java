package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Setting;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.NodeEnvironment;
import java.util.function.Consumer;

/** The leader's access to its node. Once the epoch has ended, no callback given here runs. */
public final class LeaderContext {
  final NodeEnvironment environment;
  final ClusterSpec cluster;
  final Metadata metadata;
  final long epoch;
  final Alarms alarms;
  private final Messenger messenger;
  private final MetadataLog log;
  private boolean stopped;

  public LeaderContext(
      NodeEnvironment environment,
      ClusterSpec cluster,
      Messenger messenger,
      MetadataLog log,
      Metadata metadata,
      long epoch) {
    this.environment = environment;
    this.cluster = cluster;
    this.messenger = messenger;
    this.log = log;
    this.metadata = metadata;
    this.epoch = epoch;
    alarms = new Alarms(environment.getEventLoop());
  }

  void stop() {
    stopped = true;
  }

  long getMonotonicMillis() {
    return environment.getEventLoop().getMonotonicMillis();
  }

  long getSetting(Setting setting) {
    return cluster.getSetting(setting);
  }

  Metrics.Metric getMetric(String name, String help) {
    return environment.getMetrics().getMetric(name, help);
  }

  MetadataLog.Status getLogStatus() {
    return log.getStatus();
  }

  void sendMessage(String nodeName, Envelope.Builder envelope) {
    messenger.sendMessage(nodeName, envelope);
  }

  void schedule(long delayMillis, Runnable action) {
    environment.getEventLoop().schedule(delayMillis, () -> runIfLeading(action));
  }

  /**
   * Appends {@code entry}; {@code onFinished} runs when it was applied or its outcome is unknown.
   */
  void appendEntry(MetadataEntry.Builder entry, Runnable onFinished) {
    log.appendEntry(
        Metadata.encodeEntry(entry), committed -> schedule(committed ? 0 : 50, onFinished));
  }

  void confirmLeadership(Consumer<Boolean> onResult) {
    log.confirmLeadership(confirmed -> schedule(0, () -> onResult.accept(confirmed)));
  }

  private void runIfLeading(Runnable action) {
    if (!stopped) {
      action.run();
    }
  }
}
