package io.tallystream.coordinator.log;

import io.tallystream.protocol.config.Setting;
import java.util.List;

/** The tuning parameters of {@link RaftMetadataLog}. */
public final class MetadataLogSettings {
  public static final Setting LEADER_TIMEOUT_MILLIS =
      new Setting(
          "metadata_leader_timeout_millis",
          400,
          50,
          60_000,
          "Time without a heartbeat after which coordinators elect a new leader; at least 2 ms per worker and 1 ms per 32 partitions");

  public static final Setting SNAPSHOT_INTERVAL_BYTES =
      new Setting(
          "metadata_snapshot_interval_bytes",
          2 << 20,
          1024,
          1 << 30,
          "Metadata log bytes between snapshots, or up to the last snapshot's size if that is larger. A restart replays this much.");

  public static final Setting SNAPSHOT_INTERVAL_ENTRIES =
      new Setting(
          "metadata_snapshot_interval_entries",
          65_536,
          10,
          1 << 20,
          "Maximum number of metadata log entries between snapshots");

  public static final Setting MAX_APPEND_BYTES =
      new Setting(
          "metadata_max_append_bytes",
          4 << 20,
          1,
          16 << 20,
          "Maximum payload of a replication request that holds several metadata log entries");

  public static final List<Setting> ALL =
      List.of(
          LEADER_TIMEOUT_MILLIS,
          SNAPSHOT_INTERVAL_BYTES,
          SNAPSHOT_INTERVAL_ENTRIES,
          MAX_APPEND_BYTES);

  private MetadataLogSettings() {}
}
