package io.tallystream.coordinator.leader;

import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Role;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.ShardStatus;
import java.util.List;

/** Fences the ledger shards and tracks their status. */
final class ShardRegistry {
  private static final long FENCE_INTERVAL_MILLIS = 200;
  private static final long STATUS_TIMEOUT_MILLIS = 2_000;

  private final LeaderContext context;
  private final List<ShardView> shards;
  private final RefusedSiteUnion refusedSites;
  private long requestNumber;
  private long lastFenceMillis = Long.MIN_VALUE / 2;

  ShardRegistry(LeaderContext context) {
    this.context = context;
    shards =
        context.cluster.getNodes(Role.LEDGER).stream()
            .map(node -> new ShardView(node.name()))
            .toList();
    refusedSites = new RefusedSiteUnion(shards.size());
  }

  RefusedSiteUnion getRefusedSites() {
    return refusedSites;
  }

  List<ShardView> getShards() {
    return shards;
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

    if (context.getMonotonicMillis() - lastFenceMillis >= FENCE_INTERVAL_MILLIS) {
      lastFenceMillis = context.getMonotonicMillis();
      shards.forEach(this::sendFence);
    }
  }

  void handleDisconnect(String name) {
    shards.stream()
        .filter(shard -> shard.name.equals(name))
        .forEach(shard -> shard.statusMillis = Long.MIN_VALUE / 2);
  }

  void handleStatus(String name, ShardStatus status) {
    shards.stream()
        .filter(shard -> shard.name.equals(name))
        .forEach(shard -> handleStatus(shard, status));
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
    if (status.getRequestNumber() <= requestNumber) {
      shard.answeredRequestNumber =
          Math.max(shard.answeredRequestNumber, status.getRequestNumber());
    }
    ShardStatus previous = shard.status;
    shard.status = status;
    refusedSites.applyStatus(shard.name, status);
    if (previous.getStartNonce() == status.getStartNonce()) {
      previous.getAlarmsList().forEach(this::clearIfEnded);
    }
    shard.statusMillis = context.getMonotonicMillis();
    boolean agrees = context.forks.checkShard(shard.name, status);
    boolean confirmed = status.getStartNonce() == shard.confirmedNonce;
    shard.fenced =
        confirmed
            && status.getFenced()
            && status.getEpoch() == context.epoch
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

  private void sendFence(ShardView shard) {
    Fence.Builder fence =
        Fence.newBuilder()
            .setEpoch(context.epoch)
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
