package io.tallystream.kafka;

import io.tallystream.protocol.TimelineStatus;
import java.util.OptionalInt;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.jspecify.annotations.Nullable;

/**
 * What a consumer knows of an assigned partition. Once frames of a {@link SiteDeferral deferred}
 * site are dropped, it has two cursors: a leading one for the other sites, and a trailing one for
 * the deferred sites, which bounds the commit.
 */
final class PartitionState {
  private static final long NO_OFFSET = Long.MAX_VALUE;

  private PartitionCursor leading;
  private @Nullable PartitionCursor trailing;
  private boolean catchingUp;
  private long blockedOffset = NO_OFFSET;
  private HistoryCheckpoints checkpoints;
  private @Nullable PartitionCursor committable;

  /** The offset of the previous commit, which was acknowledged before any later batch. */
  private long previousOffset;

  PartitionState(OffsetAuditor.Start start) {
    leading = start.cursor();
    checkpoints = start.checkpoints();
    previousOffset = leading.getOffset();
  }

  /** Returns the cursor that the consumer follows. */
  PartitionCursor getCursor() {
    return catchingUp ? getTrailingCursor() : leading;
  }

  /** Returns the cursor before which every frame was sent. */
  PartitionCursor getTrailingCursor() {
    return trailing == null ? leading : trailing;
  }

  void markUnverified() {
    leading.markUnverified();
    getTrailingCursor().markUnverified();
  }

  boolean isCatchingUp() {
    return catchingUp;
  }

  boolean hasDroppedFrames() {
    return trailing != null;
  }

  /** Returns the first offset that the current cursor must not read. */
  long getEndOffset() {
    return catchingUp ? leading.getOffset() : blockedOffset;
  }

  /** Notes that frames after {@code position} were dropped. */
  void markDropped(PartitionCursor position) {
    trailing = trailing == null ? position : trailing;
  }

  /** Follows the trailing cursor while there is one and it has room. Returns whether to seek. */
  boolean selectCursor(boolean dropping) {
    if (trailing != null && trailing.getOffset() >= leading.getOffset()) {
      trailing = null;
    }
    boolean wasCatchingUp = catchingUp;
    catchingUp = trailing != null && !dropping;
    return catchingUp != wasCatchingUp;
  }

  /** Reads nothing from the current position on. */
  void blockAtCursor() {
    if (catchingUp) {
      seekTo(getCursor().getPosition());
    }
    blockedOffset = leading.getOffset();
  }

  /** Reads every site from {@code position} on, which must not skip a readable message. */
  void seekTo(OffsetAndMetadata position) {
    leading.seekTo(position);
    restartAt(position);
  }

  private void restartAt(OffsetAndMetadata position) {
    trailing = null;
    catchingUp = false;
    blockedOffset = NO_OFFSET;
    committable = null;
    checkpoints = checkpoints.limitOffsets(position.offset());
    previousOffset = Math.min(previousOffset, position.offset());
  }

  boolean isContainedIn(TimelineStatus history) {
    return checkpoints.isContainedIn(history);
  }

  /** Moves back to the last offset whose records are certain to be in {@code history}. */
  void rewindToAncestor(TimelineStatus history) {
    boolean hasCheckpoints = !checkpoints.entries().isEmpty();
    checkpoints = checkpoints.retainAncestors(history);
    rewindTo(hasCheckpoints ? checkpoints.getLastOffset() : previousOffset);
  }

  /** Moves back to the last offset before which the cluster has confirmed every record. */
  void rewindToCommittable() {
    rewindTo(committable == null ? previousOffset : committable.getOffset());
  }

  private void rewindTo(long offset) {
    OffsetAndMetadata position = new OffsetAndMetadata(Math.max(offset, leading.getStartOffset()));
    leading.rewindTo(position);
    restartAt(position);
  }

  void setCommittable(PartitionCursor position) {
    committable = position;
  }

  /** Returns that of the last message before the committable position. */
  OptionalInt getCommittableChecksum() {
    return committable == null ? OptionalInt.empty() : committable.getLastValueChecksum();
  }

  /** Returns null until a position is committable. */
  @Nullable OffsetAndMetadata createCommit(StoredPosition.Owner owner, TimelineStatus history) {
    if (committable == null) {
      return null;
    }
    // An idle partition's commit stops changing once a checkpoint covers it.
    if (checkpoints.entries().isEmpty() || checkpoints.getLastOffset() != committable.getOffset()) {
      checkpoints = checkpoints.addEntry(history, previousOffset);
    }
    previousOffset = committable.getOffset();
    return new OffsetAndMetadata(
        committable.getOffset(),
        committable.getPosition().leaderEpoch(),
        committable.toStoredPosition(owner, checkpoints).formatText());
  }
}
