package io.tallystream.ledger.store;

import io.tallystream.api.data.Columns;

/** Stores keys of one long in 32 bits each while they are near the first one. */
final class NarrowKeySet implements KeySet {
  private static final int GROUP_SIZE = 256;

  private final KeySet otherKeys;
  private final int[] firstSlotValues = new int[GROUP_SIZE];
  private final int[] candidates = new int[GROUP_SIZE];
  private int[] slots;
  private long base;
  private boolean hasBase;
  private int count;

  NarrowKeySet(int expectedCount, KeySet otherKeys) {
    this.otherKeys = otherKeys;
    slots = new int[Math.multiplyExact(expectedCount, 2) + 2];
  }

  @Override
  public int addKeys(Columns source, int[] newRows) {
    long[] keys = source.getColumn(0);
    int rowCount = source.getRowCount();
    if (!hasBase && rowCount > 0) {
      hasBase = true;
      base = keys[0] - (1L << 31);
    }
    int newCount = 0;
    for (int start = 0; start < rowCount; start += GROUP_SIZE) {
      int groupSize = Math.min(GROUP_SIZE, rowCount - start);
      while (3L * slots.length < 4L * (count + groupSize)) {
        growTable();
      }
      int candidateCount = selectCandidates(keys, start, groupSize);
      for (int position = 0; position < candidateCount; position++) {
        int row = candidates[position];
        long offset = keys[row] - base;
        if (offset > 0 && offset >>> 32 == 0 ? insertOffset((int) offset) : addOtherKey(source, row)) {
          newRows[newCount++] = row;
        }
      }
    }
    return newCount;
  }

  private int selectCandidates(long[] keys, int start, int groupSize) {
    int[] table = slots;
    for (int index = 0; index < groupSize; index++) {
      firstSlotValues[index] = table[getFirstSlot((int) (keys[start + index] - base), table.length)];
    }
    int candidateCount = 0;
    for (int index = 0; index < groupSize; index++) {
      long stored = Integer.toUnsignedLong(firstSlotValues[index]);
      long difference = stored ^ (keys[start + index] - base);
      candidates[candidateCount] = start + index;
      candidateCount += (int) ((difference | -difference | (stored - 1)) >>> 63);
    }
    return candidateCount;
  }

  private boolean addOtherKey(Columns source, int row) {
    Columns key = new Columns(source.getSchema(), 1);
    key.appendRow(source, row);
    return otherKeys.addKeys(key, new int[1]) == 1;
  }

  private boolean insertOffset(int offset) {
    int[] table = slots;
    int slot = getFirstSlot(offset, table.length);
    while (table[slot] != 0) {
      if (table[slot] == offset) {
        return false;
      }
      slot = slot + 1 == table.length ? 0 : slot + 1;
    }
    table[slot] = offset;
    count++;
    return true;
  }

  private static int getFirstSlot(int offset, int slotCount) {
    return (int) (((offset * 0x9E3779B97F4A7C15L) >>> 32) * slotCount >>> 32);
  }

  private void growTable() {
    int[] previous = slots;
    slots = new int[Math.multiplyExact(previous.length, 2)];
    count = 0;
    for (int offset : previous) {
      if (offset != 0) {
        insertOffset(offset);
      }
    }
  }
}
