package io.tallystream.worker.execution;

import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.AttemptProgress;
import io.tallystream.protocol.proto.AttemptSpec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BootstrapRequest;
import io.tallystream.protocol.proto.ReduceSizes;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.worker.spill.SpillableState;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * This worker's computation of one partition: its phase, and the one task that may own its state.
 * Used on the main event loop.
 */
final class PartitionAttempt {
  /** The phases, in order. An attempt can end in any of them. */
  enum Phase {
    /** It has no state yet. */
    LOADING,
    /** Its shard has yet to confirm the loaded rows. Skipped unless the shard lost them. */
    BOOTSTRAPPING,
    RUNNING,
    /** It failed or left the assignment. A task that is still running has no effect. */
    ENDED
  }

  /** The tasks that own the state, each with the phases in which it may start. */
  enum Task {
    LOAD(Phase.LOADING),
    EXPORT_BOOTSTRAP(Phase.BOOTSTRAPPING),
    REDUCE(Phase.RUNNING),
    CHECKPOINT(Phase.RUNNING),
    ISOLATED_RUN(Phase.RUNNING),
    READ_LOOKUP_TABLE(Phase.BOOTSTRAPPING, Phase.RUNNING);

    private final Phase firstPhase;
    private final Phase lastPhase;

    Task(Phase phase) {
      this(phase, phase);
    }

    Task(Phase firstPhase, Phase lastPhase) {
      this.firstPhase = firstPhase;
      this.lastPhase = lastPhase;
    }
  }

  final AttemptSpec spec;
  final int partition;

  /** Outputs that the ledger has not confirmed, in batch order. */
  final Deque<UncommittedOutput> outputs = new ArrayDeque<>();

  final AttemptCheckpoints checkpoints = new AttemptCheckpoints();
  final StageBuffers stageBuffers;

  /** Whether the shard has answered RETRY since it last announced capacity. */
  boolean commitRefused;

  /** Whether the state cannot be loaded from the ledger. The leader then starts another attempt. */
  boolean sourceFailed;

  /** The fewest changed rows that a commit may omit, as the shard last announced it. */
  int minOmittedRowCount = Integer.MAX_VALUE;

  /** When the bootstrap is next sent. */
  long bootstrapDueMillis = Long.MIN_VALUE;

  /** The request that carries a chunk of the bootstrap. */
  Requests.Call bootstrapCall = () -> {};

  /** Confirmed outputs that the shard's standby may lack, in batch order. */
  private final Deque<UncommittedOutput> keptOutputs = new ArrayDeque<>();

  private Phase phase = Phase.LOADING;
  private @Nullable Task runningTask;
  private final SpillableState state;
  private AttemptSpec target;
  private long appliedBatch;
  private int branchId;
  private long committedBatch;
  private long inputBytes;

  /** The size of the largest output since the attempt last held none. */
  private long maxOutputBytes;

  /** The batches that the running task reduces. */
  private int runningBatchCount;

  private List<BootstrapRequest> bootstrapChunks = List.of();
  private ReduceSizes latestSizes = ReduceSizes.getDefaultInstance();

  PartitionAttempt(AttemptSpec spec, SpillableState state) {
    this.state = state;
    this.spec = spec;
    target = spec;
    partition = spec.getPartition();
    appliedBatch = Math.max(spec.getCheckpoint().getBatch(), spec.getStateSource().getBatch());
    stageBuffers = new StageBuffers(appliedBatch);
    branchId =
        spec.hasStateSource()
            ? spec.getStateSource().getBranchId()
            : TimelineMarks.getBranchId(spec.getCheckpoint());
    committedBatch = spec.getBootstrap() ? -1 : Math.max(appliedBatch, spec.getCommitAfterBatch());
  }

  Phase getPhase() {
    return phase;
  }

  /** Returns whether no task owns the state. */
  boolean isIdle() {
    return runningTask == null;
  }

  boolean isRunning(Task task) {
    return runningTask == task;
  }

  boolean canStartTask(Task task) {
    return isIdle() && (phase == task.firstPhase || phase == task.lastPhase);
  }

  /** Returns the state, which only the running task may use if there is one. */
  SpillableState getState() {
    return state;
  }

  /** Returns the ledger node, the view number and the generation of the attempt's writes. */
  AttemptSpec getTarget() {
    return target;
  }

  long getAppliedBatch() {
    return appliedBatch;
  }

  /** Returns the branch of the timeline that planned the applied batch. */
  int getBranchId() {
    return branchId;
  }

  /**
   * Returns the last batch that needs no commit from this attempt; -1 until its bootstrap is
   * confirmed.
   */
  long getCommittedBatch() {
    return committedBatch;
  }

  /** Returns the chunks of the bootstrap while it awaits confirmation. */
  List<BootstrapRequest> getBootstrapChunks() {
    return bootstrapChunks;
  }

  /** Returns whether a bootstrap takes memory. */
  boolean holdsBootstrap() {
    return runningTask == Task.EXPORT_BOOTSTRAP || !bootstrapChunks.isEmpty();
  }

  void startTask(Task task) {
    if (!canStartTask(task)) {
      throw new IllegalStateException(
          "task=%s cannot start for partition=%d with phase=%s and runningTask=%s"
              .formatted(task, partition, phase, runningTask));
    }
    runningTask = task;
    state.startUse();
  }

  void finishTask() {
    runningTask = null;
    runningBatchCount = 0;
    state.finishUse();
    if (phase == Phase.ENDED) {
      state.discardState();
    }
  }

  void markLoaded() {
    if (phase == Phase.LOADING) {
      phase = spec.getBootstrap() ? Phase.BOOTSTRAPPING : Phase.RUNNING;
    }
  }

  void setBootstrapChunks(List<BootstrapRequest> chunks) {
    bootstrapChunks = chunks;
  }

  void confirmBootstrap() {
    if (phase == Phase.BOOTSTRAPPING) {
      phase = Phase.RUNNING;
      bootstrapChunks = List.of();
      committedBatch = appliedBatch;
    }
  }

  /** Returns the expected size of the next output. */
  long getMaxOutputBytes() {
    return maxOutputBytes;
  }

  /** Returns an upper estimate of the heap that the held outputs and those in progress take. */
  long estimateOutputBytes() {
    return maxOutputBytes * (outputs.size() + keptOutputs.size() + runningBatchCount);
  }

  /** Notes a batch of the next task, and adds the size of its input to the moving average. */
  void recordInput(long byteCount) {
    runningBatchCount++;
    inputBytes += inputBytes == 0 ? byteCount : (byteCount - inputBytes) / 8;
  }

  /** Records that the batches up to that of {@code lastHeader} were applied. */
  void addOutputs(BatchHeader lastHeader, List<UncommittedOutput> newOutputs) {
    appliedBatch = lastHeader.getBatch();
    branchId = lastHeader.getBranchId();
    if (outputs.isEmpty() && keptOutputs.isEmpty() && !newOutputs.isEmpty()) {
      maxOutputBytes = 0;
    }
    newOutputs.forEach(output -> maxOutputBytes = Math.max(maxOutputBytes, output.retainedBytes));
    outputs.addAll(newOutputs);
    if (!newOutputs.isEmpty()) {
      latestSizes = outputs.getLast().sizes;
    }
  }

  ReduceSizes getLatestSizes() {
    return latestSizes;
  }

  /** The hash chain makes the confirmation of a batch cover the earlier ones. */
  void confirmCommit(long batch) {
    while (!outputs.isEmpty() && outputs.getFirst().batch <= batch) {
      keptOutputs.add(outputs.removeFirst());
    }
    committedBatch = Math.max(committedBatch, batch);
  }

  /** Drops the confirmed outputs that the standby has too. */
  void dropCopiedOutputs(long standbyBatch) {
    keptOutputs.removeIf(kept -> kept.batch <= standbyBatch);
  }

  void markEnded() {
    phase = Phase.ENDED;
    if (isIdle()) {
      state.discardState();
    }
  }

  /** Writes to the primary of a later view from now on, beginning with the kept outputs. */
  void redirectWrites(AttemptSpec newTarget) {
    target = newTarget;
    while (!keptOutputs.isEmpty()) {
      outputs.addFirst(keptOutputs.removeLast());
      committedBatch = outputs.getFirst().batch - 1;
    }
    resendWrites();
  }

  /** Makes the bootstrap and every unconfirmed output due. */
  void resendWrites() {
    bootstrapCall.cancelRequest();
    bootstrapDueMillis = Long.MIN_VALUE;
    for (UncommittedOutput pending : outputs) {
      if (pending.getOutput() != null) {
        pending.dueMillis = Long.MIN_VALUE;
      }
    }
  }

  AttemptProgress getProgress(boolean awaitingInput) {
    return AttemptProgress.newBuilder()
        .setAttempt(spec.getAttempt())
        .setPartition(partition)
        .setGeneration(target.getGeneration())
        .setViewNumber(target.getViewNumber())
        .setAppliedBatch(appliedBatch)
        .setForwardsAfterBatch(stageBuffers.getForwardsAfterBatch())
        .setCommittedBatch(committedBatch)
        .setLoading(phase != Phase.RUNNING)
        .setAwaitingInput(awaitingInput)
        .setSourceFailed(sourceFailed)
        .setInputBytes(inputBytes)
        .setCheckpointing(checkpoints.isInProgress())
        .setStateBytes(state.getRetainedBytes())
        .build();
  }
}
