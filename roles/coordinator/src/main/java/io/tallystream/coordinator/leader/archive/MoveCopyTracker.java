package io.tallystream.coordinator.leader.archive;

import io.tallystream.coordinator.logcopy.CommittedLog;
import io.tallystream.coordinator.metadata.archive.ArchiveState;
import io.tallystream.protocol.proto.ArchiveMove;
import java.util.List;
import java.util.function.LongPredicate;

/**
 * Tracks whether the log copies have every move of the archive. Until then, the resolution of a
 * fork can drop a move, and the cluster continues in the former store.
 */
public final class MoveCopyTracker {
  private final ArchiveState archive;
  private final CommittedLog log;
  private final LongPredicate hasCopiedEntries;
  private List<ArchiveMove> loggedMoves = List.of();

  /** A length of the log that includes {@link #loggedMoves}. */
  private long loggedEntryCount;

  private boolean copied = true;

  /** {@code hasCopiedEntries} tells whether the log copies have a number of entries. */
  public MoveCopyTracker(ArchiveState archive, CommittedLog log, LongPredicate hasCopiedEntries) {
    this.archive = archive;
    this.log = log;
    this.hasCopiedEntries = hasCopiedEntries;
  }

  boolean areMovesCopied() {
    if (!loggedMoves.equals(archive.getMoves())) {
      loggedMoves = List.copyOf(archive.getMoves());
      loggedEntryCount = log.getEnd().getTotalEntryCount();
      copied = false;
    }
    copied = copied || hasCopiedEntries.test(loggedEntryCount);
    return copied;
  }
}
