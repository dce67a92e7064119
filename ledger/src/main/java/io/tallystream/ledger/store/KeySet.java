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
    return singleLong ? new LongKeys(expectedCount) : new CompositeKeys(schemas, expectedCount);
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
    private final int[] probedSlots = new int[GROUP_SIZE];
    private final int[] pending = new int[GROUP_SIZE];

    /** 1 for each key of the group that is new, otherwise 0. */
    private final int[] newFlags = new int[GROUP_SIZE];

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
        insertHashes(groupSize);
        for (int index = 0; index < groupSize; index++) {
          newRows[newCount] = start + index;
          newCount += newFlags[index];
        }
      }
      count += newCount;
      return newCount;
    }

    /**
     * Each round advances all unresolved probes by one slot. No branch depends on a slot's value,
     * so the cache misses overlap. Equal hashes keep their order, and thus the first one is new.
     */
    private void insertHashes(int groupSize) {
      int pendingCount = 0;
      for (int index = 0; index < groupSize; index++) {
        if (hashes[index] == 0) {
          newFlags[index] = hasZeroHash ? 0 : 1;
          hasZeroHash = true;
        } else {
          probedSlots[index] = getFirstSlot(hashes[index], slots.length);
          pending[pendingCount++] = index;
        }
      }
      while (pendingCount > 0) {
        pendingCount = probeSlots(pendingCount);
      }
    }

    private int probeSlots(int pendingCount) {
      long[] table = slots;
      int remainingCount = 0;
      for (int position = 0; position < pendingCount; position++) {
        int index = pending[position];
        long hash = hashes[index];
        int slot = probedSlots[index];
        long stored = table[slot];
        long occupiedMask = getNonZeroMask(stored);
        table[slot] = stored | (hash & ~occupiedMask);
        newFlags[index] = 1 + (int) occupiedMask;
        probedSlots[index] = slot + 1 == table.length ? 0 : slot + 1;
        pending[remainingCount] = index;
        remainingCount -= (int) (occupiedMask & getNonZeroMask(stored ^ hash));
      }
      return remainingCount;
    }

    private static int getFirstSlot(long hash, int slotCount) {
      return (int) (((hash >>> 32) * slotCount) >>> 32);
    }

    /** Returns 0 if {@code value} is 0, otherwise -1. */
    private static long getNonZeroMask(long value) {
      return (value | -value) >> 63;
    }

    private void growTable() {
      long[] grown = new long[Math.multiplyExact(slots.length, 2)];
      for (long hash : slots) {
        if (hash != 0) {
          int slot = getFirstSlot(hash, grown.length);
          while (grown[slot] != 0) {
            slot = slot + 1 == grown.length ? 0 : slot + 1;
          }
          grown[slot] = hash;
        }
      }
      slots = grown;
    }
  }
}
