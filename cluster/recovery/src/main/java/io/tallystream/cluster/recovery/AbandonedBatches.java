package io.tallystream.cluster.recovery;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.PartialRejects;
import io.tallystream.api.data.Schema;
import io.tallystream.cluster.recovery.RecordIdSet.StreamKey;
import io.tallystream.coordinator.metadata.Metadata;
import io.tallystream.formats.RowWriter;
import io.tallystream.ledger.audit.StoredAudit;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.proto.BillingHold;
import io.tallystream.protocol.proto.HistoryMark;
import io.tallystream.protocol.proto.HistoryUpdate;
import io.tallystream.protocol.proto.JobChanges;
import io.tallystream.protocol.proto.MissedWindows;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.RejectFilter;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiPredicate;

/** Collects what the audit trails say about the batches that the metadata log lacks. */
final class AbandonedBatches {
  /** Bounds the resolution's log entry, and what the log keeps for good, to a few MB. */
  static final int MAX_REJECT_RUN_COUNT = 100_000;

  private record RejectGroup(long batch, String reason) {}

  private final Schema rejectSchema;
  private final RecordIdSet ids = new RecordIdSet();
  private final Map<RejectGroup, RecordIdSet> rejectedIdsByGroup = new LinkedHashMap<>();
  private final RecordIdSet partlyCountedIds = new RecordIdSet();
  private final Map<RejectGroup, RecordIdSet> lateIdsByGroup = new LinkedHashMap<>();
  private final Map<MissedWindows, RecordIdSet> lateIdsByWindows = new LinkedHashMap<>();
  private final Set<RejectFilter> dismissals = new LinkedHashSet<>();
  private final LongSet conflictHashes = new LongOpenHashSet();
  private final IntervalSet listedBatches = new IntervalSet();
  private final Set<Optional<JobChanges>> jobChanges = new HashSet<>();
  private final NavigableMap<Long, RecordIdSet> idsByJobVersion = new TreeMap<>();
  private final OpenRejectIds openRejectIds = new OpenRejectIds();
  private final AbandonedStages stages;
  private final Metadata metadata;

  private RecordIdSet excludedDismissedIds = new RecordIdSet();
  private long lastBatch;
  private long rejectCount;

  AbandonedBatches(Schema rejectSchema, Metadata metadata) {
    this.metadata = metadata;
    stages = new AbandonedStages(metadata);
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
    Set<HistoryMark> visitedMarks = new HashSet<>();
    return (mark, summary, runs, entries) -> {
      if (summary.isPresent()) {
        ids.addRuns(runs);
        dismissals.addAll(summary.get().getDismissalsList());
        if (summary.get().hasJobChanges()) {
          classifyRuns(mark.getBatch(), summary.get().getJobChanges(), runs);
        }
        jobChanges.add(
            summary.filter(BatchSummary::hasJobChanges).map(BatchSummary::getJobChanges));
        listedBatches.addInterval(mark.getBatch(), mark.getBatch() + 1);
        lastBatch = Math.max(lastBatch, mark.getBatch());
      }
      if (visitedMarks.add(mark)) {
        for (PartitionRows entry : entries) {
          Columns rejects = EncodedRowsCodec.decodeRows(entry.getRows(), rejectSchema);
          rejectWriter.writeRows(rejects);
          addRejects(entry, rejects);
        }
      }
    };
  }

  /** Adds what a worker last learned of the abandoned history. */
  void addUpdate(HistoryUpdate update) {
    jobChanges.add(
        Optional.of(update).filter(HistoryUpdate::hasJobChanges).map(HistoryUpdate::getJobChanges));
    // Without a stored release, any batch that the worker saw may have been released.
    lastBatch =
        Math.max(
            lastBatch,
            update.hasReleasedBatch() ? update.getReleasedBatch() : update.getMark().getBatch());
  }

  /** Returns a hold if these batches changed the job of the log, or if that is unknown. */
  Optional<BillingHold> findHold() {
    if (!jobChanges.stream()
        .allMatch(
            changes ->
                changes.isPresent()
                    && changes.get().getTableLoadBatch() <= metadata.getIntentBatch())) {
      return Optional.of(BillingHold.getDefaultInstance());
    }
    return findLastUpgradeNumber()
        .map(number -> number - stages.countRetriedUpgrades())
        .map(number -> BillingHold.newBuilder().setUntilJobVersionNumber(number).build());
  }

  OpenRejectIds getOpenRejectIds() {
    return openRejectIds;
  }

  AbandonedStages getStages() {
    return stages;
  }

  /**
   * Returns the runs that were accepted before the last abandoned upgrade or period close and that
   * no block of their stage has, or nothing if the audit trails do not determine them.
   */
  Optional<Columns> findRunsBeforeLastUpgrade() {
    Optional<Long> lastNumber = findLastUpgradeNumber();
    if (jobChanges.contains(Optional.<JobChanges>empty())
        || (lastNumber.isPresent() && !listUnlistedBatches(metadata.getIntentBatch()).isEmpty())) {
      return Optional.empty();
    }
    RecordIdSet earlierIds = new RecordIdSet();
    idsByJobVersion
        .headMap(lastNumber.orElse(0L))
        .values()
        .forEach(versionIds -> earlierIds.addRuns(versionIds.listRuns()));
    earlierIds.removeRuns(stages.listStoredRuns());
    return Optional.of(earlierIds.listRuns());
  }

  private Optional<Long> findLastUpgradeNumber() {
    return jobChanges.stream()
        .flatMap(Optional::stream)
        .map(JobChanges::getVersionNumber)
        .max(Comparator.naturalOrder())
        .filter(number -> number > metadata.getJobRegistry().getVersion().getNumber());
  }

  RecordIdSet getIds() {
    return ids;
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

  /** Returns the ids of the dismissed rejects that are in no total, unless they are too many. */
  Optional<RecordIdSet> findDismissedIds() {
    return findDismissedIds(rejectedIdsByGroup);
  }

  private Optional<RecordIdSet> findDismissedIds(Map<RejectGroup, RecordIdSet> idsByGroup) {
    return Optional.of(collectDismissedIds(idsByGroup))
        .filter(found -> found.listRuns().getRowCount() <= MAX_REJECT_RUN_COUNT);
  }

  /** Returns whether the resolution has all dismissed rejects that the audit trails list. */
  boolean hasAllDismissedIds() {
    return findDismissedIds().isPresent() && findDismissedIds(lateIdsByGroup).isPresent();
  }

  /** Returns the partly counted records that missed a window, and were corrected or dismissed. */
  Map<MissedWindows, RecordIdSet> findClosedLateIds(BiPredicate<StreamKey, Long> hasCorrection) {
    RecordIdSet dismissedIds = findDismissedIds(lateIdsByGroup).orElseGet(RecordIdSet::new);
    Map<MissedWindows, RecordIdSet> closedIdsByWindows = new LinkedHashMap<>();
    lateIdsByWindows.forEach(
        (windows, lateIds) ->
            lateIds.visitIds(
                (stream, sequence) -> {
                  if (dismissedIds.containsId(stream, sequence)
                      || hasCorrection.test(stream, sequence)) {
                    closedIdsByWindows
                        .computeIfAbsent(windows, absent -> new RecordIdSet())
                        .addIds(stream, sequence, 1);
                  }
                }));
    return closedIdsByWindows;
  }

  /** Treats the dismissed rejects like corrected ones, for an export without a resolution. */
  void excludeDismissedRejects() {
    excludedDismissedIds = collectDismissedIds(rejectedIdsByGroup);
  }

  boolean isExcludedByDismissal(StreamKey stream, long sequence) {
    return excludedDismissedIds.containsId(stream, sequence);
  }

  private RecordIdSet collectDismissedIds(Map<RejectGroup, RecordIdSet> idsByGroup) {
    RecordIdSet dismissedIds = new RecordIdSet();
    for (RejectFilter dismissal : dismissals) {
      idsByGroup.forEach(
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

  /**
   * Removes and returns the ids that senders must not resend, because a correction has replaced the
   * record.
   */
  RecordIdSet removeCorrectedIds(BiPredicate<StreamKey, Long> isCorrected) {
    // A correction may be corrected in turn, so no id is removed until all are tested.
    RecordIdSet correctedIds = new RecordIdSet();
    for (RecordIdSet rejectedIds : rejectedIdsByGroup.values()) {
      rejectedIds.visitIds(
          (stream, sequence) -> {
            if (isCorrected.test(stream, sequence) || isExcludedByDismissal(stream, sequence)) {
              correctedIds.addIds(stream, sequence, 1);
            }
          });
    }
    correctedIds.visitIds(ids::removeId);
    stages.setCorrectedRuns(correctedIds.listRuns());
    idsByJobVersion.values().forEach(versionIds -> correctedIds.visitIds(versionIds::removeId));
    return correctedIds;
  }

  private void classifyRuns(long batch, JobChanges changes, Columns runs) {
    idsByJobVersion
        .computeIfAbsent(changes.getVersionNumber(), absent -> new RecordIdSet())
        .addRuns(runs);
    stages.addBatch(batch, changes, runs);
  }

  private void addLateId(PartitionRows entry, String reason, StreamKey stream, long sequence) {
    int windowCount = PartialRejects.parseMissedWindowCount(reason);
    if (windowCount == 0) {
      return;
    }
    MissedWindows.Builder windows = MissedWindows.newBuilder().setWindowCount(windowCount);
    if (PartialRejects.isPart(reason)) {
      windows.setPartition(entry.getPartition());
    }
    openRejectIds.addPartlyLateReject(windows.build(), stream, sequence);
    lateIdsByWindows
        .computeIfAbsent(windows.build(), absent -> new RecordIdSet())
        .addIds(stream, sequence, 1);
    lateIdsByGroup
        .computeIfAbsent(new RejectGroup(entry.getBatch(), reason), absent -> new RecordIdSet())
        .addIds(stream, sequence, 1);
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
        addLateId(entry, reason, stream, sequence);
      } else if (!CorrectionIds.isReusedId(reason)) {
        openRejectIds.addWholeReject(entry.getPlanVersion(), reason, stream, sequence);
        rejectedIdsByGroup
            .computeIfAbsent(new RejectGroup(entry.getBatch(), reason), absent -> new RecordIdSet())
            .addIds(stream, sequence, 1);
      }
    }
  }
}
