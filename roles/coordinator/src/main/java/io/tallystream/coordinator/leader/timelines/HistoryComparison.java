package io.tallystream.coordinator.leader.timelines;

import io.tallystream.coordinator.metadata.HistoryView;
import io.tallystream.protocol.HistoryMarks;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.proto.AuditCopy;
import io.tallystream.protocol.proto.AuditTruncation;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.HistoryMark;
import io.tallystream.protocol.proto.LogCopyStatus;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Describes how one node's copy of history disagrees with the log of the leader of {@code epoch}.
 */
public record HistoryComparison(HistoryView history, long epoch) {

  /**
   * Compares a worker's marks and checkpoints. Of an earlier timeline, only published batches
   * count.
   */
  Optional<Disagreement> compareWorker(String name, WorkerReport report) {
    return compareMarks(name, report.getHistoryMark(), getPublishedMark(report))
        .or(
            () ->
                report.getEpoch() > epoch
                    ? Optional.of(
                        new Disagreement(
                            "%s follows epoch=%d".formatted(name, report.getEpoch()), false))
                    : Optional.empty());
  }

  /** Returns the latest batch that a worker saw published, preferring one that the log lacks. */
  HistoryMark getPublishedMark(WorkerReport report) {
    List<HistoryMark> marks = new ArrayList<>(List.of(report.getPublishedMark()));
    HistoryMark planned = report.getHistoryMark();
    if (!report.hasPublishedMark()
        && !history.precedesResolution(planned)
        && history.lacksBatch(planned)) {
      // A file from before format 4 does not say which of the planned batches were published.
      marks.add(planned.toBuilder().clearBranchId().build());
    }
    // An abandoned checkpoint can reappear at any restart after its deletion.
    if (history.getLastAbandonment().getHistoryNumber() == 0) {
      for (CheckpointRef checkpoint : report.getStorage().getCheckpointsList()) {
        if (!history.containsCheckpoint(checkpoint)) {
          marks.add(
              HistoryMark.newBuilder()
                  .setBatch(checkpoint.getBatch())
                  .setBranchId(HistoryMarks.getBranchId(checkpoint))
                  .build());
        }
      }
    }
    return marks.stream()
        .filter(mark -> !history.coversBatch(mark))
        .max(Comparator.comparingLong(HistoryMark::getBatch))
        .orElse(report.getPublishedMark());
  }

  /** Returns the last batches of a shard's totals and of the copies of its audit trail. */
  Stream<HistoryMark> streamPublishedMarks(ShardStatus status) {
    HistoryMark totals =
        HistoryMark.newBuilder()
            .setBatch(status.getPublishedBatch())
            .setPlanHash(status.getPublishedPlanHash())
            .build();
    return Stream.concat(
        isFencedBefore(status, history.getLastAbandonment()) ? Stream.empty() : Stream.of(totals),
        status.getAuditCopiesList().stream()
            .map(AuditCopy::getLastMark)
            .filter(mark -> !history.precedesAbandonment(mark)));
  }

  Optional<Disagreement> compareCoordinator(String name, HistoryMark mark) {
    return history.containsEntry(mark)
        ? Optional.empty()
        : Optional.of(describeLostEntries(name, mark, /* lacksIntent= */ false));
  }

  Optional<Disagreement> compareLogCopy(String name, LogCopyStatus status) {
    int timeline = status.getFence().getTimeline();
    return compareMarks(
            name + " is ahead, and", status.getEnd().getMark(), status.getEnd().getIntentMark())
        .or(
            () ->
                timeline > history.getResolution().getHistoryNumber()
                    ? Optional.of(
                        new Disagreement(
                            "%s is fenced for timeline=%d".formatted(name, timeline), false))
                    : Optional.empty());
  }

  /** Compares a shard's totals and commits, and the copies of its audit trail. */
  public Optional<Disagreement> compareShard(String name, ShardStatus status) {
    long committedBatch =
        status.getCommittedBatchesList().stream().mapToLong(Long::longValue).max().orElse(0);
    boolean isAhead =
        status.getEpoch()
                > epoch
                    + LedgerViews.getViewNumber(
                        history.metadata().getLedgerView(), status.getShardIndex())
            || committedBatch > history.metadata().getPlannedBatch();
    if ((isAhead && !precedesResolution(status))
        || (!containsTotals(status) && !isFencedBefore(status, history.getLastAbandonment()))) {
      return Optional.of(
          new Disagreement(
              "%s is ahead of the metadata log or has other plans, with epoch=%d, published batch=%d and committed batch=%d"
                  .formatted(name, status.getEpoch(), status.getPublishedBatch(), committedBatch),
              !streamPublishedMarks(status).allMatch(history::coversBatch)));
    }
    return streamForeignCopies(status)
        .filter(copy -> !history.precedesAbandonment(copy.getLastMark()))
        .findFirst()
        .map(
            copy ->
                new Disagreement(
                    "the audit trail of %s on %s has a batch=%d that the log did not publish"
                        .formatted(name, copy.getNode(), copy.getLastMark().getBatch()),
                    true));
  }

  private boolean containsTotals(ShardStatus status) {
    return history.containsPublishedPlan(status.getPublishedBatch(), status.getPublishedPlanHash());
  }

  /** Returns whether a fork was resolved since the shard was last fenced. */
  boolean precedesResolution(ShardStatus status) {
    return isFencedBefore(status, history.getResolution());
  }

  private static boolean isFencedBefore(ShardStatus status, ForkResolution resolution) {
    return resolution.getHistoryNumber() > 0 && status.getEpoch() <= resolution.getEpochOffset();
  }

  /**
   * Makes {@code fence} discard the unpublished commits of an earlier timeline, and the batches
   * that a resolution before format 4 abandoned.
   */
  public Fence.Builder addAbandonCommands(Fence.Builder fence, ShardStatus status) {
    if (precedesResolution(status)) {
      fence
          .setDiscardBeforeEpoch(history.getResolution().getEpochOffset() + 1)
          .setRebuild(
              !containsTotals(status) && isFencedBefore(status, history.getLastAbandonment()));
    }
    streamForeignCopies(status)
        .map(AuditCopy::getLastMark)
        .filter(history::precedesAbandonment)
        .distinct()
        .forEach(
            mark ->
                fence.addAuditTruncations(
                    AuditTruncation.newBuilder()
                        .setLastMark(mark)
                        .setHistory(history.metadata().getHistory().toProto())
                        .setLoggedBatch(history.metadata().getIntentBatch())));
    return fence;
  }

  /** Returns the copies of the shard's audit trail that end outside this history. */
  Stream<AuditCopy> streamForeignCopies(ShardStatus status) {
    return status.getAuditCopiesList().stream()
        .filter(copy -> !history.containsPublishedBatch(copy.getLastMark()));
  }

  private Optional<Disagreement> compareMarks(
      String name, HistoryMark mark, HistoryMark published) {
    boolean covered = history.coversBatch(published);
    if (!history.precedesResolution(mark) && !history.containsEntry(mark)) {
      return Optional.of(describeLostEntries(name, mark, !covered));
    }
    return covered
        ? Optional.empty()
        : Optional.of(
            new Disagreement(
                "%s has seen a batch=%d that the log did not publish"
                    .formatted(name, published.getBatch()),
                true));
  }

  private Disagreement describeLostEntries(String name, HistoryMark mark, boolean lacksIntent) {
    return new Disagreement(
        "%s has seen entries that the log lacks, up to batch=%d".formatted(name, mark.getBatch()),
        lacksIntent || history.lacksBatch(mark));
  }
}
