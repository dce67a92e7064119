package io.tallystream.coordinator.leader.context;

import io.tallystream.coordinator.log.MetadataLog;
import io.tallystream.coordinator.logcopy.CommittedLog;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Setting;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.membership.MembershipTracker;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.LogCopyRequest;
import io.tallystream.protocol.proto.LogCopyResponse;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.RaftLogOrigin;
import io.tallystream.protocol.proto.WorkerMember;
import io.tallystream.protocol.transport.Messenger;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.runtime.Metrics;
import io.tallystream.runtime.NodeEnvironment;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/** The leader's access to its node. Once the epoch has ended, no callback given here runs. */
public final class LeaderContext {
  private static final long RETRY_DELAY_MILLIS = Timeouts.POLL_MILLIS / 2;

  public final NodeEnvironment environment;
  public final ClusterSpec cluster;
  public final Metadata metadata;
  public final CommittedLog committedLog;
  public final long epoch;
  public final Alarms alarms;
  public final PollOutbox outbox = new PollOutbox();
  private final Messenger messenger;
  private final MembershipTracker membership;
  private final MetadataLog log;
  private final BranchWriter branch;
  private boolean stopped;

  private BooleanSupplier haltCondition = () -> false;

  public LeaderContext(
      NodeEnvironment environment,
      ClusterSpec cluster,
      Messenger messenger,
      MembershipTracker membership,
      MetadataLog log,
      Metadata metadata,
      CommittedLog committedLog,
      long epoch) {
    this.environment = environment;
    this.cluster = cluster;
    this.messenger = messenger;
    this.membership = membership;
    this.log = log;
    this.metadata = metadata;
    this.committedLog = committedLog;
    this.epoch = epoch;
    alarms = new Alarms(environment.getEventLoop());
    branch = new BranchWriter(metadata.getTimeline().getLastBranch(), environment.getRandom());
  }

  /** Makes {@link #appendEntry} refuse entries while {@code condition} holds. */
  public void setHaltCondition(BooleanSupplier condition) {
    haltCondition = condition;
  }

  public void stop() {
    stopped = true;
  }

  public boolean isLeading() {
    return !stopped;
  }

  /** Returns the node's requests, whose callbacks also run after the epoch has ended. */
  public Requests getRequests() {
    return messenger.getRequests();
  }

  public long getMonotonicMillis() {
    return environment.getEventLoop().getMonotonicMillis();
  }

  public long getSetting(Setting setting) {
    return cluster.getSetting(setting);
  }

  public Metrics.Metric getMetric(String name, String help) {
    return environment.getMetrics().getMetric(name, help);
  }

  public MetadataLog.Status getLogStatus() {
    return log.getStatus();
  }

  public List<NodeSpec> listLedgerNodes() {
    return messenger.listLedgerNodes();
  }

  /** See {@link MetadataLog#getMajorityOrigin}. */
  public RaftLogOrigin getMajorityOrigin() {
    return log.getMajorityOrigin();
  }

  /** See {@link MetadataLog#markVerified}. */
  public void markLogVerified() {
    log.markVerified();
  }

  /** Returns the logged ledger nodes, with the later changes that any of them has reported. */
  public List<WorkerMember> getLedgerMembers() {
    return messenger.getLedgerMembers();
  }

  /** Returns the names in {@link #getLedgerMembers} that are not removed. */
  public List<String> listLedgerNames() {
    return messenger.listLedgerNames();
  }

  public void mergeLedgerMembers(List<WorkerMember> reported) {
    membership.mergeLedgerMembers(reported);
  }

  /** See {@link Messenger#findSupportedLevel}. */
  public OptionalInt findSupportedLevel(String nodeName) {
    return messenger.findSupportedLevel(nodeName);
  }

  public void sendMessage(String nodeName, Envelope.Builder envelope) {
    messenger.sendMessage(nodeName, envelope);
  }

  /** {@code onResult} receives the ledger node's response, or nothing if the request failed. */
  public void sendLogCopyRequest(
      Requests.Target target,
      LogCopyRequest.Builder request,
      Consumer<Optional<LogCopyResponse>> onResult) {
    messenger
        .getRequests()
        .sendRequest(
            target,
            Envelope.newBuilder().setLogCopyRequest(request),
            response ->
                runIfLeading(() -> onResult.accept(Optional.of(response.getLogCopyResponse()))),
            () -> runIfLeading(() -> onResult.accept(Optional.empty())));
  }

  public void schedule(long delayMillis, Runnable action) {
    environment.getEventLoop().schedule(delayMillis, () -> runIfLeading(action));
  }

  /**
   * Appends {@code entry}, except at a fork; {@code onFinished} runs when it was applied or its
   * outcome is unknown.
   */
  public void appendEntry(MetadataEntry.Builder entry, Runnable onFinished) {
    if (haltCondition.getAsBoolean()) {
      schedule(RETRY_DELAY_MILLIS, onFinished);
    } else {
      appendEntryAtFork(entry, onFinished);
    }
  }

  /** Like {@link #appendEntry}, for the entries that describe or resolve a fork. */
  public void appendEntryAtFork(MetadataEntry.Builder entry, Runnable onFinished) {
    log.appendEntry(
        Metadata.encodeEntry(branch.linkEntry(entry).setFormatVersion(metadata.getFormatVersion())),
        committed -> schedule(committed ? 0 : RETRY_DELAY_MILLIS, onFinished));
  }

  public void confirmLeadership(Consumer<Boolean> onResult) {
    log.confirmLeadership(confirmed -> schedule(0, () -> onResult.accept(confirmed)));
  }

  private void runIfLeading(Runnable action) {
    if (!stopped) {
      action.run();
    }
  }
}
