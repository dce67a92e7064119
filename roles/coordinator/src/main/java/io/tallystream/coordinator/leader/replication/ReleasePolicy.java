package io.tallystream.coordinator.leader.replication;

import io.tallystream.api.data.StageLayout;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.ClearAlarm;
import io.tallystream.coordinator.leader.state.Command.RaiseAlarm;
import io.tallystream.coordinator.leader.state.Command.ReleaseBatches;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.config.Timeouts;
import io.tallystream.protocol.proto.Release;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Releases the batches that replicated checkpoints cover, and reports why it cannot. */
public record ReleasePolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {
  static final AlarmType RELEASE_STALLED =
      new AlarmType("release_stalled", "See \"A disk or a link is slow\" in the runbook.");

  private static final long RELEASE_GRACE_MILLIS = 20_000;

  @Override
  public List<Command> planCommands() {
    // A release is what frees a full disk, so it does not wait for a spare copy on one.
    int copyCount =
        Math.min(
            state.workers.getAchievableCopyCount(),
            Math.max(
                state.workers.getCheckpointCopyCount(), state.cluster.getDurableDomainCount()));
    List<Command> commands = new ArrayList<>();
    commands.add(
        isReleaseOverdue() && !metadata.getTimeline().isForked()
            ? new RaiseAlarm(
                RELEASE_STALLED,
                "",
                "No batch has been released for %d s, so the workers' logs are filling: %s."
                    .formatted(
                        state.checkpointProgress.getReleaseWaitMillis(nowMillis) / 1_000,
                        describeStall(copyCount)))
            : new ClearAlarm(RELEASE_STALLED, ""));
    if (copyCount >= state.cluster.getDurableDomainCount()
        && state.isLedgerCaughtUp(nowMillis)
        && nowMillis - state.checkpointProgress.getProposalMillis() >= Timeouts.REPORT_MILLIS) {
      findRelease(copyCount).map(ReleaseBatches::new).ifPresent(commands::add);
    }
    return commands;
  }

  /** Returns whether published batches have waited too long for a release. */
  public boolean isReleaseOverdue() {
    return state.checkpointProgress.getReleaseWaitMillis(nowMillis)
        > 2 * CheckpointPace.findSlowestPace(state).intervalMillis() + RELEASE_GRACE_MILLIS;
  }

  private Optional<Release> findRelease(int copyCount) {
    long replicatedAuditBatch =
        state.shards.getShards().stream()
            .mapToLong(shard -> shard.getStatus().getReplicatedAuditBatch())
            .min()
            .orElseThrow();
    long maxBatch =
        Math.min(
            Math.min(state.publication.getPublishedBatch(), state.shards.getStandbyBatch()),
            Math.min(replicatedAuditBatch, state.publication.getArchiveLimits().releaseBatch()));
    StageLayout stages = state.getStageLayout();
    Deque<Long> checkpointBatches = new ArrayDeque<>();
    boolean advanced = false;
    for (int partition = stages.partitionCount() - 1; partition >= 0; partition--) {
      if (!checkpointBatches.isEmpty()
          && stages.getStageIndex(partition) < stages.getStageIndex(partition + 1)) {
        // The replay of a later stage needs the rows that this stage forwarded after those
        // checkpoints.
        maxBatch = Math.min(maxBatch, Collections.min(checkpointBatches));
      }
      long namedBatch = metadata.getPlans().getReleasedCheckpointBatch(partition);
      long replicatedBatch = state.checkpoints.findReplicatedBatch(partition, maxBatch, copyCount);
      long batch = Math.max(namedBatch, replicatedBatch);
      if (batch == 0) {
        return Optional.empty();
      }
      advanced |= batch > namedBatch;
      checkpointBatches.addFirst(batch);
    }
    return advanced
        ? Optional.of(Release.newBuilder().addAllCheckpointBatches(checkpointBatches).build())
        : Optional.empty();
  }

  private String describeStall(int copyCount) {
    if (copyCount < state.cluster.getDurableDomainCount()) {
      return "too few failure domains have a healthy worker";
    }
    for (int partition = 0;
        state.isLedgerCaughtUp(nowMillis) && partition < state.cluster.partitionCount();
        partition++) {
      if (state.checkpoints.findReplicatedBatch(partition, Long.MAX_VALUE, copyCount)
          <= metadata.getReleasedBatch()) {
        return "partition %d has no checkpoint after batch %d in %d failure domains"
            .formatted(partition, metadata.getReleasedBatch(), copyCount);
      }
    }
    return "the ledger has not replicated the audit trail of batch %d"
        .formatted(metadata.getReleasedBatch() + 1);
  }
}
