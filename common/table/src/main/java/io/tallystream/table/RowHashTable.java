package io.tallystream.table;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import java.util.Arrays;

/**
 * A hash table of primitive rows whose leading fields are the key. Not thread-safe, even for reads.
 *
 * <p>Rows are dense and in insertion order, which does not depend on the hash or on the capacity. A
 * linear-probing index of ints refers to them: with {@code 2^n} slots, the low {@code n} bits of a
 * slot are the row index plus 1 and the other bits are a hash tag. Every {@code Columns} argument
 * starts with the key fields.
 */
public final class RowHashTable {
  /** The result of a lookup for a key that is not in the table. */
  public static final int ABSENT = -1;

  /** Differs from the partitioning seed, whose hashes are correlated within a partition. */
  private static final long SEED = 0xD1B54A32D192ED03L;

  /** The number of lookups whose cache misses are issued together. */
  private static final int GROUP_SIZE = 256;

  /** Larger, because a group's last rounds of probes cost the same for any size. */
  private static final int CANDIDATE_GROUP_SIZE = 1024;

  private static final int MIN_SLOT_COUNT = 4;
  private static final int MAX_SLOT_COUNT = 1 << 30;
  private static final int[] NO_SLOTS = {};

  private final Schema schema;
  private final Schema keySchema;
  private final int keyFieldCount;
  private final RowStore rows;
  private int[] slots = new int[MIN_SLOT_COUNT];

  /** Keeps the compiler from removing the loads that only warm the cache. */
  @SuppressWarnings("UnusedVariable")
  private long prefetchSum;

  public RowHashTable(Schema schema, int keyFieldCount) {
    this(schema, keyFieldCount, new RowStore(schema));
  }

  /** Takes over and indexes {@code rows}, whose keys are distinct. */
  public RowHashTable(Schema schema, int keyFieldCount, RowStore rows) {
    this.schema = schema;
    this.keyFieldCount = keyFieldCount;
    keySchema = new Schema(schema.fields().subList(0, keyFieldCount));
    this.rows = rows;
    if (rows.getRowCount() > 0) {
      rebuildIndex(computeSlotCount(rows.getRowCount()));
    }
  }

  public Schema getSchema() {
    return schema;
  }

  public int getKeyFieldCount() {
    return keyFieldCount;
  }

  public RowStore getRows() {
    return rows;
  }

  public int getRowCount() {
    return rows.getRowCount();
  }

  public long getRetainedBytes() {
    return rows.getRetainedBytes() + (long) slots.length * Integer.BYTES;
  }

  /**
   * Returns the part of the index's next doubling that the rows so far account for. Its sum with
   * {@link #getRetainedBytes} grows evenly with the rows, and does not jump at a doubling.
   */
  public long getIndexReserveBytes() {
    // A doubled index has 3 rows for every 8 slots.
    return Math.max(0, 8L * getRowCount() / 3 - slots.length) * Integer.BYTES;
  }

  /** Returns the index of the row with the key of {@code keys} at {@code keyRow}, or ABSENT. */
  public int findRow(Columns keys, int keyRow) {
    long[] hash = new long[1];
    KeyHash.hashRows(keys, keyFieldCount, keyRow, 1, SEED, hash);
    return probeKey(hash[0], keys, keyRow);
  }

  /** Sets {@code rowIndexes[i]} to the row of each key {@code i}, or to {@link #ABSENT}. */
  public void findRows(Columns keys, int[] rowIndexes) {
    if (getRowCount() == 0) {
      Arrays.fill(rowIndexes, 0, keys.getRowCount(), ABSENT);
    } else {
      resolveRows(keys, rowIndexes, false);
    }
  }

  /** As {@link #findRows}, but appends a row with zero values for each absent key. */
  public void findOrAddRows(Columns keys, int[] rowIndexes) {
    resolveRows(keys, rowIndexes, true);
  }

  /**
   * As {@link #findRows}, but reads no row, so the caller must compare the keys. A candidate is
   * rarely the row of another key.
   */
  public void findCandidateRows(Columns keys, int[] rowIndexes) {
    int keyCount = keys.getRowCount();
    long[] hashes = new long[Math.min(keyCount, CANDIDATE_GROUP_SIZE)];
    int[] pending = new int[hashes.length];
    for (int start = 0; start < keyCount; start += CANDIDATE_GROUP_SIZE) {
      probeGroup(keys, start, hashes, pending, rowIndexes);
    }
  }

  /** As {@link #findOrAddRows}, for the keys whose element of {@code rowIndexes} is ABSENT. */
  public void resolveAbsentRows(Columns keys, int[] rowIndexes) {
    int keyCount = keys.getRowCount();
    long[] hashes = new long[Math.min(keyCount, GROUP_SIZE)];
    for (int keyRow = 0, start = -GROUP_SIZE; keyRow < keyCount; keyRow++) {
      if (rowIndexes[keyRow] == ABSENT) {
        if (keyRow >= start + GROUP_SIZE) {
          start = keyRow;
          KeyHash.hashRows(
              keys, keyFieldCount, start, Math.min(GROUP_SIZE, keyCount - start), SEED, hashes);
        }
        rowIndexes[keyRow] = resolveRow(hashes[keyRow - start], keys, keyRow, true);
      }
    }
  }

  /** Inserts or replaces all rows of {@code source} and stores their indexes in rowIndexes. */
  public void putRows(Columns source, int[] rowIndexes) {
    findOrAddRows(source, rowIndexes);
    int fieldCount = schema.getFieldCount();
    for (int index = 0; index < source.getRowCount(); index++) {
      rows.copyFields(rowIndexes[index], source, index, keyFieldCount, fieldCount);
    }
    rows.compactStrings();
  }

  /** Allocates space for {@code rowCount} rows, so that loading them copies nothing. */
  public void reserveRows(int rowCount) {
    reserveSlots(rowCount);
    rows.reserveRows(rowCount);
  }

  private void reserveSlots(int rowCount) {
    int slotCount = computeSlotCount(rowCount);
    if (slotCount != slots.length) {
      rebuildIndex(slotCount);
    }
  }

  private int computeSlotCount(int rowCount) {
    int slotCount = slots.length;
    while (rowCount > slotCount / 4 * 3) {
      if (slotCount == MAX_SLOT_COUNT) {
        throw new IllegalStateException(
            "rowCount=%d exceeds the limit of one table; use more partitions".formatted(rowCount));
      }
      slotCount *= 2;
    }
    return slotCount;
  }

  /** Appends rows whose keys are distinct and known to be absent, as when loading an image. */
  public void appendNewRows(Columns source) {
    int firstRow = getRowCount();
    reserveRows(firstRow + source.getRowCount());
    rows.appendRows(source);
    indexRows(source, firstRow);
  }

  /** Removes a row. The last row takes its index. */
  public void removeRow(int rowIndex) {
    int mask = slots.length - 1;
    int hole = findSlot(rowIndex);
    // Backward-shift deletion: later entries of the cluster move up if that shortens their probes.
    for (int slot = (hole + 1) & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      int firstSlot = (int) hashStoredKey((slots[slot] & mask) - 1) & mask;
      if (((slot - firstSlot) & mask) >= ((slot - hole) & mask)) {
        slots[hole] = slots[slot];
        hole = slot;
      }
    }
    slots[hole] = 0;
    int lastRow = getRowCount() - 1;
    if (rowIndex != lastRow) {
      slots[findSlot(lastRow)] += rowIndex - lastRow;
    }
    rows.removeRow(rowIndex);
    if (slots.length > MIN_SLOT_COUNT && lastRow < slots.length / 8) {
      rebuildIndex(slots.length / 2);
    }
  }

  private void resolveRows(Columns keys, int[] rowIndexes, boolean addAbsent) {
    int keyCount = keys.getRowCount();
    long[] hashes = new long[Math.min(keyCount, GROUP_SIZE)];
    int[] pending = new int[hashes.length];
    for (int start = 0; start < keyCount; start += GROUP_SIZE) {
      int count = probeGroup(keys, start, hashes, pending, rowIndexes);
      boolean verified = rows.verifyKeys(keys, keyFieldCount, rowIndexes, start, start + count);
      for (int index = 0; index < count && (addAbsent || !verified); index++) {
        int keyRow = start + index;
        int rowIndex = rowIndexes[keyRow];
        if (rowIndex == ABSENT
            || !(verified || rows.hasPrefix(rowIndex, keys, keyRow, keyFieldCount))) {
          rowIndexes[keyRow] = resolveRow(hashes[index], keys, keyRow, addAbsent);
        }
      }
    }
  }

  /** Finds the candidates for the group of keys from {@code start}, and returns its size. */
  private int probeGroup(Columns keys, int start, long[] hashes, int[] pending, int[] rowIndexes) {
    int count = Math.min(hashes.length, keys.getRowCount() - start);
    KeyHash.hashRows(keys, keyFieldCount, start, count, SEED, hashes);
    prefetchSlots(hashes, count);
    probeTags(hashes, count, pending, rowIndexes, start);
    return count;
  }

  private int resolveRow(long hash, Columns keys, int keyRow, boolean addAbsent) {
    int rowIndex = probeKey(hash, keys, keyRow);
    return rowIndex == ABSENT && addAbsent ? addRow(hash, keys, keyRow) : rowIndex;
  }

  /** Loads each first slot. No branch depends on the values, so the misses overlap. */
  private void prefetchSlots(long[] hashes, int count) {
    int[] table = slots;
    int sum = 0;
    for (int index = 0; index < count; index++) {
      sum += table[(int) hashes[index] & (table.length - 1)];
    }
    prefetchSum += sum;
  }

  /**
   * Finds for each hash the first row in its probe sequence whose tag matches, without reading the
   * row. Each round advances all unresolved probes by one slot, with no branch to mispredict.
   */
  private void probeTags(long[] hashes, int count, int[] pending, int[] rowIndexes, int start) {
    int remaining = probeFirstSlots(hashes, count, pending, rowIndexes, start);
    for (int distance = 1; remaining > 0; distance++) {
      remaining = probeLaterSlots(hashes, remaining, pending, distance, rowIndexes, start);
    }
  }

  /** Lists the unresolved probes in {@code pending}, and returns their number. */
  private int probeFirstSlots(
      long[] hashes, int count, int[] pending, int[] rowIndexes, int start) {
    int[] table = slots;
    int mask = table.length - 1;
    int remaining = 0;
    for (int index = 0; index < count; index++) {
      long hash = hashes[index];
      int entry = table[(int) hash & mask];
      rowIndexes[start + index] = (entry & mask) - 1;
      pending[remaining] = index;
      remaining += countUnresolved(entry, hash, mask);
    }
    return remaining;
  }

  private int probeLaterSlots(
      long[] hashes, int count, int[] pending, int distance, int[] rowIndexes, int start) {
    int[] table = slots;
    int mask = table.length - 1;
    int remaining = 0;
    for (int position = 0; position < count; position++) {
      int index = pending[position];
      long hash = hashes[index];
      int entry = table[((int) hash + distance) & mask];
      rowIndexes[start + index] = (entry & mask) - 1;
      pending[remaining] = index;
      remaining += countUnresolved(entry, hash, mask);
    }
    return remaining;
  }

  /** Returns 1 if {@code entry} is occupied and has another tag, and otherwise 0. */
  private static int countUnresolved(int entry, long hash, int mask) {
    // Neither term is negative, so its negation has the sign bit unless it is 0.
    return (-(((entry ^ (int) (hash >>> 32)) & ~mask) >>> 1) & -(entry & mask)) >>> 31;
  }

  private int probeKey(long hash, Columns keys, int keyRow) {
    int mask = slots.length - 1;
    int tag = (int) (hash >>> 32);
    for (int slot = (int) hash & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      int rowIndex = (slots[slot] & mask) - 1;
      if (((slots[slot] ^ tag) & ~mask) == 0
          && rows.hasPrefix(rowIndex, keys, keyRow, keyFieldCount)) {
        return rowIndex;
      }
    }
    return ABSENT;
  }

  private int addRow(long hash, Columns keys, int keyRow) {
    reserveSlots(getRowCount() + 1);
    int rowIndex = rows.addRow();
    rows.copyFields(rowIndex, keys, keyRow, 0, keyFieldCount);
    insertEntry(hash, rowIndex);
    return rowIndex;
  }

  private void insertEntry(long hash, int rowIndex) {
    int[] table = slots;
    int mask = table.length - 1;
    int slot = (int) hash & mask;
    while (table[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    table[slot] = ((int) (hash >>> 32) & ~mask) | (rowIndex + 1);
  }

  private void indexRows(Columns keys, int firstRow) {
    int keyCount = keys.getRowCount();
    long[] hashes = new long[Math.min(keyCount, GROUP_SIZE)];
    for (int start = 0; start < keyCount; start += GROUP_SIZE) {
      int count = Math.min(GROUP_SIZE, keyCount - start);
      KeyHash.hashRows(keys, keyFieldCount, start, count, SEED, hashes);
      prefetchSlots(hashes, count);
      for (int index = 0; index < count; index++) {
        insertEntry(hashes[index], firstRow + start + index);
      }
    }
  }

  private void rebuildIndex(int slotCount) {
    // Lets the collector reclaim the former index for the new one.
    slots = NO_SLOTS;
    slots = new int[slotCount];
    Columns keys = new Columns(keySchema, 0);
    for (int start = 0; start < getRowCount(); start += GROUP_SIZE) {
      keys.clear();
      rows.exportRows(start, Math.min(GROUP_SIZE, getRowCount() - start), keys);
      indexRows(keys, start);
    }
  }

  private int findSlot(int rowIndex) {
    int mask = slots.length - 1;
    int slot = (int) hashStoredKey(rowIndex) & mask;
    while ((slots[slot] & mask) != rowIndex + 1) {
      slot = (slot + 1) & mask;
    }
    return slot;
  }

  private long hashStoredKey(int rowIndex) {
    long hash = SEED;
    for (int fieldIndex = 0; fieldIndex < keyFieldCount; fieldIndex++) {
      hash =
          rows.isString(fieldIndex)
              ? KeyHash.combineBytes(hash, rows.getUtf8(fieldIndex, rowIndex))
              : KeyHash.combineHash(hash, rows.getLong(fieldIndex, rowIndex));
    }
    return hash;
  }
}
