package io.tallystream.worker.execution;

import io.tallystream.protocol.config.Setting;
import java.util.List;

/** The tuning parameters of a worker's tasks. */
public final class ExecutionSettings {
  public static final Setting CHECKPOINT_INCREMENT_PERCENT =
      new Setting(
          "checkpoint_increment_percent",
          60,
          0,
          1_000,
          "Size of a partition's incremental checkpoints, relative to its full one, at which the next is full again. A higher value saves CPU, and costs disk space and loading time.");

  /**
   * Retained slices spare a recovery seven eighths of its scan, which shortens the stall by 0.1 to
   * 0.5 s with a built-in job. They are off because they take gigabytes of heap and some collection
   * time. Turn them on for an expensive map function. See journal/recovery.md.
   */
  public static final Setting RETAINED_SLICE_BYTES =
      new Setting(
          "retained_slice_bytes",
          0,
          0,
          1L << 40,
          "Memory for a worker's map output of the last minute, which a recovery sends again instead of mapping the blocks.");

  public static final List<Setting> ALL =
      List.of(CHECKPOINT_INCREMENT_PERCENT, RETAINED_SLICE_BYTES);

  private ExecutionSettings() {}
}
