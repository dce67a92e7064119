package io.tallystream.cluster.recovery;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Columns;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.coordinator.metadata.TimelineView;
import io.tallystream.coordinator.metadata.plans.SegmentBlocks;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.ReversalCommands;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.BatchPlan;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.DeferredBlock;
import io.tallystream.protocol.proto.Reversal;
import io.tallystream.runtime.FeatureLevel;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongPredicate;

/** The blocks and ids of the batches up to {@code publishedBatch} of a stored metadata log. */
final class PublishedInput {
  private final Metadata metadata;
  private final SegmentBlocks unpublishedBlocks = new SegmentBlocks();
  private final RecordIdSet unpublishedIds = new RecordIdSet();
  private final Map<Long, RecordIdSet> reversedIdsByBatch = new HashMap<>();
  private final Map<BlockInterval, ByteString> awaitedRunsByBlock = new HashMap<>();

  PublishedInput(Metadata metadata, long publishedBatch) {
    this.metadata = metadata;
    for (DeferredBlock deferred : metadata.getTimeline().getResolution().getDeferredBlocksList()) {
      awaitedRunsByBlock.put(deferred.getBlock(), deferred.getAwaitedRuns());
    }
    for (long batch = Math.max(publishedBatch, metadata.getReleasedBatch()) + 1;
        batch <= metadata.getPlannedBatch();
        batch++) {
      BatchPlan plan = metadata.getPlan(batch);
      plan.getRangesList().forEach(range -> unpublishedBlocks.addBlocks(range.getBlocks()));
      for (Reversal reversal : ReversalCommands.listReversals(metadata.getHeader(batch))) {
        Columns rows = ReversalCommands.decodeRecords(reversal);
        BitSet repeatedRows = ReversalCommands.getRepeatedRows(reversal);
        for (int row = 0; row < rows.getRowCount(); row++) {
          if (!repeatedRows.get(row)) {
            reversedIdsByBatch
                .computeIfAbsent(batch, absent -> new RecordIdSet())
                .addIds(
                    StreamKey.fromRow(rows, row), rows.getLong(RecordIdSet.SEQUENCE_FIELD, row), 1);
          }
        }
      }
      RunList runs = RunList.decodeRuns(plan.getManifest().getAcceptedRuns());
      for (int run = 0; run < runs.getRunCount(); run++) {
        unpublishedIds.addIds(
            new StreamKey(runs.getSiteId(run), runs.getStreamId(run)),
            runs.getFirstSequence(run),
            runs.getCount(run));
      }
    }
    metadata
        .getExcludedRecords()
        .getPending()
        .getRanges()
        .forEach(range -> unpublishedBlocks.addBlocks(range.toBlockInterval()));
  }

  /**
   * Returns the ids of the published records that a batch after {@code publishedBatch} reverses.
   *
   * @param latestReversedIds those of the latest log, which may have batches that this one lacks
   */
  RecordIdSet collectAbandonedReversals(RecordIdSet latestReversedIds) {
    RecordIdSet ids = collectReversedIds(batch -> true).subtractIds(unpublishedIds);
    latestReversedIds
        .subtractIds(metadata.getReversedIds().getIds())
        .visitIds(
            (stream, sequence) -> {
              if (containsId(stream, sequence)) {
                ids.addIds(stream, sequence, 1);
              }
            });
    return ids;
  }

  /**
   * Returns the ids that stay billed, because the workers skipped each of their reversals after
   * {@code publishedBatch}. A reversal whose outcome no audit trail shows counts as applied.
   */
  RecordIdSet collectSkippedReversals(AbandonedBatches abandoned, int shardCount) {
    TimelineView history = new TimelineView(metadata);
    LongPredicate hasKnownOutcome =
        batch ->
            metadata.getHeader(batch).getPlanVersion() >= FeatureLevel.LEVEL_5
                && abandoned.isListedByShards(batch, shardCount, history::containsPublishedBatch);
    return collectReversedIds(hasKnownOutcome)
        .subtractIds(collectReversedIds(hasKnownOutcome.negate()))
        .subtractIds(abandoned.getSubtractedIds());
  }

  private RecordIdSet collectReversedIds(LongPredicate batchFilter) {
    RecordIdSet ids = new RecordIdSet();
    reversedIdsByBatch.forEach(
        (batch, batchIds) -> {
          if (batchFilter.test(batch)) {
            ids.addAll(batchIds);
          }
        });
    return ids;
  }

  /** Returns whether the outcome of every record of a block is published. */
  boolean containsBlock(SegmentId segment, long index) {
    return metadata
            .getPlans()
            .getPlannedBlocks()
            .getBlocks(segment)
            .containsInterval(index, index + 1)
        && !unpublishedBlocks.getBlocks(segment).containsInterval(index, index + 1);
  }

  /** Returns the ids of the conflicts for which an earlier resolution has deferred a block. */
  RecordIdSet getAwaitedIds(BlockInterval block) {
    return RecordIdSet.decodeRuns(awaitedRunsByBlock.getOrDefault(block, ByteString.EMPTY));
  }

  boolean containsId(StreamKey stream, long sequence) {
    return metadata.countAcceptedIds(stream.siteId(), stream.streamId(), sequence, 1) > 0
        && !unpublishedIds.containsId(stream, sequence);
  }

  /**
   * Returns whether any plan of the log accepted {@code record}, or proved it equal to the accepted
   * one.
   */
  boolean isOriginal(FrameRange record) {
    return !metadata.getExcludedRecords().listOriginals(record).isEmpty();
  }
}
