package io.tallystream.ledger.audit;

import io.tallystream.api.data.KeyHash;
import io.tallystream.protocol.proto.PartitionRows;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;

/**
 * Recognizes the rejects that a store holds twice, because two primaries carried them into
 * different batches. The entries of one batch are carried together, in ascending order of their
 * partitions, and each such run has all of the batch's open rows.
 */
final class RepeatedEntryDetector {
  /** Bounds the heap to 8 MB. The repeats of further batches are not recognized. */
  private static final int MAX_WORD_COUNT = 1 << 18;

  /** A batch that reuses a number after a fork has its cut time in another such interval. */
  private static final long CUT_TIME_INTERVAL_MILLIS = 60_000;

  /** A sparse bit set of the batches that were seen. */
  private final Long2LongOpenHashMap wordsByKey = new Long2LongOpenHashMap();

  private long previousKey;
  private long previousBatch;
  private int previousPartition;
  private boolean repeatedRun;

  /** Takes each entry in the store's order, and returns whether it repeats an earlier one. */
  boolean addEntry(PartitionRows entry) {
    long batch = entry.getBatch();
    long key =
        KeyHash.combineHash(
            KeyHash.combineHash(0, batch / Long.SIZE),
            entry.getCutTimeMillis() / CUT_TIME_INTERVAL_MILLIS);
    if (key != previousKey || batch != previousBatch || entry.getPartition() <= previousPartition) {
      long word = wordsByKey.get(key);
      long mask = 1L << (batch % Long.SIZE);
      repeatedRun = (word & mask) != 0;
      if (wordsByKey.size() < MAX_WORD_COUNT) {
        wordsByKey.put(key, word | mask);
      }
    }
    previousKey = key;
    previousBatch = batch;
    previousPartition = entry.getPartition();
    return repeatedRun;
  }
}
