package io.tallystream.engine;

import io.tallystream.api.job.LookupTable;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.table.RowHashTable;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Applies the {@code guarded_keys} of a lookup table's last chunk to a partition's state. */
final class GuardedKeys {
  private GuardedKeys() {}

  /** Returns the present row, or the defaults, of each key that {@code chunk} must not change. */
  static List<EncodedRows> encodeRestoredRows(
      RowHashTable state, LookupTable definition, RowHashTable table, LookupChunk chunk) {
    if (chunk.getGuardedKeysCount() == 0) {
      return List.of();
    }
    long[] guardedKeys = chunk.getGuardedKeysList().stream().mapToLong(Long::longValue).toArray();
    BitSet usedRows = new BitSet();
    for (int rowIndex = 0; rowIndex < state.getRowCount(); rowIndex++) {
      int guardIndex = Arrays.binarySearch(guardedKeys, state.getRows().getLong(0, rowIndex));
      usedRows.set(
          rowIndex,
          guardIndex >= 0
              && state.getRows().getLong(1, rowIndex) >= chunk.getGuardMinimums(guardIndex));
    }
    return JoinedRows.encodeRows(state, usedRows, definition, table);
  }
}
