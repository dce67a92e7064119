package io.tallystream.coordinator.leader.timelines;

import io.tallystream.coordinator.metadata.HistoryView;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.proto.AuditCopy;
import io.tallystream.protocol.proto.AuditTruncation;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.HistoryMark;
import io.tallystream.protocol.proto.LogCopyStatus;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * Describes how one node's copy of history disagrees with the log of the leader of {@code epoch}.
 */
public record HistoryComparison(HistoryView history, long epoch) {
  /** Compares a worker's mark and checkpoints. Those of an abandoned history do not disagree. */
  Optional<Disagreement> compareWorker(String name, WorkerReport report) {
    HistoryMark mark = report.getHistoryMark();
    if (!history.precedesResolution(mark) && !history.containsEntry(mark)) {
      return Optional.of(describeLostEntries(name, mark));
    }
    if (report.getEpoch() > epoch) {
      return Optional.of(
          new Disagreement("%s follows epoch=%d".formatted(name, report.getEpoch()), false));
    }
    // A deleted checkpoint can reappear at a restart, so after a resolution only marks count.
    return report.getStorage().getCheckpointsList().stream()
        .filter(
            checkpoint ->
                history.getResolution().getHistoryNumber() == 0
                    && !history.containsCheckpoint(checkpoint))
        .findFirst()
        .map(
            checkpoint ->
                new Disagreement(
                    "%s has a checkpoint of batch=%d that the log did not publish"
                        .formatted(name, checkpoint.getBatch()),
                    true));
  }

  Optional<Disagreement> compareCoordinator(String name, HistoryMark mark) {
    return history.containsEntry(mark)
        ? Optional.empty()
        : Optional.of(describeLostEntries(name, mark));
  }

  Optional<Disagreement> compareLogCopy(String name, LogCopyStatus status) {
    HistoryMark mark = status.getEnd().getMark();
    if (!history.precedesResolution(mark) && !history.containsEntry(mark)) {
      return Optional.of(describeLostEntries(name, mark));
    }
    int timeline = status.getFence().getTimeline();
    return timeline > history.getResolution().getHistoryNumber()
        ? Optional.of(
            new Disagreement("%s is fenced for timeline=%d".formatted(name, timeline), false))
        : Optional.empty();
  }

  /** Compares a shard's totals and commits, and the copies of its audit trail. */
  public Optional<Disagreement> compareShard(String name, ShardStatus status) {
    long committedBatch =
        status.getCommittedBatchesList().stream().mapToLong(Long::longValue).max().orElse(0);
    if (!precedesResolution(status)
        && (status.getEpoch()
                > epoch
                    + LedgerViews.getViewNumber(
                        history.metadata().getLedgerView(), status.getShardIndex())
            || !containsTotals(status)
            || committedBatch > history.metadata().getPlannedBatch())) {
      return Optional.of(
          new Disagreement(
              "%s is ahead of the metadata log or has other plans, with epoch=%d, published batch=%d and committed batch=%d"
                  .formatted(name, status.getEpoch(), status.getPublishedBatch(), committedBatch),
              !containsTotals(status)));
    }
    return streamForeignCopies(status)
        .filter(copy -> !history.precedesResolution(copy.getLastMark()))
        .findFirst()
        .map(
            copy ->
                new Disagreement(
                    "the audit trail of %s on %s has a batch=%d that the log did not publish"
                        .formatted(name, copy.getNode(), copy.getLastMark().getBatch()),
                    true));
  }

  boolean containsTotals(ShardStatus status) {
    return history.containsPublishedPlan(status.getPublishedBatch(), status.getPublishedPlanHash());
  }

  /** Returns whether a fork was resolved since the shard was last fenced. */
  boolean precedesResolution(ShardStatus status) {
    ForkResolution resolution = history.getResolution();
    return resolution.getHistoryNumber() > 0 && status.getEpoch() <= resolution.getEpochOffset();
  }

  /** Adds to {@code fence} the commands that remove an abandoned history from the shard. */
  public Fence.Builder addAbandonCommands(Fence.Builder fence, ShardStatus status) {
    if (precedesResolution(status)) {
      fence
          .setDiscardBeforeEpoch(history.getResolution().getEpochOffset() + 1)
          .setReseed(!containsTotals(status));
    }
    streamForeignCopies(status)
        .map(AuditCopy::getLastMark)
        .filter(history::precedesResolution)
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

  private Disagreement describeLostEntries(String name, HistoryMark mark) {
    return new Disagreement(
        "%s has seen entries that the log lacks, up to batch=%d".formatted(name, mark.getBatch()),
        history.lacksBatch(mark));
  }
}
