package io.tallystream.ledger;

import static io.tallystream.ledger.store.EncodedRowsCodec.toPacked;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.QueryableSink;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.ledger.audit.AuditSchemas;
import io.tallystream.ledger.audit.AuditStore;
import io.tallystream.ledger.audit.DamagedItemException;
import io.tallystream.ledger.contract.DurableShardState;
import io.tallystream.ledger.store.StorageTasks;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.PartitionRowsPage;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Has a {@link QueryableSink} keep the rejects that the audit trail stores, and after a rebuild
 * copies the earlier manifests to it. These go from the newest batch backward, so that the sink can
 * stop at its own retention limit. It runs in the background, so that totals are readable
 * meanwhile.
 */
final class SinkAuditRestorer {
  private static final int BATCHES_PER_STEP = 32;
  private static final long STEP_BYTES = 8 << 20;

  /** What one call of the sink counts toward {@link #STEP_BYTES}. */
  private static final long TRANSACTION_BYTES = STEP_BYTES / 256;

  private final ShardStorage storage;
  private final StorageTasks.Lane auditTasks;

  /** Every rebuild raises the generation. */
  private long generation = -1;

  /** The sink keeps the rejects that the trail stores up to this batch. */
  private long keptBatch;

  private boolean restored;
  private boolean running;

  SinkAuditRestorer(ShardStorage storage, StorageTasks.Lane auditTasks) {
    this.storage = storage;
    this.auditTasks = auditTasks;
  }

  /** Call it regularly, on the main event loop. */
  void startStepIfDue(DurableShardState view) {
    if (!(storage.sink() instanceof QueryableSink sink) || !view.readable() || running) {
      return;
    }
    long publishedBatch = view.status().getPublishedBatch();
    if (view.status().getGeneration() != generation) {
      generation = view.status().getGeneration();
      keptBatch = 0;
      restored = false;
    }
    if (!restored || keptBatch < publishedBatch) {
      running = true;
      auditTasks.submitTask(
          () -> runStep(sink, publishedBatch),
          complete -> {
            running = false;
            restored = complete;
          });
    }
  }

  /** Returns whether the sink lacks no earlier batch. Its views fail until then. */
  private boolean runStep(QueryableSink sink, long publishedBatch) throws IOException {
    boolean caughtUp = keepRejects(sink, publishedBatch);
    return restored || (caughtUp && restoreBatches(sink) == 0);
  }

  /** Returns whether the sink now keeps every reject that the trail stores. */
  private boolean keepRejects(QueryableSink sink, long publishedBatch) throws IOException {
    AuditStore store = storage.auditStore();
    long lastBatch = Math.min(publishedBatch, store.getPosition().getBatch());
    long readBytes = 0;
    for (long batch = store.findRejectBatch(keptBatch + 1);
        batch != 0 && batch <= lastBatch;
        batch = store.findRejectBatch(batch + 1)) {
      if (readBytes >= STEP_BYTES) {
        return false;
      }
      SortedMap<Long, SortedMap<Integer, PackedRows>> rejectsByBatch = new TreeMap<>();
      try {
        for (PartitionRows entry : store.readRejects(batch, true, true)) {
          readBytes += entry.getSerializedSize();
          rejectsByBatch
              .computeIfAbsent(entry.getBatch(), key -> new TreeMap<>())
              .put(entry.getPartition(), toPacked(entry.getRows()));
        }
      } catch (DamagedItemException awaitingRepair) {
        return false;
      }
      sink.keepRejects(batch, rejectsByBatch);
      readBytes += TRANSACTION_BYTES;
      keptBatch = batch;
    }
    keptBatch = lastBatch;
    // Rejects that a later batch has carried are not kept yet.
    if (store.getPosition().getBatch() > lastBatch) {
      return false;
    }
    long firstBatch = store.findRejectBatch(1);
    sink.releaseRejects(firstBatch == 0 ? lastBatch + 1 : firstBatch);
    return true;
  }

  /** Returns the batch that is missing afterward, or 0. */
  private long restoreBatches(QueryableSink sink) throws IOException {
    long missingBatch = sink.getMissingAuditBatch();
    // The trail decodes runs in ascending order only.
    Map<Long, ShardResult> detailsByBatch = new HashMap<>();
    for (long batch = Math.max(1, missingBatch - BATCHES_PER_STEP + 1);
        batch <= missingBatch;
        batch++) {
      detailsByBatch.put(batch, readDetails(batch));
    }
    while (true) {
      ShardResult details = detailsByBatch.remove(missingBatch);
      if (details == null || details.getOutcome() == ShardResult.Outcome.UNAVAILABLE) {
        return missingBatch;
      } else if (details.getOutcome() == ShardResult.Outcome.GONE) {
        sink.endAuditRestore(missingBatch);
        return sink.getMissingAuditBatch();
      }
      try {
        missingBatch =
            sink.restoreAudit(missingBatch, describeManifest(details), readRejects(missingBatch));
      } catch (DamagedItemException awaitingRepair) {
        return missingBatch;
      }
    }
  }

  private ShardResult readDetails(long batch) throws IOException {
    return storage
        .auditTrail()
        .executeQuery(
            ShardQuery.newBuilder()
                .setKind(ShardQuery.Kind.BATCH_DETAILS)
                .setBatch(batch)
                .setIncludeRuns(true)
                .build());
  }

  private SortedMap<Integer, PackedRows> readRejects(long batch) throws IOException {
    SortedMap<Integer, PackedRows> rejectsByPartition = new TreeMap<>();
    storage
        .auditStore()
        .readItems(
            batch,
            AuditItem.Kind.REJECTS,
            page -> {
              for (PartitionRows entry :
                  ByteStrings.parseMessage(PartitionRowsPage.parser(), page).getEntriesList()) {
                rejectsByPartition.put(entry.getPartition(), toPacked(entry.getRows()));
              }
            });
    return rejectsByPartition;
  }

  /** The trail does not keep the runs' event times, which become 0. */
  private static SinkManifest describeManifest(ShardResult details) {
    Columns stored = new Columns(AuditSchemas.RUNS, 0);
    toPacked(details.getRows(0)).decodeInto(stored);
    Columns runs = new Columns(SinkManifest.RUN_SCHEMA, stored.getRowCount());
    runs.addRows(stored.getRowCount());
    for (int field = 0; field < AuditSchemas.RUNS.getFieldCount(); field++) {
      System.arraycopy(stored.getColumn(field), 0, runs.getColumn(field), 0, stored.getRowCount());
    }
    BatchSummary summary = details.getSummary();
    return new SinkManifest(
        ByteSlice.wrap(new byte[0]),
        summary.getCutTimeMillis(),
        PackedRows.encodeRows(runs),
        summary.getRecordCount(),
        summary.getExcludedCount(),
        summary.getTotals().getConflicts(),
        summary.getTotals().getRejected());
  }
}
