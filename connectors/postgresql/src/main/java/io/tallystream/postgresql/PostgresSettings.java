package io.tallystream.postgresql;

import io.tallystream.protocol.config.Setting;
import java.util.List;

/** The tuning parameters of a ledger shard in PostgreSQL. */
public final class PostgresSettings {
  public static final Setting WRITE_CONNECTIONS =
      new Setting(
          "postgresql_write_connections",
          4,
          1,
          64,
          "Connections over which a shard spreads one group of commits, and partitions that it merges at the same time.");

  public static final Setting COMPACTION_RATIO_PERCENT =
      new Setting(
          "postgresql_compaction_ratio_percent",
          200,
          1,
          10_000,
          "Rows in a partition's deltas, relative to its snapshot, at which they are merged. A higher value saves CPU, and costs space and lookup time.");

  public static final List<Setting> ALL = List.of(COMPACTION_RATIO_PERCENT, WRITE_CONNECTIONS);

  private PostgresSettings() {}
}
