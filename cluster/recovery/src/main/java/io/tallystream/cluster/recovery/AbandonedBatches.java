package io.tallystream.cluster.recovery;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.PartialRejects;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RowWriter;
import io.tallystream.ledger.audit.StoredAudit;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.RejectFilter;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.protocol.proto.TimelineUpdate;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/** Collects what the audit trails say about the batches that the metadata log lacks. */
final class AbandonedBatches {

  private record RejectGroup(long batch, String reason) {}

  private final Schema rejectSchema;
  private final RecordIdSet ids = new RecordIdSet();
  private final Map<RejectGroup, RecordIdSet> rejectedIdsByGroup = new LinkedHashMap<>();
  private final RecordIdSet subtractedIds = new RecordIdSet();
  private final RecordIdSet partlyCountedIds = new RecordIdSet();

  private final Set<RejectFilter> dismissals = new LinkedHashSet<>();
  private final LongSet conflictHashes = new LongOpenHashSet();
  private final IntervalSet listedBatches = new IntervalSet();

  private final Map<Long, Map<TimelineMark, Integer>> shardCountsByBatch = new HashMap<>();
  private long lastBatch;
  private long rejectCount;

  AbandonedBatches(Schema rejectSchema) {
    this.rejectSchema = rejectSchema;
  }

  /** Hashes the id and the values of a row of the reject schema. */
  static long hashRecord(Columns rows, int row) {
    long[] hash = new long[1];
    KeyHash.hashRows(
        rows, rows.getSchema().getFieldCount() - 1, row, 1, KeyHash.PARTITION_SEED, hash);
    return hash[0];
  }

  /**
   * Returns a visitor for all copies of one shard's audit trail, which writes each batch's rejects
   * once.
   */
  StoredAudit.Visitor createVisitor(RowWriter rejectWriter) {
    Set<TimelineMark> visitedMarks = new HashSet<>();
    return (mark, summary, runs, entries) -> {
      if (summary.isPresent()) {
        ids.addRuns(runs);
        subtractedIds.addRuns(summary.get().getReversedRuns());
        dismissals.addAll(summary.get().getDismissalsList());

        listedBatches.addInterval(mark.getBatch(), mark.getBatch() + 1);
        lastBatch = Math.max(lastBatch, mark.getBatch());
      }
      if (visitedMarks.add(mark)) {
        if (summary.isPresent()) {
          shardCountsByBatch
              .computeIfAbsent(mark.getBatch(), absent -> new HashMap<>())
              .merge(mark, 1, Integer::sum);
        }
        for (PartitionRows entry : entries) {
          Columns rejects = EncodedRowsCodec.decodeRows(entry.getRows(), rejectSchema);
          rejectWriter.writeRows(rejects);
          addRejects(entry, rejects);
        }
      }
    };
  }

  /** Adds what a worker last learned of the abandoned history. */
  void addUpdate(TimelineUpdate update) {
    // Before format 4, any batch that the worker saw may have been published.
    lastBatch =
        Math.max(
            lastBatch,
            (update.hasPublishedMark() ? update.getPublishedMark() : update.getMark()).getBatch());
  }

  RecordIdSet getIds() {
    return ids;
  }

  /** Returns the ids whose records the batches have billed or filtered. */
  RecordIdSet listUnrejectedIds() {
    RecordIdSet rejectedIds = new RecordIdSet();
    rejectedIdsByGroup.values().forEach(rejectedIds::addAll);
    return ids.subtractIds(rejectedIds);
  }

  /** Returns the ids whose reversals the batches of plan version 5 or later have applied. */
  RecordIdSet getSubtractedIds() {
    return subtractedIds;
  }

  /** Returns whether the audit trails of {@code shardCount} shards list a batch that matches. */
  boolean isListedByShards(long batch, int shardCount, Predicate<TimelineMark> condition) {
    return shardCountsByBatch.getOrDefault(batch, Map.of()).entrySet().stream()
        .anyMatch(entry -> entry.getValue() == shardCount && condition.test(entry.getKey()));
  }

  long getRejectCount() {
    return rejectCount;
  }

  void addConflict(Columns rows, int row) {
    conflictHashes.add(hashRecord(rows, row));
  }

  /** Returns whether a batch rejected this record because another one had its id. */
  boolean isConflict(Columns rows, int row) {
    return !conflictHashes.isEmpty() && conflictHashes.contains(hashRecord(rows, row));
  }

  boolean isPartlyCounted(StreamKey stream, long sequence) {
    return partlyCountedIds.containsId(stream, sequence);
  }

  /** Returns the ids of the dismissed rejects that are in no total. */
  RecordIdSet collectDismissedIds() {
    RecordIdSet dismissedIds = new RecordIdSet();
    for (RejectFilter dismissal : dismissals) {
      rejectedIdsByGroup.forEach(
          (group, rejectedIds) -> {
            if (RejectFilters.coversBatch(dismissal, group.batch)
                && RejectFilters.matchesReason(dismissal, group.reason)) {
              rejectedIds.visitIds(
                  (stream, sequence) -> {
                    if (RejectFilters.matchesId(
                        dismissal, stream.siteId(), stream.streamId(), sequence)) {
                      dismissedIds.addIds(stream, sequence, 1);
                    }
                  });
            }
          });
    }
    return dismissedIds;
  }

  /** Returns the batches after {@code loggedBatch} whose ids are unknown. */
  List<IntervalSet.Interval> listUnlistedBatches(long loggedBatch) {
    return listedBatches.listAbsent(loggedBatch + 1, Math.max(loggedBatch, lastBatch) + 1);
  }

  /** Removes the ids that senders must not resend, because a correction has replaced the record. */
  void removeCorrectedIds(BiPredicate<StreamKey, Long> isCorrected) {
    // A correction may be corrected in turn, so no id is removed until all are tested.
    RecordIdSet correctedIds = collectDismissedIds();
    for (RecordIdSet rejectedIds : rejectedIdsByGroup.values()) {
      rejectedIds.visitIds(
          (stream, sequence) -> {
            if (isCorrected.test(stream, sequence)) {
              correctedIds.addIds(stream, sequence, 1);
            }
          });
    }
    correctedIds.visitIds(ids::removeId);
  }

  private void addRejects(PartitionRows entry, Columns rejects) {
    RecordIdSet uncountedIds = RecordIdSet.decodeRuns(entry.getUncountedRuns());
    rejectCount += rejects.getRowCount();
    for (int row = 0; row < rejects.getRowCount(); row++) {
      String reason = CorrectionIds.getReason(rejects, row);
      StreamKey stream = StreamKey.fromRow(rejects, row);
      long sequence = rejects.getLong(RecordIdSet.SEQUENCE_FIELD, row);
      if (reason.equals(JobSchemas.CONFLICT_REASON)) {
        addConflict(rejects, row);
      } else if (PartialRejects.isPartial(reason) && !uncountedIds.containsId(stream, sequence)) {
        partlyCountedIds.addIds(stream, sequence, 1);

      } else if (!CorrectionIds.isReusedId(reason)) {

        rejectedIdsByGroup
            .computeIfAbsent(new RejectGroup(entry.getBatch(), reason), absent -> new RecordIdSet())
            .addIds(stream, sequence, 1);
      }
    }
  }
}
