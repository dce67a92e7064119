package io.tallystream.ledger.audit;

import io.tallystream.api.data.KeyHash;
import io.tallystream.protocol.proto.PartitionRows;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/** For each batch whose rejects a store repeats, the last batch whose items hold them. */
final class RepeatedEntryIndex {
  /** Bounds the heap to 8 MB. The repeats of further batches are not indexed. */
  private static final int MAX_BATCH_COUNT = 1 << 18;

  private final Long2LongOpenHashMap lastBatchesByKey = new Long2LongOpenHashMap();

  /** Records that {@code entry}, in the items of {@code batch}, repeats an earlier one. */
  void addRepeat(PartitionRows entry, long batch) {
    if (lastBatchesByKey.size() < MAX_BATCH_COUNT) {
      lastBatchesByKey.put(computeKey(entry), Math.max(batch, findLastBatch(entry)));
    }
  }

  /** Records that {@code entry} is carried into {@code batch}. */
  void moveEntry(PartitionRows entry, long batch) {
    lastBatchesByKey.replace(computeKey(entry), batch);
  }

  /** Returns 0 if {@code entry} has no known repeat. */
  long findLastBatch(PartitionRows entry) {
    return lastBatchesByKey.get(computeKey(entry));
  }

  void removeAll() {
    lastBatchesByKey.clear();
  }

  private static long computeKey(PartitionRows entry) {
    return KeyHash.combineHash(KeyHash.combineHash(0, entry.getBatch()), entry.getCutTimeMillis());
  }
}
