package io.tallystream.simulation.invariant;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * No published batch writes a key that an earlier one has evicted. No simulated job asks to restart
 * a key that a later record can reach.
 */
final class EvictedKeysNeverRestart implements Invariant {
  private final int keyFieldCount;
  private final Map<List<Object>, Long> evictionBatchesByKey = new HashMap<>();

  EvictedKeysNeverRestart(int keyFieldCount) {
    this.keyFieldCount = keyFieldCount;
  }

  /** Takes the rows that the reducers wrote in each batch with an intent, in order. */
  void checkOutput(long batch, List<List<Object>> writtenRows, List<List<Object>> evictedRows) {
    for (List<Object> row : writtenRows) {
      Long evictionBatch = evictionBatchesByKey.get(row.subList(0, keyFieldCount));
      if (evictionBatch != null) {
        throw createViolation(
            "batch=%d wrote row=%s, whose key was evicted in batch=%d"
                .formatted(batch, row, evictionBatch));
      }
    }
    evictedRows.forEach(row -> evictionBatchesByKey.put(row.subList(0, keyFieldCount), batch));
  }
}
