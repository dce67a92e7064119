package io.tallystream.ledger.audit;

import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.PartitionRowsPage;
import java.io.IOException;

/** Appends rows to a store, as items of one batch and kind that have about {@code pageBytes}. */
final class PageWriter {
  private final AuditStore store;
  private final long batch;
  private final AuditItem.Kind kind;
  private final long pageBytes;
  private final PartitionRowsPage.Builder page = PartitionRowsPage.newBuilder();
  private long byteCount;

  PageWriter(AuditStore store, long batch, AuditItem.Kind kind, long pageBytes) {
    this.store = store;
    this.batch = batch;
    this.kind = kind;
    this.pageBytes = pageBytes;
  }

  void addEntry(PartitionRows entry) throws IOException {
    if (byteCount + entry.getSerializedSize() > pageBytes) {
      flushPage();
    }
    page.addEntries(entry);
    byteCount += entry.getSerializedSize();
  }

  void flushPage() throws IOException {
    if (page.getEntriesCount() > 0) {
      store.appendItem(batch, kind.getNumber(), page.build().toByteString());
    }
    page.clear();
    byteCount = 0;
  }
}
