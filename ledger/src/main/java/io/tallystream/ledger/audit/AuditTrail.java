package io.tallystream.ledger.audit;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.AuditPosition;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.proto.ControlTotals;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.PartitionRowsPage;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.runtime.log.CorruptDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Extends a shard's audit store with the batches that its sink has published, and answers queries
 * from it. All calls block and come from one thread, which is not the one that commits.
 */
public final class AuditTrail {
  private static final int MAX_BATCHES_PER_SYNC = 32;
  private static final int CACHED_MANIFEST_COUNT = 8;

  private final SinkSpec spec;
  private final Sink sink;
  private final AuditStore store;
  private final long checkpointInterval;
  private final int pageBytes;
  private final Columns runs = new Columns(AuditSchemas.RUNS, 0);

  /** Most readers ask for the latest batches, which would otherwise replay from a checkpoint. */
  private final NavigableMap<Long, EncodedRows> recentRunsByBatch = new TreeMap<>();

  private AuditState writerState;
  private AuditState readerState;

  public AuditTrail(
      SinkSpec spec, Sink sink, AuditStore store, long checkpointInterval, int pageBytes) {
    this.spec = spec;
    this.sink = sink;
    this.store = store;
    this.checkpointInterval = checkpointInterval;
    this.pageBytes = pageBytes;
    writerState = new AuditState(store.getRandomSeed());
    readerState = new AuditState(store.getRandomSeed());
  }

  /** Records a bounded number of batches up to {@code publishedBatch}, and returns the position. */
  public AuditPosition recordBatches(long publishedBatch) throws IOException {
    long storedBatch = store.getPosition().getBatch();
    if (storedBatch >= publishedBatch || storedBatch < store.getFirstBatch()) {
      return store.getPosition();
    }
    if (sink.readOutput(storedBatch + 1, List.of(), Sink.Output.ROWS).isEmpty()) {
      return store.getPosition(); // Only the archive has the next batch.
    }
    writerState = seekState(writerState, storedBatch);
    store.discardPendingItems();
    while (writerState.getBatch() < Math.min(publishedBatch, storedBatch + MAX_BATCHES_PER_SYNC)) {
      long batch = writerState.getBatch() + 1;
      BatchSummary summary =
          new BatchRecorder(spec, sink, store, batch, pageBytes)
              .recordBatch(writerState)
              .orElse(null);
      if (summary == null) {
        break;
      }
      writerState.applySummary(summary, runs);
      recentRunsByBatch.put(batch, RowCodec.encodeRows(runs));
      recentRunsByBatch.headMap(batch - CACHED_MANIFEST_COUNT, true).clear();
      if (batch % checkpointInterval == 0) {
        ByteSlice checkpoint = writerState.encodeCheckpoint();
        for (int offset = 0; offset < checkpoint.length(); offset += pageBytes) {
          ByteSlice part =
              checkpoint.slice(offset, Math.min(pageBytes, checkpoint.length() - offset));
          store.appendItem(batch, AuditItem.Kind.CHECKPOINT_VALUE, ByteStrings.wrapSlice(part));
        }
      }
      store.appendItem(batch, AuditItem.Kind.SUMMARY_VALUE, summary.toByteString());
    }
    store.commitItems(writerState.getBatch(), 0);
    store.discardPendingItems();
    return store.getPosition();
  }

  /** Answers a query about a published batch that is not one for totals or changed rows. */
  public ShardResult executeQuery(ShardQuery query) throws IOException {
    long batch = query.getBatch();
    ShardResult.Builder result = ShardResult.newBuilder();
    if (recordBatches(batch).getBatch() < batch) {
      return result.setOutcome(ShardResult.Outcome.UNAVAILABLE).build();
    }
    boolean cumulative =
        query.getKind() != ShardQuery.Kind.BATCH_DETAILS
            && query.getKind() != ShardQuery.Kind.REJECTS;
    if (batch < store.getFirstBatch() + (cumulative ? 0 : 1)) {
      return result
          .setOutcome(cumulative ? ShardResult.Outcome.UNAVAILABLE : ShardResult.Outcome.GONE)
          .build();
    }
    result.setOutcome(ShardResult.Outcome.FOUND);
    switch (query.getKind()) {
      case REJECTS -> result.addAllRows(readRejects(batch));
      case BATCH_DETAILS -> {
        result.setSummary(readSummary(batch).toBuilder().clearCompactedRuns().clearSiteCounts());
        if (query.getIncludeRuns()) {
          result.addRows(readRuns(batch));
        }
      }
      case SITE_COUNTERS -> {
        AuditState state = getState(batch);
        result
            .addRows(RowCodec.encodeRows(state.getSiteCounters()))
            .setBatch(store.getFirstBatch() + 1)
            .setSummary(
                BatchSummary.newBuilder()
                    .setTotals(ControlTotals.newBuilder().setProcessed(state.getProcessedCount())));
      }
      case SEQUENCE_GAPS -> result.addRows(RowCodec.encodeRows(getState(batch).listGaps()));
      case RECORD_BATCH -> {
        long recordBatch = findRecordBatch(batch, query.getRecordIdList());
        result.setBatch(recordBatch);
        if (recordBatch > store.getFirstBatch()) {
          result
              .setSummary(readSummary(recordBatch).toBuilder().clearCompactedRuns())
              .addAllRows(readRejects(recordBatch));
        } else if (recordBatch > 0) {
          result.setOutcome(ShardResult.Outcome.GONE);
        }
      }
      default -> result.setOutcome(ShardResult.Outcome.UNAVAILABLE);
    }
    return result.build();
  }

  private List<EncodedRows> readRejects(long batch) throws IOException {
    List<EncodedRows> rejects = new ArrayList<>();
    store.readItems(
        batch,
        AuditItem.Kind.REJECTS,
        page ->
            ByteStrings.parseMessage(PartitionRowsPage.parser(), page)
                .getEntriesList()
                .forEach(entry -> rejects.add(entry.getRows())));
    return rejects;
  }

  private EncodedRows readRuns(long batch) throws IOException {
    EncodedRows cached = recentRunsByBatch.get(batch);
    if (cached != null) {
      return cached;
    }
    readerState = seekState(readerState, batch - 1);
    readerState.applySummary(readSummary(batch), runs);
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
    long checkpointBatch = store.findCheckpointBatch(batch);
    AuditState state = current;
    if (current.getBatch() > batch || current.getBatch() < checkpointBatch) {
      state =
          checkpointBatch == 0
              ? new AuditState(store.getRandomSeed())
              : AuditState.decodeCheckpoint(
                  checkpointBatch,
                  concatenateItems(checkpointBatch, AuditItem.Kind.CHECKPOINT),
                  store.getRandomSeed());
    }
    while (state.getBatch() < batch) {
      state.applySummary(readSummary(state.getBatch() + 1), runs);
    }
    return state;
  }

  private BatchSummary readSummary(long batch) throws IOException {
    return ByteStrings.parseMessage(
        BatchSummary.parser(), concatenateItems(batch, AuditItem.Kind.SUMMARY));
  }

  private ByteSlice concatenateItems(long batch, AuditItem.Kind kind) throws IOException {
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
