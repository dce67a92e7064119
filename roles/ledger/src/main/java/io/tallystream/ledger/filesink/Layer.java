package io.tallystream.ledger.filesink;

import io.tallystream.protocol.proto.RecordReference;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One stored record of a partition's totals: a delta, or a chunk of its snapshot. */
final class Layer {
  /** The {@link #firstMovedSlot} of a record that resets the state. */
  static final int ALL_ROWS = -1;

  /** The batch of a delta. */
  final long batch;

  final RecordReference rows;

  /** Built by the first lookup that reads the record, so a ledger without lookups pays nothing. */
  volatile @Nullable BloomFilter keys;

  /** In a state's record, the rows from this slot on may move. Set before {@link #keys}. */
  int firstMovedSlot;

  Layer(long batch, RecordReference rows) {
    this.batch = batch;
    this.rows = rows;
  }

  static long countRows(List<Layer> layers) {
    return layers.stream().mapToLong(layer -> layer.rows.getRowCount()).sum();
  }

  static long sumFilterBytes(List<Layer> layers) {
    long byteCount = 0;
    for (Layer layer : layers) {
      BloomFilter filter = layer.keys;
      byteCount += filter == null ? 0 : filter.getByteCount();
    }
    return byteCount;
  }

  static long sumLengths(List<Layer> layers) {
    return layers.stream().mapToLong(layer -> layer.rows.getLength()).sum();
  }
}
