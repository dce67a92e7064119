package io.tallystream.protocol.transport;

import io.tallystream.protocol.config.Setting;
import io.tallystream.runtime.net.NettyNetwork;
import java.util.List;

/** The tuning parameters of a node's connections. */
public final class MessengerSettings {
  public static final Setting MAX_QUEUED_BYTES =
      new Setting(
          "peer_queue_bytes",
          64 << 20,
          1 << 10,
          1L << 32,
          "Memory for the messages to one peer. Map tasks and commits wait while a quarter of it is unread, which leaves room for running tasks.");

  /** 0 gives the lowest latency and costs more CPU per frame; journal/site-socket-polling.md. */
  public static final Setting SITE_POLL_INTERVAL_MILLIS =
      new Setting(
          "site_poll_interval_millis",
          NettyNetwork.DEFAULT_SITE_POLL_INTERVAL_MILLIS,
          0,
          100,
          "Time between reads of a worker's site connections beyond the first 16. A block"
              + " interval of 100 ms or more applies it to all connections and raises it to at"
              + " least a third of that interval. 0 turns polling off.");

  public static final List<Setting> ALL = List.of(SITE_POLL_INTERVAL_MILLIS, MAX_QUEUED_BYTES);

  private MessengerSettings() {}
}
