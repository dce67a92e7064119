package io.tallystream.ledger.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.StoredAuditItem;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;

/**
 * Finds, for one page of a scan, the rejects that the store holds again at a later position. A scan
 * lists the last occurrence. The index is only a hint: a row is omitted only after its later
 * occurrence has been read.
 */
final class RepeatedRowFinder {
  private record EntryKey(long batch, long cutTimeMillis, int partition) {
    EntryKey(PartitionRows entry) {
      this(entry.getBatch(), entry.getCutTimeMillis(), entry.getPartition());
    }
  }

  private record Occurrence(int itemIndex, int entryIndex, EncodedRows rows) {
    boolean isAfter(int otherItemIndex, int otherEntryIndex) {
      return itemIndex == otherItemIndex
          ? entryIndex > otherEntryIndex
          : itemIndex > otherItemIndex;
    }
  }

  interface ItemLister {
    List<StoredAuditItem> listItems(long batch) throws IOException;
  }

  private final AuditStore store;
  private final RepeatedEntryIndex repeats;
  private final ItemLister itemsByBatch;

  /** The repeated entries in the items of {@link #loadedBatch}. */
  private final Map<EntryKey, Occurrence> lastOccurrences = new HashMap<>();

  private long loadedBatch;

  /** {@code itemsByBatch} returns the items of a batch that the scan reads. */
  RepeatedRowFinder(AuditStore store, RepeatedEntryIndex repeats, ItemLister itemsByBatch) {
    this.store = store;
    this.repeats = repeats;
    this.itemsByBatch = itemsByBatch;
  }

  /** Returns which rows of {@code rejects}, which are stored at the given position, occur later. */
  IntPredicate findRepeatedRows(RejectRows rejects, long batch, int itemIndex, int entryIndex)
      throws IOException {
    long lastBatch = repeats.findLastBatch(rejects.entry);
    if (lastBatch < batch || store.findRejectBatch(lastBatch) != lastBatch) {
      return row -> false;
    }
    if (lastBatch != loadedBatch) {
      loadBatch(lastBatch);
    }
    Occurrence last = lastOccurrences.get(new EntryKey(rejects.entry));
    if (last == null || (lastBatch == batch && !last.isAfter(itemIndex, entryIndex))) {
      return row -> false;
    }
    if (last.rows().equals(rejects.entry.getRows())) {
      return row -> true;
    }
    long[] hashes = hashRows(rejects.rows);
    long[] laterHashes =
        hashRows(EncodedRowsCodec.decodeRows(last.rows(), rejects.rows.getSchema()));
    Arrays.sort(laterHashes);
    return row -> Arrays.binarySearch(laterHashes, hashes[row]) >= 0;
  }

  private void loadBatch(long batch) throws IOException {
    lastOccurrences.clear();
    List<StoredAuditItem> items = itemsByBatch.listItems(batch);
    for (int itemIndex = 0; itemIndex < items.size(); itemIndex++) {
      List<PartitionRows> entries = store.readRejectEntries(items.get(itemIndex));
      for (int entryIndex = 0; entryIndex < entries.size(); entryIndex++) {
        PartitionRows entry = entries.get(entryIndex);
        if (repeats.findLastBatch(entry) == batch) {
          lastOccurrences.put(
              new EntryKey(entry), new Occurrence(itemIndex, entryIndex, entry.getRows()));
        }
      }
    }
    loadedBatch = batch;
  }

  private static long[] hashRows(Columns rows) {
    long[] hashes = new long[rows.getRowCount()];
    KeyHash.hashRows(rows, rows.getSchema().getFieldCount(), 0, hashes.length, 0, hashes);
    return hashes;
  }
}
