package io.tallystream.coordinator.leader.timelines;

import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.protocol.LedgerViews;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.AuditCopy;
import io.tallystream.protocol.proto.AuditTruncation;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.Fence;
import io.tallystream.protocol.proto.ForkResolution;
import io.tallystream.protocol.proto.LogCopyStatus;
import io.tallystream.protocol.proto.ShardStatus;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.proto.WorkerReport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Describes how one node's timeline disagrees with the log of the leader of {@code epoch}. */
public record TimelineComparison(TimelineView logTimeline, long epoch) {

  /**
   * Compares a worker's marks and checkpoints. Of an earlier timeline, only published batches
   * count.
   */
  Optional<Disagreement> compareWorker(String name, WorkerReport report) {
    return compareMarks(name, report.getTimelineMark(), getPublishedMark(report))
        .or(
            () ->
                report.getEpoch() > epoch
                    ? Optional.of(
                        new Disagreement(
                            "%s follows epoch=%d".formatted(name, report.getEpoch()), false))
                    : Optional.empty());
  }

  /** Returns the latest batch that a worker saw published, preferring one that the log lacks. */
  TimelineMark getPublishedMark(WorkerReport report) {
    List<TimelineMark> marks =
        new ArrayList<>(List.of(clearIfAbandoned(report.getPublishedMark())));
    TimelineMark planned = report.getTimelineMark();
    if (!report.hasPublishedMark()
        && !logTimeline.precedesResolution(planned)
        && logTimeline.lacksBatch(planned)) {
      // A file from before format 4 does not say which of the planned batches were published.
      marks.add(planned.toBuilder().clearBranchId().build());
    }
    // An abandoned checkpoint can reappear at any restart after its deletion.
    if (logTimeline.getLastAbandonment().getHistoryNumber() == 0) {
      for (CheckpointRef checkpoint : report.getStorage().getCheckpointsList()) {
        if (!logTimeline.containsCheckpoint(checkpoint)) {
          marks.add(
              TimelineMark.newBuilder()
                  .setBatch(checkpoint.getBatch())
                  .setBranchId(TimelineMarks.getBranchId(checkpoint))
                  .build());
        }
      }
    }
    return marks.stream()
        .filter(mark -> !logTimeline.coversBatch(mark))
        .max(Comparator.comparingLong(TimelineMark::getBatch))
        .orElse(marks.get(0));
  }

  /** Returns the last batch that the node of a log copy may have published. */
  TimelineMark getPublishedMark(LogCopyStatus status) {
    return clearIfAbandoned(status.getEnd().getIntentMark());
  }

  /** The log has every batch from before a restore that the restore has kept. */
  private TimelineMark clearIfAbandoned(TimelineMark published) {
    return logTimeline.precedesAbandonment(published)
        ? TimelineMark.getDefaultInstance()
        : published;
  }

  /** Returns the last batches of a shard's totals and of the copies of its audit trail. */
  Stream<TimelineMark> streamPublishedMarks(ShardStatus status) {
    TimelineMark totals =
        TimelineMark.newBuilder()
            .setBatch(status.getPublishedBatch())
            .setPlanHash(status.getPublishedPlanHash())
            .build();
    return Stream.concat(
        isFencedBefore(status, logTimeline.getLastAbandonment())
            ? Stream.empty()
            : Stream.of(totals),
        status.getAuditCopiesList().stream()
            .map(AuditCopy::getLastMark)
            .filter(mark -> !logTimeline.precedesAbandonment(mark)));
  }

  Optional<Disagreement> compareCoordinator(String name, TimelineMark mark) {
    return logTimeline.containsEntry(mark)
        ? Optional.empty()
        : Optional.of(describeLostEntries(name, mark, /* lacksIntent= */ false));
  }

  Optional<Disagreement> compareLogCopy(String name, LogCopyStatus status) {
    int timeline = status.getFence().getTimeline();
    return compareMarks(
            name + " is ahead, and", status.getEnd().getMark(), getPublishedMark(status))
        .or(
            () ->
                timeline > logTimeline.getResolution().getHistoryNumber()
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
                        logTimeline.metadata().getLedgerView(), status.getShardIndex())
            || committedBatch > logTimeline.metadata().getPlannedBatch();
    if ((isAhead && !precedesResolution(status))
        || (!containsTotals(status) && !isFencedBefore(status, logTimeline.getLastAbandonment()))) {
      return Optional.of(
          new Disagreement(
              "%s is ahead of the metadata log or has other plans, with epoch=%d, published batch=%d and committed batch=%d"
                  .formatted(name, status.getEpoch(), status.getPublishedBatch(), committedBatch),
              !streamPublishedMarks(status).allMatch(logTimeline::coversBatch)));
    }
    return streamForeignCopies(status)
        .filter(copy -> !logTimeline.precedesAbandonment(copy.getLastMark()))
        .findFirst()
        .map(
            copy ->
                new Disagreement(
                    "the audit trail of %s on %s has a batch=%d that the log did not publish"
                        .formatted(name, copy.getNode(), copy.getLastMark().getBatch()),
                    true));
  }

  private boolean containsTotals(ShardStatus status) {
    return logTimeline.containsPublishedPlan(
        status.getPublishedBatch(), status.getPublishedPlanHash());
  }

  /** Returns whether a fork was resolved since the shard was last fenced. */
  boolean precedesResolution(ShardStatus status) {
    return isFencedBefore(status, logTimeline.getResolution());
  }

  private static boolean isFencedBefore(ShardStatus status, ForkResolution resolution) {
    return resolution.getHistoryNumber() > 0 && status.getEpoch() <= resolution.getEpochOffset();
  }

  /**
   * Makes {@code fence} discard the unpublished commits of an earlier timeline, and the batches
   * that a restore or a resolution before format 4 abandoned.
   */
  public Fence.Builder addAbandonCommands(Fence.Builder fence, ShardStatus status) {
    if (precedesResolution(status)) {
      fence
          .setDiscardBeforeEpoch(logTimeline.getResolution().getEpochOffset() + 1)
          .setRebuild(
              !containsTotals(status) && isFencedBefore(status, logTimeline.getLastAbandonment()));
    }
    streamForeignCopies(status)
        .map(AuditCopy::getLastMark)
        .filter(logTimeline::precedesAbandonment)
        .distinct()
        .forEach(
            mark ->
                fence.addAuditTruncations(
                    AuditTruncation.newBuilder()
                        .setLastMark(mark)
                        .setTimeline(logTimeline.metadata().getTimeline().toProto())
                        .setLoggedBatch(logTimeline.metadata().getIntentBatch())));
    return fence;
  }

  /** Returns the copies of the shard's audit trail that end outside this timeline. */
  Stream<AuditCopy> streamForeignCopies(ShardStatus status) {
    return status.getAuditCopiesList().stream()
        .filter(copy -> !logTimeline.containsPublishedBatch(copy.getLastMark()));
  }

  private Optional<Disagreement> compareMarks(
      String name, TimelineMark mark, TimelineMark published) {
    boolean covered = logTimeline.coversBatch(published);
    if (!logTimeline.precedesResolution(mark) && !logTimeline.containsEntry(mark)) {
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

  private Disagreement describeLostEntries(String name, TimelineMark mark, boolean lacksIntent) {
    return new Disagreement(
        "%s has seen entries that the log lacks, up to batch=%d".formatted(name, mark.getBatch()),
        lacksIntent || logTimeline.lacksBatch(mark));
  }
}
