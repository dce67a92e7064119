package io.tallystream.coordinator.leader.state;

import io.tallystream.coordinator.leader.state.CheckpointDirectory.Copy;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.proto.Alarm;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.Release;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;

/** A decision of a {@link Policy}. Its execution changes the cluster state, or sends a message. */
public sealed interface Command {
  /** Why an attempt starts. */
  enum StartReason {
    /** The partition's first attempt, or its standby. */
    ASSIGNMENT,
    /** The partition has no running attempt. */
    RECOVERY,
    SPECULATION,
    MOVE,
    EVACUATION,
    /** A second worker is to repeat a failed reduce task. */
    ISOLATED_RUN
  }

  /** Why an attempt stops. */
  enum StopReason {
    /** It needs a released batch, writes to an earlier generation, or is an overtaken move. */
    OBSOLETE,
    COMMITS_LOST,
    /** The attempt that its replay was to replace has returned. */
    RECOVERY_CANCELED,
    SURPLUS,
    EVACUATION
  }

  /** Why map tasks are launched. */
  enum LaunchReason {
    NEXT_BATCH,
    MAPPER_FAILED,
    TIMEOUT
  }

  /** A memory limit that is nearly or fully used. {@code subject} is that of its alarm. */
  record Shortage(String subject, boolean isExceeded, String cause) {}

  /** Ends the wait for the workers' first reports. */
  record EnablePlacement() implements Command {}

  /** Starts an attempt from {@code spec}, which lacks only its id. */
  record StartAttempt(WorkerView worker, AttemptSpec spec, StartReason reason) implements Command {}

  /** Removes an attempt from its worker's assignment. */
  record StopAttempt(Attempt attempt, StopReason reason) implements Command {}

  /** Makes an attempt write to the ledger node of {@code spec}. */
  record RedirectAttempt(Attempt attempt, AttemptSpec spec) implements Command {}

  /**
   * Has the output of map tasks sent to {@code targets}.
   *
   * @param mappers by range index; empty for a range without a live replica
   */
  record LaunchMaps(
      long batch,
      SortedMap<Integer, Optional<WorkerView>> mappers,
      List<Attempt> targets,
      LaunchReason reason)
      implements Command {}

  /** Has an attempt's state written to {@code replicas}. */
  record TakeCheckpoint(Attempt attempt, List<WorkerView> replicas) implements Command {}

  /** Carries the unspent checkpoints over to the next round. */
  record SetCheckpointCredit(double credit) implements Command {}

  /** Logs a release. */
  record ReleaseBatches(Release release) implements Command {}

  /** Has {@code target} fetch blocks. A {@code spare} copy is not needed for durability. */
  record CopyBlocks(BlockInterval blocks, WorkerView source, WorkerView target, boolean spare)
      implements Command {}

  /** Has {@code target} fetch and retain released blocks. */
  record CopyRetainedBlocks(BlockInterval blocks, WorkerView source, WorkerView target)
      implements Command {}

  /** Has {@code target} fetch a checkpoint. */
  record CopyCheckpoint(Copy source, WorkerView target, boolean spare) implements Command {}

  /**
   * Records the result of a round of repair.
   *
   * @param complete whether nothing lacked a copy
   * @param drained whether nothing depends on a draining worker
   * @param segmentEnds by segment, the end of the blocks that the round has seen
   */
  record FinishRepairRound(boolean complete, boolean drained, Map<SegmentId, Long> segmentEnds)
      implements Command {}

  /** Records that {@code target} takes a partition once it has a fresh checkpoint. */
  record StartMove(int partition, WorkerView target) implements Command {}

  /** Ends a move, whether or not it succeeded. */
  record EndMove(int partition) implements Command {}

  /** Sets a worker's intended load, where 100 is an even share. */
  record SetLoadShare(WorkerView worker, int percent) implements Command {}

  /** Has {@code source} redirect sites with this much input to {@code target}. */
  record TransferSites(WorkerView source, WorkerView target, long recordsPerSecond)
      implements Command {}

  /** Logs the intent to publish a batch whose outputs have been checked. */
  record LogIntent(long batch) implements Command {}

  /** Makes a batch visible on a shard; {@code totals} is empty if another shard has done so. */
  record PublishBatch(ShardView shard, long batch, List<ControlTotals> totals) implements Command {}

  /** Drops a shard's unpublished commits, or with {@code rebuild} all its rows. */
  record DiscardCommits(ShardView shard, boolean rebuild) implements Command {}

  /** Gives the next batch a new timeout, because it is computed again. */
  record RestartPublicationWait() implements Command {}

  /** Replaces the memory shortages, with their alarms and their refusal of input. */
  record ReplaceShortages(List<Shortage> shortages) implements Command {}

  /** Raises or renews an alarm. */
  record RaiseAlarm(Alarm alarm) implements Command {
    public RaiseAlarm(AlarmType type, String subject, String cause) {
      this(type.createAlarm(subject, cause));
    }
  }

  /** Ends an alarm. */
  record ClearAlarm(AlarmType type, String subject) implements Command {}
}
