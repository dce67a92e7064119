package io.tallystream.coordinator.leader.polling;

import io.tallystream.coordinator.leader.state.ClusterState;
import io.tallystream.coordinator.leader.state.WorkerView;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.protocol.proto.PlanRange;
import io.tallystream.protocol.proto.PublishedBlocks;
import io.tallystream.protocol.proto.Segment;
import io.tallystream.protocol.proto.WorkerPoll;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/** Tells each worker which of its blocks were recently published, for its latency metric. */
public final class PublishedBlockTracker implements WorkerPoller.CommandSource {
  /** A worker that misses all polls for this long measures its blocks at its next publication. */
  private static final long REPEAT_MILLIS = 60_000;

  private record Publication(long endBlockIndex, long timeMillis) {}

  private final Metadata metadata;
  private final ClusterState state;
  private final LongSupplier clock;
  private final Map<Segment, Publication> publicationsBySegment = new HashMap<>();
  private long trackedBatch;

  public PublishedBlockTracker(Metadata metadata, ClusterState state, LongSupplier clock) {
    this.metadata = metadata;
    this.state = state;
    this.clock = clock;
    // The previous leader may have failed before it announced its last publication.
    trackedBatch = Math.max(0, metadata.getIntentBatch() - 2);
  }

  @Override
  public void addToPoll(WorkerView worker, WorkerPoll.Builder poll) {
    long nowMillis = clock.getAsLong();
    while (trackedBatch < state.publication.getPublishedBatch()) {
      trackBatch(++trackedBatch, nowMillis);
    }
    Segment segment = worker.getReport().getOwnSegment();
    Publication publication = publicationsBySegment.get(segment);
    if (publication != null) {
      poll.setPublishedBlocks(
          PublishedBlocks.newBuilder()
              .setSegment(segment)
              .setEnd(publication.endBlockIndex())
              .setAgeMillis(nowMillis - publication.timeMillis()));
    }
  }

  private void trackBatch(long batch, long nowMillis) {
    publicationsBySegment
        .values()
        .removeIf(publication -> nowMillis - publication.timeMillis() > REPEAT_MILLIS);
    if (!metadata.hasPlan(batch)) {
      return;
    }
    long timeMillis = state.timings.findPublicationMillis(batch).orElse(nowMillis);
    for (PlanRange range : metadata.getPlan(batch).getRangesList()) {
      if (!range.getRejectsOnly()) {
        publicationsBySegment.put(
            range.getBlocks().getSegment(),
            new Publication(range.getBlocks().getEnd(), timeMillis));
      }
    }
  }
}
