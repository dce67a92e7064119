package io.tallystream.ledger.store;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.KeyHash;
import io.tallystream.table.RowHashTable;

/** The keys that one merge has seen. */
interface KeySet {
  static KeySet createSet(JobSchemas schemas, int expectedCount) {
    boolean singleLong =
        schemas.keyFieldCount() == 1
            && schemas.outputSchema().getField(0).type() != FieldType.STRING;
    return singleLong ? new LongKeys(expectedCount) : new CompositeKeys(schemas, expectedCount);
  }

  /**
   * Adds the keys of {@code source}, stores the rows with a new key in {@code newRows}, and returns
   * their count.
   */
  int addKeys(Columns source, int[] newRows);

  /** Any key. */
  final class CompositeKeys implements KeySet {
    private final RowHashTable table;

    private CompositeKeys(JobSchemas schemas, int expectedCount) {
      table = new RowHashTable(schemas.getKeySchema(), schemas.keyFieldCount());
      table.reserveRows(expectedCount);
    }

    @Override
    public int addKeys(Columns source, int[] newRows) {
      int previousCount = table.getRowCount();
      table.findOrAddRows(source, newRows);
      int newCount = 0;
      for (int row = 0; row < source.getRowCount(); row++) {
        if (newRows[row] == previousCount + newCount) {
          newRows[newCount++] = row;
        }
      }
      return newCount;
    }
  }

  /**
   * A key of one long. Its hash is a bijection, so a linear-probing table of hashes is exact, and a
   * probe touches one cache line.
   */
  final class LongKeys implements KeySet {
    private final long[] hashes = new long[256];
    private long[] slots;
    private int count;

    /** Keeps the compiler from removing the loads that only warm the cache. */
    @SuppressWarnings("UnusedVariable")
    private long prefetchSum;

    /** The hash 0 marks an empty slot, so its key is tracked here. */
    private boolean hasZeroHash;

    private LongKeys(int expectedCount) {
      slots = new long[4 * Integer.highestOneBit(expectedCount + 1)];
    }

    @Override
    public int addKeys(Columns source, int[] newRows) {
      int rowCount = source.getRowCount();
      while (slots.length < 2L * (count + rowCount)) {
        growTable();
      }
      int newCount = 0;
      for (int start = 0; start < rowCount; start += hashes.length) {
        int groupSize = Math.min(hashes.length, rowCount - start);
        KeyHash.hashRows(source, 1, start, groupSize, 0, hashes);
        prefetchSlots(groupSize);
        newCount = insertHashes(start, groupSize, newRows, newCount);
      }
      count += newCount;
      return newCount;
    }

    /** No branch depends on these loads, so their cache misses overlap. */
    private void prefetchSlots(int groupSize) {
      long[] table = slots;
      long sum = 0;
      for (int index = 0; index < groupSize; index++) {
        sum += table[(int) hashes[index] & (table.length - 1)];
      }
      prefetchSum += sum;
    }

    private int insertHashes(int firstRow, int groupSize, int[] newRows, int previousNewCount) {
      long[] table = slots;
      int newCount = previousNewCount;
      for (int index = 0; index < groupSize; index++) {
        long hash = hashes[index];
        newRows[newCount] = firstRow + index;
        if (hash == 0) {
          newCount += hasZeroHash ? 0 : 1;
          hasZeroHash = true;
          continue;
        }
        int slot = findSlot(table, hash);
        // Whether a key is new is unpredictable, so no branch depends on it.
        newCount += (int) (~getNonZeroSign(table[slot]) >>> 63);
        table[slot] = hash;
      }
      return newCount;
    }

    /** Returns the first slot in the probe sequence that is empty or holds {@code hash}. */
    private static int findSlot(long[] table, long hash) {
      int mask = table.length - 1;
      int slot = (int) hash & mask;
      while ((getNonZeroSign(table[slot]) & getNonZeroSign(table[slot] ^ hash)) < 0) {
        slot = (slot + 1) & mask;
      }
      return slot;
    }

    /** Returns a value that is negative unless {@code value} is 0. */
    private static long getNonZeroSign(long value) {
      return value | -value;
    }

    private void growTable() {
      long[] grown = new long[Math.multiplyExact(slots.length, 2)];
      for (long hash : slots) {
        if (hash != 0) {
          grown[findSlot(grown, hash)] = hash;
        }
      }
      slots = grown;
    }
  }
}
