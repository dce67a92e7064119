package io.tallystream.ledger.filesink;

import io.tallystream.protocol.proto.RecordReference;
import org.jspecify.annotations.Nullable;

/** One stored record of a partition's totals: a delta, or a chunk of its snapshot. */
final class Layer {
  final long batch;
  final RecordReference rows;

  /** Built by the first lookup that reads the record, so a ledger without lookups pays nothing. */
  volatile @Nullable BloomFilter keys;

  Layer(long batch, RecordReference rows) {
    this.batch = batch;
    this.rows = rows;
  }
}
