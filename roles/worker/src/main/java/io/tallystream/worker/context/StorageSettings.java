package io.tallystream.worker.context;

import io.tallystream.protocol.config.Setting;
import java.util.List;

/** The tuning parameters of replication, the logs and repair. */
public final class StorageSettings {
  public static final Setting MAX_LOG_BYTES =
      new Setting(
          "max_log_bytes",
          8L << 30,
          1 << 10,
          1L << 50,
          "Unreleased block bytes per worker at which it refuses input.");
  public static final Setting DISK_RESERVE_BYTES =
      new Setting(
          "disk_reserve_bytes",
          1L << 30,
          0,
          1L << 50,
          "Free disk space that input leaves for repair, on top of the space for checkpoints.");
  public static final Setting RETAINED_BLOCK_BYTES =
      new Setting(
          "retained_block_bytes",
          40L << 30,
          0,
          1L << 50,
          "Released blocks that a worker keeps, to compare resends with; less if the disk is short.");
  public static final Setting RESEND_INDEX_BYTES =
      new Setting(
          "resend_index_bytes",
          512 << 20,
          1 << 10,
          1L << 40,
          "Heap for a worker's indexes of retained blocks and their frames; at most a sixth of the heap.");
  public static final Setting LOG_FILE_BYTES =
      new Setting(
          "log_file_bytes",
          32 << 20,
          256,
          1 << 30,
          "Size of one block or checkpoint file; reduced on a host with many workers.");
  public static final Setting SYNC_DELAY_MILLIS =
      new Setting(
          "block_sync_delay_millis",
          5,
          0,
          1_000,
          "Longest wait of a block for two more, so that one fdatasync covers all three. Checkpoints wait as long.");
  public static final Setting MAX_UNSYNCED_BYTES =
      new Setting(
          "max_unsynced_block_bytes",
          96 << 20,
          1 << 10,
          1L << 34,
          "Block bytes waiting for the disk at which a worker refuses more.");
  public static final Setting PEER_TIMEOUT_MILLIS =
      new Setting(
          "replica_timeout_millis",
          200,
          10,
          60_000,
          "Least time without an answer after which a receiver replaces a replica.");
  public static final Setting BLOCK_CACHE_BYTES =
      new Setting(
          "block_cache_bytes",
          128 << 20,
          0,
          1L << 40,
          "Memory for a worker's own recent blocks; an eighth as much again holds runs.");
  public static final Setting RUN_PAGE_BYTES =
      new Setting(
          "run_page_bytes", 2 << 20, 1, 64 << 20, "Encoded runs in one report to the leader.");
  public static final Setting COPY_PAGE_BYTES =
      new Setting(
          "copy_page_bytes",
          2 << 20,
          1,
          64 << 20,
          "Blocks or checkpoint chunks in one message between workers.");
  public static final Setting REPAIR_BYTES_PER_SECOND =
      new Setting(
          "repair_bytes_per_second",
          128 << 20,
          1 << 10,
          1L << 40,
          "Rate at which one worker fetches blocks, and likewise checkpoints, for repair.");
  public static final Setting SCRUB_BYTES_PER_SECOND =
      new Setting(
          "scrub_bytes_per_second",
          4 << 20,
          0,
          1 << 30,
          "Rate at which each of a worker's two logs is reread to find damage; 0 disables it.");
  public static final Setting SCRUB_INTERVAL_MILLIS =
      new Setting(
          "scrub_interval_millis", 120_000, 0, 86_400_000, "Pause before each pass of the scrub.");

  public static final List<Setting> ALL =
      List.of(
          MAX_LOG_BYTES,
          DISK_RESERVE_BYTES,
          RETAINED_BLOCK_BYTES,
          RESEND_INDEX_BYTES,
          LOG_FILE_BYTES,
          SYNC_DELAY_MILLIS,
          MAX_UNSYNCED_BYTES,
          PEER_TIMEOUT_MILLIS,
          BLOCK_CACHE_BYTES,
          RUN_PAGE_BYTES,
          COPY_PAGE_BYTES,
          REPAIR_BYTES_PER_SECOND,
          SCRUB_BYTES_PER_SECOND,
          SCRUB_INTERVAL_MILLIS);

  private StorageSettings() {}

  /** Returns the heap for the frame index, which is twice that for the retained blocks. */
  public static long getFrameIndexBytes(WorkerContext context) {
    long heapShareBytes = context.environment().getMaxHeapBytes() / 6;
    return Math.min(context.getScaledSetting(RESEND_INDEX_BYTES), heapShareBytes) / 3 * 2;
  }
}
