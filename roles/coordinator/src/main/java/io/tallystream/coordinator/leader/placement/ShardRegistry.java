package io.tallystream.coordinator.leader.placement;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.BackgroundBudget;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.PublicationProgress;
import io.tallystream.coordinator.leader.state.RepairProgress;
import io.tallystream.coordinator.leader.state.ShardReplicas;
import io.tallystream.coordinator.leader.state.ShardTable;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.leader.state.WorkerRegistry;
import io.tallystream.coordinator.leader.timelines.ForkDetector;
import io.tallystream.coordinator.leader.timelines.TimelineComparison;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.LedgerProcess;
import io.tallystream.protocol.proto.LedgerProcessClaim;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.SchemaVersion;
import io.tallystream.protocol.proto.ShardPrimary;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.runtime.FeatureLevel;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fences the primaries and standbys of the ledger shards, tracks their status, and logs failovers.
 */
public final class ShardRegistry {
  private static final AlarmType COPY_MISSING =
      new AlarmType(
          "ledger_copy_missing",
          "Start or replace the ledger nodes that are down, or wait until the standby has caught up.");
  private static final AlarmType LINK_BROKEN =
      new AlarmType("ledger_link_broken", "Repair the network between the ledger nodes.");
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardRegistry.class);

  /** A single ledger node cannot fail over, so it needs fewer fences. */
  private static final long SINGLE_NODE_ROUND_MILLIS = 2 * Timeouts.POLL_MILLIS;

  private final LeaderContext context;
  private final ForkDetector forks;
  private final Supplier<Optional<SchemaVersion>> schemas;
  private final WorkerRegistry workers;
  private final ShardTable shards;
  private final BackgroundBudget budget;
  private final RepairProgress repair;
  private final PublicationProgress publication;
  private final List<ShardReplicas> replicaSets;

  private final RefusedSiteUnion refusedSites;
  private final ShardAlarms shardAlarms;

  /** The indexes of the shards whose next primary is on its way into the log. */
  private final Set<Integer> loggingIndexes = new HashSet<>();

  /** The nodes whose next process is on its way into the log. */
  private final Set<String> loggingNodes = new HashSet<>();

  private final LedgerLinks links = new LedgerLinks();
  private long lastFenceMillis = Long.MIN_VALUE / 2;

  public ShardRegistry(
      LeaderContext context,
      ClusterState state,
      ForkDetector forks,
      Supplier<Optional<SchemaVersion>> schemas) {
    this.schemas = schemas;
    this.context = context;
    this.forks = forks;
    workers = state.workers;
    shards = state.shards;
    budget = state.budget;
    repair = state.repair;
    publication = state.publication;
    replicaSets = shards.getReplicaSets();

    refusedSites = new RefusedSiteUnion(replicaSets.size());
    shardAlarms = new ShardAlarms(context);
  }

  public RefusedSiteUnion getRefusedSites() {
    return refusedSites;
  }

  public void fenceIfDue() {
    long roundMillis =
        context.listLedgerNames().size() == 1
            ? SINGLE_NODE_ROUND_MILLIS
            : ShardReplicas.ROUND_MILLIS;
    if (context.getMonotonicMillis() - lastFenceMillis >= roundMillis) {
      lastFenceMillis = context.getMonotonicMillis();
      runRound();
    }
    replacePrimaries();
  }

  /** After a fork or a restore's claim, another timeline may have later totals. */
  private boolean refusesReads() {
    return forks.isForked() || context.metadata.getArchive().isFenced();
  }

  private void replacePrimaries() {
    if (!forks.isHalted() && !refusesReads() && forks.isLogCurrent()) {
      for (ShardReplicas replicas : replicaSets) {
        replicas
            .findSuccessor(context.metadata.getIntentBatch(), workers::isDomainUnreachable)
            .ifPresent(this::logPrimary);
      }
    }
  }

  private void runRound() {
    boolean first = shards.getRequestNumber() == 0;
    shards.applyMembers(context.getLedgerMembers());
    boolean loaded = !budget.hasCapacityFor(BackgroundBudget.Work.PROMPT_SHARD_MOVE);
    replicaSets.forEach(replicas -> replicas.setLoaded(loaded));
    shards.startRound();
    shards.updateScrub(repair.getScrubId(), scrubsShards(), context.getMonotonicMillis());
    markIsolatedNodes();
    for (ShardReplicas replicas : replicaSets) {
      if (!forks.isHalted()) {
        replicas
            .removeSurplusStandbys()
            .forEach(standby -> sendFence(standby, Fence.Role.DROPPED_COPY));
      }
      replicas.getViews().forEach(this::sendFence);
      reportMissingStandby(replicas);
      shardAlarms.renewAlarms(replicas.getPrimary());
      if (first || forks.isForked()) {
        // Finds the standbys that an earlier leader placed, and those that no longer disagree.
        context.listLedgerNames().stream()
            .filter(name -> replicas.findView(name).isEmpty())
            .forEach(name -> sendFence(new ShardView(name, replicas.index)));
      }
    }
    // A node without a replica needs fences too, to have its process logged and to become ready.
    List<String> idleNames = new ArrayList<>(context.listLedgerNames());
    shards.listReplicas().forEach(view -> idleNames.remove(view.name));
    idleNames.forEach(name -> sendFence(new ShardView(name, 0)));
  }

  private void markIsolatedNodes() {
    Set<String> isolatedNodes = links.startRound();
    shards.listReplicas().forEach(view -> view.setIsolated(isolatedNodes.contains(view.name)));
    for (String name : context.listLedgerNames()) {
      if (isolatedNodes.contains(name)) {
        context.alarms.raiseAlarm(
            LINK_BROKEN,
            name,
            "%s does not reach every other ledger node, so its shards move to their standbys."
                .formatted(name));
      } else {
        context.alarms.clearAlarm(LINK_BROKEN, name);
      }
    }
  }

  private void reportMissingStandby(ShardReplicas replicas) {
    String subject = "shard-" + replicas.index;
    if (replicas.getUnprotectedMillis() < Timeouts.LOSS_MILLIS || refusesReads()) {
      context.alarms.clearAlarm(COPY_MISSING, subject);
    } else {
      context.alarms.raiseAlarm(
          COPY_MISSING,
          subject,
          "Shard %d of the ledger has no standby, so the loss of %s would interrupt billing."
              .formatted(replicas.index, replicas.getPrimary().name));
    }
  }

  private void logPrimary(ShardView successor) {
    ShardReplicas replicas = replicaSets.get(successor.index);
    if (!loggingIndexes.add(successor.index)) {
      return;
    }
    ShardPrimary current = replicas.getAssignment();
    LOGGER.warn(
        "Moving shard {} from {} to {}", successor.index, current.getNode(), successor.name);
    context
        .getMetric(
            "ledger_failovers_total", "Changes of a shard's primary that this node proposed.")
        .increment();
    context.appendEntry(
        MetadataEntry.newBuilder().setShardPrimary(replicas.createAssignment(successor)),
        () -> {
          loggingIndexes.remove(successor.index);
          shards.applyLoggedPrimary(successor.index);
          replicas.getViews().forEach(this::sendFence);
        });
  }

  /** Returns whether {@code status} shows that a primary or standby has just been fenced. */
  public boolean handleStatus(String name, ShardStatus status) {
    int index = status.getShardIndex();
    if (index < 0 || index >= replicaSets.size() || !context.listLedgerNames().contains(name)) {
      return false;
    }
    LedgerProcessClaim claim = status.getProcessClaim();
    long loggedStartNumber = getLoggedProcess(name).getStartNumber();
    if (claim.getProcess().getStartNumber() < loggedStartNumber) {
      return false; // It was replaced, or has yet to receive a fence.
    }
    shards.recordAnswer(name, context.getMonotonicMillis());
    links.recordReport(name, status.getUptimeMillis(), status.getSilentNodesList());
    boolean newlyFenced = applyStatus(name, status);
    if (claim.getProcess().getStartNumber() > loggedStartNumber
        && claim.getReplacedStartNumber() == loggedStartNumber
        && !forks.isHalted()
        && loggingNodes.add(name)) {
      context.appendEntry(
          MetadataEntry.newBuilder().setLedgerProcess(claim.getProcess().toBuilder().setNode(name)),
          () -> {
            loggingNodes.remove(name);
            replicaSets.forEach(replicas -> replicas.findView(name).ifPresent(this::sendFence));
          });
    }
    return newlyFenced;
  }

  private LedgerProcess getLoggedProcess(String nodeName) {
    return LedgerViews.getProcess(context.metadata.getLedgerView(), nodeName);
  }

  private boolean applyStatus(String name, ShardStatus status) {
    int index = status.getShardIndex();
    ShardReplicas replicas = replicaSets.get(index);
    if (!status.hasHeartbeat()) {
      ShardView view = replicas.getView(name);
      boolean wasFenced = view.isFenced();
      handleStatus(view, status);
      if (wasFenced || !view.isFenced()) {
        return false;
      }
      replacePrimaries();
      return true;
    }
    ShardView shard = replicas.findView(name).orElseGet(() -> new ShardView(name, index));
    if (status.getHeartbeat().getSharesSink()) {
      shard.acceptHeartbeat(status);
    }
    if (!status.getHeartbeat().getHosted()
        && status.getRequestNumber() > shard.getAnsweredRequestNumber()) {
      forks.forgetStandby(describeReplica(shard));
    }
    return false;
  }

  private void handleStatus(ShardView shard, ShardStatus status) {
    ShardStatus previous = shard.getStatus();
    if (!shard.acceptStatus(status, shards.getRequestNumber(), context.getMonotonicMillis())) {
      return;
    }
    shardAlarms.recordStatus(status);
    ShardView primary = shards.getShards().get(shard.index);
    if (shard == primary) {
      refusedSites.applyStatus(shard.index, status);
    }
    if (previous.getStartNonce() == status.getStartNonce()) {
      previous.getAlarmsList().forEach(this::clearIfEnded);
    }

    boolean agrees = forks.checkShard(describeReplica(shard), status);
    boolean confirmed = status.getStartNonce() == shard.getConfirmedNonce();
    shard.setFenced(
        confirmed
            && status.getFenced()
            && status.getEpoch() == primary.getEpoch(context.epoch)
            && agrees
            && !forks.isForked());
    if (confirmed || !shard.startConfirmation()) {
      return;
    }
    context.confirmLeadership(
        leading -> {
          shard.finishConfirmation(leading, status.getStartNonce());
          if (leading) {

            sendFence(shard);
          }
        });
  }

  private void clearIfEnded(Alarm alarm) {
    if (shards.getShards().stream()
        .flatMap(shard -> shard.getStatus().getAlarmsList().stream())
        .noneMatch(
            other ->
                other.getCode().equals(alarm.getCode())
                    && other.getSubject().equals(alarm.getSubject()))) {
      context.alarms.clearAlarm(
          new AlarmType(alarm.getCode(), alarm.getNextStep()), alarm.getSubject());
    }
  }

  private String describeReplica(ShardView shard) {
    return context.cluster.listFirstLedgerNames().indexOf(shard.name) == shard.index
        ? shard.name
        : "shard %d on %s".formatted(shard.index, shard.name);
  }

  private void sendFence(ShardView shard) {
    sendFence(shard, replicaSets.get(shard.index).getRole(shard));
  }

  /** Below feature level 5, no message carries a scrub's id to a shard. */
  private boolean scrubsShards() {
    return context.metadata.getFormatVersion() >= FeatureLevel.LEVEL_5;
  }

  private void sendFence(ShardView shard, Fence.Role role) {
    if (!context.listLedgerNames().contains(shard.name)) {
      return;
    }
    Fence.Builder fence =
        Fence.newBuilder()
            .setEpoch(shards.getShards().get(shard.index).getEpoch(context.epoch))
            .setPrimary(replicaSets.get(shard.index).getAssignment())
            .setRole(role)
            .setScrubId(
                scrubsShards() && !shards.hasFinishedScrub(repair.getScrubId())
                    ? repair.getScrubId()
                    : 0)
            .setLoggedProcess(getLoggedProcess(shard.name))
            .setLoggedBatch(context.metadata.getIntentBatch())
            .setFirstUnarchivedBatch(
                publication
                    .getArchiveLimits()
                    .getFirstUnarchivedBatch(
                        context.environment.getFeatureLevel().getActiveLevel()))
            .setRequestNumber(shards.takeRequestNumber());
    schemas.get().ifPresent(fence::setSchemas);
    shardAlarms.findConflict(shard.index).ifPresent(fence::setPublishedConflict);
    TimelineComparison comparison = forks.getComparison();
    // Without the nonce, a fence only asks for a status.
    if (refusesReads()) {
      fence.setStartNonce(shard.getConfirmedNonce()).setForked(true);
    } else if (shard.getStatus().getStartNonce() == shard.getConfirmedNonce()
        && shard.getStatus().getProcessClaim().getProcess().equals(fence.getLoggedProcess())
        && forks.isLogCurrent()
        && (shard.getStatus().getFenced() || forks.canFenceStartedShard())
        && comparison.compareShard(shard.name, shard.getStatus()).isEmpty()) {
      comparison.addAbandonCommands(
          fence.setStartNonce(shard.getConfirmedNonce()), shard.getStatus());
    }
    context.sendMessage(shard.name, Envelope.newBuilder().setFence(fence));
  }
}
