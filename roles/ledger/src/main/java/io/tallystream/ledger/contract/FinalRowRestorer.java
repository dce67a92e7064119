package io.tallystream.ledger.contract;

import io.tallystream.api.sink.PackedRows;
import io.tallystream.api.sink.Sink;
import io.tallystream.api.sink.WriteToken;
import io.tallystream.ledger.audit.AuditStore;
import io.tallystream.ledger.store.EncodedRowsCodec;
import io.tallystream.ledger.store.StateSink;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.AuditItem;
import io.tallystream.protocol.proto.PartitionRows;
import io.tallystream.protocol.proto.PartitionRowsPage;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntToLongFunction;

/**
 * Puts the final rows that precede each partition's bootstrap back into a rebuilding sink.
 * Idempotent.
 */
final class FinalRowRestorer {
  private static final long MAX_FLUSH_BYTES = 64 << 20;

  private final Sink sink;
  private final WriteToken token;
  private final SortedMap<Integer, List<PackedRows>> rowsByPartition = new TreeMap<>();
  private final long flushBytes;
  private long byteCount;

  FinalRowRestorer(Sink sink, WriteToken token) {
    this.sink = sink;
    this.token = token;
    flushBytes =
        sink instanceof StateSink states
            ? Math.min(MAX_FLUSH_BYTES, states.getMaxMergeBytes())
            : MAX_FLUSH_BYTES;
  }

  void restoreRows(AuditStore audit, long lastBatch, IntToLongFunction bootstrapBatchByPartition)
      throws IOException {
    for (long batch = audit.findFinalRowBatch(lastBatch);
        batch != 0;
        batch = audit.findFinalRowBatch(batch - 1)) {
      long rowBatch = batch;
      audit.readItems(
          batch,
          AuditItem.Kind.FINAL_ROWS,
          page -> {
            for (PartitionRows entry :
                ByteStrings.parseMessage(PartitionRowsPage.parser(), page).getEntriesList()) {
              if (rowBatch <= bootstrapBatchByPartition.applyAsLong(entry.getPartition())) {
                addRows(entry);
              }
            }
          });
    }
    flushRows();
  }

  private void addRows(PartitionRows entry) throws IOException {
    rowsByPartition
        .computeIfAbsent(entry.getPartition(), key -> new ArrayList<>())
        .add(EncodedRowsCodec.toPacked(entry.getRows()));
    byteCount += entry.getSerializedSize();
    if (byteCount >= flushBytes) {
      flushRows();
    }
  }

  private void flushRows() throws IOException {
    if (!rowsByPartition.isEmpty()) {
      sink.restoreFinalRows(token, rowsByPartition);
    }
    rowsByPartition.clear();
    byteCount = 0;
  }
}
