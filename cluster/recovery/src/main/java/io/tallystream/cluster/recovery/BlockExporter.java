package io.tallystream.cluster.recovery;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.cluster.admin.ClusterException;
import io.tallystream.coordinator.metadata.plans.SegmentBlocks;
import io.tallystream.engine.BlockRecords;
import io.tallystream.formats.RowWriter;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.IntervalSet;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.SegmentId;
import io.tallystream.protocol.StreamKey;
import io.tallystream.worker.storage.StoredBlocks;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Exports the unpublished records of the workers' blocks, so that sending them bills each usage
 * once. A record whose id belongs to another one, or that was corrected, dismissed or reversed, is
 * written separately, as is a source error.
 */
final class BlockExporter {
  private static final String CORRECTED_REASON = "corrected";
  private static final String PARTLY_CORRECTED_REASON = "partly_corrected";
  private static final String REDUNDANT_COMPLETION_REASON = "redundant_completion";
  private static final String DISMISSED_REASON = "dismissed";
  private static final String REVERSED_REASON = "reversed";

  // A candidate for a repeated id is the record's hash, with one of these ranks in its low bits.
  private static final int REJECTED_RANK = 0;
  private static final int CORRECTED_CONFLICT_RANK = 1;
  private static final int UNDECIDED_RANK = 2;
  private static final int ACCEPTED_RANK = 3;
  private static final long RANK_MASK = 3;

  /** Passes all stored blocks to a visitor. It is called several times. */
  interface BlockSource {
    void visitBlocks(StoredBlocks.Visitor visitor) throws IOException;
  }

  private final JobSchemas schemas;
  private final PublishedInput published;
  private final AbandonedBatches abandoned;
  private final BlockSource source;
  private final RecordIdSet storedIds = new RecordIdSet();
  private final RecordIdSet repeatedIds = new RecordIdSet();
  private final RecordIdSet writtenRepeatedIds = new RecordIdSet();
  private final Map<StreamKey, Long2LongMap> candidatesByStream = new HashMap<>();
  private final RecordIdSet dismissedIds;
  private final RecordIdSet reversedIds;
  private final RecordIdSet writtenSourceErrorIds = new RecordIdSet();
  private final RecordIdSet redundantCompletions = new RecordIdSet();
  private List<PartialCorrections> partialCorrections = List.of();
  private long recordCount;
  private long excludedCount;

  BlockExporter(
      JobSchemas schemas,
      PublishedInput published,
      AbandonedBatches abandoned,
      RecordIdSet reversedIds,
      BlockSource source) {
    this.reversedIds = reversedIds;
    this.schemas = schemas;
    this.published = published;
    this.abandoned = abandoned;
    this.source = source;
    dismissedIds = abandoned.collectDismissedIds();
  }

  long getRecordCount() {
    return recordCount;
  }

  long getExcludedCount() {
    return excludedCount;
  }

  /** Passes rows of the reject schema to the writers. Call it once. */
  void exportRecords(RowWriter recordWriter, RowWriter excludedWriter) throws IOException {
    visitDistinctBlocks(false, this::collectIds);
    partialCorrections =
        List.of(new PartialCorrections(storedIds), new PartialCorrections(abandoned.getIds()));
    findRedundantCompletions();
    if (repeatedIds.countIds() > 0) {
      visitDistinctBlocks(true, this::rankCandidates);
    }
    visitDistinctBlocks(
        false, (segment, index, block) -> writeBlock(block, recordWriter, excludedWriter));
  }

  /** Returns whether a correction replaces the whole record with this id. */
  boolean isCorrected(StreamKey stream, long sequence) {
    return !abandoned.isPartlyCounted(stream, sequence) && hasOrdinaryCorrection(stream, sequence);
  }

  /** A record that is exported counts in full, so its completion would bill a part twice. */
  private void findRedundantCompletions() {
    Set<Long> siteIds =
        storedIds.listStreams().stream()
            .filter(stream -> CompletionIds.isCompletionStream(stream.streamId()))
            .map(StreamKey::siteId)
            .collect(Collectors.toSet());
    for (RecordIdSet.Range range : storedIds.listRanges()) {
      StreamKey stream = range.stream();
      for (long offset = 0; siteIds.contains(stream.siteId()) && offset < range.count(); offset++) {
        long sequence = range.firstSequence() + offset;
        if (!published.containsId(stream, sequence)) {
          redundantCompletions.addIds(
              toCompletionKey(stream),
              CompletionIds.deriveSequence(stream.streamId(), sequence),
              1);
        }
      }
    }
  }

  /** The sequence alone identifies a completion within its site. */
  private static StreamKey toCompletionKey(StreamKey stream) {
    return new StreamKey(stream.siteId(), 0);
  }

  private boolean hasOrdinaryCorrection(StreamKey stream, long sequence) {
    return CorrectionIds.listPossibleIds(stream.streamId(), sequence).stream()
        .anyMatch(id -> isKnownId(new StreamKey(stream.siteId(), id.streamId()), id.sequence()));
  }

  private boolean hasConflictCorrection(Columns rows, int row) {
    CorrectionIds.CorrectionId id = CorrectionIds.deriveConflictId(rows, row);
    return isKnownId(
        new StreamKey(StreamKey.fromRow(rows, row).siteId(), id.streamId()), id.sequence());
  }

  private boolean isKnownId(StreamKey stream, long sequence) {
    return storedIds.containsId(stream, sequence)
        || abandoned.getIds().containsId(stream, sequence)
        || published.containsId(stream, sequence);
  }

  private void visitDistinctBlocks(boolean includesPublished, StoredBlocks.Visitor visitor)
      throws IOException {
    SegmentBlocks visited = new SegmentBlocks();
    source.visitBlocks(
        (segment, index, block) -> {
          if ((includesPublished || !published.containsBlock(segment, index))
              && !visited.getBlocks(segment).containsInterval(index, index + 1)) {
            visited.addBlocks(new IntervalSet.Interval(index, index + 1).toBlockInterval(segment));
            visitor.visitBlock(segment, index, block);
          }
        });
  }

  private void collectIds(SegmentId segment, long index, ByteSlice block) {
    RecordIdSet awaitedIds =
        published.getAwaitedIds(
            new IntervalSet.Interval(index, index + 1).toBlockInterval(segment));
    BlockRecords records = BlockRecords.decodeRecords(block, schemas);
    if (records.skippedFieldCount() > 0) {
      throw new ClusterException(
          ("block %d of segment %s has %d appended fields that no readable metadata log or schema-version file names, so the export is incomplete;"
                  + " copy a worker's intact schema-version file into the data directory of another worker, and export again")
              .formatted(index, segment, records.skippedFieldCount()));
    }
    Columns rows = records.rows();
    for (int row = 0; row < rows.getRowCount(); row++) {
      StreamKey stream = StreamKey.fromRow(rows, row);
      long sequence = rows.getLong(RecordIdSet.SEQUENCE_FIELD, row);
      if (storedIds.containsId(stream, sequence) || published.containsId(stream, sequence)) {
        repeatedIds.addIds(stream, sequence, 1);
      }
      storedIds.addIds(stream, sequence, 1);
      // A later record of the block may equal the original.
      if (awaitedIds.containsId(stream, sequence)) {
        awaitedIds.removeId(stream, sequence);
        abandoned.addConflict(rows, row);
      }
    }
  }

  private void rankCandidates(SegmentId segment, long index, ByteSlice block) {
    BlockRecords records = BlockRecords.decodeRecords(block, schemas);
    Columns rows = records.rows();
    for (int row = 0; row < rows.getRowCount(); row++) {
      StreamKey stream = StreamKey.fromRow(rows, row);
      long sequence = rows.getLong(RecordIdSet.SEQUENCE_FIELD, row);
      if (!repeatedIds.containsId(stream, sequence)) {
        continue;
      }
      int rank = UNDECIDED_RANK;
      if (published.isOriginal(
          new FrameRange(
              segment,
              index,
              records.recordIndexes().get(row),
              1,
              stream.siteId(),
              stream.streamId(),
              sequence))) {
        rank = ACCEPTED_RANK;
      } else if (published.containsId(stream, sequence) || abandoned.isConflict(rows, row)) {
        rank = REJECTED_RANK;
      } else if (hasConflictCorrection(rows, row)) {
        // It keeps the id only if no other record has that, as when it equals its original.
        rank = CORRECTED_CONFLICT_RANK;
      }
      Long2LongMap candidates = getCandidates(stream);
      if (rank > (candidates.get(sequence) & RANK_MASK)) {
        candidates.put(sequence, (AbandonedBatches.hashRecord(rows, row) & ~RANK_MASK) | rank);
      }
    }
  }

  private void writeBlock(ByteSlice block, RowWriter recordWriter, RowWriter excludedWriter)
      throws IOException {
    BlockRecords decoded = BlockRecords.decodeRecords(block, schemas);
    Columns rows = decoded.rows();
    Columns records = new Columns(rows.getSchema(), rows.getRowCount());
    Columns excluded = new Columns(rows.getSchema(), 0);
    for (int row = 0; row < rows.getRowCount(); row++) {
      StreamKey stream = StreamKey.fromRow(rows, row);
      long sequence = rows.getLong(RecordIdSet.SEQUENCE_FIELD, row);
      String reason = "";
      if (repeatedIds.containsId(stream, sequence)) {
        reason = compareWithCandidate(rows, row, getCandidates(stream).get(sequence));
        if (reason.isEmpty()) {
          if (published.containsId(stream, sequence)
              || writtenRepeatedIds.containsId(stream, sequence)) {
            continue;
          }
          writtenRepeatedIds.addIds(stream, sequence, 1);
        }
      } else if (abandoned.isConflict(rows, row)) {
        reason = JobSchemas.CONFLICT_REASON;
      }
      if (reason.isEmpty()) {
        reason = getClosedRejectReason(stream, sequence);
      }
      if (reason.isEmpty()
          && CompletionIds.isCompletionStream(stream.streamId())
          && redundantCompletions.containsId(toCompletionKey(stream), sequence)) {
        reason = REDUNDANT_COMPLETION_REASON;
      }
      if (reason.isEmpty() && reversedIds.containsId(stream, sequence)) {
        reason = REVERSED_REASON;
      }
      if (reason.isEmpty()) {
        records.appendRow(rows, row);
      } else {
        excluded.appendRow(rows, row);
        excluded.setString(
            rows.getSchema().getFieldCount() - 1, excluded.getRowCount() - 1, reason);
      }
    }
    appendSourceErrors(decoded.sourceErrors(), excluded);
    recordWriter.writeRows(records);
    excludedWriter.writeRows(excluded);
    recordCount += records.getRowCount();
    excludedCount += excluded.getRowCount();
  }

  /** Appends each unpublished row of {@code sourceErrors} once, even if it was resent. */
  private void appendSourceErrors(Columns sourceErrors, Columns excluded) {
    for (int row = 0; row < sourceErrors.getRowCount(); row++) {
      StreamKey stream = StreamKey.fromRow(sourceErrors, row);
      long sequence = sourceErrors.getLong(RecordIdSet.SEQUENCE_FIELD, row);
      if (published.containsId(stream, sequence)
          || writtenSourceErrorIds.containsId(stream, sequence)) {
        continue;
      }
      writtenSourceErrorIds.addIds(stream, sequence, 1);
      excluded.appendRow(sourceErrors, row);
      String reason = getClosedRejectReason(stream, sequence);
      if (!reason.isEmpty()) {
        excluded.setString(
            excluded.getSchema().getFieldCount() - 1, excluded.getRowCount() - 1, reason);
      }
    }
  }

  /** Returns how the reject of this record was closed, or an empty string. */
  private String getClosedRejectReason(StreamKey stream, long sequence) {
    if (isCorrected(stream, sequence)) {
      return CORRECTED_REASON;
    }
    // Only its plan says which part counted, so evaluating it again could bill the other part
    // twice.
    if (hasOrdinaryCorrection(stream, sequence)
        || partialCorrections.stream().anyMatch(ids -> ids.hasCorrection(stream, sequence))) {
      return PARTLY_CORRECTED_REASON;
    }
    return dismissedIds.containsId(stream, sequence) ? DISMISSED_REASON : "";
  }

  /**
   * Returns the reason to exclude a row, which is empty if it equals the record that has its id.
   */
  private String compareWithCandidate(Columns rows, int row, long candidate) {
    if ((candidate & RANK_MASK) == REJECTED_RANK) {
      return abandoned.isConflict(rows, row)
          ? JobSchemas.CONFLICT_REASON
          : JobSchemas.UNVERIFIED_REASON;
    }
    return ((candidate ^ AbandonedBatches.hashRecord(rows, row)) & ~RANK_MASK) == 0
        ? ""
        : JobSchemas.CONFLICT_REASON;
  }

  private Long2LongMap getCandidates(StreamKey stream) {
    return candidatesByStream.computeIfAbsent(stream, absent -> new Long2LongOpenHashMap());
  }
}
