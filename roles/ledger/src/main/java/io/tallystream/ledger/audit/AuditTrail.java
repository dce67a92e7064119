package io.tallystream.ledger.audit;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RecordIdSet;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.AuditPosition;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.protocol.proto.SiteLookup;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.runtime.log.CorruptDataException;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Extends a shard's audit store with the batches that its sink has published, and answers queries
 * from it. All calls block and come from one thread, which is not the one that commits.
 */
public final class AuditTrail {
  private static final int MAX_BATCHES_PER_SYNC = 32;
  private static final int CACHED_MANIFEST_COUNT = 8;
  private static final int BYTES_PER_GAP = 32;

  /** The shard's name and settings, and the most audit stores that share its disk. */
  public record Options(
      String shardName, long checkpointInterval, int pageBytes, long rejectBytes, int storeCount) {}

  /** The latest report on the open rejects, if there is one, and whether to count on at once. */
  public record RejectStep(Optional<RejectReport> report, boolean moreDue) {}

  private final SinkSpec spec;
  private final Sink sink;
  private final AuditStore store;
  private final long checkpointInterval;
  private final int pageBytes;
  private final RejectKeeper rejects;
  private final Columns runs = new Columns(AuditSchemas.RUNS, 0);

  /** Most readers ask for the latest batches, which would otherwise replay from a checkpoint. */
  private final NavigableMap<Long, EncodedRows> recentRunsByBatch = new TreeMap<>();

  private AuditState writerState;
  private AuditState readerState;
  private volatile int siteCount;
  private volatile TimelineMark publishedMark = TimelineMark.getDefaultInstance();

  public AuditTrail(SinkSpec spec, Sink sink, AuditStore store, Options options) {
    this.spec = spec;
    this.sink = sink;
    this.store = store;
    checkpointInterval = options.checkpointInterval();
    pageBytes = options.pageBytes();
    rejects = new RejectKeeper(store, spec.schemas(), options);
    writerState = new AuditState(store.getRandomSeed());
    readerState = new AuditState(store.getRandomSeed());
  }

  /** Records a bounded number of batches up to {@code publishedBatch}, and returns the position. */
  public AuditPosition recordBatches(long publishedBatch) throws IOException {
    long storedBatch = store.getPosition().getBatch();
    if (storedBatch >= publishedBatch || store.lacksItems()) {
      return store.getPosition();
    }
    if (sink.readOutput(storedBatch + 1, List.of(), Sink.Output.ROWS).isEmpty()) {
      return store.getPosition(); // Only the auditReplica has the next batch.
    }
    try {
      seekWriterState();
    } catch (DamagedItemException awaitingRepair) {
      return store.getPosition();
    }
    store.discardPendingItems();
    while (writerState.getBatch() < Math.min(publishedBatch, storedBatch + MAX_BATCHES_PER_SYNC)) {
      long batch = writerState.getBatch() + 1;
      BatchRecorder recorder = new BatchRecorder(spec, sink, store, batch, pageBytes);
      BatchSummary summary = recorder.recordBatch(writerState).orElse(null);
      if (summary == null) {
        break;
      }
      writerState.applySummary(summary, runs);
      siteCount = writerState.getSiteCount();
      recentRunsByBatch.put(batch, RowCodec.encodeRows(runs));
      recentRunsByBatch.headMap(batch - CACHED_MANIFEST_COUNT, true).clear();
      if (batch == storedBatch + 1) {
        rejects.carryRejects(writerState, batch);
      }
      recorder.recordEvents();
      if (batch % checkpointInterval == 0 && writerState.isCheckpointDue()) {
        writerState
            .getPackedStreams()
            .writeSegments(
                segment ->
                    store.appendItem(
                        batch,
                        AuditItem.Kind.PACKED_STREAMS_VALUE,
                        ByteStrings.wrapSlice(segment)));
        ByteSlice checkpoint = writerState.encodeCheckpoint();
        for (int offset = 0; offset < checkpoint.length(); offset += pageBytes) {
          ByteSlice part =
              checkpoint.slice(offset, Math.min(pageBytes, checkpoint.length() - offset));
          store.appendItem(batch, AuditItem.Kind.CHECKPOINT_VALUE, ByteStrings.wrapSlice(part));
        }
      }
      store.appendItem(batch, AuditItem.Kind.SUMMARY_VALUE, summary.toByteString());
    }
    store.commitItems(writerState.getBatch());
    store.discardPendingItems();
    return store.getPosition();
  }

  /** Does one bounded step of counting the open rejects. */
  public RejectStep countRejects() throws IOException {
    try {
      boolean moreDue = !store.lacksItems() && rejects.countRejects(seekWriterState());
      return new RejectStep(rejects.findReport(), moreDue);
    } catch (DamagedItemException awaitingRepair) {
      return new RejectStep(rejects.findReport(), false);
    }
  }

  /** Returns the number of sites that have ever sent a record. Any thread may call this. */
  public int getSiteCount() {
    return siteCount;
  }

  /** Returns those of the sites in {@code lookup} that have ever sent a record. */
  public SiteLookup selectKnownSites(SiteLookup lookup) {
    return SiteLookup.newBuilder()
        .addAllSiteIds(lookup.getSiteIdsList().stream().filter(writerState::containsSite).toList())
        .build();
  }

  /** Sets the least space that a coordinator has for rejects. Any thread may call this. */
  void setAuditReplicaSpaceBytes(long byteCount) {
    rejects.setAuditReplicaSpaceBytes(byteCount);
  }

  /** Names the sink's published plan, which answers must agree with. Any thread may call this. */
  public void setPublishedPlan(long batch, long planHash) {
    publishedMark = TimelineMark.newBuilder().setBatch(batch).setPlanHash(planHash).build();
  }

  /** Answers a query about a published batch that is not one for totals or changed rows. */
  public ShardResult executeQuery(ShardQuery query) throws IOException {
    try {
      return answerQuery(query);
    } catch (DamagedItemException awaitingRepair) {
      return ShardResult.newBuilder().setOutcome(ShardResult.Outcome.UNAVAILABLE).build();
    } catch (RuntimeException failure) {
      // The node continues, and a state may be between two batches.
      writerState = new AuditState(store.getRandomSeed());
      readerState = new AuditState(store.getRandomSeed());
      throw failure;
    }
  }

  private ShardResult answerQuery(ShardQuery query) throws IOException {
    long batch = query.getBatch();
    ShardResult.Builder result = ShardResult.newBuilder();
    TimelineMark published = publishedMark;
    if (recordBatches(batch).getBatch() < batch
        || store.hasOtherPlan(published.getBatch(), published.getPlanHash())
        || store.lacksItems()) {
      return result.setOutcome(ShardResult.Outcome.UNAVAILABLE).build();
    }
    // Another copy may hold the same rows in another order.
    if (query.getPosition() != 0 && query.getStoreId() != store.getRandomSeed()) {
      return result.setOutcome(ShardResult.Outcome.UNAVAILABLE).build();
    }
    result.setStoreId(store.getRandomSeed());
    if (query.getKind() == ShardQuery.Kind.STORED_REJECTS) {
      return result.setOutcome(exportRejects(query, result)).build();
    }
    if (query.getKind() == ShardQuery.Kind.EVENTS) {
      return result
          .setOutcome(ShardResult.Outcome.FOUND)
          .setEventPage(new EventPager(store, query.getEventQuery(), pageBytes).readPage(batch))
          .build();
    }
    boolean cumulative =
        query.getKind() != ShardQuery.Kind.BATCH_DETAILS
            && query.getKind() != ShardQuery.Kind.REJECTS;
    if (batch < store.getFirstBatch() + (cumulative ? 0 : 1)) {
      return result.setOutcome(ShardResult.Outcome.GONE).build();
    }
    result.setOutcome(ShardResult.Outcome.FOUND);
    switch (query.getKind()) {
      case REJECTS -> {
        if (store.areRejectsCarried(batch)) {
          result.setOutcome(ShardResult.Outcome.GONE);
        } else {
          createPager(writerState, query)
              .readPage(
                  spec.schemas().getRejectSchema(),
                  entry -> (row, target) -> target.appendRow(entry.rows, row),
                  result);
        }
      }
      case BATCH_DETAILS -> {
        result.setSummary(
            readSummary(store, batch).toBuilder().clearCompactedRuns().clearSiteCounts());
        if (query.getIncludeRuns()) {
          result.addRows(readRuns(batch));
        }
      }
      case SITE_COUNTERS -> {
        AuditState state = getState(batch);
        result
            .addRows(state.encodeSiteCounters())
            .setBatch(store.getFirstBatch() + 1)
            .setSummary(
                BatchSummary.newBuilder()
                    .setUnverifiedCount(state.getUnverifiedCount())
                    .setTotals(ControlTotals.newBuilder().setProcessed(state.getProcessedCount())));
      }
      case SEQUENCE_GAPS -> {
        Columns gaps = new Columns(AuditSchemas.RUNS, 0);
        int maxRowCount = Math.max(1, pageBytes / BYTES_PER_GAP);
        result
            .setNextPosition(getState(batch).listGaps((int) query.getPosition(), maxRowCount, gaps))
            .addRows(RowCodec.encodeRows(gaps));
      }
      case RECORD_BATCH -> {
        result.setSiteReusedIds(getState(batch).hasReusedIds(query.getRecordId(0)));
        long lastReversalBatch = getState(batch).getLastReversalBatch();
        long recordBatch = findRecordBatch(batch, query.getRecordIdList());
        result.setBatch(recordBatch);
        result.setReversed(
            recordBatch > 0 && isReversed(query.getRecordIdList(), recordBatch, lastReversalBatch));
        if (recordBatch > store.getFirstBatch()) {
          result
              .setSummary(readSummary(store, recordBatch).toBuilder().clearCompactedRuns())
              .setRejectsDeleted(store.areRejectsCarried(recordBatch));
        }
      }
      default -> result.setOutcome(ShardResult.Outcome.UNAVAILABLE);
    }
    return result.build();
  }

  private ShardResult.Outcome exportRejects(ShardQuery query, ShardResult.Builder result)
      throws IOException {
    long batch = query.getBatch();
    AuditState state = seekWriterState();
    if (state.getLastResolutionBatch() > batch) {
      // Carrying may have deleted a reject that was still open as of the query's batch.
      if (batch < store.getFirstBatch()
          || store.hasCarriedAfter(batch, query.getRejectFilter().getFirstBatch())) {
        return ShardResult.Outcome.GONE;
      }
      state = getState(batch);
    }
    RejectScans scans = rejects.getScans();
    long scanId = query.getRejectOffset().getScanId();
    if (query.getPosition() != 0 && !scans.isValid(scanId)) {
      return ShardResult.Outcome.UNAVAILABLE;
    }
    if (rejects.indexRepeats(writerState)) {
      new RejectExport(spec.schemas(), query).readPage(createPager(state, query), result);
    } else {
      // An empty page, after which the scan asks again for the same position.
      result
          .setNextPosition(Math.max(1, query.getPosition()))
          .setNextRejectOffset(query.getRejectOffset());
    }
    if (result.getNextPosition() == 0) {
      scans.finishScan(scanId);
    } else {
      scanId =
          scans.continueScan(
              scanId, query.getRejectFilter().getFirstBatch(), writerState.getBatch());
      result.setNextRejectOffset(result.getNextRejectOffset().toBuilder().setScanId(scanId));
    }
    return ShardResult.Outcome.FOUND;
  }

  private RejectPager createPager(AuditState state, ShardQuery query) {
    return new RejectPager(
        store, spec.schemas().getRejectSchema(), state, rejects.getRepeats(), query, pageBytes);
  }

  /**
   * Returns the state as of the store's last batch, which pages of the audit replica also advance.
   */
  private AuditState seekWriterState() throws IOException {
    long storedBatch = store.getPosition().getBatch();
    if (writerState.getBatch() != storedBatch) {
      rejects.discardCounts();
      writerState = seekState(writerState, storedBatch);
      siteCount = writerState.getSiteCount();
    }
    return writerState;
  }

  private EncodedRows readRuns(long batch) throws IOException {
    EncodedRows cached = recentRunsByBatch.get(batch);
    if (cached != null) {
      return cached;
    }
    readerState = seekState(readerState, batch - 1);
    readerState.applySummary(readSummary(store, batch), runs);
    return RowCodec.encodeRows(runs);
  }

  /**
   * Returns the first retained batch whose state holds the record, or 0 if that of {@code
   * lastBatch} does not.
   */
  private long findRecordBatch(long lastBatch, List<Long> recordId) throws IOException {
    if (!containsRecord(lastBatch, recordId)) {
      return 0;
    }
    List<Long> checkpoints =
        store.listCheckpointBatches().stream().filter(batch -> batch <= lastBatch).toList();
    int low = 0;
    for (int high = checkpoints.size(); high - low > 1; ) {
      int middle = (low + high) >>> 1;
      if (containsRecord(checkpoints.get(middle), recordId)) {
        high = middle;
      } else {
        low = middle;
      }
    }
    long batch = checkpoints.get(low);
    while (!containsRecord(batch, recordId)) {
      batch++;
    }
    return batch;
  }

  /**
   * Searches the linked list of summaries with reversals, from {@code lastReversalBatch} back to
   * {@code recordBatch} or the first retained batch. Only one summary is in the heap at a time.
   */
  private boolean isReversed(List<Long> recordId, long recordBatch, long lastReversalBatch)
      throws IOException {
    StreamKey stream = new StreamKey(recordId.get(0), recordId.get(1));
    long batch = lastReversalBatch;
    while (batch >= recordBatch && batch > store.getFirstBatch()) {
      BatchSummary summary = readSummary(store, batch);
      if (RecordIdSet.decodeRuns(summary.getReversedRuns()).containsId(stream, recordId.get(2))) {
        return true;
      }
      batch = summary.getPreviousReversalBatch();
    }
    return false;
  }

  private boolean containsRecord(long batch, List<Long> recordId) throws IOException {
    return getState(batch).containsRecord(recordId.get(0), recordId.get(1), recordId.get(2));
  }

  private AuditState getState(long batch) throws IOException {
    if (writerState.getBatch() == batch) {
      return writerState;
    }
    readerState = seekState(readerState, batch);
    return readerState;
  }

  /**
   * Returns the state as of {@code batch}, by advancing {@code current} if that is the shortest
   * way.
   */
  private AuditState seekState(AuditState current, long batch) throws IOException {
    return seekState(store, current, batch);
  }

  static AuditState seekState(AuditStore store, AuditState current, long batch) throws IOException {
    Columns runs = new Columns(AuditSchemas.RUNS, 0);
    long checkpointBatch = store.findCheckpointBatch(batch);
    AuditState state = current;
    if (current.getBatch() > batch || current.getBatch() < checkpointBatch) {
      state =
          checkpointBatch == 0
              ? new AuditState(store.getRandomSeed())
              : AuditState.decodeCheckpoint(
                  checkpointBatch,
                  concatenateItems(store, checkpointBatch, AuditItem.Kind.CHECKPOINT),
                  store.getRandomSeed());
      store.readItems(
          checkpointBatch, AuditItem.Kind.PACKED_STREAMS, state.getPackedStreams()::readSegment);
    }
    while (state.getBatch() < batch) {
      state.applySummary(readSummary(store, state.getBatch() + 1), runs);
    }
    return state;
  }

  static BatchSummary readSummary(AuditStore store, long batch) throws IOException {
    return ByteStrings.parseMessage(
        BatchSummary.parser(), concatenateItems(store, batch, AuditItem.Kind.SUMMARY));
  }

  private static ByteSlice concatenateItems(AuditStore store, long batch, AuditItem.Kind kind)
      throws IOException {
    ByteWriter output = new ByteWriter(0);
    store.readItems(batch, kind, output::writeBytes);
    if (output.getLength() == 0) {
      throw store.eraseIndex(
          new CorruptDataException(
              "batch=%d has no item of kind=%d".formatted(batch, kind.getNumber())));
    }
    return output.asSlice();
  }
}
