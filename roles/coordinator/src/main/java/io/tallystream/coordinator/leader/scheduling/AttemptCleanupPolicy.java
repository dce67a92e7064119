package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.RedirectAttempt;
import io.tallystream.coordinator.leader.state.Command.StopAttempt;
import io.tallystream.coordinator.leader.state.Command.StopReason;
import io.tallystream.coordinator.leader.state.FailureDetector.Liveness;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.leader.state.ShardView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.AttemptSpec;
import java.util.ArrayList;
import java.util.List;

/** Points attempts at their shard's current primary, and stops those that are no longer needed. */
public record AttemptCleanupPolicy(ClusterState state, Metadata metadata, long nowMillis)
    implements Policy {
  @Override
  public List<Command> planCommands() {
    List<Command> commands = new ArrayList<>();
    for (int partition : Partitions.listSchedulable(state, metadata)) {
      ShardView shard = state.shards.getShard(partition);
      List<Attempt> kept = new ArrayList<>();
      for (Attempt attempt : state.attempts.getAttempts(partition)) {
        boolean redirected = attempt.getSpec().getViewNumber() < shard.getViewNumber();
        AttemptSpec spec =
            redirected
                ? shard.addressAttempt(attempt.getSpec().toBuilder()).build()
                : attempt.getSpec();
        if (hasLostCommits(attempt, spec, shard)) {
          commands.add(new StopAttempt(attempt, StopReason.COMMITS_LOST));
        } else if (spec.getGeneration() != shard.getStatus().getGeneration()
            || attempt.getProgress().getSourceFailed()
            || needsReleasedBatch(attempt)
            || delaysRecovery(attempt)) {
          commands.add(new StopAttempt(attempt, StopReason.OBSOLETE));
        } else {
          kept.add(attempt);
          if (redirected) {
            commands.add(new RedirectAttempt(attempt, spec));
          }
        }
      }
      if (kept.size() > 1) {
        stopSurplusAttempts(partition, kept, commands);
      }
    }
    return commands;
  }

  /** Returns whether a status from after the attempt's last commit lacks that commit. */
  private boolean hasLostCommits(Attempt attempt, AttemptSpec spec, ShardView shard) {
    return attempt.getProgress().getViewNumber() == spec.getViewNumber()
        && shard.getStatus().getRequestNumber() > attempt.getCommittedRequestNumber()
        && attempt.getProgress().getCommittedBatch()
            > state.shards.getCommittedBatch(attempt.partition);
  }

  /** If the source of a move has failed, publication would wait for a load of low priority. */
  private boolean delaysRecovery(Attempt attempt) {
    return attempt.isLoadingInBackground()
        && state.attempts.getAttempts(attempt.partition).stream()
            .noneMatch(other -> other != attempt && other.worker.isLive());
  }

  /** An unconfirmed output may still need its rejected records, which a release deletes. */
  private boolean needsReleasedBatch(Attempt attempt) {
    long releasedBatch = metadata.getReleasedBatch();
    long committedBatch = attempt.getProgress().getCommittedBatch();
    return attempt.getAppliedBatch() < releasedBatch
        || (committedBatch >= 0 && committedBatch < releasedBatch);
  }

  /** Stops attempts once enough preferred ones have passed the point at which any was added. */
  private void stopSurplusAttempts(int partition, List<Attempt> attempts, List<Command> commands) {
    int expectedCount = Partitions.getExpectedAttemptCount(state.cluster, partition);
    Attempt last = attempts.get(attempts.size() - 1);
    if (attempts.size() > expectedCount
        && last.isRecovery()
        && attempts.get(0).hasApplied(last.getAppliedBatch() + 1)) {
      // The original has returned, and is ahead of the replay.
      commands.add(new StopAttempt(last, StopReason.RECOVERY_CANCELED));
      attempts.remove(last);
    }
    long requiredBatch =
        attempts.stream()
            .mapToLong(attempt -> attempt.startPlannedBatch)
            .reduce(state.publication.getPublishedBatch(), Math::max);
    boolean anyCaughtUp =
        attempts.stream().anyMatch(attempt -> attempt.hasCommitted(requiredBatch));
    int caughtUpCount = 0;
    for (Attempt attempt : attempts) {
      if (caughtUpCount >= expectedCount
          || (anyCaughtUp
              && state.workers.getLiveness(attempt.worker, nowMillis) == Liveness.LOST)) {
        commands.add(new StopAttempt(attempt, StopReason.SURPLUS));
      } else if (attempt.hasCommitted(requiredBatch)) {
        caughtUpCount++;
      }
    }
  }
}
