package io.tallystream.worker.execution;

import io.tallystream.protocol.config.Setting;
import java.util.List;

/** The tuning parameters of a worker's tasks. */
public final class ExecutionSettings {
  public static final Setting FUNCTION_TIMEOUT_MILLIS =
      new Setting(
          "function_timeout_millis",
          10_000,
          100,
          3_600_000,
          "CPU time of one call of a job's function, after which its record is rejected as `poison_record`.");

  public static final List<Setting> ALL = List.of(FUNCTION_TIMEOUT_MILLIS);

  private ExecutionSettings() {}
}
