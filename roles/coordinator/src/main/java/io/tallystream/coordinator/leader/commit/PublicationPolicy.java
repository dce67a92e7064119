package io.tallystream.coordinator.leader.commit;

import io.tallystream.api.data.MalformedDataException;
import io.tallystream.coordinator.leader.state.ArchiveLimits;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.DiscardCommits;
import io.tallystream.coordinator.leader.state.Command.LogIntent;
import io.tallystream.coordinator.leader.state.Command.PublishBatch;
import io.tallystream.coordinator.leader.state.Command.RaiseAlarm;
import io.tallystream.coordinator.leader.state.Command.RestartPublicationWait;
import io.tallystream.coordinator.leader.state.JobAlarms;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.ShardReplicas;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.ManifestCheck;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.ShardStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/**
 * Publishes batches in order, and brings a shard that lost data back to the published batch. It
 * requires every shard to be fenced.
 */
public record PublicationPolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {
  private static final AlarmType AUDIT_TRAIL_MISSING =
      new AlarmType(
          "audit_trail_missing", "Start the nodes that held the data, on their original disks.");

  private static final AlarmType MANIFEST_INVALID =
      new AlarmType(
          "manifest_invalid",
          "This is a defect of Tallystream. Stop the cluster, and run `tally cluster export-records --output exported-records`.");

  /** How long outputs that fail a check are kept, before the batch is computed again. */
  static final long DISCARD_DELAY_MILLIS = Timeouts.RESTART_MILLIS;

  @Override
  public List<Command> planCommands() {
    List<Command> commands = new ArrayList<>();
    boolean recovering = false;
    for (ShardView shard : state.shards.getShards()) {
      recovering |= recoverShard(shard, commands);
    }
    long batch = state.shards.getLeastPublishedBatch() + 1;
    if (!recovering && batch <= metadata.getPlannedBatch() && state.shards.hasAllCommits(batch)) {
      publishBatch(batch, commands);
    }
    return commands;
  }

  /** Returns whether the commits that {@code shard} lacks cannot be recomputed from lineage. */
  private boolean needsRebuild(ShardView shard) {
    if (!shard.getStatus().getRebuilding()) {
      return shard.getStatus().getPublishedBatch()
          < metadata.getPlans().getLatestReleasedCheckpointBatch();
    }
    // A promoted copy can hold bootstraps that are later than the batch at which the rebuild ends.
    if (shard.getStatus().getLatestBootstrapBatch()
        > metadata.getPlans().getLatestReleasedCheckpointBatch()) {
      return true;
    }
    // An old disk can hold the bootstraps of an earlier rebuild, whose lineage has been released.
    return IntStream.range(0, state.cluster.partitionCount())
        .anyMatch(
            partition ->
                state.shards.getShard(partition) == shard && !state.shards.canResume(partition));
  }

  /** Returns whether {@code shard} cannot take part in publishing yet. */
  private boolean recoverShard(ShardView shard, List<Command> commands) {
    ShardStatus status = shard.getStatus();
    if (needsRebuild(shard)) {
      if (!state.shards.getReplicaSets().get(shard.index).isAwaitingStandby()) {
        commands.add(new DiscardCommits(shard, true));
      }
      return true;
    }
    if (hasReplacedCommits(shard)) {
      commands.add(new DiscardCommits(shard, status.getRebuilding()));
      return true;
    }
    if (!status.getConflict().isEmpty()) {
      commands.add(
          new RaiseAlarm(
              JobAlarms.CHECKSUM_CONFLICT,
              shard.name,
              JobAlarms.describeConflict(status.getConflict())));
      if (!status.hasNextTotals()) {
        discardIfDue(shard, commands);
      }
    }
    if (status.getRebuilding()) {
      finishRebuild(shard, commands);
    }
    return status.getRebuilding();
  }

  private void finishRebuild(ShardView shard, List<Command> commands) {
    // Bootstraps come from checkpoints up to this batch, and the audit replica reaches at least as
    // far.
    long batch = metadata.getPlans().getLatestReleasedCheckpointBatch();
    ShardStatus status = shard.getStatus();
    if (status.hasLongestAuditReplicaBatch() && status.getLongestAuditReplicaBatch() < batch) {
      commands.add(
          new RaiseAlarm(
              AUDIT_TRAIL_MISSING,
              shard.name,
              "%s cannot be rebuilt: the audit trail of batches %d to %d is missing on it and on every coordinator."
                  .formatted(shard.name, status.getLongestAuditReplicaBatch() + 1, batch)));
    }
    if ((batch == 0 || metadata.hasPlan(batch))
        && status.getCommittedBatchesList().stream().allMatch(committed -> committed >= batch)) {
      commands.add(new PublishBatch(shard, batch, List.of()));
    }
  }

  /** A partition's commits are chained by their plans, so its last one stands for all. */
  private boolean hasReplacedCommits(ShardView shard) {
    return shard.getStatus().getCommittedPlansList().stream()
        .anyMatch(
            commit ->
                metadata.hasPlan(commit.getBatch())
                    && !TimelineMarks.isCommitOfPlan(
                        commit.getPlanHash(), metadata.getHeader(commit.getBatch())));
  }

  private void publishBatch(long batch, List<Command> commands) {
    List<ShardView> pending =
        state.shards.getShards().stream()
            .filter(shard -> shard.getStatus().getPublishedBatch() < batch)
            .toList();
    // If a shard has published the batch, its totals were checked before and are no longer
    // reported.
    List<ControlTotals> totals =
        pending.size() < state.shards.getShards().size()
            ? List.of()
            : pending.stream().map(shard -> shard.getStatus().getNextTotals()).toList();
    Optional<String> imbalance =
        totals.isEmpty()
            ? Optional.empty()
            : findImbalance(metadata.getPlan(batch).getManifest(), totals);
    ArchiveLimits archive = state.publication.getArchiveLimits();
    if (imbalance.isPresent()) {
      commands.add(new RaiseAlarm(JobAlarms.CONTROL_TOTALS, "", imbalance.get()));
      pending.forEach(shard -> discardIfDue(shard, commands));
    } else if (batch > metadata.getIntentBatch()) {
      if (batch <= archive.intentBatch()
          && state.shards.getReplicaSets().stream().noneMatch(ShardReplicas::delaysIntent)) {
        commands.add(planIntent(batch));
      }
    } else if (totals.isEmpty()
        || batch <= Math.max(archive.publicationBatch(), state.publication.getPublishedBatch())) {
      pending.forEach(shard -> publishIfChecked(shard, batch, totals, commands));
    }
  }

  private Command planIntent(long batch) {
    try {
      ManifestCheck.checkManifest(metadata.getPlan(batch).getManifest());
      return new LogIntent(batch);
    } catch (MalformedDataException invalid) {
      return new RaiseAlarm(
          MANIFEST_INVALID,
          "",
          "The ledger would refuse the manifest of batch %d: %s"
              .formatted(batch, invalid.getMessage()));
    }
  }

  /** Publishes only the outputs that were checked for the intent of {@code batch}. */
  private void publishIfChecked(
      ShardView shard, long batch, List<ControlTotals> totals, List<Command> commands) {
    long digest = shard.getStatus().getNextDigest();
    if (metadata.getPlans().findOutputDigest(batch, shard.index).orElse(digest) == digest) {
      commands.add(new PublishBatch(shard, batch, totals));
      return;
    }
    commands.add(
        new RaiseAlarm(
            JobAlarms.CHECKSUM_CONFLICT,
            shard.name,
            "The output of batch %d on %s differs from the output that was published, so the job is not deterministic or a worker's memory is faulty."
                .formatted(batch, shard.name)));
    discardIfDue(shard, commands);
  }

  private void discardIfDue(ShardView shard, List<Command> commands) {
    if (state.publication.getWaitMillis(nowMillis) > DISCARD_DELAY_MILLIS) {
      commands.add(new DiscardCommits(shard, shard.getStatus().getRebuilding()));
      commands.add(new RestartPublicationWait());
    }
  }

  private static Optional<String> findImbalance(Manifest manifest, List<ControlTotals> totals) {
    long accountedCount =
        sumTotals(
            totals, total -> total.getProcessed() + total.getFiltered() + total.getRejected());
    long emittedCount = sumTotals(totals, ControlTotals::getEmittedRows);
    long consumedCount = sumTotals(totals, ControlTotals::getConsumedRows);
    long shuffleChecksum = sumTotals(totals, ControlTotals::getShuffleChecksum);
    if (accountedCount == manifest.getRecordCount()
        && emittedCount == consumedCount
        && shuffleChecksum == 0) {
      return Optional.empty();
    }
    return Optional.of(
        "Batch %d is not published, because its outputs account for %d of %d records and consumed %d of %d shuffled rows, with shuffleChecksum=%d where 0 is expected; the job may not be deterministic."
            .formatted(
                manifest.getHeader().getBatch(),
                accountedCount,
                manifest.getRecordCount(),
                consumedCount,
                emittedCount,
                shuffleChecksum));
  }

  private static long sumTotals(List<ControlTotals> totals, ToLongFunction<ControlTotals> field) {
    return totals.stream().mapToLong(field).sum();
  }
}
