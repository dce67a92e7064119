package io.tallystream.ledger.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.AuditBatchRange;
import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.PartitionRows;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Counts a shard's open rejects, and frees the space of the others. The stored rejects form a ring:
 * the open ones of the oldest batches are carried into the batch that is being recorded, and reach
 * the other copies with it. See journal/open-rejects.md.
 */
final class RejectKeeper {
  /** Bounds the time for which one step delays recording and queries. */
  private static final long STEP_BYTES = 8 << 20;

  /** Bounds the list of replaced batches, which the index holds. */
  private static final int MAX_CARRIED_BATCH_COUNT = 1024;

  /** Rejects may reach 2.5 budgets, and a coordinator's metadata log needs the remaining space. */
  private static final int AUDIT_REPLICA_SPACE_DIVISOR = 4;

  private final AuditStore store;
  private final JobSchemas schemas;
  private final Schema rejectSchema;
  private final AuditTrail.Options options;
  private final RepeatedEntryIndex repeats = new RepeatedEntryIndex();
  private final RejectScans scans = new RejectScans();

  /** The latest counter that has completed a pass, and its successor while that has not. */
  private @Nullable RejectCounter counter;

  private @Nullable RejectCounter nextCounter;
  private @Nullable RejectReport report;

  /** The configured budget, or less if a disk has no room for it. */
  private long budgetBytes;

  private volatile long auditReplicaSpaceBytes = Long.MAX_VALUE;

  /** Whether carrying has changed the open rejects' shares of the stored bytes. */
  private boolean resized;

  RejectKeeper(AuditStore store, JobSchemas schemas, AuditTrail.Options options) {
    this.store = store;
    this.schemas = schemas;
    rejectSchema = schemas.getRejectSchema();
    this.options = options;
    budgetBytes = options.rejectBytes();
  }

  void setAuditReplicaSpaceBytes(long byteCount) {
    auditReplicaSpaceBytes = byteCount;
  }

  /** Call it when the store has changed other than by recording. */
  void discardCounts() {
    counter = null;
    nextCounter = null;
    repeats.removeAll();
    scans.invalidateScans(Long.MAX_VALUE);
  }

  RejectScans getScans() {
    return scans;
  }

  RepeatedEntryIndex getRepeats() {
    return repeats;
  }

  /**
   * Does one step of the first count if it is unfinished, and returns whether repeats are known.
   */
  boolean indexRepeats(AuditState state) throws IOException {
    if (counter == null) {
      countRejects(state);
    }
    return counter != null;
  }

  /** Returns the latest report, or empty before the first complete count. */
  Optional<RejectReport> findReport() {
    return Optional.ofNullable(report);
  }

  /** Does one step as of the store's last batch, and returns whether another is due. */
  boolean countRejects(AuditState state) throws IOException {
    if (nextCounter == null
        && (counter == null
            || resized
            || counter.getStartBatch() < state.getLastResolutionBatch())) {
      resized = false;
      nextCounter = new RejectCounter(store, rejectSchema, state.getBatch(), repeats);
    }
    boolean changed = false;
    if (nextCounter != null) {
      nextCounter.countRejects(state, STEP_BYTES);
      if (nextCounter.isComplete()) {
        counter = nextCounter;
        nextCounter = null;
        changed = true;
      }
    }
    if (counter == null) {
      return true;
    }
    long previousBudgetBytes = budgetBytes;
    // Closed rejects and those in flight need room too. Rounding keeps the report from changing
    // often.
    long diskBudgetBytes =
        Math.max(
                1,
                Math.min(
                        store.computeRejectSpaceBytes(options.storeCount()) / 2,
                        auditReplicaSpaceBytes / AUDIT_REPLICA_SPACE_DIVISOR)
                    / STEP_BYTES)
            * STEP_BYTES;
    budgetBytes = Math.min(options.rejectBytes(), diskBudgetBytes);
    if (changed || !counter.isComplete() || budgetBytes != previousBudgetBytes) {
      counter.countRejects(state, STEP_BYTES);
      report = RejectReport.createReport(options.shardName(), counter.listSites(), budgetBytes);
    }
    return nextCounter != null || !counter.isComplete();
  }

  /**
   * Appends to {@code batch} the open rejects of the oldest batches, if those are past the audit
   * retention or if closed rejects take half of the budget. It waits for running scans unless space
   * is short. Call it at most once per commit.
   */
  void carryRejects(AuditState state, long batch) throws IOException {
    if (counter == null) {
      return;
    }
    long endBatch = counter.getNextBatch();
    if (nextCounter != null) {
      endBatch = Math.min(endBatch, nextCounter.getNextBatch());
    }
    // Rejects that are yet to be counted would pass for closed ones.
    long closedBytes = store.sumRejectBytes(counter.getNextBatch()) - counter.getByteCount();
    if (closedBytes <= budgetBytes / 2) {
      endBatch = Math.min(endBatch, store.getFirstBatch() + 1);
    }
    if (closedBytes <= budgetBytes / 2
        || store.sumRejectBytes(Long.MAX_VALUE) <= budgetBytes + budgetBytes / 2) {
      endBatch = Math.min(endBatch, scans.findFirstPinnedBatch(batch));
    }
    long firstBatch = store.findRejectBatch(1);
    AuditBatchRange.Builder replaced = AuditBatchRange.newBuilder().setFirstBatch(firstBatch);
    PageWriter pages =
        new PageWriter(store, batch, AuditItem.Kind.CARRIED_REJECTS, options.pageBytes());
    long readBytes = 0;
    for (long source = firstBatch;
        source != 0
            && source < endBatch
            && readBytes < STEP_BYTES
            && replaced.getRejectHashesCount() < MAX_CARRIED_BATCH_COUNT;
        source = store.findRejectBatch(source + 1)) {
      List<PartitionRows> entries;
      try {
        entries = store.readRejects(source, true, true);
      } catch (DamagedItemException awaitingRepair) {
        break;
      }
      for (PartitionRows entry : entries) {
        readBytes += entry.getSerializedSize();
        repeats.moveEntry(entry, batch);
        Columns openRows = removeClosedRows(new RejectRows(entry, rejectSchema, state));
        boolean allOpen = openRows.getRowCount() == entry.getRows().getRowCount();
        resized |= !allOpen;
        if (allOpen) {
          pages.addEntry(entry);
        } else if (openRows.getRowCount() > 0) {
          pages.addEntry(
              ConflictOriginals.readEntry(entry, schemas)
                  .attachRecords(
                      entry.toBuilder()
                          .setRows(
                              RowCodec.encodeRows(openRows, openRows::writeRowsWithRepetitions)),
                      openRows));
        }
      }
      replaced.setLastBatch(source).addRejectHashes(store.hashRejects(source));
    }
    if (replaced.getLastBatch() > 0) {
      pages.flushPage();
      store.replaceRejects(batch, replaced.build());
      scans.invalidateScans(replaced.getLastBatch());
    }
  }

  /** Works in place, so that rows keep sharing the text of their reason. */
  private Columns removeClosedRows(RejectRows rejects) {
    Columns rows = rejects.rows;
    int openCount = 0;
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (rejects.getResolution(row) == RejectRows.Resolution.OPEN) {
        for (int field = 0; field < rejectSchema.getFieldCount(); field++) {
          rows.setLong(field, openCount, rows.getLong(field, row));
        }
        openCount++;
      }
    }
    rows.truncateRows(openCount);
    return rows;
  }
}
