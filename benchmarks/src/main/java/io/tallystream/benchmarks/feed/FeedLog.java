package io.tallystream.benchmarks.feed;

import io.tallystream.benchmarks.traffic.RecordRange;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.HdrHistogram.Histogram;

/**
 * What one feed process observed.
 *
 * @param acknowledgedRanges the acknowledgement log, with adjacent ranges merged
 * @param ackLatencies an encoded histogram of milliseconds, weighted by record
 * @param sendLags an encoded histogram of how late the feed handled its frames
 * @param scheduledByBucket the records that became due in each {@link #BUCKET_MILLIS}
 * @param acknowledgedByBucket the records that were first acknowledged in each bucket
 */
public record FeedLog(
    List<RecordRange> acknowledgedRanges,
    byte[] ackLatencies,
    byte[] sendLags,
    long[] scheduledByBucket,
    long[] acknowledgedByBucket,
    Map<String, Long> counters) {
  public static final int BUCKET_MILLIS = 10;

  /** Returns an empty histogram that resizes itself, with 3 significant digits. */
  public static Histogram createHistogram() {
    return new Histogram(3);
  }

  public long countScheduledRecords() {
    return Arrays.stream(scheduledByBucket).sum();
  }

  public static Histogram decodeHistogram(byte[] encoded) {
    return Histogram.decodeFromByteBuffer(ByteBuffer.wrap(encoded), 0);
  }

  static byte[] encodeHistogram(Histogram histogram) {
    ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return Arrays.copyOf(buffer.array(), histogram.encodeIntoByteBuffer(buffer));
  }
}
