package io.tallystream.coordinator.leader.scheduling;

import io.tallystream.api.data.StageLayout;
import io.tallystream.coordinator.leader.state.Attempt;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.Command;
import io.tallystream.coordinator.leader.state.Command.StopAttempt;
import io.tallystream.coordinator.leader.state.Command.StopReason;
import io.tallystream.coordinator.leader.state.Policy;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.StateSource;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Stops the attempts that would make a later stage wait forever for forwarded rows.
 *
 * <p>An attempt keeps the rows of recent batches, which suffice for a partition that starts from
 * the ledger's state. An earlier stage is replayed only if a partition has no state as recent as
 * those rows.
 */
public record StagePolicy(ClusterState state, Metadata metadata, long nowMillis) implements Policy {
  @Override
  public List<Command> planCommands() {
    StageLayout stages = state.getStageLayout();
    for (int stageIndex = stages.stageCount() - 1;
        stageIndex > 0 && isSchedulable();
        stageIndex--) {
      List<Attempt> obsolete = listObsoleteAttempts(stages, stageIndex);
      if (!obsolete.isEmpty()) {
        return obsolete.stream()
            .<Command>map(attempt -> new StopAttempt(attempt, StopReason.OBSOLETE))
            .toList();
      }
    }
    return List.of();
  }

  /** Until every shard has answered, the states from which attempts can start are unknown. */
  private boolean isSchedulable() {
    return Partitions.listSchedulable(state, metadata).length == state.cluster.partitionCount();
  }

  private List<Attempt> listObsoleteAttempts(StageLayout stages, int stageIndex) {
    long resumeBatch = findResumeBatch(state, metadata, stages, stageIndex);
    long suppliedAfterBatch = 0;
    List<Attempt> obsolete = new ArrayList<>();
    for (int source : stages.listPartitions(stageIndex - 1).toArray()) {
      long afterBatch =
          listLiveAttempts(state, source)
              .mapToLong(attempt -> attempt.getProgress().getForwardsAfterBatch())
              .min()
              .orElse(0);
      if (afterBatch > resumeBatch) {
        listLiveAttempts(state, source).forEach(obsolete::add);
      } else {
        suppliedAfterBatch = Math.max(suppliedAfterBatch, afterBatch);
      }
    }
    long minAppliedBatch = suppliedAfterBatch;
    stages
        .listPartitions(stageIndex)
        .boxed()
        .flatMap(partition -> listLiveAttempts(state, partition))
        .filter(attempt -> attempt.getAppliedBatch() < minAppliedBatch)
        .forEach(obsolete::add);
    return obsolete;
  }

  /**
   * Returns the latest batch from whose state an attempt of {@code partition} can supply the next
   * stage.
   */
  static long findMaxStartBatch(ClusterState state, Metadata metadata, int partition) {
    StageLayout stages = state.getStageLayout();
    return findResumeBatch(state, metadata, stages, stages.getStageIndex(partition) + 1);
  }

  /** Returns the latest batch that every partition of a stage can reach without forwarded rows. */
  private static long findResumeBatch(
      ClusterState state, Metadata metadata, StageLayout stages, int stageIndex) {
    if (stageIndex == stages.stageCount()) {
      return Long.MAX_VALUE;
    }
    long maxStartBatch = findResumeBatch(state, metadata, stages, stageIndex + 1);
    long resumeBatch = Long.MAX_VALUE;
    for (int partition : stages.listPartitions(stageIndex).toArray()) {
      long stateBatch = findStateBatch(state, metadata, partition, maxStartBatch);
      long checkpointBatch = metadata.getPlans().getReleasedCheckpointBatch(partition);
      resumeBatch = Math.min(resumeBatch, Math.max(stateBatch, checkpointBatch));
    }
    return resumeBatch;
  }

  /**
   * Returns the latest batch of the partition's state in an attempt or in the ledger.
   *
   * <p>During a replay the ledger's state does not count, because it may be unreadable. Otherwise
   * the previous stage could start from a later batch, which would stop the replay each time.
   */
  private static long findStateBatch(
      ClusterState state, Metadata metadata, int partition, long maxStartBatch) {
    boolean isReplaying =
        listLiveAttempts(state, partition)
            .anyMatch(attempt -> !attempt.getSpec().hasStateSource() && !attempt.isEstablished());
    long appliedBatch =
        listLiveAttempts(state, partition)
            .filter(attempt -> !isReplaying || !isFetchingState(attempt))
            .mapToLong(Attempt::getAppliedBatch)
            .max()
            .orElse(0);
    if (isReplaying) {
      return appliedBatch;
    }
    long storedBatch =
        StateSources.listSources(state, metadata, partition, maxStartBatch).stream()
            .mapToLong(StateSource::getBatch)
            .min()
            .orElse(0);
    return Math.max(appliedBatch, storedBatch);
  }

  private static boolean isFetchingState(Attempt attempt) {
    return attempt.getSpec().hasStateSource() && attempt.getProgress().getLoading();
  }

  private static Stream<Attempt> listLiveAttempts(ClusterState state, int partition) {
    return state.attempts.getAttempts(partition).stream()
        .filter(attempt -> attempt.worker.isLive());
  }
}
