package io.tallystream.ledger.config;

import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Setting;
import io.tallystream.runtime.NodeEnvironment;
import java.util.List;

/**
 * The tuning parameters of ledger shards and their audit replicas. The shards that a node holds
 * divide the size of its history, manifests, rejects and write queue.
 */
public final class LedgerSettings {
  public static final Setting HISTORY_BYTES =
      new Setting(
          "ledger_history_bytes",
          8_000_000_000L,
          0,
          Long.MAX_VALUE / 4,
          "Size of the rows of past batches, above which the oldest batches are deleted.");

  /** Holds 100 days of 40,000 sites that each send 50 records a second. */
  public static final Setting AUDIT_BYTES =
      new Setting(
          "ledger_audit_bytes",
          800_000_000_000L,
          0,
          Long.MAX_VALUE / 4,
          "Size of compacted manifests, above which the oldest batches are deleted.");

  public static final Setting REJECT_BYTES =
      new Setting(
          "ledger_reject_bytes",
          16_000_000_000L,
          1,
          1L << 46,
          "Size of the open rejects, from which the input of the sites with the most is refused.");
  public static final Setting AUDIT_CHECKPOINT_BATCHES =
      new Setting(
          "ledger_audit_checkpoint_batches",
          256,
          1,
          65_536,
          "Batches between two cumulative checkpoints of the audit trail.");
  public static final Setting FILE_BYTES =
      new Setting("ledger_file_bytes", 32 << 20, 1024, 1 << 30, "Size of one data file.");
  public static final Setting PAGE_BYTES =
      new Setting(
          "ledger_page_bytes", 1 << 20, 64, 4 << 20, "Size of one message with audit items.");
  public static final Setting COMPACTION_RATIO_PERCENT =
      new Setting(
          "ledger_compaction_ratio_percent",
          600,
          1,
          10_000,
          "Size of a partition's deltas, relative to its snapshot, at which they are merged. A higher value saves CPU and slows reads.");
  public static final Setting COMPACTION_MIN_BYTES =
      new Setting(
          "ledger_compaction_min_bytes",
          1 << 20,
          1,
          1 << 30,
          "Size of a partition's deltas below which their size alone does not trigger a merge.");
  public static final Setting GROUP_COMMIT_MILLIS =
      new Setting(
          "ledger_group_commit_millis",
          5,
          0,
          1000,
          "Least interval between the starts of two synced groups of commits.");
  public static final Setting WRITE_QUEUE_BYTES =
      new Setting(
          "ledger_write_queue_bytes",
          256 << 20,
          1,
          1L << 34,
          "Size of the queued commits and bootstraps, above which workers must retry.");
  public static final Setting READ_FLOOR_MILLIS =
      new Setting(
          "ledger_read_floor_millis",
          2000,
          0,
          600_000,
          "Time for which a superseded version of the totals stays readable without a running scan.");

  public static final List<Setting> ALL =
      List.of(
          ClusterSpec.SHARDS_PER_NODE,
          HISTORY_BYTES,
          AUDIT_BYTES,
          REJECT_BYTES,
          AUDIT_CHECKPOINT_BATCHES,
          FILE_BYTES,
          PAGE_BYTES,
          COMPACTION_RATIO_PERCENT,
          COMPACTION_MIN_BYTES,
          GROUP_COMMIT_MILLIS,
          WRITE_QUEUE_BYTES,
          READ_FLOOR_MILLIS);

  /** Space is freed by whole files, so a small disk needs small ones. */
  private static final int MIN_FILES_PER_DISK = 128;

  private LedgerSettings() {}

  /** Call it on the main event loop, once for each opening of a store. */
  public static StoreContext createStoreContext(NodeEnvironment environment, ClusterSpec cluster) {
    return new StoreContext(
        environment.getDisk(),
        environment.getMetrics(),
        Math.min(
            cluster.getSetting(FILE_BYTES),
            environment.getDisk().getCapacityBytes() / MIN_FILES_PER_DISK),
        environment.getRandom().nextLong());
  }
}
