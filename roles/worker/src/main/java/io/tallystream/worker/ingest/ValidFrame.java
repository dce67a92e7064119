package io.tallystream.worker.ingest;

import io.tallystream.api.data.ByteSlice;

/**
 * A run of records that {@link FrameValidator} has accepted.
 *
 * @param minEventTime the earliest event time from 2001 on, or {@code maxEventTime} if there is
 *     none
 * @param maxEventTime the latest event time, or 0 if the schema has no timestamp field
 */
record ValidFrame(
    long siteId,
    long streamId,
    long firstSequence,
    int recordCount,
    long minEventTime,
    long maxEventTime,
    ByteSlice body) {
  private static final int OVERHEAD_BYTES = 160;

  long getLastSequence() {
    return firstSequence + (recordCount - 1);
  }

  /**
   * Returns what this frame counts against the memory bound. Each record adds a byte, because
   * identical records pack into no bytes and still cost time.
   */
  int getChargedBytes() {
    return OVERHEAD_BYTES + body.length() + recordCount;
  }
}
