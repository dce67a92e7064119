package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.Messenger;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Setting;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.SuspectBatch;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.NodeEnvironment;
import java.util.List;
import java.util.function.Consumer;

/** The leader's access to its node. Once the epoch has ended, no callback given here runs. */
public final class LeaderContext {
  private static final long RETRY_DELAY_MILLIS = 50;

  final NodeEnvironment environment;
  final ClusterSpec cluster;
  final Metadata metadata;
  final long epoch;
  final Alarms alarms;
  final ForkDetector forks;
  private final Messenger messenger;
  private final MetadataLog log;
  private final BranchWriter branch;
  private boolean stopped;

  /** What every poll tells the workers to screen. */
  List<SuspectBatch> suspectBatches = List.of();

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
    branch = new BranchWriter(metadata.getHistory().getLastBranch(), environment.getRandom());
    forks = new ForkDetector(this);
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
   * Appends {@code entry}, except at a fork; {@code onFinished} runs when it was applied or its
   * outcome is unknown.
   */
  void appendEntry(MetadataEntry.Builder entry, Runnable onFinished) {
    if (forks.isHalted()) {
      schedule(RETRY_DELAY_MILLIS, onFinished);
    } else {
      appendEntryAtFork(entry, onFinished);
    }
  }

  /** Like {@link #appendEntry}, for the entries that describe or resolve a fork. */
  void appendEntryAtFork(MetadataEntry.Builder entry, Runnable onFinished) {
    log.appendEntry(
        Metadata.encodeEntry(branch.linkEntry(entry)),
        committed -> schedule(committed ? 0 : RETRY_DELAY_MILLIS, onFinished));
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
