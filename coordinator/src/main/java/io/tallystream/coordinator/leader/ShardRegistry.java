package io.tallystream.coordinator.leader;

import io.tallystream.coordinator.CoordinatorSettings;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.NodeSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.ShardHolder;
import io.tallystream.protocol.proto.ShardStatus;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Fences the holders and copies of the ledger shards, tracks their status, and logs failovers. */
final class ShardRegistry {
  private static final AlarmType COPY_MISSING =
      new AlarmType(
          "ledger_copy_missing",
          "Start or replace the ledger nodes that are down, or wait until the copy has caught up.");
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardRegistry.class);
  private static final long COPY_ALARM_MILLIS = 10_000;

  /** A single ledger node cannot fail over, so it needs fewer fences. */
  private static final long SINGLE_NODE_ROUND_MILLIS = 200;

  private static final long STATUS_TIMEOUT_MILLIS = 2_000;

  private final LeaderContext context;
  private final List<String> nodeNames;
  private final List<ShardReplicas> replicaSets = new ArrayList<>();
  private List<ShardView> shards;
  private final RefusedSiteUnion refusedSites;
  private long requestNumber;
  private long lastFenceMillis = Long.MIN_VALUE / 2;

  ShardRegistry(LeaderContext context) {
    this.context = context;
    List<NodeSpec> nodes = context.cluster.getNodes(Role.LEDGER);
    nodeNames = nodes.stream().map(NodeSpec::name).toList();
    for (int index = 0; index < nodes.size(); index++) {
      replicaSets.add(
          new ShardReplicas(
              nodes,
              getLoggedHolder(index),
              context.getSetting(CoordinatorSettings.LEDGER_FAILOVER_MILLIS)));
    }
    shards = listHolders();
    refusedSites = new RefusedSiteUnion(shards.size());
  }

  RefusedSiteUnion getRefusedSites() {
    return refusedSites;
  }

  /** Returns the holders, by shard index. */
  List<ShardView> getShards() {
    return shards;
  }

  /** Returns the holders and the copies. */
  List<ShardView> listReplicas() {
    return replicaSets.stream().flatMap(replicas -> replicas.getViews().stream()).toList();
  }

  /** Returns the epoch of requests to the holder {@code shard}, which a failover raises. */
  long getEpoch(ShardView shard) {
    return context.epoch + shard.viewNumber;
  }

  /** Returns whether every shard has a copy that could take over, or there is only one node. */
  boolean hasAllCopies() {
    return replicaSets.stream().allMatch(ShardReplicas::hasCurrentCopy);
  }

  /** Returns the last batch that every hot copy has, or {@link Long#MAX_VALUE} if there is none. */
  long getCopiedBatch() {
    return replicaSets.stream().mapToLong(ShardReplicas::getCopiedBatch).min().orElseThrow();
  }

  ShardView getShard(int partition) {
    return shards.get(ClusterSpec.getShardIndex(partition, shards.size()));
  }

  /**
   * Returns the last batch that the fenced shard of {@code partition} has of it; -1 if it needs a
   * seed.
   */
  long getCommittedBatch(int partition) {
    return getShard(partition).status.getCommittedBatches(partition / shards.size());
  }

  /**
   * Returns the number of the latest fence; a status that echoes a later one was read after now.
   */
  long getRequestNumber() {
    return requestNumber;
  }

  /**
   * Returns whether a retained checkpoint can supply what the fenced shard of {@code partition}
   * needs next.
   */
  boolean canResume(int partition) {
    long committedBatch = getCommittedBatch(partition);
    return committedBatch < 0
        || committedBatch >= context.metadata.getReleasedCheckpointBatch(partition);
  }

  boolean isReachable(ShardView shard) {
    return shard.fenced
        && context.getMonotonicMillis() - shard.statusMillis < STATUS_TIMEOUT_MILLIS;
  }

  void fenceIfDue() {

    long roundMillis = shards.size() == 1 ? SINGLE_NODE_ROUND_MILLIS : ShardReplicas.ROUND_MILLIS;
    if (context.getMonotonicMillis() - lastFenceMillis < roundMillis) {
      return;
    }
    lastFenceMillis = context.getMonotonicMillis();
    boolean first = requestNumber == 0;
    for (ShardReplicas replicas : replicaSets) {
      replicas.startRound(context.metadata.getLatestReleasedCheckpointBatch());
      if (!context.forks.isHalted()) {
        replicas.findSuccessor(context.metadata.getIntentBatch()).ifPresent(this::logHolder);
        replicas.removeSurplusCopies().forEach(copy -> sendFence(copy, Fence.Role.DROPPED_COPY));
      }
      replicas.getViews().forEach(this::sendFence);
      reportMissingCopy(replicas);
      if (first || context.forks.isForked()) {
        // Finds the copies that an earlier leader placed, and those that no longer disagree.
        nodeNames.stream()
            .filter(name -> replicas.findView(name).isEmpty())
            .forEach(name -> sendFence(new ShardView(name, replicas.index)));
      }
    }
  }

  private void reportMissingCopy(ShardReplicas replicas) {
    String subject = "shard-" + replicas.index;
    if (replicas.getUnprotectedMillis() < COPY_ALARM_MILLIS || context.forks.isForked()) {
      context.alarms.clearAlarm(COPY_MISSING, subject);
    } else {
      context.alarms.raiseAlarm(
          COPY_MISSING,
          subject,
          "Shard %d of the ledger has no hot copy, so the loss of %s would interrupt billing."
              .formatted(replicas.index, replicas.getHolder().name));
    }
  }

  private void logHolder(ShardView successor) {
    ShardReplicas replicas = replicaSets.get(successor.index);
    if (replicas.logging) {
      return;
    }
    replicas.logging = true;
    ShardHolder current = replicas.getAssignment();
    LOGGER.warn(
        "Moving shard {} from {} to {}", successor.index, current.getNode(), successor.name);
    context
        .getMetric("ledger_failovers_total", "Changes of a shard's holder that this node proposed.")
        .increment();
    context.appendEntry(
        MetadataEntry.newBuilder()
            .setShardHolder(
                current.toBuilder()
                    .setViewNumber(current.getViewNumber() + 1)
                    .setNode(successor.name)),
        () -> {
          replicas.logging = false;
          replicas.applyAssignment(getLoggedHolder(successor.index));
          shards = listHolders();
          replicas.getViews().forEach(this::sendFence);
        });
  }

  private ShardHolder getLoggedHolder(int shardIndex) {
    return LedgerViews.getHolder(context.metadata.getLedgerView(), context.cluster, shardIndex);
  }

  private List<ShardView> listHolders() {
    return replicaSets.stream().map(ShardReplicas::getHolder).toList();
  }

  void handleDisconnect(String name) {
    shards.stream()
        .filter(shard -> shard.name.equals(name))
        .forEach(shard -> shard.statusMillis = Long.MIN_VALUE / 2);
  }

  void handleStatus(String name, ShardStatus status) {
    int index = status.getShardIndex();
    if (index < 0 || index >= shards.size() || !nodeNames.contains(name)) {
      return;
    }
    ShardReplicas replicas = replicaSets.get(index);
    if (!status.hasHeartbeat()) {
      handleStatus(replicas.getView(name), status);
      return;
    }
    ShardView shard = replicas.findView(name).orElseGet(() -> new ShardView(name, index));
    if (status.getHeartbeat().getSharesSink()) {
      shard.sharesSink = true;
      recordAnswer(shard, status);
    }
    if (!status.getHeartbeat().getHosted()
        && status.getRequestNumber() > shard.answeredRequestNumber) {
      context.forks.forgetCopy(describeReplica(shard));
    }
  }

  private static void recordAnswer(ShardView shard, ShardStatus status) {
    shard.silentRounds = 0;
    shard.uptimeMillis = status.getUptimeMillis();
  }

  private void handleStatus(ShardView shard, ShardStatus status) {
    // Nonces have no order, but the current start soon answers a later fence than any other did.
    boolean outdated =
        status.getStartNonce() == shard.status.getStartNonce()
            ? status.getStatusNumber() <= shard.status.getStatusNumber()
            : status.getRequestNumber() < shard.answeredRequestNumber;
    if (outdated) {
      return;
    }
    // A higher number is from an earlier epoch, and would make the next start look outdated.
    if (status.getRequestNumber() <= requestNumber
        && status.getRequestNumber() > shard.answeredRequestNumber) {
      shard.answeredRequestNumber = status.getRequestNumber();
      shard.statusSilentRounds = 0;
      recordAnswer(shard, status);
    }
    ShardStatus previous = shard.status;
    shard.status = status;
    ShardView holder = shards.get(shard.index);
    if (shard == holder) {
      refusedSites.applyStatus(shard.index, status);
    }
    if (previous.getStartNonce() == status.getStartNonce()) {
      previous.getAlarmsList().forEach(this::clearIfEnded);
    }
    shard.statusMillis = context.getMonotonicMillis();
    boolean agrees = context.forks.checkShard(describeReplica(shard), status);
    boolean confirmed = status.getStartNonce() == shard.confirmedNonce;
    shard.fenced =
        confirmed
            && status.getFenced()
            && status.getEpoch() == getEpoch(holder)
            && agrees
            && !context.forks.isForked();
    if (confirmed || shard.confirming) {
      return;
    }
    shard.confirming = true;
    context.confirmLeadership(
        leading -> {
          shard.confirming = false;
          if (leading) {
            shard.confirmedNonce = status.getStartNonce();
            sendFence(shard);
          }
        });
  }

  private void clearIfEnded(Alarm alarm) {
    if (shards.stream()
        .flatMap(shard -> shard.status.getAlarmsList().stream())
        .noneMatch(
            other ->
                other.getCode().equals(alarm.getCode())
                    && other.getSubject().equals(alarm.getSubject()))) {
      context.alarms.clearAlarm(
          new AlarmType(alarm.getCode(), alarm.getNextStep()), alarm.getSubject());
    }
  }

  private String describeReplica(ShardView shard) {
    return shard.name.equals(nodeNames.get(shard.index))
        ? shard.name
        : "shard %d on %s".formatted(shard.index, shard.name);
  }

  private void sendFence(ShardView shard) {
    sendFence(shard, replicaSets.get(shard.index).getRole(shard));
  }

  private void sendFence(ShardView shard, Fence.Role role) {
    Fence.Builder fence =
        Fence.newBuilder()
            .setEpoch(getEpoch(shards.get(shard.index)))
            .setHolder(replicaSets.get(shard.index).getAssignment())
            .setRole(role)
            .setLoggedBatch(context.metadata.getIntentBatch())
            .setRequestNumber(++requestNumber);
    HistoryComparison comparison = context.forks.getComparison();
    // Without the nonce, a fence only asks for a status.
    if (context.forks.isForked()) {
      fence.setStartNonce(shard.confirmedNonce).setForked(true);
    } else if (shard.status.getStartNonce() == shard.confirmedNonce
        && (shard.status.getFenced() || context.forks.mayFenceStartedShard())
        && comparison.compareShard(shard.name, shard.status).isEmpty()) {
      comparison.addAbandonOrders(fence.setStartNonce(shard.confirmedNonce), shard.status);
    }
    context.sendMessage(shard.name, Envelope.newBuilder().setFence(fence));
  }
}
