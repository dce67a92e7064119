package io.tallystream.ledger.audit;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.proto.StoredAuditItem;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectRBTreeMap;
import java.io.IOException;
import java.util.List;

/**
 * Counts the open rejects of each site in one pass over a store, and then follows the store's end.
 * It keeps nothing per reject, so only a new counter notices a correction or a dismissal.
 */
final class RejectCounter {
  /**
   * One site's open rejects; {@code byteCount} is their share of the stored bytes, and {@code
   * lastBatch} the latest batch that holds one.
   */
  record SiteRejects(
      long siteId,
      long count,
      long conflictCount,
      long restartCount,
      long byteCount,
      long lastBatch) {}

  private static final class Counts {
    long count;
    long conflictCount;
    long restartCount;
    double byteCount;
    long lastBatch;
  }

  private final AuditStore store;
  private final Schema rejectSchema;
  private final long startBatch;
  private final Long2ObjectMap<Counts> countsBySite = new Long2ObjectRBTreeMap<>();
  private final RepeatedEntryDetector repeatedEntries = new RepeatedEntryDetector();
  private final RepeatedEntryIndex repeats;
  private long nextBatch = 1;

  /** Above 0 only after a damaged item has interrupted the counting of a batch. */
  private int nextItemIndex;

  private double byteCount;

  /** {@code startBatch} is the last batch of {@code store}. The pass fills {@code repeats}. */
  RejectCounter(
      AuditStore store, Schema rejectSchema, long startBatch, RepeatedEntryIndex repeats) {
    this.store = store;
    this.rejectSchema = rejectSchema;
    this.startBatch = startBatch;
    this.repeats = repeats;
  }

  long getStartBatch() {
    return startBatch;
  }

  /** Returns the first batch whose items are not counted. Only earlier ones may be carried. */
  long getNextBatch() {
    return nextBatch;
  }

  long getByteCount() {
    return Math.round(byteCount);
  }

  boolean isComplete() throws IOException {
    return store.findRejectBatch(nextBatch) == 0;
  }

  /** Counts about {@code maxBytes} of further items. */
  void countRejects(AuditState state, long maxBytes) throws IOException {
    for (long readBytes = 0; readBytes < maxBytes && !isComplete(); ) {
      long batch = store.findRejectBatch(nextBatch);
      // What was carried after the start has been counted in the batch that it came from.
      for (StoredAuditItem item :
          store.listRejectItems(batch, true, batch <= startBatch).stream()
              .skip(nextItemIndex)
              .toList()) {
        store
            .readRejectEntries(item)
            .forEach(entry -> countRows(new RejectRows(entry, rejectSchema, state), batch));
        readBytes += item.getPayload().getLength();
        nextItemIndex++;
      }
      nextItemIndex = 0;
      nextBatch = batch + 1;
    }
  }

  /** Returns the sites with open rejects, in ascending order. */
  List<SiteRejects> listSites() {
    return countsBySite.long2ObjectEntrySet().stream()
        .map(
            site ->
                new SiteRejects(
                    site.getLongKey(),
                    site.getValue().count,
                    site.getValue().conflictCount,
                    site.getValue().restartCount,
                    Math.round(site.getValue().byteCount),
                    site.getValue().lastBatch))
        .toList();
  }

  private void countRows(RejectRows rejects, long batch) {
    double rowBytes = (double) rejects.entry.getSerializedSize() / rejects.rows.getRowCount();
    boolean repeated = repeatedEntries.addEntry(rejects.entry);
    if (repeated) {
      repeats.addRepeat(rejects.entry, batch);
    }
    for (int row = 0; row < rejects.rows.getRowCount(); row++) {
      if (rejects.getResolution(row) != RejectRows.Resolution.OPEN) {
        continue;
      }
      // A repeat is carried like any open row, so its bytes must not count as closed ones.
      byteCount += rowBytes;
      if (!repeated) {
        Counts counts = countsBySite.computeIfAbsent(rejects.getSiteId(row), key -> new Counts());
        counts.count++;
        counts.lastBatch = batch;
        counts.conflictCount += rejects.getReason(row).equals(JobSchemas.CONFLICT_REASON) ? 1 : 0;
        counts.restartCount +=
            rejects.getReason(row).startsWith(JobSchemas.RESTART_REASON + ":") ? 1 : 0;
        counts.byteCount += rowBytes;
      }
    }
  }
}
