package io.tallystream.ledger.store;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.KeyHash;
import io.tallystream.protocol.table.KeyedTable;

/** The keys that one merge has seen. */
interface KeySet {
  static KeySet createSet(JobSchemas schemas, int expectedCount) {
    boolean singleLong =
        schemas.keyFieldCount() == 1
            && schemas.outputSchema().getField(0).type() != FieldType.STRING;
    return singleLong ? new NarrowKeySet(expectedCount, new LongKeys(0)) : new CompositeKeys(schemas, expectedCount);
  }

  /**
   * Adds the keys of {@code source}, stores the rows with a new key in {@code newRows}, and returns
   * their count.
   */
  int addKeys(Columns source, int[] newRows);

  /** Any key. */
  final class CompositeKeys implements KeySet {
    private final KeyedTable table;

    private CompositeKeys(JobSchemas schemas, int expectedCount) {
      table = new KeyedTable(schemas.getKeySchema(), schemas.keyFieldCount());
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
    private static final int GROUP_SIZE = 256;

    private final long[] hashes = new long[GROUP_SIZE];
    private final long[] firstSlotValues = new long[GROUP_SIZE];
    private final int[] candidates = new int[GROUP_SIZE];
    private long[] slots;
    private int count;

    /** The hash 0 marks an empty slot, so its key is tracked here. */
    private boolean hasZeroHash;

    private LongKeys(int expectedCount) {
      slots = new long[Math.multiplyExact(expectedCount, 2) + 2];
    }

    @Override
    public int addKeys(Columns source, int[] newRows) {
      int rowCount = source.getRowCount();
      int newCount = 0;
      for (int start = 0; start < rowCount; start += GROUP_SIZE) {
        int groupSize = Math.min(GROUP_SIZE, rowCount - start);
        while (3L * slots.length < 4L * (count + newCount + groupSize)) {
          growTable();
        }
        KeyHash.hashRows(source, 1, start, groupSize, 0, hashes);
        int candidateCount = selectCandidates(groupSize);
        for (int position = 0; position < candidateCount; position++) {
          if (insertHash(hashes[candidates[position]])) {
            newRows[newCount++] = start + candidates[position];
          }
        }
      }
      count += newCount;
      return newCount;
    }

    /**
     * Drops the keys that are in their first slot, which most are. No branch depends on the loads,
     * so their cache misses overlap.
     */
    private int selectCandidates(int groupSize) {
      long[] table = slots;
      for (int index = 0; index < groupSize; index++) {
        firstSlotValues[index] = table[getFirstSlot(hashes[index], table.length)];
      }
      int candidateCount = 0;
      for (int index = 0; index < groupSize; index++) {
        long stored = firstSlotValues[index];
        candidates[candidateCount] = index;
        candidateCount +=
            (int) (getNonZeroBit(stored ^ hashes[index]) | (1 ^ getNonZeroBit(stored)));
      }
      return candidateCount;
    }

    /** Returns whether {@code hash} is new. */
    private boolean insertHash(long hash) {
      if (hash == 0) {
        boolean absent = !hasZeroHash;
        hasZeroHash = true;
        return absent;
      }
      long[] table = slots;
      int slot = getFirstSlot(hash, table.length);
      while (table[slot] != 0) {
        if (table[slot] == hash) {
          return false;
        }
        slot = slot + 1 == table.length ? 0 : slot + 1;
      }
      table[slot] = hash;
      return true;
    }

    private static int getFirstSlot(long hash, int slotCount) {
      return (int) (((hash >>> 32) * slotCount) >>> 32);
    }

    /** Returns 0 if {@code value} is 0, otherwise 1. */
    private static long getNonZeroBit(long value) {
      return (value | -value) >>> 63;
    }

    private void growTable() {
      long[] previous = slots;
      slots = new long[Math.multiplyExact(previous.length, 2)];
      for (long hash : previous) {
        if (hash != 0) {
          insertHash(hash);
        }
      }
    }
  }
}
