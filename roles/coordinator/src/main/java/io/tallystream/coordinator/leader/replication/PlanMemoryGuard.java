package io.tallystream.coordinator.leader.replication;

import io.tallystream.coordinator.leader.context.LeaderContext;
import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.AlarmType;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.ControlCommand;

/**
 * Measures the unreleased plans, the superseded JAR files and the entries that await the archive
 * against the heap, in which every coordinator keeps them.
 */
public record PlanMemoryGuard(LeaderContext context, ClusterState state) {
  private static final AlarmType PLAN_MEMORY_FULL =
      new AlarmType(
          "plan_memory_full",
          "Clear what stalls the release, or give the coordinators a larger heap.");

  /** A snapshot and the log hold further copies of the plans. */
  private static final int HEAP_DIVISOR = 8;

  /**
   * Archive entries, and JAR files below feature level 5, are copied into each snapshot's first
   * chunk. The heap holds them, two snapshots and a write buffer at once.
   */
  private static final int INLINE_COPY_COUNT = 4;

  /** Larger commands hold data: a JAR file, rows or a row filter. */
  private static final int MAX_SMALL_COMMAND_BYTES = 4 << 10;

  /** A release may depend on a small command, such as the cursor of an event consumer. */
  private static final int SMALL_COMMAND_LIMIT_FACTOR = 2;

  /** Each batch causes a round of checkpoints, so 1 GiB allows one in nine idle hours. */
  private static final int HEAP_BYTES_PER_IDLE_ENTRY = 64 << 10;

  /** Updates the usage that paces checkpoints, and returns whether more input may be planned. */
  public boolean checkPlanMemory() {
    long planBytes = measureRetainedBytes();
    long maxBytes = getMaxBytes();
    state.checkpointProgress.setPlanUsagePercent((int) Math.min(100, 100 * planBytes / maxBytes));
    if (planBytes < maxBytes) {
      context.alarms.clearAlarm(PLAN_MEMORY_FULL, "");
      return true;
    }
    context.alarms.raiseAlarm(
        PLAN_MEMORY_FULL,
        "",
        "The unreleased plans, with their JAR files and archive entries, take %d MiB of the leader's heap, so acknowledged input and large commands wait for the next release."
            .formatted(planBytes >> 20));
    return false;
  }

  /** Returns whether {@code command} may join the queue, which holds {@code queuedBytes}. */
  public boolean admitsCommand(ControlCommand command, long queuedBytes) {
    // The planner does not check while its window is full.
    checkPlanMemory();
    if (command.getSerializedSize() <= MAX_SMALL_COMMAND_BYTES) {
      return JobCommands.canReplan(command)
          || measureRetainedBytes() < SMALL_COMMAND_LIMIT_FACTOR * getMaxBytes();
    }
    // The plans of a stalled job are released only after the upgrade that repairs it.
    long retainedBytes =
        JobCommands.canReplan(command) ? measureInlineBytes() : measureRetainedBytes();
    return retainedBytes + INLINE_COPY_COUNT * queuedBytes < getMaxBytes();
  }

  /**
   * Returns whether an idle cluster needs a batch, whose manifest frees the entries of idle time.
   * From feature level 5, only the entries that start a branch or precede another kind of entry
   * accumulate.
   */
  public boolean isBatchDue() {
    return context.metadata.getIntentBatch() == context.metadata.getPlannedBatch()
        && context.metadata.getArchive().getNextBatchEntryCount()
            >= context.environment.getMaxHeapBytes() / HEAP_BYTES_PER_IDLE_ENTRY;
  }

  private long getMaxBytes() {
    return context.environment.getMaxHeapBytes() / HEAP_DIVISOR;
  }

  private long measureRetainedBytes() {
    return CheckpointPace.measurePlanBytes(context.metadata) + measureInlineBytes();
  }

  private long measureInlineBytes() {
    Metadata metadata = context.metadata;
    // Only an intent frees the latest entries, so they must not defer the batch that gets it.
    boolean expectsIntent = metadata.getIntentBatch() < metadata.getPlannedBatch();
    return INLINE_COPY_COUNT
        * (metadata.getJobRegistry().measureSupersededJarBytes()
            + metadata.getArchive().measurePendingBytes()
            + (expectsIntent ? metadata.getArchive().measureNextBatchBytes() : 0));
  }
}
