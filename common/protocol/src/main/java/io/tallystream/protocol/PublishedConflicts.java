package io.tallystream.protocol;

import io.tallystream.protocol.proto.PublishedConflict;

/** Orders a shard's checksum conflicts. Batch numbers are reused after a fork's resolution. */
public final class PublishedConflicts {
  private PublishedConflicts() {}

  /**
   * Returns {@code candidate} if it is of a later history or batch, and otherwise {@code current}.
   */
  public static PublishedConflict selectLater(
      PublishedConflict current, PublishedConflict candidate) {
    int historyOrder =
        current.hasPublishedMark() && candidate.hasPublishedMark()
            ? Integer.compare(
                candidate.getPublishedMark().getHistoryNumber(),
                current.getPublishedMark().getHistoryNumber())
            : 0;
    return historyOrder > 0 || (historyOrder == 0 && candidate.getBatch() > current.getBatch())
        ? candidate
        : current;
  }
}
