package io.tallystream.client;

import java.util.List;

/**
 * Records with the ids that {@link TallyClient#assignIds} gave them. However often and through
 * whichever client it is sent, each record is billed once.
 */
public record NumberedBatch(List<Frame> frames) {
  public NumberedBatch {
    frames = List.copyOf(frames);
  }
}
