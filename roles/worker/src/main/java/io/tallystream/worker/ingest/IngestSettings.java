package io.tallystream.worker.ingest;

import io.tallystream.protocol.config.Setting;
import java.util.List;

/** The tuning parameters and limits of the receiver. */
public final class IngestSettings {
  public static final Setting BLOCK_INTERVAL_MILLIS =
      new Setting(
          "block_interval_millis",
          30,
          1,
          2_000,
          "Time between a receiver's group commits; by default longer at a high frame rate or on a host with many workers.");
  public static final Setting MAX_BLOCK_BYTES =
      new Setting(
          "max_block_bytes", 1 << 20, 1, 16 << 20, "Frame bytes at which a block ends early.");
  public static final Setting MAX_BLOCK_RECORDS =
      new Setting(
          "max_block_records",
          65_536,
          1,
          1 << 20,
          "Records in one block, unless a single frame has more.");
  public static final Setting MAX_BLOCK_RUNS =
      new Setting("max_block_runs", 8_192, 1, 1 << 20, "Frames in one block.");
  public static final Setting MAX_PENDING_BYTES =
      new Setting(
          "max_pending_input_bytes",
          64 << 20,
          1 << 10,
          1L << 34,
          "Memory for a receiver's unacknowledged frames, and likewise for its HTTP requests.");
  public static final Setting READ_WINDOW_BYTES =
      new Setting(
          "site_read_window_bytes",
          8 << 20,
          1 << 10,
          1L << 34,
          "Minimum of the unacknowledged frames at which a receiver stops reading its sockets.");

  public static final Setting MAX_SITE_CONNECTIONS =
      new Setting(
          "max_site_connections", 18_000, 1, 10_000_000, "Site connections that a worker accepts.");
  public static final Setting MAX_OPENINGS_PER_HOUR =
      new Setting(
          "max_site_openings_per_hour",
          100_000,
          1,
          1L << 40,
          "New streams and sequence gaps that one site may open per hour at one receiver.");

  public static final List<Setting> ALL =
      List.of(
          BLOCK_INTERVAL_MILLIS,
          MAX_BLOCK_BYTES,
          MAX_BLOCK_RECORDS,
          MAX_BLOCK_RUNS,
          MAX_PENDING_BYTES,
          READ_WINDOW_BYTES,
          MAX_SITE_CONNECTIONS,
          MAX_OPENINGS_PER_HOUR);

  private IngestSettings() {}
}
