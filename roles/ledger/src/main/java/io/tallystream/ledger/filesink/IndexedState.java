package io.tallystream.ledger.filesink;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.protocol.changelog.DecodedStep;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.StateShape;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.table.RowStore;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.Arrays;

/** The rows of a partition's state, indexed by their partition key. Not thread-safe. */
final class IndexedState {
  private static final int NONE = -1;
  private static final int INDEX_BYTES_PER_SLOT = 4 * Integer.BYTES;

  private final StateShape shape;
  private final Schema schema;
  private final int partitionFieldCount;
  private final RowStore rows;

  // The slots of a bucket form a doubly linked list. All four arrays have the same length.
  private int[] firstSlots = {NONE};
  private int[] nextSlots = new int[1];
  private int[] previousSlots = new int[1];
  private int[] hashes = new int[1];

  IndexedState(StateShape shape, int partitionFieldCount) {
    this.shape = shape;
    this.partitionFieldCount = partitionFieldCount;
    schema = TableLayouts.createSchema(shape.getLayout());
    rows = new RowStore(schema);
  }

  long getRetainedBytes() {
    return rows.getRetainedBytes() + (long) INDEX_BYTES_PER_SLOT * hashes.length;
  }

  void applyRowChanges(StateStep step) {
    int rowCount = rows.getRowCount();
    if (step.getRowCount() != rowCount) {
      throw new MalformedDataException(
          "row_count=%d, expected %d".formatted(step.getRowCount(), rowCount));
    }
    DecodedStep decoded = new DecodedStep(shape.getLayout());
    decoded.decodeStep(step);
    decoded.decodeValues(step);
    decoded.applyValues(rows, decoded.getUpdatedSlots());
    reserveSlots(rowCount + decoded.getAppendedRows().getRowCount());
    rows.appendRows(decoded.getAppendedRows());
    for (int hash : RunReader.hashPartitionKeys(decoded.getAppendedRows(), partitionFieldCount)) {
      linkSlot(rowCount++, hash);
    }
    for (int slot : step.getRemovedSlotsList()) {
      unlinkSlot(slot);
      if (slot != --rowCount) {
        unlinkSlot(rowCount);
        linkSlot(slot, hashes[rowCount]);
      }
      rows.removeRow(slot);
    }
    rows.compactStrings();
  }

  /** Returns a tracker with the present rows of {@code filter}, which binds the partition key. */
  RowTracker findRows(KeyFilter filter) {
    int hash = RunReader.hashPartitionKeys(filter.values(), partitionFieldCount)[0];
    IntList slots = new IntArrayList();
    for (int slot = firstSlots[getBucket(hash)]; slot != NONE; slot = nextSlots[slot]) {
      if (hashes[slot] == hash) {
        slots.add(slot);
      }
    }
    Columns candidates = new Columns(schema, slots.size());
    rows.gatherRows(slots.toIntArray(), slots.size(), candidates);
    RowTracker tracker = new RowTracker(filter, partitionFieldCount);
    tracker.resetTable(shape, schema);
    tracker.addMatches(candidates, slots::getInt);
    return tracker;
  }

  private void reserveSlots(int slotCount) {
    if (slotCount <= hashes.length) {
      return;
    }
    int capacity = slotCount + slotCount / 4;
    hashes = Arrays.copyOf(hashes, capacity);
    firstSlots = new int[capacity];
    nextSlots = new int[capacity];
    previousSlots = new int[capacity];
    Arrays.fill(firstSlots, NONE);
    for (int slot = 0; slot < rows.getRowCount(); slot++) {
      linkSlot(slot, hashes[slot]);
    }
  }

  private void linkSlot(int slot, int hash) {
    int next = firstSlots[getBucket(hash)];
    hashes[slot] = hash;
    nextSlots[slot] = next;
    previousSlots[slot] = NONE;
    if (next != NONE) {
      previousSlots[next] = slot;
    }
    firstSlots[getBucket(hash)] = slot;
  }

  private void unlinkSlot(int slot) {
    int next = nextSlots[slot];
    int previous = previousSlots[slot];
    if (next != NONE) {
      previousSlots[next] = previous;
    }
    if (previous == NONE) {
      firstSlots[getBucket(hashes[slot])] = next;
    } else {
      nextSlots[previous] = next;
    }
  }

  private int getBucket(int hash) {
    return (int) ((Integer.toUnsignedLong(hash) * firstSlots.length) >>> Integer.SIZE);
  }
}
