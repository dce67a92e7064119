package io.tallystream.worker.ingest;

import io.tallystream.protocol.transport.MessengerSettings;
import io.tallystream.worker.context.WorkerContext;

/**
 * How often a receiver commits a block and reads its sites' sockets.
 *
 * @param busyBlockMillis replaces {@code blockMillis} at a high frame rate
 * @param pollsAllSites whether even the first site connections are polled instead of read at once
 */
record IngestIntervals(
    long blockMillis, long busyBlockMillis, long sitePollMillis, boolean pollsAllSites) {
  private static final long MAX_DEFAULT_BLOCK_MILLIS = 500;

  /** With 75 ms, the acknowledgement p99 exceeds 100 ms on a busy machine. */
  private static final long BUSY_BLOCK_MILLIS = 60;

  private static final int MIN_BUSY_BLOCKS_PER_BATCH = 10;

  /** From this interval on, a frame gains too little from being read at once to pay a wake-up. */
  private static final long LONG_BLOCK_MILLIS = 100;

  private static final int POLLS_PER_LONG_BLOCK = 3;

  static IngestIntervals computeIntervals(WorkerContext context) {
    long blockMillis = context.getSetting(IngestSettings.BLOCK_INTERVAL_MILLIS);
    long busyBlockMillis = blockMillis;
    if (!context.cluster().settings().containsKey(IngestSettings.BLOCK_INTERVAL_MILLIS.name())) {
      blockMillis = adjustDefaultBlockMillis(context, blockMillis);
      long maxBusyMillis = context.cluster().batchIntervalMillis() / MIN_BUSY_BLOCKS_PER_BATCH;
      busyBlockMillis = Math.max(blockMillis, Math.min(BUSY_BLOCK_MILLIS, maxBusyMillis));
    }
    long pollMillis = context.getSetting(MessengerSettings.SITE_POLL_INTERVAL_MILLIS);
    if (pollMillis == 0 || blockMillis < LONG_BLOCK_MILLIS) {
      return new IngestIntervals(blockMillis, busyBlockMillis, pollMillis, false);
    }
    return new IngestIntervals(
        blockMillis,
        busyBlockMillis,
        Math.max(pollMillis, blockMillis / POLLS_PER_LONG_BLOCK),
        true);
  }

  private static long adjustDefaultBlockMillis(WorkerContext context, long defaultMillis) {
    long minMillis = context.getHostIntervals().getMinBlockIntervalMillis();
    long maxMillis =
        Math.min(MAX_DEFAULT_BLOCK_MILLIS, (context.cluster().batchIntervalMillis() + 1) / 2);
    return Math.min(maxMillis, Math.max(defaultMillis, minMillis));
  }
}
