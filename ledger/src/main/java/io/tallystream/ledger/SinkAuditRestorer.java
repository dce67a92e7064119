package io.tallystream.ledger;

import static io.tallystream.ledger.store.EncodedRowsCodec.toPacked;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.QueryableSink;
import io.tallystream.api.sink.SinkManifest;
import io.tallystream.ledger.audit.AuditSchemas;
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
 * After a reseed, copies the earlier manifests and rejects from the audit trail to a {@link
 * QueryableSink}. It goes from the newest batch backward, so that the sink can stop at its own
 * retention limit, and runs in the background, so that totals are readable meanwhile.
 */
final class SinkAuditRestorer {
  private static final int BATCHES_PER_STEP = 32;

  private final ShardStorage storage;
  private final StorageTasks.Lane auditTasks;

  /** Every reseed raises the generation. */
  private long restoredGeneration = -1;

  private boolean running;

  SinkAuditRestorer(ShardStorage storage, StorageTasks.Lane auditTasks) {
    this.storage = storage;
    this.auditTasks = auditTasks;
  }

  /** Call it regularly, on the main event loop. */
  void startStepIfDue(DurableShardState view) {
    long generation = view.status().getGeneration();
    if (storage.sink() instanceof QueryableSink sink
        && view.readable()
        && generation != restoredGeneration
        && !running) {
      running = true;
      auditTasks.submitTask(
          () -> restoreBatches(sink),
          missingBatch -> {
            running = false;
            restoredGeneration = missingBatch == 0 ? generation : -1;
          });
    }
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
