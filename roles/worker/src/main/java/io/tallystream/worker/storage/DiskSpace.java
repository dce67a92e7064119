package io.tallystream.worker.storage;

import io.tallystream.protocol.proto.DiskLevel;
import io.tallystream.runtime.Metrics.Metric;
import io.tallystream.worker.blob.BlobStore;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import java.io.IOException;
import java.util.EnumMap;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Decides which writes fit. As the disk fills, input is refused first, then replicas and spare
 * copies, then the repair that makes data durable, and checkpoints last, because only a checkpoint
 * lets the leader release the log.
 */
final class DiskSpace {
  /** The reserve on a file system too small for the configured one. */
  private static final long MIN_RESERVE_BYTES = 16 << 20;

  /** Long enough for the leader to repeat the refused request with another worker. */
  private static final long REFUSAL_REPORT_MILLIS = 15_000;

  /**
   * Input is refused once the index of unreleased blocks takes one part in this many of the heap.
   */
  private static final int BLOCK_HEAP_DIVISOR = 4;

  private final WorkerContext context;
  private final BlobStore blockLog;
  private final CheckpointStore checkpoints;
  private final long maxLogBytes;
  private final long maxBlockCount;
  private final long maxReserveBytes;
  private final Metric logBytesGauge;
  private final Metric checkpointBytesGauge;
  private final Metric usageGauge;
  private final Map<DiskLevel, Long> refusalExpiryMillis = new EnumMap<>(DiskLevel.class);

  /** The usable bytes at the last measurement, plus all that had been written until then. */
  private long writeLimitBytes;

  private long reserveBytes;

  private boolean measuring;

  DiskSpace(WorkerContext context, BlobStore blockLog, CheckpointStore checkpoints)
      throws IOException {
    this.context = context;
    this.blockLog = blockLog;
    this.checkpoints = checkpoints;
    maxLogBytes = context.getSetting(StorageSettings.MAX_LOG_BYTES);
    maxBlockCount =
        context.getHeapShareBytes(BLOCK_HEAP_DIVISOR) / RetainedBlocks.HEAP_BYTES_PER_BLOCK;
    maxReserveBytes = context.getSetting(StorageSettings.DISK_RESERVE_BYTES);
    logBytesGauge = context.getMetric("block_log_bytes", "Bytes of retained blocks.");
    checkpointBytesGauge = context.getMetric("checkpoint_log_bytes", "Bytes of checkpoints held.");
    usageGauge =
        context.getMetric("block_log_usage_percent", "At 100, this worker refuses new input.");
    applyMeasurement(context.environment().getDisk().getUsableBytes(), getWrittenBytes());
  }

  /** Starts to measure the free space, which other processes also consume. */
  void measureFreeSpace() {
    if (measuring) {
      return;
    }
    measuring = true;
    long writtenBytes = getWrittenBytes();
    context
        .environment()
        .getComputeExecutor()
        .submitTask(
            context.environment().getDisk()::getUsableBytes,
            usableBytes -> {
              measuring = false;
              applyMeasurement(usableBytes, writtenBytes);
            },
            failure -> measuring = false);
  }

  boolean canAcceptInput() {
    return getInputHeadroomBytes(0) > 0 && !isLogFull();
  }

  boolean isLogFull() {
    return blockLog.getLiveBytes() >= maxLogBytes || blockLog.getLiveCount() >= maxBlockCount;
  }

  /**
   * Allows a margin past the input bound, so that blocks already admitted can become durable. One
   * request may exceed any margin, but then fills its writer's log, which admits no further input.
   */
  boolean canAcceptReplica(boolean writerLogFull) {
    return (writerLogFull
            || (blockLog.getLiveBytes() < maxLogBytes + maxLogBytes / 8
                && blockLog.getLiveCount() < maxBlockCount + maxBlockCount / 8))
        && hasSpace(DiskLevel.DISK_LEVEL_NO_SPARE_COPIES, 0);
  }

  /** Returns the level from which a repair is refused. */
  static DiskLevel getRepairLimit(boolean spareCopy) {
    return spareCopy ? DiskLevel.DISK_LEVEL_NO_SPARE_COPIES : DiskLevel.DISK_LEVEL_NO_REPAIR;
  }

  /**
   * Returns whether {@code byteCount} more bytes keep the disk below the level {@code limit}. If
   * not, that level is reported for a while, so that the leader chooses another worker.
   */
  boolean admitCopy(DiskLevel limit, long byteCount) {
    boolean admitted = hasSpace(limit, byteCount);
    if (!admitted) {
      refusalExpiryMillis.put(limit, context.getMonotonicMillis() + REFUSAL_REPORT_MILLIS);
    }
    return admitted;
  }

  DiskLevel getLevel() {
    refusalExpiryMillis
        .values()
        .removeIf(expiryMillis -> expiryMillis <= context.getMonotonicMillis());
    return Stream.of(
            DiskLevel.DISK_LEVEL_NO_CHECKPOINTS,
            DiskLevel.DISK_LEVEL_NO_REPAIR,
            DiskLevel.DISK_LEVEL_NO_SPARE_COPIES)
        .filter(level -> refusalExpiryMillis.containsKey(level) || !hasSpace(level, 0))
        .findFirst()
        .orElse(DiskLevel.DISK_LEVEL_NORMAL);
  }

  boolean canWriteCheckpoint(long byteCount) {
    return hasSpace(DiskLevel.DISK_LEVEL_NO_CHECKPOINTS, byteCount);
  }

  private boolean hasSpace(DiskLevel limit, long byteCount) {
    long minFreeBytes =
        switch (limit) {
          case DISK_LEVEL_NO_CHECKPOINTS -> reserveBytes / 8;
          case DISK_LEVEL_NO_REPAIR -> reserveBytes / 2;
          default -> getCheckpointReserveBytes() + reserveBytes * 3 / 4;
        };
    long blockLimit =
        switch (limit) {
          case DISK_LEVEL_NO_CHECKPOINTS -> Long.MAX_VALUE;
          case DISK_LEVEL_NO_REPAIR -> maxBlockCount * 7 / 4;
          default -> maxBlockCount * 5 / 4;
        };
    return getFreeBytes() - byteCount > minFreeBytes && blockLog.getLiveCount() < blockLimit;
  }

  /** Returns whether to free recycled and pinned bytes, which starts before input is refused. */
  boolean isNearReserve() {
    return getFreeBytes() <= getCheckpointReserveBytes() + 2 * reserveBytes;
  }

  /**
   * Returns how many bytes of released blocks this worker may keep: three quarters of its share of
   * the space that nothing else needs. Near the reserve, it gives up the whole shortfall.
   */
  long getSpareBytes() {
    long freeBytes = getFreeBytes() - getCheckpointReserveBytes() - 2 * reserveBytes;
    long shareBytes = Math.min(freeBytes, freeBytes / context.hostWorkerCount());
    return Math.max(0, shareBytes + blockLog.getReleasedBytes()) / 4 * 3;
  }

  int getUsagePercent() {
    long headroomBytes = canAcceptInput() ? getInputHeadroomBytes(blockLog.getReleasedBytes()) : 0;
    long logBytes = blockLog.getLiveBytes();
    return headroomBytes <= 0
        ? 100
        : (int)
            Math.max(
                100 * logBytes / (logBytes + headroomBytes),
                100 * blockLog.getLiveCount() / maxBlockCount);
  }

  /** Once the growth is positive, a block takes its size twice: in the log and in the reserve. */
  private long getInputHeadroomBytes(long reclaimableBytes) {
    long freeBytes = getFreeBytes() + reclaimableBytes - getImageBytes() - reserveBytes;
    return Math.min(
        maxLogBytes - blockLog.getLiveBytes(),
        Math.min(freeBytes, (freeBytes - estimateGrowthBytes()) / 2));
  }

  /** Returns the space for one more checkpoint of every partition copy on this host. */
  private long getCheckpointReserveBytes() {
    return getImageBytes() + Math.max(0, estimateGrowthBytes());
  }

  private long getImageBytes() {
    return checkpoints.getFullImageBytes() * context.hostWorkerCount();
  }

  /**
   * Returns what the unreleased blocks may add to the next checkpoints, less the part of {@link
   * #reserveBytes} that replicas leave free. No block is freed until all of them are stored.
   */
  private long estimateGrowthBytes() {
    return blockLog.getLiveBytes() * context.hostWorkerCount() - reserveBytes * 3 / 4;
  }

  private long getFreeBytes() {
    return writeLimitBytes
        - getWrittenBytes()
        - blockLog.getUnsyncedBytes()
        - checkpoints.getStore().getUnsyncedBytes();
  }

  private long getWrittenBytes() {
    return blockLog.getWrittenBytes() + checkpoints.getStore().getWrittenBytes();
  }

  private void applyMeasurement(long measuredBytes, long writtenBytes) {
    long usableBytes = Math.min(measuredBytes, Long.MAX_VALUE / 4);
    writeLimitBytes = usableBytes + writtenBytes;
    long capacityBytes =
        usableBytes
            + (blockLog.getLiveBytes() + blockLog.getReleasedBytes()) * context.hostWorkerCount();
    reserveBytes = Math.min(maxReserveBytes, Math.max(MIN_RESERVE_BYTES, capacityBytes / 4));
    logBytesGauge.set(blockLog.getLiveBytes());
    checkpointBytesGauge.set(checkpoints.getStore().getLiveBytes());
    usageGauge.set(getUsagePercent());
  }
}
