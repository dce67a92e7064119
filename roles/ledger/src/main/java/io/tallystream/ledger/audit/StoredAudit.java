package io.tallystream.ledger.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.ledger.store.StoreContext;
import io.tallystream.protocol.proto.BatchSummary;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.TimelineMark;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.Metrics;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Reads one copy of a shard's audit trail without running its node. */
public final class StoredAudit {
  /** Receives what an abandoned batch holds. */
  public interface Visitor {
    /**
     * Receives rows of {@link AuditSchemas#RUNS}, and the batch's rejects, carried ones included.
     * An expired batch has neither a summary nor runs.
     */
    void visitBatch(
        TimelineMark mark,
        Optional<BatchSummary> summary,
        Columns runs,
        List<PartitionRows> rejects)
        throws IOException;
  }

  private StoredAudit() {}

  /**
   * Passes the batches after the last one that {@code isPublished} accepts to {@code visitor}.
   *
   * @return that last batch, or 0
   */
  public static long visitAbandonedBatches(
      Disk disk, int shardIndex, Predicate<TimelineMark> isPublished, Visitor visitor)
      throws IOException {
    try (AuditStore store =
        AuditStore.openStore(
            new StoreContext(disk, new Metrics(), Long.MAX_VALUE, 0), shardIndex, Long.MAX_VALUE)) {
      long lastBatch = store.getPosition().getBatch();
      if (store.lacksItems()) {
        return 0;
      }
      long commonBatch = lastBatch;
      while (commonBatch > store.getFirstBatch()
          && !isPublished.test(store.findMark(commonBatch))) {
        commonBatch--;
      }
      if (!isPublished.test(store.findMark(commonBatch))) {
        // No batch of this copy is in the log, nor are the rejects that have outlived their
        // batches.
        for (long batch = store.findRejectBatch(1);
            batch != 0 && batch <= commonBatch;
            batch = store.findRejectBatch(batch + 1)) {
          visitor.visitBatch(
              TimelineMark.newBuilder().setBatch(batch).build(),
              Optional.empty(),
              new Columns(AuditSchemas.RUNS, 0),
              store.readRejects(batch, true, true));
        }
      }
      AuditState state = AuditTrail.seekState(store, new AuditState(0), commonBatch);
      Columns runs = new Columns(AuditSchemas.RUNS, 0);
      for (long batch = commonBatch + 1; batch <= lastBatch; batch++) {
        BatchSummary summary = AuditTrail.readSummary(store, batch);
        state.applySummary(summary, runs);
        visitor.visitBatch(
            store.findMark(batch),
            Optional.of(summary),
            runs,
            store.readRejects(batch, true, true));
      }
      return isPublished.test(store.findMark(commonBatch)) ? commonBatch : 0;
    }
  }
}
