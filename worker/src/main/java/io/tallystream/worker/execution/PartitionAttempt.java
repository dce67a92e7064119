package io.tallystream.worker.execution;

import io.tallystream.engine.PartitionState;
import io.tallystream.protocol.HistoryMarks;
import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.SeedRequest;
import io.tallystream.worker.storage.CheckpointImage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** This worker's computation of one partition. Its fields belong to the main event loop. */
final class PartitionAttempt {
  final AttemptSpec spec;
  final int partition;

  /** Outputs that the ledger has not confirmed, in batch order. */
  final Deque<UncommittedOutput> outputs = new ArrayDeque<>();

  /** Confirmed outputs that the shard's hot copy may lack, in batch order. */
  final Deque<UncommittedOutput> keptOutputs = new ArrayDeque<>();

  /** Supplies the ledger node, the view number and the generation of the attempt's writes. */
  AttemptSpec target;

  /** Null while the checkpoint is loading; a task owns it while {@link #busy}. */
  @Nullable PartitionState state;

  boolean busy;
  long appliedBatch;

  /** The branch of the history that planned {@link #appliedBatch}. */
  int branchId;

  /** The last batch that needs no commit from this attempt; -1 until its seed is confirmed. */
  long committedBatch;

  /** Whether the shard has answered RETRY since it last announced capacity. */
  boolean commitRefused;

  long inputBytes;

  /** The size of {@link #state} after the latest task. */
  long stateBytes;

  /** The chunks of the seed while it awaits confirmation, and when they are next sent. */
  List<SeedRequest> seedChunks = List.of();

  long seedDueMillis;

  /** The holders of an ordered checkpoint; empty if none is ordered. */
  List<String> checkpointHolders = List.of();

  /** An image that is stored once its batch is published with this attempt's output. */
  @Nullable CheckpointImage checkpointImage;

  /** The images that this attempt has stored since its last full one. */
  @Nullable CheckpointChain checkpointChain;

  PartitionAttempt(AttemptSpec spec) {
    this.spec = spec;
    target = spec;
    partition = spec.getPartition();
    appliedBatch = spec.getCheckpoint().getBatch();
    branchId = HistoryMarks.getBranchId(spec.getCheckpoint());
    committedBatch = spec.getSeed() ? -1 : Math.max(appliedBatch, spec.getCommitAfterBatch());
  }

  /** Call only while no task owns the state. */
  void measureState() {
    stateBytes = state == null ? 0 : state.getRetainedBytes();
  }

  /** Writes to the holder of a later view from now on, beginning with the kept outputs. */
  void redirectWrites(AttemptSpec newTarget) {
    target = newTarget;
    while (!keptOutputs.isEmpty()) {
      outputs.addFirst(keptOutputs.removeLast());
      committedBatch = outputs.getFirst().batch - 1;
    }
    seedDueMillis = Long.MIN_VALUE;
    for (UncommittedOutput pending : outputs) {
      if (pending.getOutput() != null) {
        pending.dueMillis = Long.MIN_VALUE;
        pending.sendCount = 0;
      }
    }
  }

  boolean isSeeding() {
    return committedBatch < 0;
  }

  AttemptProgress getProgress(boolean awaitingInput) {
    return AttemptProgress.newBuilder()
        .setAttempt(spec.getAttempt())
        .setPartition(partition)
        .setGeneration(target.getGeneration())
        .setViewNumber(target.getViewNumber())
        .setAppliedBatch(appliedBatch)
        .setCommittedBatch(committedBatch)
        .setLoading(state == null || isSeeding())
        .setAwaitingInput(awaitingInput)
        .setInputBytes(inputBytes)
        .setStateBytes(stateBytes)
        .setCheckpointing(!checkpointHolders.isEmpty())
        .build();
  }
}
