package io.tallystream.ledger.audit;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.RejectOffset;
import io.tallystream.protocol.proto.ShardQuery;
import io.tallystream.protocol.proto.ShardResult;
import io.tallystream.protocol.proto.StoredAuditItem;
import java.io.IOException;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntPredicate;

/**
 * Reads one page of a query for rejects. A page is bounded by its decoded size, since one batch can
 * hold millions of rejects that take a few stored bytes each.
 */
record RejectPager(
    AuditStore store,
    Schema rejectSchema,
    AuditState state,
    RepeatedEntryIndex repeats,
    ShardQuery query,
    long pageBytes) {
  /** Each page decodes a whole entry, so pages of this many chunks save most of that work. */
  private static final int CHUNKS_PER_PAGE = 8;

  /** Appends the result for one reject to {@code target}, unless the query omits it. */
  interface RowConverter {
    void appendRow(int row, Columns target);
  }

  /** Adds rows of {@code resultSchema} and the position of the remaining ones to {@code result}. */
  void readPage(
      Schema resultSchema,
      Function<RejectRows, RowConverter> converterFactory,
      ShardResult.Builder result)
      throws IOException {
    boolean allBatches = query.getKind() == ShardQuery.Kind.STORED_REJECTS;
    long minBatch = allBatches ? query.getRejectFilter().getFirstBatch() : query.getBatch();
    long maxBatch =
        allBatches
            ? Math.min(query.getRejectFilter().getLastBatch(), query.getBatch())
            : query.getBatch();
    RepeatedRowFinder.ItemLister itemsByBatch =
        batch -> store.listRejectItems(batch, batch <= maxBatch, allBatches);
    RepeatedRowFinder repeatFinder = new RepeatedRowFinder(store, repeats, itemsByBatch);
    Columns chunk = new Columns(resultSchema, 0);
    long readBytes = 0;
    long decodedBytes = 0;
    long chunkBytes = pageBytes / 2;
    for (long batch = store.findRejectBatch(Math.max(query.getPosition(), minBatch));
        batch != 0 && (allBatches || batch == maxBatch);
        batch = store.findRejectBatch(batch + 1)) {
      RejectOffset.Builder offset =
          batch == query.getPosition()
              ? query.getRejectOffset().toBuilder()
              : RejectOffset.newBuilder();
      List<StoredAuditItem> items = itemsByBatch.listItems(batch);
      for (;
          offset.getItemIndex() < items.size();
          offset.setItemIndex(offset.getItemIndex() + 1).clearEntryIndex()) {
        if (readBytes >= pageBytes) {
          result.setNextPosition(batch).setNextRejectOffset(offset);
          return;
        }
        StoredAuditItem item = items.get(offset.getItemIndex());
        readBytes += item.getPayload().getLength();
        List<PartitionRows> entries = store.readRejectEntries(item);
        for (;
            offset.getEntryIndex() < entries.size();
            offset.setEntryIndex(offset.getEntryIndex() + 1).clearRowIndex()) {
          PartitionRows entry = entries.get(offset.getEntryIndex());
          if (entry.getBatch() < minBatch || entry.getBatch() > maxBatch) {
            continue;
          }
          RejectRows rejects = new RejectRows(entry, rejectSchema, state);
          RowConverter converter = converterFactory.apply(rejects);
          IntPredicate isRepeated =
              repeatFinder.findRepeatedRows(
                  rejects, batch, offset.getItemIndex(), offset.getEntryIndex());
          int rowCount = entry.getRows().getRowCount();
          for (int row = offset.getRowIndex(); row < rowCount; chunk.clear()) {
            if (decodedBytes >= CHUNKS_PER_PAGE * chunkBytes) {
              result.setNextPosition(batch).setNextRejectOffset(offset.setRowIndex(row));
              return;
            }
            for (; row < rowCount && computeDecodedBytes(chunk) < chunkBytes; row++) {
              if (!isRepeated.test(row)) {
                converter.appendRow(row, chunk);
              }
            }
            if (chunk.getRowCount() > 0) {
              decodedBytes += computeDecodedBytes(chunk);
              result.addRows(RowCodec.encodeRows(chunk));
            }
          }
        }
      }
    }
  }

  private static long computeDecodedBytes(Columns rows) {
    return (long) Long.BYTES * rows.getSchema().getFieldCount() * rows.getRowCount()
        + rows.getStringByteCount();
  }
}
