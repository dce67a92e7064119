package io.tallystream.coordinator.metadata;

import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.LogPosition;
import io.tallystream.protocol.proto.TimelineBranch;
import io.tallystream.protocol.proto.TimelineMark;
import java.util.List;
import java.util.OptionalInt;
import java.util.function.ToLongFunction;

/** Decides whether what another node has seen or stored is part of {@code metadata}. */
public record TimelineView(Metadata metadata) {
  /** Returns the mark of the last applied entry. Its hash is one that no later replan changes. */
  public TimelineMark getMark() {
    TimelineBranch branch = metadata.getTimeline().getLastBranch();
    return TimelineMarks.createMark(metadata.getLastHeader()).toBuilder()
        .setHistoryNumber(getResolution().getHistoryNumber())
        .setBranchId(branch.getId())
        .setEntryCount(branch.getEntryCount())
        .setPlanHash(TimelineMarks.getFirstPlanHash(metadata.getLastHeader()))
        .build();
  }

  public LogPosition getPosition() {
    return LogPosition.newBuilder()
        .setMark(getMark())
        .setIntentMark(getBatchMark(metadata.getIntentBatch()))
        .setTotalEntryCount(
            metadata.getTimeline().getBranches().stream()
                .mapToLong(TimelineBranch::getEntryCount)
                .sum())
        .build();
  }

  /** Returns the mark of a retained plan, and otherwise that of batch 0. */
  public TimelineMark getBatchMark(long batch) {
    return metadata.hasPlan(batch)
        ? TimelineMarks.createMark(metadata.getHeader(batch))
        : TimelineMark.getDefaultInstance();
  }

  public ForkResolution getResolution() {
    return metadata.getTimeline().getResolution();
  }

  /** Returns the resolution with which {@code timeline} continues this log. */
  public ForkResolution.Builder createResolution(int timeline) {
    // A hold and deferred blocks stay. Applying the entry adds the earlier runs.
    return getResolution().toBuilder()
        .clearCorrectedRuns()
        .clearLateRuns()
        .setHistoryNumber(timeline)
        // A term has 31 bits, so no leader of an earlier timeline reaches this epoch.
        .setEpochOffset((long) timeline << Integer.SIZE)
        .setLastAbandonment(getLastAbandonment());
  }

  /** As {@link #createResolution}, for a restore, which abandons the batches after the archive. */
  public ForkResolution.Builder createRestoreResolution(int timeline) {
    ForkResolution.Builder resolution = createResolution(timeline);
    return resolution.setLastAbandonment(
        ForkResolution.newBuilder()
            .setHistoryNumber(timeline)
            .setEpochOffset(resolution.getEpochOffset()));
  }

  /** Returns whether {@code mark} was taken before the latest fork was resolved. */
  public boolean precedesResolution(TimelineMark mark) {
    return mark.getHistoryNumber() < getResolution().getHistoryNumber();
  }

  /**
   * Returns the last restore, or resolution before format 4, whose fields are 0 if there was none.
   */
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
  public boolean precedesAbandonment(TimelineMark mark) {
    return mark.getHistoryNumber() < getLastAbandonment().getHistoryNumber();
  }

  /** Returns whether the log has the entry of a mark from {@link #getMark}. */
  public boolean containsEntry(TimelineMark mark) {
    List<TimelineBranch> branches = metadata.getTimeline().getBranches();
    for (int index = branches.size() - 1; index >= 0; index--) {
      TimelineBranch branch = branches.get(index);
      if (branch.getId() == mark.getBranchId()) {
        return mark.getEntryCount() <= branch.getEntryCount()
            && mark.getBatch() <= branch.getLastBatch()
            && !hasOtherPlan(mark.getBatch(), mark.getPlanHash(), TimelineMarks::getFirstPlanHash);
      }
    }
    return false;
  }

  /** Returns whether a mark from {@link #getMark} proves that the log has lost a batch. */
  public boolean lacksBatch(TimelineMark mark) {
    return mark.getBatch() > metadata.getPlannedBatch()
        || hasOtherPlan(mark.getBatch(), mark.getPlanHash(), TimelineMarks::getFirstPlanHash);
  }

  /** Returns whether the log has the publish intent of the batch of an audit trail's mark. */
  public boolean containsPublishedBatch(TimelineMark mark) {
    return containsPublishedPlan(mark.getBatch(), mark.getPlanHash())
        && TimelineMarks.containsBatch(
            metadata.getTimeline().getBranches(), mark.getBatch(), mark.getBranchId());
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
  public boolean coversBatch(TimelineMark mark) {
    return containsPublishedPlan(mark.getBatch(), mark.getPlanHash())
        && (mark.getBranchId() == 0 || matchesBranch(mark.getBatch(), mark.getBranchId()));
  }

  /** Returns whether {@code checkpoint} is the state after a published batch of this timeline. */
  public boolean containsCheckpoint(CheckpointRef checkpoint) {
    return checkpoint.getBatch() <= metadata.getIntentBatch()
        && matchesBranch(checkpoint.getBatch(), TimelineMarks.getBranchId(checkpoint));
  }

  private boolean matchesBranch(long batch, int branchId) {
    OptionalInt loggedId = TimelineMarks.findBranchId(metadata.getTimeline().getBranches(), batch);
    return loggedId.isPresent() && (loggedId.getAsInt() == 0 || loggedId.getAsInt() == branchId);
  }

  private boolean hasOtherPlan(long batch, long planHash, ToLongFunction<BatchHeader> hashField) {
    return metadata.hasPlan(batch)
        && TimelineMarks.isOtherPlan(hashField.applyAsLong(metadata.getHeader(batch)), planHash);
  }
}
