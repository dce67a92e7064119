package io.tallystream.ledger.audit;

import static io.tallystream.ledger.store.EncodedRowsCodec.appendValues;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.PartialRejects;
import io.tallystream.api.sink.CommitSummary;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.PublishedBatch;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RejectFilters;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.SplitRecords;
import io.tallystream.protocol.TimelineMarks;
import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.proto.CommitDetails;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.EventChunk;
import io.tallystream.protocol.proto.EventChunkList;
import io.tallystream.protocol.proto.Manifest;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.SplitOutcomes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Function;

/** Copies what the audit trail keeps of one published batch from the sink to the audit store. */
final class BatchRecorder {
  private static final int PROMPT_PACKING_PLAN_VERSION = 5;

  private static final int PARTITIONS_PER_READ = 32;

  /** In the order of {@link AuditSchemas#SITE_COUNTS}. */
  private enum Counter {
    EXCLUDED(0),
    FILTERED(1),
    REJECTED(2),
    CONFLICTS(3);

    private final int index;

    Counter(int index) {
      this.index = index;
    }
  }

  private final SinkSpec spec;
  private final Sink sink;
  private final AuditStore store;
  private final long batch;
  private final long pageBytes;
  private final Map<Long, long[]> countsBySite = new TreeMap<>();
  private final Map<Integer, EncodedRows> splitRecordsByPartition = new TreeMap<>();

  private final List<EventChunk> eventChunks = new ArrayList<>();

  BatchRecorder(SinkSpec spec, Sink sink, AuditStore store, long batch, long pageBytes) {
    this.spec = spec;
    this.sink = sink;
    this.store = store;
    this.batch = batch;
    this.pageBytes = pageBytes;
  }

  /**
   * Appends the batch's final rows and rejects to the store, and returns its summary; or returns
   * empty if the sink no longer has the batch, or the store ends with another history.
   */
  Optional<BatchSummary> recordBatch(AuditState previous) throws IOException {
    PublishedBatch published = sink.readBatch(batch).orElse(null);
    if (published == null) {
      return Optional.empty();
    }
    Manifest manifest = ByteStrings.parseMessage(Manifest.parser(), published.manifest());
    if (store.hasOtherPlan(batch - 1, manifest.getHeader().getPreviousPlanHash())) {
      return Optional.empty();
    }
    Columns partitions = new Columns(AuditSchemas.PARTITIONS, published.commits().size());
    // An intent of release 0.1 names none.
    Columns winners = new Columns(AuditSchemas.WINNERS, 0);
    RowCodec.appendRows(manifest.getWinners(), winners);
    RecordIdSet reversedIds = new RecordIdSet();
    List<ControlTotals> totals = new ArrayList<>();
    List<Integer> finalRowPartitions = new ArrayList<>();
    List<Integer> rejectPartitions = new ArrayList<>();

    for (CommitSummary commit : published.commits()) {
      int partition = commit.head().partition();
      CommitDetails details = ByteStrings.parseMessage(CommitDetails.parser(), commit.details());
      int winnerIndex = spec.getLocalIndex(partition);
      boolean logged = winnerIndex < winners.getRowCount();
      appendValues(
          partitions,
          partition,
          logged ? winners.getLong(0, winnerIndex) : details.getEpoch(),
          logged ? winners.getLong(1, winnerIndex) : details.getAttempt(),
          details.getRowCount());
      totals.add(details.getTotals());
      reversedIds.addAll(RecordIdSet.decodeRuns(details.getReversedRuns()));
      eventChunks.addAll(details.getEventsList());
      splitRecordsByPartition.put(partition, details.getSplitRecords());
      if (details.getFinalRowCount() > 0) {
        finalRowPartitions.add(partition);
      }
      if (details.getRejectCount() > 0) {
        rejectPartitions.add(partition);
      }
      for (int index = 0; index < details.getFilteredSiteIdsCount(); index++) {
        addCount(
            details.getFilteredSiteIds(index), Counter.FILTERED, details.getFilteredCounts(index));
      }
    }
    if (spec.shardIndex() == 0) {
      manifest.getSplitOutcomes().getSitesList().forEach(site -> totals.add(countOutcomes(site)));
    }

    ConflictOriginals originals = ConflictOriginals.readManifest(manifest, spec.schemas());
    if (!copyRows(
            finalRowPartitions,
            Sink.Output.FINAL_ROWS,
            AuditItem.Kind.FINAL_ROWS,
            PartitionRows.Builder::build)
        || !copyRows(
            rejectPartitions,
            Sink.Output.REJECTS,
            AuditItem.Kind.REJECTS,
            entry -> recordRejects(entry, manifest, originals))) {
      return Optional.empty();
    }
    RunList excluded = RunList.decodeRuns(manifest.getExcludedRuns());
    for (int run = 0; run < excluded.getRunCount(); run++) {
      addCount(excluded.getSiteId(run), Counter.EXCLUDED, excluded.getCount(run));
    }
    Columns siteCounts = new Columns(AuditSchemas.SITE_COUNTS, countsBySite.size());
    countsBySite.forEach(
        (siteId, counts) ->
            appendValues(siteCounts, siteId, counts[0], counts[1], counts[2], counts[3]));
    BatchSummary.Builder summary = BatchSummary.newBuilder();
    if (!reversedIds.isEmpty()) {
      summary
          .setReversedRuns(reversedIds.encodeRuns())
          .setPreviousReversalBatch(previous.getLastReversalBatch());
    }
    if (manifest.getHeader().hasConsumedEventBatch()) {
      summary.setConsumedEventBatch(manifest.getHeader().getConsumedEventBatch());
    }
    return Optional.of(
        summary
            .setMark(TimelineMarks.createMark(manifest.getHeader()))
            .setCutTimeMillis(manifest.getHeader().getCutTimeMillis())
            .setRecordCount(manifest.getRecordCount())
            .setExcludedCount(manifest.getDuplicateCount())
            .setCompactedRuns(
                previous.compactRuns(
                    RunList.decodeRuns(manifest.getAcceptedRuns()),
                    manifest.getHeader().getPlanVersion() >= PROMPT_PACKING_PLAN_VERSION))
            .setTotals(ControlTotalsCheck.sumTotals(totals))
            .setPartitions(RowCodec.encodeRows(partitions))
            .setSiteCounts(RowCodec.encodeRows(siteCounts))
            .addAllDismissals(RejectFilters.listDismissals(manifest.getHeader()))
            .setUnverifiedCount(manifest.getUnverifiedCount())
            .build());
  }

  /** Appends the events that {@link #recordBatch} has read. They follow the carried rejects. */
  void recordEvents() throws IOException {
    eventChunks.sort(Comparator.comparingInt(EventChunk::getPartition));
    for (Iterator<EventChunk> chunks = eventChunks.iterator(); chunks.hasNext(); ) {
      EventChunkList.Builder item = EventChunkList.newBuilder();
      for (long byteCount = 0; chunks.hasNext() && byteCount < pageBytes; ) {
        EventChunk chunk = chunks.next();
        item.addChunks(chunk);
        byteCount += chunk.getSerializedSize();
      }
      store.appendItem(batch, AuditItem.Kind.EVENTS_VALUE, item.build().toByteString());
    }
  }

  /** Counts a site's settled split records, and returns the change to the control totals. */
  private ControlTotals countOutcomes(SplitOutcomes.Site site) {
    addCount(site.getSiteId(), Counter.REJECTED, site.getRejectedCount());
    addCount(site.getSiteId(), Counter.FILTERED, site.getFilteredCount());
    return ControlTotals.newBuilder()
        .setProcessed(-site.getRejectedCount() - site.getFilteredCount())
        .setRejected(site.getRejectedCount())
        .setFiltered(site.getFilteredCount())
        .build();
  }

  private boolean copyRows(
      List<Integer> partitions,
      Sink.Output output,
      AuditItem.Kind kind,
      Function<PartitionRows.Builder, PartitionRows> completeEntry)
      throws IOException {
    PageWriter pages = new PageWriter(store, batch, kind, pageBytes);
    for (int start = 0; start < partitions.size(); start += PARTITIONS_PER_READ) {
      List<Integer> group =
          partitions.subList(start, Math.min(partitions.size(), start + PARTITIONS_PER_READ));
      List<PackedRows> outputs = sink.readOutput(batch, group, output).orElse(null);
      if (outputs == null) {
        return false;
      }
      for (int index = 0; index < group.size(); index++) {
        pages.addEntry(
            completeEntry.apply(
                PartitionRows.newBuilder()
                    .setPartition(group.get(index))
                    .setRows(EncodedRowsCodec.toEncoded(outputs.get(index)))));
      }
    }
    pages.flushPage();
    return true;
  }

  /** Counts the rejects of {@code entry}, and adds what they need to outlive their batch. */
  private PartitionRows recordRejects(
      PartitionRows.Builder entry, Manifest manifest, ConflictOriginals originals) {
    BatchHeader header = manifest.getHeader();
    BitSet uncountedParts =
        SplitRecords.findUncountedRejects(
            Objects.requireNonNull(splitRecordsByPartition.get(entry.getPartition())),
            manifest.getSplitOutcomes());
    RunList uncountedIds = new RunList();
    int partIndex = 0;
    Columns rejects =
        EncodedRowsCodec.decodeRows(entry.getRows(), spec.schemas().getRejectSchema());
    ReasonReader reasons = new ReasonReader(rejects);
    for (int row = 0; row < rejects.getRowCount(); row++) {
      String reason = reasons.getReason(row);
      if (!PartialRejects.isPart(reason)) {
        boolean reused = CorrectionIds.isReusedId(reason);
        addCount(rejects.getLong(0, row), reused ? Counter.CONFLICTS : Counter.REJECTED, 1);
      } else if (uncountedParts.get(partIndex++)) {
        uncountedIds.addRun(
            rejects.getLong(0, row), rejects.getLong(1, row), rejects.getLong(2, row), 1, 0);
      }
    }
    if (uncountedIds.getRunCount() > 0) {
      entry.setUncountedRuns(uncountedIds.encodeRuns());
    }
    return originals.attachRecords(
        entry
            .setBatch(batch)
            .setCutTimeMillis(header.getCutTimeMillis())
            .setPlanVersion(header.getPlanVersion()),
        rejects);
  }

  private void addCount(long siteId, Counter counter, long count) {
    countsBySite.computeIfAbsent(siteId, key -> new long[4])[counter.index] += count;
  }
}
