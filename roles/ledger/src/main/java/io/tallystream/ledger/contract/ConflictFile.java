package io.tallystream.ledger.contract;

import io.tallystream.protocol.PublishedConflicts;
import io.tallystream.protocol.proto.PendingConflict;
import io.tallystream.protocol.proto.PublishedConflict;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.runtime.Disk;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The latest checksum conflict of a shard's published batches, which sustains an alarm and which
 * the leader's fences restore, and the latest one that awaits the publication of its plan.
 */
final class ConflictFile {
  private final AdvisoryFile<PublishedConflict> publishedFile;
  private final AdvisoryFile<PendingConflict> pendingFile;

  ConflictFile(Disk disk, int shardIndex) {
    publishedFile =
        new AdvisoryFile<>(disk, "checksum-conflict-" + shardIndex, PublishedConflict.parser());
    pendingFile =
        new AdvisoryFile<>(
            disk, "checksum-conflict-pending-" + shardIndex, PendingConflict.parser());
  }

  Optional<PublishedConflict> findConflict() {
    return publishedFile.findMessage();
  }

  void storeIfLater(PublishedConflict candidate) {
    if (candidate.getBatch() > 0) {
      publishedFile.storeMessage(
          PublishedConflicts.selectLater(findConflict().orElse(candidate), candidate));
    }
  }

  void storeIfLater(long batch, String description, @Nullable TimelineMark publishedMark) {
    PublishedConflict.Builder candidate =
        PublishedConflict.newBuilder().setBatch(batch).setDescription(description);
    if (publishedMark != null) {
      candidate.setPublishedMark(publishedMark);
    }
    storeIfLater(candidate.build());
  }

  void storePending(long batch, long planHash) {
    pendingFile.storeMessage(
        PendingConflict.newBuilder().setBatch(batch).setPlanHash(planHash).build());
  }

  /** Call it when the plan {@code planHash} of {@code batch} has been published. */
  void publishPending(long batch, long planHash, @Nullable TimelineMark publishedMark) {
    if (pendingFile
        .findMessage()
        .filter(pending -> pending.getBatch() == batch && pending.getPlanHash() == planHash)
        .isPresent()) {
      storeIfLater(
          batch,
          "batch=%d: output_hash differed before the publication".formatted(batch),
          publishedMark);
    }
  }
}
