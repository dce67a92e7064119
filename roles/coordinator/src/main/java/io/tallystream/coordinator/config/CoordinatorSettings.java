package io.tallystream.coordinator.config;

import io.tallystream.protocol.config.ClusterSpec;
import io.tallystream.protocol.config.Setting;
import io.tallystream.protocol.config.Timeouts;
import java.util.List;

/** The leader's tuning parameters. */
public final class CoordinatorSettings {
  public static final Setting POLL_INTERVAL =
      new Setting(
          "worker_poll_interval_millis",
          Timeouts.POLL_MILLIS,
          10,
          60_000,
          "Time between the leader's polls of a worker; at least 0.5 ms per worker.");
  public static final Setting WORKER_TIMEOUT =
      new Setting(
          "worker_timeout_millis",
          Timeouts.FAILURE_MILLIS,
          20,
          600_000,
          "Time without an answer to a poll after which a worker's tasks also run elsewhere; at least two poll intervals.");
  public static final Setting REPAIR_DELAY =
      new Setting(
          "repair_delay_millis",
          Timeouts.LOSS_MILLIS,
          0,
          3_600_000,
          "Time after which the third copies and the attempts of an unreachable worker are given up.");
  public static final Setting MAX_BACKLOG_MILLIS =
      new Setting(
          "max_backlog_millis",
          1_000,
          100,
          86_400_000,
          "Time beyond the batch interval that acknowledged records wait for publication, on average, when input exceeds the capacity. Further input waits at its senders.");

  public static final Setting MIN_ADMISSION_RATE =
      new Setting(
          "min_admission_rate",
          10_000,
          1,
          1_000_000_000,
          "Records per second and worker that are admitted however slow publication is.");

  public static final Setting MAX_BATCH_RECORDS =
      new Setting(
          "max_batch_records",
          0,
          0,
          1_000_000_000,
          "Records after which a backlog continues in the next batch. Unpublished batches hold at most about twice as many. 0 allows 3 million per worker, or fewer with small heaps.");

  public static final Setting MAX_BATCH_RUNS =
      new Setting(
          "max_batch_runs",
          250_000,
          1,
          1_000_000,
          "Frames after which a backlog continues in the next batch.");
  public static final Setting MAX_OPENINGS_PER_HOUR =
      new Setting(
          "max_cluster_openings_per_hour",
          100_000_000,
          1,
          1L << 40,
          "New streams and sequence gaps per hour in the whole cluster, above which each site is limited to a share.");
  public static final Setting MAX_BATCH_BYTES =
      new Setting(
          "max_batch_bytes",
          0,
          0,
          1L << 40,
          "Block bytes after which a backlog continues in the next batch. Unpublished batches hold about twice as many. 0 allows 128 MiB per worker, or less with small heaps.");
  public static final Setting MAX_RANGE_BYTES =
      new Setting(
          "max_range_bytes",
          32 << 20,
          1,
          1 << 30,
          "Block bytes after which a map task's input continues in the next range; fewer with small heaps.");
  public static final Setting MAX_RANGE_RECORDS =
      new Setting(
          "max_range_records",
          300_000,
          1,
          4_000_000,
          "Records after which a map task's input continues in the next range.");
  public static final Setting MAX_UNPUBLISHED_BATCHES =
      new Setting(
          "max_unpublished_batches", 8, 1, 64, "Planned batches that may await publication.");
  public static final Setting REPLAY_WINDOW_RECORDS =
      new Setting(
          "replay_window_records",
          16_000_000,
          1,
          1_000_000_000,
          "Shuffled records that may await their reducers on one worker.");
  public static final Setting CHECKPOINT_INTERVAL =
      new Setting(
          "checkpoint_interval_millis",
          30_000,
          100,
          86_400_000,
          "Time in which every changed partition is checkpointed once. Unless it is set, the built-in ledger allows up to 10 times as long for a large state.");
  public static final Setting CHECKPOINT_RECORDS =
      new Setting(
          "checkpoint_interval_records",
          150_000_000,
          1,
          Long.MAX_VALUE,
          "Records in which every partition is checkpointed once, if they arrive sooner than the interval.");
  public static final Setting CHECKPOINT_MAX_SPEEDUP =
      new Setting(
          "checkpoint_max_speedup",
          2,
          1,
          1_000_000,
          "Factor by which a high record rate may shorten the checkpoint interval. A higher value shortens recovery at such rates, and takes disk bandwidth from input.");

  public static final Setting STRAGGLER_TIMEOUT =
      new Setting(
          "straggler_timeout_millis",
          400,
          10,
          600_000,
          "Least time after which a late task is attempted again; at least twice the recent batch duration.");
  public static final Setting STANDBY_PERCENT =
      new Setting(
          "standby_partition_percent",
          0,
          0,
          100,
          "Share of partitions that two workers always compute, so that the ledger rejects one attempt of each batch.");
  public static final Setting RELAY_WORKER_COUNT =
      new Setting(
          "relay_worker_count",
          48,
          2,
          1_000_000,
          "Least number of destination workers for which the shuffle goes through the relay grid.");

  public static final Setting SITE_BALANCE_INTERVAL =
      new Setting(
          "site_balance_interval_millis",
          5_000,
          100,
          86_400_000,
          "Time over which the leader compares the workers' input and CPU use before it moves load.");
  public static final Setting MIN_SITE_TRANSFER_RATE =
      new Setting(
          "min_site_transfer_rate",
          20_000,
          1,
          Long.MAX_VALUE,
          "Difference between two receivers, in records per second, below which moving sites saves less than the reconnects cost.");

  public static final Setting MAX_LOAD_SHARE_PERCENT =
      new Setting(
          "max_load_share_percent",
          140,
          100,
          170,
          "Most partitions and input, relative to an even share, that a worker takes from busier machines; 100 keeps the shares even.");

  public static final Setting LEDGER_FAILOVER_MILLIS =
      new Setting(
          "ledger_failover_millis",
          600,
          200,
          30_000,
          "Time for which a shard's primary may be silent, while its standby answers, before the standby takes over.");

  public static final Setting BACKUP_INTERVAL =
      new Setting(
          "backup_interval_millis",
          300_000,
          100,
          86_400_000,
          "Time between the starts of automatic backups to the archive. A restore replays this long and one round of checkpoints.");

  public static final List<Setting> ALL =
      List.of(
          ClusterSpec.RESTORED,
          BACKUP_INTERVAL,
          LEDGER_FAILOVER_MILLIS,
          POLL_INTERVAL,
          WORKER_TIMEOUT,
          REPAIR_DELAY,
          MAX_BACKLOG_MILLIS,
          MIN_ADMISSION_RATE,
          MAX_BATCH_RECORDS,
          MAX_BATCH_RUNS,
          MAX_OPENINGS_PER_HOUR,
          MAX_BATCH_BYTES,
          MAX_RANGE_BYTES,
          MAX_RANGE_RECORDS,
          MAX_UNPUBLISHED_BATCHES,
          REPLAY_WINDOW_RECORDS,
          CHECKPOINT_INTERVAL,
          CHECKPOINT_RECORDS,
          CHECKPOINT_MAX_SPEEDUP,
          STRAGGLER_TIMEOUT,
          STANDBY_PERCENT,
          RELAY_WORKER_COUNT,
          SITE_BALANCE_INTERVAL,
          MAX_LOAD_SHARE_PERCENT,
          MIN_SITE_TRANSFER_RATE);

  private CoordinatorSettings() {}
}
