package io.tallystream.simulation.cluster;

import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.log.MetadataLogSettings;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.protocol.config.Setting;
import io.tallystream.protocol.transport.MessengerSettings;
import io.tallystream.simulation.runtime.Simulator;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.ingest.IngestSettings;
import java.util.List;
import java.util.function.ObjLongConsumer;

/**
 * The values that a seed may give to settings: small enough that a short run reaches every limit.
 */
final class SettingRanges {
  /** With {@code probability}, the setting gets a log-uniform value; otherwise its default. */
  private record Range(Setting setting, double probability, long minimum, long maximum) {}

  private static final List<Range> RANGES =
      List.of(
          new Range(CoordinatorSettings.POLL_INTERVAL, 0.3, 50, 400),
          new Range(CoordinatorSettings.WORKER_TIMEOUT, 0.3, 100, 2_000),
          new Range(CoordinatorSettings.LEDGER_FAILOVER_MILLIS, 0.3, 200, 600),
          new Range(CoordinatorSettings.REPAIR_DELAY, 0.8, 10, 4_000),
          new Range(CoordinatorSettings.MAX_BACKLOG_MILLIS, 0.4, 100, 1_500),
          new Range(CoordinatorSettings.MIN_ADMISSION_RATE, 0.5, 10, 300),
          new Range(CoordinatorSettings.MAX_BATCH_RECORDS, 0.4, 30, 500),
          new Range(CoordinatorSettings.MAX_BATCH_RUNS, 0.3, 8, 100),
          new Range(CoordinatorSettings.MAX_BATCH_BYTES, 0.15, 1_000, 20_000),
          new Range(CoordinatorSettings.MAX_RANGE_BYTES, 0.2, 1, 4_000),
          new Range(CoordinatorSettings.MAX_RANGE_RECORDS, 0.5, 1, 100),
          new Range(CoordinatorSettings.MAX_UNPUBLISHED_BATCHES, 0.4, 1, 16),
          new Range(CoordinatorSettings.REPLAY_WINDOW_RECORDS, 0.3, 200, 5_000),
          new Range(CoordinatorSettings.CHECKPOINT_INTERVAL, 0.95, 100, 5_000),
          new Range(CoordinatorSettings.CHECKPOINT_RECORDS, 0.2, 50, 2_000),
          new Range(CoordinatorSettings.CHECKPOINT_MAX_SPEEDUP, 0.5, 1, 100),
          new Range(CoordinatorSettings.STRAGGLER_TIMEOUT, 0.5, 10, 400),
          new Range(CoordinatorSettings.STANDBY_PERCENT, 0.2, 10, 100),
          new Range(CoordinatorSettings.RELAY_WORKER_COUNT, 0.3, 2, 4),
          new Range(CoordinatorSettings.SITE_BALANCE_INTERVAL, 0.6, 200, 2_000),
          new Range(CoordinatorSettings.MAX_LOAD_SHARE_PERCENT, 0.2, 100, 170),
          new Range(CoordinatorSettings.MIN_SITE_TRANSFER_RATE, 0.6, 1, 20),
          new Range(MetadataLogSettings.LEADER_TIMEOUT_MILLIS, 0.2, 300, 1_500),
          new Range(MetadataLogSettings.SNAPSHOT_INTERVAL_BYTES, 0.4, 1_024, 30_000),
          new Range(MetadataLogSettings.SNAPSHOT_INTERVAL_ENTRIES, 0.4, 10, 100),
          new Range(MetadataLogSettings.MAX_APPEND_BYTES, 0.3, 1, 2_000),
          new Range(MessengerSettings.MAX_QUEUED_BYTES, 0.2, 4_096, 100_000),
          new Range(IngestSettings.BLOCK_INTERVAL_MILLIS, 0.5, 1, 200),
          new Range(IngestSettings.MAX_BLOCK_BYTES, 0.2, 1, 1_000),
          new Range(IngestSettings.MAX_BLOCK_RECORDS, 0.2, 1, 50),
          new Range(IngestSettings.MAX_BLOCK_RUNS, 0.2, 1, 4),
          new Range(IngestSettings.MAX_PENDING_BYTES, 0.2, 1_024, 20_000),
          new Range(IngestSettings.READ_WINDOW_BYTES, 0.2, 1_024, 20_000),
          new Range(StorageSettings.MAX_LOG_BYTES, 0.3, 8_192, 100_000),
          new Range(StorageSettings.RETAINED_BLOCK_BYTES, 0.3, 1, 30_000),
          new Range(StorageSettings.RESEND_INDEX_BYTES, 0.15, 1_024, 100_000),
          new Range(StorageSettings.LOG_FILE_BYTES, 0.9, 256, 16_384),
          new Range(StorageSettings.SYNC_DELAY_MILLIS, 0.3, 1, 50),
          new Range(StorageSettings.MAX_UNSYNCED_BYTES, 0.2, 1_024, 20_000),
          new Range(StorageSettings.PEER_TIMEOUT_MILLIS, 0.3, 50, 600),
          new Range(StorageSettings.BLOCK_CACHE_BYTES, 0.5, 1, 20_000),
          new Range(StorageSettings.RUN_PAGE_BYTES, 0.3, 200, 2_000),
          new Range(StorageSettings.COPY_PAGE_BYTES, 0.5, 1, 4_000),
          new Range(StorageSettings.REPAIR_BYTES_PER_SECOND, 0.2, 20_000, 200_000),
          new Range(LedgerSettings.HISTORY_BYTES, 0.5, 1, 20_000),
          new Range(LedgerSettings.AUDIT_BYTES, 0.15, 1, 10_000),
          new Range(LedgerSettings.AUDIT_CHECKPOINT_BATCHES, 0.6, 1, 40),
          new Range(LedgerSettings.FILE_BYTES, 0.9, 1_024, 32_768),
          new Range(LedgerSettings.PAGE_BYTES, 0.4, 200, 4_000),
          new Range(LedgerSettings.COMPACTION_RATIO_PERCENT, 0.3, 10, 1_000),
          new Range(LedgerSettings.COMPACTION_MIN_BYTES, 0.9, 1, 2_000),
          new Range(LedgerSettings.GROUP_COMMIT_MILLIS, 0.2, 1, 50),
          new Range(LedgerSettings.WRITE_QUEUE_BYTES, 0.2, 500, 10_000),
          new Range(LedgerSettings.READ_FLOOR_MILLIS, 0.4, 100, 2_000),
          new Range(StorageSettings.SCRUB_INTERVAL_MILLIS, 0.5, 500, 10_000));

  private SettingRanges() {}

  static void drawSettings(Simulator simulator, ObjLongConsumer<Setting> target) {
    for (Range range : RANGES) {
      if (simulator.drawChance(range.probability)) {
        target.accept(range.setting, simulator.drawLogUniform(range.minimum, range.maximum));
      }
    }
  }
}
