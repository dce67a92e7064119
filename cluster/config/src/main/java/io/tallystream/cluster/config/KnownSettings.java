package io.tallystream.cluster.config;

import io.tallystream.coordinator.config.ArchiveConfig;
import io.tallystream.coordinator.config.CoordinatorSettings;
import io.tallystream.coordinator.log.MetadataLogSettings;
import io.tallystream.ledger.config.LedgerSettings;
import io.tallystream.postgresql.PostgresSettings;
import io.tallystream.protocol.config.Setting;
import io.tallystream.protocol.transport.MessengerSettings;
import io.tallystream.worker.WorkerSettings;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The settings of all areas. */
public final class KnownSettings {
  /** Every setting and test-only limit, ordered by name. */
  public static final List<Setting> DECLARED =
      Stream.of(
              List.of(ArchiveConfig.RETENTION_MILLIS),
              CoordinatorSettings.ALL,
              LedgerSettings.ALL,
              MessengerSettings.ALL,
              MetadataLogSettings.ALL,
              PostgresSettings.ALL,
              WorkerSettings.ALL)
          .flatMap(List::stream)
          .distinct()
          .sorted(Comparator.comparing(Setting::name))
          .toList();

  /** Settings of earlier releases, which a configuration file may still have. */
  private static final Set<String> REMOVED_NAMES =
      Set.of(
          "checkpoint_increment_percent",
          "postgresql_merge_connections",
          "peer_reconnect_delay_millis",
          "retained_slice_bytes");

  /**
   * Limits that are fixed except in a cluster for tests, which lowers them so that a short run
   * reaches them; see journal/settings-and-timeouts.md.
   */
  static final Set<String> TEST_ONLY_NAMES =
      Set.of(
          "block_cache_bytes",
          "block_sync_delay_millis",
          "checkpoint_interval_records",
          "checkpoint_max_speedup",
          "copy_page_bytes",
          "ledger_audit_checkpoint_batches",
          "ledger_compaction_min_bytes",
          "ledger_file_bytes",
          "ledger_group_commit_millis",
          "ledger_page_bytes",
          "ledger_read_floor_millis",
          "ledger_write_queue_bytes",
          "log_file_bytes",
          "max_batch_runs",
          "max_block_bytes",
          "max_block_records",
          "max_block_runs",
          "max_range_records",
          "max_unpublished_batches",
          "max_unsynced_block_bytes",
          "metadata_max_append_bytes",
          "metadata_snapshot_interval_bytes",
          "metadata_snapshot_interval_entries",
          "min_site_transfer_rate",
          "peer_queue_bytes",
          "replay_window_records",
          "replica_timeout_millis",
          "run_page_bytes",
          "scrub_interval_millis",
          "site_balance_interval_millis",
          "site_poll_interval_millis",
          "site_read_window_bytes",
          "straggler_timeout_millis");

  /** The settings of any cluster, ordered by name. */
  static final List<Setting> ALL =
      DECLARED.stream().filter(setting -> !TEST_ONLY_NAMES.contains(setting.name())).toList();

  private KnownSettings() {}

  /** Returns why a configuration file's setting {@code name} has no effect, if it has none. */
  static Optional<String> findIgnoreReason(String name, boolean forTests) {
    if (REMOVED_NAMES.contains(name)) {
      return Optional.of("no longer exists");
    }
    return TEST_ONLY_NAMES.contains(name) && !forTests
        ? Optional.of("is fixed, except in a cluster for tests")
        : Optional.empty();
  }

  /** Refuses an unknown {@code name} or a {@code value} out of range. */
  public static void checkSetting(String name, long value) {
    Setting setting =
        DECLARED.stream()
            .filter(candidate -> candidate.name().equals(name))
            .findFirst()
            .orElseThrow(
                () ->
                    new ConfigurationException(
                        "unknown setting %s; see docs/configuration.md".formatted(name)));
    try {
      setting.checkValue(value);
    } catch (IllegalArgumentException invalid) {
      throw new ConfigurationException("setting " + invalid.getMessage(), invalid);
    }
  }
}
