package io.tallystream.client;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Classifies the frames of one spool file, from its first incomplete entry on. The state shows only
 * that this entry has an unacknowledged frame. A frame that does not continue that one may have
 * been acknowledged before it, as when its own site is not at a limit.
 */
final class IncompleteEntryClassifier implements Consumer<SpoolEntry> {
  private final Consumer<Frame> unsentVisitor;
  private final Consumer<Frame> sameClusterVisitor;
  private boolean isFirstEntry = true;
  private @Nullable Frame lastUnsentFrame;

  IncompleteEntryClassifier(Consumer<Frame> unsentVisitor, Consumer<Frame> sameClusterVisitor) {
    this.unsentVisitor = unsentVisitor;
    this.sameClusterVisitor = sameClusterVisitor;
  }

  @Override
  public void accept(SpoolEntry entry) {
    for (Frame frame : entry.frames()) {
      if (isFirstEntry ? entry.frames().size() == 1 : continuesUnsentFrame(frame)) {
        lastUnsentFrame = frame;
        unsentVisitor.accept(frame);
      } else {
        sameClusterVisitor.accept(frame);
      }
    }
    isFirstEntry = false;
  }

  private boolean continuesUnsentFrame(Frame frame) {
    Frame last = lastUnsentFrame;
    return last != null
        && frame.siteId() == last.siteId()
        && frame.streamId() == last.streamId()
        && frame.firstSequence() == last.firstSequence() + last.recordCount();
  }
}
