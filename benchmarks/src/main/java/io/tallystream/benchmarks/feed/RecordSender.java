package io.tallystream.benchmarks.feed;

import io.tallystream.api.data.Columns;
import io.tallystream.client.FrameListener;

/** One site's link to the receivers, which resends until acknowledged. Event loop only. */
interface RecordSender {
  boolean isConnected();

  boolean hasCapacity();

  /** Sends {@code records}, which fit one frame and may be changed after the call. */
  void sendRecords(
      long siteId, long streamId, long firstSequence, Columns records, FrameListener listener);

  /** Disconnects, and reports a failure for each unacknowledged frame. */
  void close();
}
