package io.tallystream.worker.execution;

import io.tallystream.protocol.proto.BatchLaunch;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.worker.storage.WorkerStorage;
import java.util.BitSet;
import java.util.concurrent.Callable;

/**
 * Loads a few checkpoints and maps a few ranges as a recovery does, and discards the results, so
 * that the JIT compiler's work is done before the first failure. See journal/recovery.md.
 */
final class RecoveryWarmer {
  // A worker with less state or input than this recovers quickly in any case.
  private static final int MIN_ATTEMPT_COUNT = 32;
  private static final long MIN_IMAGE_BYTES = 256 << 10;
  private static final int MIN_RANGE_RECORDS = 10_000;

  /** The share of the partitions that a filtered map requests is one in this many. */
  private static final int PARTITION_STRIDE = 8;

  private final ExecutorContext context;
  private final AttemptSet attempts;
  private long remainingRecordCount = 3_000_000;
  private int remainingFullLoadCount = 8;
  private int remainingChainLoadCount = 8;

  RecoveryWarmer(ExecutorContext context, AttemptSet attempts) {
    this.context = context;
    this.attempts = attempts;
  }

  /** Maps the first range of {@code launch} once more, until enough records were mapped. */
  void warmUpMap(BatchLaunch launch) {
    if (remainingRecordCount <= 0 || launch.getRangesCount() == 0 || !hasManyAttempts()) {
      return;
    }
    PlanRange range = launch.getRanges(0);
    if (range.getRecordCount() >= MIN_RANGE_RECORDS) {
      remainingRecordCount -= range.getRecordCount();
      BitSet partitions = new BitSet();
      for (int index = 0; index < context.cluster().partitionCount(); index += PARTITION_STRIDE) {
        partitions.set(index);
      }
      WorkerStorage.Reader reader = context.storage().createBlockReader(range.getBlocks());
      submitTask(
          () -> context.job().mapRange(launch.getHeader(), range, reader.readAll(), partitions));
    }
  }

  /** Loads one stored checkpoint, until enough with and without increments were loaded. */
  void warmUpLoad() {
    if (remainingChainLoadCount == 0 || !hasManyAttempts()) {
      return;
    }
    for (PartitionAttempt attempt : attempts.getAttempts()) {
      CheckpointChain chain = attempt.checkpointChain;
      if (chain != null
          && chain.fullImageBytes() >= MIN_IMAGE_BYTES
          && (chain.incrementCount() > 0 || remainingFullLoadCount > 0)) {
        if (chain.incrementCount() > 0) {
          remainingChainLoadCount--;
        } else {
          remainingFullLoadCount--;
        }
        WorkerStorage.Reader reader = context.storage().createCheckpointReader(chain.latest());
        submitTask(() -> context.job().readCheckpoint(reader.readAll()));
        return;
      }
    }
  }

  private boolean hasManyAttempts() {
    return attempts.getAttempts().size() >= MIN_ATTEMPT_COUNT;
  }

  /** A failure needs no handling: the store reports damage, and the real task a job's error. */
  private <T> void submitTask(Callable<T> task) {
    context.environment().getComputeExecutor().submitTask(task, result -> {}, failure -> {});
  }
}
