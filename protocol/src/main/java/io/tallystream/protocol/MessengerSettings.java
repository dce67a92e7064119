package io.tallystream.protocol;

import io.tallystream.protocol.config.Setting;
import java.util.List;

/** The tuning parameters of {@link NetworkMessenger}. */
public final class MessengerSettings {
  public static final Setting MAX_QUEUED_BYTES =
      new Setting(
          "messenger.max_queued_bytes",
          64 << 20,
          1 << 10,
          1L << 32,
          "Unsent bytes for one peer and lane, above which further messages are dropped.");

  public static final Setting MAX_RECONNECT_DELAY_MILLIS =
      new Setting(
          "messenger.max_reconnect_delay_ms",
          250,
          1,
          60_000,
          "Longest time between the starts of two connection attempts to one peer.");

  public static final List<Setting> ALL = List.of(MAX_QUEUED_BYTES, MAX_RECONNECT_DELAY_MILLIS);

  private MessengerSettings() {}
}
