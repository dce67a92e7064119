package io.tallystream.protocol;

import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.TimelineBranch;
import io.tallystream.protocol.proto.TimelineLink;
import io.tallystream.protocol.proto.TimelineMark;
import java.util.List;
import java.util.OptionalInt;

/** Creates and compares the marks by which timelines are identified. */
public final class TimelineMarks {
  private TimelineMarks() {}

  public static TimelineMark createMark(BatchHeader header) {
    return TimelineMark.newBuilder()
        .setHistoryNumber(header.getHistoryNumber())
        .setBranchId(header.getBranchId())
        .setBatch(header.getBatch())
        .setPlanHash(header.getPlanHash())
        .build();
  }

  /** Returns the mark, without a batch, of the metadata entry that has {@code link}. */
  public static TimelineMark createEntryMark(TimelineLink link) {
    boolean startsBranch = link.getBranchId() != link.getPreviousBranchId();
    return TimelineMark.newBuilder()
        .setBranchId(link.getBranchId())
        .setEntryCount(startsBranch ? 1 : link.getPreviousEntryCount() + 1)
        .build();
  }

  /** Returns whether two marks name the same metadata entry. */
  public static boolean isSameEntry(TimelineMark mark, TimelineMark other) {
    return mark.getBranchId() == other.getBranchId()
        && mark.getEntryCount() == other.getEntryCount();
  }

  /** Returns the branch that planned {@code batch}, or empty if none of {@code branches} has. */
  public static OptionalInt findBranchId(List<TimelineBranch> branches, long batch) {
    OptionalInt branchId = OptionalInt.empty();
    for (int index = branches.size() - 1;
        index >= 0 && branches.get(index).getLastBatch() >= batch;
        index--) {
      branchId = OptionalInt.of(branches.get(index).getId());
    }
    return branchId;
  }

  /** Returns whether the branch {@code branchId} of {@code branches} planned {@code batch}. */
  public static boolean containsBatch(List<TimelineBranch> branches, long batch, int branchId) {
    return batch == 0 || findBranchId(branches, batch).equals(OptionalInt.of(branchId));
  }

  /** Returns whether two plan hashes differ. A hash of 0 is unknown, and differs from none. */
  public static boolean isOtherPlan(long planHash, long otherPlanHash) {
    return planHash != 0 && otherPlanHash != 0 && planHash != otherPlanHash;
  }

  /** Returns the hash that the cut gave the batch of {@code header}, which no replan changes. */
  public static long getFirstPlanHash(BatchHeader header) {
    return header.hasFirstPlanHash() ? header.getFirstPlanHash() : header.getPlanHash();
  }

  /**
   * Returns whether a commit is of {@code header}'s plan. Release 0.1 stored 0 and never replanned.
   */
  public static boolean isCommitOfPlan(long commitPlanHash, BatchHeader header) {
    return commitPlanHash == 0
        ? !header.hasFirstPlanHash()
        : commitPlanHash == header.getPlanHash();
  }

  /** Returns the id of a checkpoint image, whose upper half is the branch of the image's batch. */
  public static long createImageId(int branchId, int randomBits) {
    return (long) branchId << Integer.SIZE | Integer.toUnsignedLong(randomBits);
  }

  /** Returns the branch of a checkpoint's batch. It is arbitrary if release 0.1 planned that. */
  public static int getBranchId(CheckpointRef checkpoint) {
    return (int) (checkpoint.getImageId() >>> Integer.SIZE);
  }
}
