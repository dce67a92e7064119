package io.tallystream.ledger.filesink;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.KeyFilter;
import io.tallystream.ledger.store.DataLog;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.changelog.DecodedStep;
import io.tallystream.protocol.changelog.StateContent;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StateShape;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.table.RowStore;
import it.unimi.dsi.fastutil.ints.Int2IntAVLTreeMap;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntSortedMap;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Follows the rows of one partition key through a state's image and changelog, and reads only the
 * records whose filter says that they may concern those rows.
 */
final class RowTracker {
  private final KeyFilter filter;
  private final int partitionFieldCount;
  private final long keyHash;

  /** For the slot of each matching row, its index in {@link Table#rows}. */
  private final Int2IntSortedMap rowIndexesBySlot = new Int2IntAVLTreeMap();

  private record Table(StateShape shape, RowStore rows) {}

  private @Nullable Table table;
  private @Nullable DecodedStep decodedStep;
  private int[] slots = new int[0];
  private long remainingFilterBytes = Long.MAX_VALUE;

  /** {@code filter} binds the first {@code partitionFieldCount} fields. */
  RowTracker(KeyFilter filter, int partitionFieldCount) {
    this.filter = filter;
    this.partitionFieldCount = partitionFieldCount;
    keyHash = BloomFilter.hashKeys(filter.values(), partitionFieldCount)[0];
  }

  /** Builds no more filters once the new ones take {@code byteCount}, which may be negative. */
  void limitFilterBytes(long byteCount) {
    remainingFilterBytes = byteCount;
  }

  /** Applies the next records, and builds the filters that they lack. */
  void applyLayers(List<Layer> layers, DataLog log, DecodeBudget budget) throws IOException {
    for (Layer layer : layers) {
      if (mayConcern(layer)) {
        budget.runDecoding(
            layer.rows,
            () -> {
              applyLayer(layer, log);
              if (DecodeBudget.needsReservation(layer.rows)) {
                decodedStep = null; // Its buffers must not outlast the reservation.
              }
              return layer;
            });
      }
    }
  }

  private void applyLayer(Layer layer, DataLog log) throws IOException {
    // Another lookup may have built the filter while this one waited for its reservation.
    if (!mayConcern(layer)) {
      return;
    }
    LongArrayList hashes =
        layer.keys == null && remainingFilterBytes > 0 ? new LongArrayList() : null;
    int firstMovedSlot = Integer.MAX_VALUE;
    for (StateStep step :
        ByteStrings.parseMessage(StateChanges.parser(), log.readBytes(layer.rows)).getStepsList()) {
      if (step.hasReset()) {
        resetTable(step.getReset(), TableLayouts.createSchema(step.getReset().getLayout()));
        firstMovedSlot = Layer.ALL_ROWS;
      }
      if (DecodedStep.changesRows(step)) {
        int rowCount = applyRowChanges(step, hashes);
        if (step.getRemovedSlotsCount() > 0) {
          firstMovedSlot = Math.min(firstMovedSlot, rowCount);
        }
      }
    }
    slots = rowIndexesBySlot.keySet().toIntArray();
    if (hashes != null) {
      layer.firstMovedSlot = firstMovedSlot;
      BloomFilter keys = new BloomFilter(hashes.toLongArray());
      layer.keys = keys;
      remainingFilterBytes -= keys.getByteCount();
    }
  }

  /** Appends the matching rows that have an output to {@code target}. */
  void exportRows(Columns target) {
    for (int rowIndex : rowIndexesBySlot.values().toIntArray()) {
      if (StateContent.hasOutput(getTable().shape(), getTable().rows(), rowIndex)) {
        getTable().rows().exportRows(rowIndex, 1, target);
      }
    }
  }

  private boolean mayConcern(Layer layer) {
    BloomFilter keys = layer.keys;
    if (keys == null || layer.firstMovedSlot == Layer.ALL_ROWS || keys.mayContain(keyHash)) {
      return true;
    }
    for (int slot : slots) {
      if (slot >= layer.firstMovedSlot || keys.mayContain(hashSlot(slot))) {
        return true;
      }
    }
    return false;
  }

  void resetTable(StateShape shape, Schema schema) {
    table = new Table(shape, new RowStore(schema));
    decodedStep = null;
    rowIndexesBySlot.clear();
  }

  /** Starts to follow those of {@code candidates} that pass the filter. */
  void addMatches(Columns candidates, IntUnaryOperator slotByRow) {
    RowStore rows = getTable().rows();
    Columns matches = new Columns(candidates.getSchema(), 0);
    for (int row = filter.findMatch(candidates, 0);
        row >= 0;
        row = filter.findMatch(candidates, row + 1)) {
      rowIndexesBySlot.put(slotByRow.applyAsInt(row), rows.getRowCount() + matches.getRowCount());
      matches.appendRow(candidates, row);
    }
    rows.appendRows(matches);
    slots = rowIndexesBySlot.keySet().toIntArray();
  }

  /** Returns the state's row count after {@code step}. */
  private int applyRowChanges(StateStep step, @Nullable LongArrayList hashes) {
    RowStore rows = getTable().rows();
    if (decodedStep == null) {
      decodedStep = new DecodedStep(getTable().shape().getLayout());
    }
    DecodedStep decoded = decodedStep;
    decoded.decodeStep(step);
    int[] updateIndexes = new int[rowIndexesBySlot.size()];
    int[] rowIndexes = new int[updateIndexes.length];
    int count = 0;
    for (Int2IntMap.Entry entry : rowIndexesBySlot.int2IntEntrySet()) {
      updateIndexes[count] =
          Arrays.binarySearch(
              decoded.getUpdatedSlots(), 0, decoded.getUpdatedCount(), entry.getIntKey());
      if (updateIndexes[count] >= 0) {
        rowIndexes[count++] = entry.getIntValue();
      }
    }
    decoded.decodeSelectedValues(step, updateIndexes, count);
    decoded.applyValues(rows, rowIndexes);
    Columns appended = decoded.getAppendedRows();
    addMatches(appended, row -> step.getRowCount() + row);
    int rowCount = step.getRowCount() + appended.getRowCount();
    for (int index = 0; index < step.getRemovedSlotsCount(); index++) {
      rowIndexesBySlot.remove(step.getRemovedSlots(index));
      if (rowIndexesBySlot.containsKey(--rowCount)) {
        rowIndexesBySlot.put(step.getRemovedSlots(index), rowIndexesBySlot.remove(rowCount));
      }
    }
    if (hashes != null) {
      hashes.addElements(hashes.size(), BloomFilter.hashKeys(appended, partitionFieldCount));
      for (int index = 0; index < decoded.getUpdatedCount(); index++) {
        hashes.add(hashSlot(decoded.getUpdatedSlots()[index]));
      }
      step.getRemovedSlotsList().forEach(slot -> hashes.add(hashSlot(slot)));
    }
    return rowCount;
  }

  private static long hashSlot(int slot) {
    return KeyHash.combineHash(KeyHash.PARTITION_SEED, slot);
  }

  private Table getTable() {
    if (table == null) {
      throw new MalformedDataException("the changelog does not start with a reset");
    }
    return table;
  }
}
