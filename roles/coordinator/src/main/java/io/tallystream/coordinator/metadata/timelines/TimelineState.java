package io.tallystream.coordinator.metadata.timelines;

import io.tallystream.coordinator.metadata.plans.SegmentBlocks;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BillingHold;
import io.tallystream.protocol.proto.DeferredBlock;
import io.tallystream.protocol.proto.ForkEvidence;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.MetadataEntry;
import io.tallystream.protocol.proto.MetadataSnapshot;
import io.tallystream.protocol.proto.TimelineBranch;
import io.tallystream.protocol.proto.TimelineLink;
import io.tallystream.protocol.proto.TimelineSnapshot;
import java.util.ArrayList;
import java.util.List;

/** The branches of the metadata log, and its latest fork resolution. See journal/forks.md. */
public final class TimelineState {
  private final List<TimelineBranch> branches =
      new ArrayList<>(List.of(TimelineBranch.getDefaultInstance()));
  private ForkResolution resolution = ForkResolution.getDefaultInstance();
  private ForkEvidence evidence = ForkEvidence.getDefaultInstance();
  private RecordIdSet correctedIds = RecordIdSet.decodeRunLists(List.of());
  private LateIds lateIds = new LateIds(List.of());
  private boolean diverged;

  /** Returns the branches, oldest first. The caller must not modify them. */
  public List<TimelineBranch> getBranches() {
    return branches;
  }

  public TimelineBranch getLastBranch() {
    return branches.get(branches.size() - 1);
  }

  /**
   * Returns the link of an entry that follows the last one and starts the branch {@code branchId}.
   */
  public TimelineLink createLink(int branchId) {
    return TimelineLink.newBuilder()
        .setBranchId(branchId)
        .setPreviousBranchId(getLastBranch().getId())
        .setPreviousEntryCount(getLastBranch().getEntryCount())
        .build();
  }

  void replaceBranches(List<TimelineBranch> next) {
    branches.clear();
    branches.addAll(next);
  }

  /** Returns the latest resolution, whose fields are 0 if there was none. */
  public ForkResolution getResolution() {
    return resolution;
  }

  /** Returns the disagreements that a leader has logged and that have not ended. */
  public ForkEvidence getEvidence() {
    return evidence;
  }

  /** Returns whether this replica applied entries that the log has since lost. */
  public boolean isDiverged() {
    return diverged;
  }

  /** Returns whether the log shows a fork, during which a worker that disagrees is not live. */
  public boolean isForked() {
    return diverged || evidence.getDisagreementsByNodeCount() > 0;
  }

  public TimelineSnapshot toProto() {
    return TimelineSnapshot.newBuilder()
        .addAllBranches(branches)
        .setResolution(resolution)
        .setEvidence(evidence)
        .setDiverged(diverged)
        .build();
  }

  /** Returns what {@link #applyLink} would return, and changes nothing. */
  public boolean isNextEntry(MetadataEntry entry) {
    TimelineBranch last = getLastBranch();
    return !diverged
        && (!entry.hasLink()
            || (entry.getLink().getPreviousBranchId() == last.getId()
                && entry.getLink().getPreviousEntryCount() == last.getEntryCount()));
  }

  /** Counts the omitted entries before the one with {@code link}, so that it applies next. */
  public void skipToEntry(TimelineLink link) {
    if (getLastBranch().getId() != link.getPreviousBranchId()) {
      branches.add(getLastBranch().toBuilder().setId(link.getPreviousBranchId()).build());
    }
    replaceLastBranch(getLastBranch().toBuilder().setEntryCount(link.getPreviousEntryCount()));
  }

  /** Counts an entry, and returns false if it must not be applied. */
  public boolean applyLink(MetadataEntry entry) {
    diverged = !isNextEntry(entry);
    if (!diverged && entry.hasLink()) {
      TimelineLink link = entry.getLink();
      TimelineBranch last = getLastBranch();
      if (link.getBranchId() == last.getId()) {
        replaceLastBranch(last.toBuilder().setEntryCount(last.getEntryCount() + 1));
      } else {
        branches.add(last.toBuilder().setId(link.getBranchId()).setEntryCount(1).build());
      }
    }
    return !diverged;
  }

  /** Adds the next batch to the last branch, and names that in its {@code header}. */
  public void addBatch(BatchHeader.Builder header, long previousPlanHash) {
    replaceLastBranch(getLastBranch().toBuilder().setLastBatch(header.getBatch()));
    if (header.getPlanVersion() > 0) {
      header
          .setBranchId(getLastBranch().getId())
          .setHistoryNumber(resolution.getHistoryNumber())
          .setPreviousPlanHash(previousPlanHash);
    }
  }

  public RecordIdSet getCorrectedIds() {
    return correctedIds;
  }

  public LateIds getLateIds() {
    return lateIds;
  }

  public void applyResolution(ForkResolution next) {
    setResolution(
        next.toBuilder()
            .clearSupersededBlocks()
            .addAllCorrectedRuns(resolution.getCorrectedRunsList())
            .addAllLateRuns(resolution.getLateRunsList())
            .build());
    evidence = ForkEvidence.getDefaultInstance();
  }

  public void removeDeferredBlocks(SegmentBlocks plannedBlocks) {
    if (resolution.getDeferredBlocksCount() > 0) {
      List<DeferredBlock> unplanned =
          resolution.getDeferredBlocksList().stream()
              .filter(deferred -> !plannedBlocks.containsBlocks(deferred.getBlock()))
              .toList();
      resolution =
          resolution.toBuilder().clearDeferredBlocks().addAllDeferredBlocks(unplanned).build();
    }
  }

  public void endHold(int historyNumber) {
    if (historyNumber == resolution.getHistoryNumber()) {
      resolution = resolution.toBuilder().clearHold().build();
    }
  }

  public void resumeBilling(int historyNumber) {
    if (historyNumber == resolution.getHistoryNumber() && resolution.hasHold()) {
      resolution =
          resolution.toBuilder().setHold(BillingHold.newBuilder().setPlansAllInput(true)).build();
    }
  }

  public void applyEvidence(ForkEvidence next) {
    evidence = next;
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.setTimeline(toProto());
  }

  /** A snapshot of release 0.1 has no branches; its batches are those of branch 0. */
  public void readSnapshot(MetadataSnapshot metadataSnapshot, long plannedBatch) {
    TimelineSnapshot snapshot = metadataSnapshot.getTimeline();
    if (snapshot.getBranchesCount() == 0) {
      replaceLastBranch(TimelineBranch.newBuilder().setLastBatch(plannedBatch));
    } else {
      replaceBranches(snapshot.getBranchesList());
    }
    setResolution(snapshot.getResolution());
    evidence = snapshot.getEvidence();
    diverged = snapshot.getDiverged();
  }

  private void setResolution(ForkResolution next) {
    resolution = next;
    correctedIds = RecordIdSet.decodeRunLists(next.getCorrectedRunsList());
    lateIds = new LateIds(next.getLateRunsList());
  }

  private void replaceLastBranch(TimelineBranch.Builder branch) {
    branches.set(branches.size() - 1, branch.build());
  }
}
