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
          "Connections over which a shard spreads one group of commits.");
  public static final Setting MERGE_CONNECTIONS =
      new Setting(
          "postgresql_merge_connections",
          4,
          1,
          64,
          "Partitions that a shard merges at the same time.");

  public static final List<Setting> ALL = List.of(WRITE_CONNECTIONS, MERGE_CONNECTIONS);

  private PostgresSettings() {}
}
