package io.tallystream.coordinator.metadata;

import io.tallystream.coordinator.metadata.plans.SegmentBlocks;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.proto.DeferredBlock;
import java.util.stream.IntStream;

/**
 * Decides what a fork resolution from before format 4 still delays. No later one holds anything.
 */
public record HoldView(Metadata metadata) {
  /** Returns whether no input may be planned. */
  public boolean isBillingHeld() {
    return isEventTimeHeld()
        && !metadata.getTimeline().getResolution().getHold().getPlansAllInput();
  }

  /** Returns whether the watermark and the expiry time must not advance. */
  public boolean isEventTimeHeld() {
    return metadata.getTimeline().getResolution().hasHold();
  }

  /** Returns the blocks whose conflicts await their originals. The end of the hold frees none. */
  public SegmentBlocks findDeferredBlocks() {
    SegmentBlocks blocks = new SegmentBlocks();
    for (DeferredBlock deferred : metadata.getTimeline().getResolution().getDeferredBlocksList()) {
      RunList runs = RunList.decodeRuns(deferred.getAwaitedRuns());
      if (IntStream.range(0, runs.getRunCount())
          .anyMatch(
              run ->
                  metadata
                          .getSequenceIndex()
                          .countIds(
                              runs.getSiteId(run),
                              runs.getStreamId(run),
                              runs.getFirstSequence(run),
                              runs.getCount(run))
                      < runs.getCount(run))) {
        blocks.addBlocks(deferred.getBlock());
      }
    }
    return blocks;
  }
}
