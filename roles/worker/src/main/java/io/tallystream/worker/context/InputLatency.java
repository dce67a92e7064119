package io.tallystream.worker.context;

import io.tallystream.protocol.proto.PublishedBlocks;
import io.tallystream.protocol.proto.Segment;
import io.tallystream.protocol.proto.WorkerPoll;
import io.tallystream.protocol.proto.WorkerReport;
import io.tallystream.runtime.LatencyHistogram;
import io.tallystream.runtime.Metrics;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Measures the time from the arrival of records at this worker to their acknowledgement and their
 * publication. Sockets are polled, so a frame's arrival time is unknown; a block's records count as
 * arriving uniformly during its interval. See journal/prometheus-metrics.md.
 */
public final class InputLatency {
  /** About an hour of blocks. In a longer stop of billing, the oldest are not measured. */
  private static final int MAX_UNPUBLISHED_BLOCK_COUNT = 65_536;

  /** The records of one block, which arrived between two times of the monotonic clock. */
  public record Arrival(long blockIndex, long startMillis, long endMillis, int recordCount) {}

  private final LatencyHistogram acknowledgement;
  private final LatencyHistogram visibility;
  private final NavigableMap<Long, Arrival> unpublishedByBlockIndex = new TreeMap<>();
  private Segment segment = Segment.getDefaultInstance();

  InputLatency(Metrics metrics) {
    acknowledgement =
        metrics.getHistogram(
            "acknowledgement_millis", "Time from a record's arrival to its acknowledgement.");
    visibility =
        metrics.getHistogram(
            "visibility_millis", "Time from a record's arrival to the publication of its batch.");
  }

  /** Sets the segment that this worker writes. */
  public void setSegment(Segment ownSegment) {
    segment = ownSegment;
  }

  public void recordAcknowledgement(Arrival arrival, long nowMillis) {
    addLatencies(acknowledgement, arrival, nowMillis);
    unpublishedByBlockIndex.put(arrival.blockIndex(), arrival);
    if (unpublishedByBlockIndex.size() > MAX_UNPUBLISHED_BLOCK_COUNT) {
      unpublishedByBlockIndex.pollFirstEntry();
    }
  }

  public void addToReport(WorkerReport.Builder report) {
    report.setOwnSegment(segment);
  }

  public void handlePoll(WorkerPoll poll, long nowMillis) {
    PublishedBlocks blocks = poll.getPublishedBlocks();
    if (!blocks.getSegment().equals(segment)) {
      return;
    }
    NavigableMap<Long, Arrival> published = unpublishedByBlockIndex.headMap(blocks.getEnd(), false);
    published
        .values()
        .forEach(arrival -> addLatencies(visibility, arrival, nowMillis - blocks.getAgeMillis()));
    published.clear();
  }

  private static void addLatencies(LatencyHistogram histogram, Arrival arrival, long timeMillis) {
    histogram.addLatencies(
        timeMillis - arrival.endMillis(),
        timeMillis - arrival.startMillis(),
        arrival.recordCount());
  }
}
