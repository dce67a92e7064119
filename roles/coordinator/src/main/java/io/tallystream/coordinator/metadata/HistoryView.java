package io.tallystream.coordinator.metadata;

import io.tallystream.protocol.HistoryMarks;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.HistoryBranch;
import io.tallystream.protocol.proto.HistoryMark;
import io.tallystream.protocol.proto.LogPosition;
import java.util.List;
import java.util.function.ToLongFunction;

/** Decides whether what another node has seen or stored is part of {@code metadata}. */
public record HistoryView(Metadata metadata) {
  /** Returns the mark of the last applied entry. Its hash is one that no later replan changes. */
  public HistoryMark getMark() {
    HistoryBranch branch = metadata.getHistory().getLastBranch();
    return HistoryMarks.createMark(metadata.getLastHeader()).toBuilder()
        .setHistoryNumber(getResolution().getHistoryNumber())
        .setBranchId(branch.getId())
        .setEntryCount(branch.getEntryCount())
        .setPlanHash(HistoryMarks.getFirstPlanHash(metadata.getLastHeader()))
        .build();
  }

  public LogPosition getPosition() {
    return LogPosition.newBuilder()
        .setMark(getMark())
        .setIntentMark(getBatchMark(metadata.getIntentBatch()))
        .setTotalEntryCount(
            metadata.getHistory().getBranches().stream()
                .mapToLong(HistoryBranch::getEntryCount)
                .sum())
        .build();
  }

  /** Returns the mark of a retained plan, and otherwise that of batch 0. */
  public HistoryMark getBatchMark(long batch) {
    return metadata.hasPlan(batch)
        ? HistoryMarks.createMark(metadata.getHeader(batch))
        : HistoryMark.getDefaultInstance();
  }

  public ForkResolution getResolution() {
    return metadata.getHistory().getResolution();
  }

  /** Returns whether {@code mark} was taken before the latest fork was resolved. */
  public boolean precedesResolution(HistoryMark mark) {
    return mark.getHistoryNumber() < getResolution().getHistoryNumber();
  }

  /** Returns the last resolution before format 4, whose fields are 0 if there was none. */
  public ForkResolution getLastAbandonment() {
    ForkResolution latest = getResolution();
    return latest.hasLastAbandonment()
        ? latest.getLastAbandonment()
        : ForkResolution.newBuilder()
            .setHistoryNumber(latest.getHistoryNumber())
            .setEpochOffset(latest.getEpochOffset())
            .build();
  }

  /** Returns whether {@link #getLastAbandonment} may have abandoned the batch of {@code mark}. */
  public boolean precedesAbandonment(HistoryMark mark) {
    return mark.getHistoryNumber() < getLastAbandonment().getHistoryNumber();
  }

  /** Returns whether the log has the entry of a mark from {@link #getMark}. */
  public boolean containsEntry(HistoryMark mark) {
    List<HistoryBranch> branches = metadata.getHistory().getBranches();
    for (int index = branches.size() - 1; index >= 0; index--) {
      HistoryBranch branch = branches.get(index);
      if (branch.getId() == mark.getBranchId()) {
        return mark.getEntryCount() <= branch.getEntryCount()
            && mark.getBatch() <= branch.getLastBatch()
            && !hasOtherPlan(mark.getBatch(), mark.getPlanHash(), HistoryMarks::getFirstPlanHash);
      }
    }
    return false;
  }

  /** Returns whether a mark from {@link #getMark} proves that the log has lost a batch. */
  public boolean lacksBatch(HistoryMark mark) {
    return mark.getBatch() > metadata.getPlannedBatch()
        || hasOtherPlan(mark.getBatch(), mark.getPlanHash(), HistoryMarks::getFirstPlanHash);
  }

  /** Returns whether the log has the publish intent of the batch of an audit trail's mark. */
  public boolean containsPublishedBatch(HistoryMark mark) {
    return containsPublishedPlan(mark.getBatch(), mark.getPlanHash())
        && HistoryMarks.containsBatch(
            metadata.getHistory().getBranches(), mark.getBatch(), mark.getBranchId());
  }

  /**
   * Returns whether the log has the publish intent of a plan. Only a retained plan's hash is
   * compared: a shard at an earlier batch is rebuilt.
   */
  public boolean containsPublishedPlan(long batch, long planHash) {
    return batch <= metadata.getIntentBatch()
        && !hasOtherPlan(batch, planHash, BatchHeader::getPlanHash);
  }

  /** Like {@link #containsPublishedBatch}, but a branch id of 0 on either side is unknown. */
  public boolean coversBatch(HistoryMark mark) {
    return containsPublishedPlan(mark.getBatch(), mark.getPlanHash())
        && (mark.getBranchId() == 0 || matchesBranch(mark.getBatch(), mark.getBranchId()));
  }

  /** Returns whether {@code checkpoint} is the state after a published batch of this history. */
  public boolean containsCheckpoint(CheckpointRef checkpoint) {
    return checkpoint.getBatch() <= metadata.getIntentBatch()
        && matchesBranch(checkpoint.getBatch(), HistoryMarks.getBranchId(checkpoint));
  }

  private boolean matchesBranch(long batch, int branchId) {
    return HistoryMarks.findBranchId(metadata.getHistory().getBranches(), batch).stream()
        .anyMatch(loggedId -> loggedId == 0 || loggedId == branchId);
  }

  private boolean hasOtherPlan(long batch, long planHash, ToLongFunction<BatchHeader> hashField) {
    return metadata.hasPlan(batch)
        && HistoryMarks.isOtherPlan(hashField.applyAsLong(metadata.getHeader(batch)), planHash);
  }
}
