package io.tallystream.engine.operator;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;

/** A 64-bit hash of a table's content that does not depend on the order of its rows. */
public final class RowDigest {
  private static final int GROUP_SIZE = 256;
  private static final long SEED = 0xA0761D6478BD642FL;

  private RowDigest() {}

  public static long computeDigest(Columns rows) {
    int rowCount = rows.getRowCount();
    long[] hashes = new long[Math.min(rowCount, GROUP_SIZE)];
    long sum = rowCount;
    for (int start = 0; start < rowCount; start += GROUP_SIZE) {
      int count = Math.min(GROUP_SIZE, rowCount - start);
      KeyHash.hashRows(rows, rows.getSchema().getFieldCount(), start, count, SEED, hashes);
      for (int index = 0; index < count; index++) {
        sum += hashes[index];
      }
    }
    return sum;
  }
}
