package io.tallystream.protocol.changelog;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.protocol.proto.TableLayout;
import io.tallystream.table.RowStore;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The row changes of one {@link StateStep}, in buffers that the next step reuses. Malformed input
 * throws {@link MalformedDataException}.
 */
public final class DecodedStep {
  /** The schema of {@link StateStep#getSlotGaps}. */
  public static final Schema GAP_SCHEMA = new Schema(List.of(Field.ofInteger("gap")));

  /** The number of updates whose cache misses are issued together. */
  private static final int GROUP_SIZE = 256;

  private final int keyFieldCount;
  private final Columns gaps = new Columns(GAP_SCHEMA, 0);
  private final Columns values;
  private final Columns appendedRows;
  private final int[] stringColumns;

  /** By column of {@link #values}: all bits if it is relative, and none otherwise. */
  private final long[] relativeMasks;

  private int[] slots = new int[0];

  public DecodedStep(TableLayout layout) {
    Schema schema = TableLayouts.createSchema(layout);
    keyFieldCount = layout.getKeyFieldCount();
    values = new Columns(TableLayouts.getValueSchema(schema, keyFieldCount), 0);
    appendedRows = new Columns(schema, 0);
    relativeMasks = new long[values.getSchema().getFieldCount()];

    stringColumns =
        IntStream.range(0, relativeMasks.length)
            .filter(column -> layout.getStringFields(keyFieldCount + column))
            .toArray();
  }

  public static boolean changesRows(StateStep step) {
    return step.hasSlotGaps() || step.hasAppendedRows() || step.getRemovedSlotsCount() > 0;
  }

  /** Replaces the rows of {@code target} with those of {@code encoded}. */
  static void decodeKeyedRows(EncodedRows encoded, Columns target) {
    new PackedRows(encoded.getRowCount(), ByteStrings.toSlice(encoded.getColumns()))
        .decodeInto(target);
  }

  /** Decodes a step except for its updated values. The caller bounds its {@code row_count}. */
  public void decodeStep(StateStep step) {
    int updatedCount = step.getSlotGaps().getRowCount();
    if (updatedCount < 0
        || updatedCount > step.getRowCount()
        || updatedCount != step.getUpdatedValues().getRowCount()) {
      throw new MalformedDataException(
          "a step has %d slots and %d values for row_count=%d"
              .formatted(updatedCount, step.getUpdatedValues().getRowCount(), step.getRowCount()));
    }
    decodeSlots(step);

    Arrays.fill(relativeMasks, 0);
    for (int index = 0; index < step.getRelativeColumnsCount(); index++) {
      relativeMasks[
              checkIndex("relative column", step.getRelativeColumns(index), relativeMasks.length)] =
          -1;
    }
    decodeKeyedRows(step.getAppendedRows(), appendedRows);
    checkRemovedSlots(step);
  }

  public static void checkRowCount(StateStep step, int stateRowCount) {
    if (step.getRowCount() != stateRowCount) {
      throw new MalformedDataException(
          "a step expects row_count=%d, but the state has %d"
              .formatted(step.getRowCount(), stateRowCount));
    }
  }

  public static void checkRemovedSlots(StateStep step) {
    int rowCount = step.getRowCount() + step.getAppendedRows().getRowCount();
    for (int index = 0; index < step.getRemovedSlotsCount(); index++) {
      checkIndex("removed slot", step.getRemovedSlots(index), rowCount - index);
    }
  }

  public int getUpdatedCount() {
    return gaps.getRowCount();
  }

  /** Decodes the values of all updates of the decoded {@code step}. */
  public void decodeValues(StateStep step) {
    values.clear();
    RowCodec.appendRows(step.getUpdatedValues(), values);
  }

  /**
   * Decodes the values of the updates at the first {@code count} of the ascending {@code
   * updateIndexes}.
   */
  public void decodeSelectedValues(StateStep step, int[] updateIndexes, int count) {
    values.clear();
    if (count > 0) {
      RowCodec.appendSelectedRows(step.getUpdatedValues(), updateIndexes, count, values);
    }
  }

  /** Returns an array that starts with the updated slots, ascending. */
  public int[] getUpdatedSlots() {
    return slots;
  }

  /** Returns, ascending, the slots that the decoded {@code step} reports as changed. */
  public int[] listReportedSlots(StateStep step) {
    BitSet unreported = BitSet.valueOf(step.getUnreportedRows().asReadOnlyByteBuffer());
    int updatedCount = getUpdatedCount();
    return IntStream.range(0, updatedCount + appendedRows.getRowCount())
        .filter(index -> !unreported.get(index))
        .map(
            index ->
                index < updatedCount ? slots[index] : step.getRowCount() + index - updatedCount)
        .toArray();
  }

  public Columns getAppendedRows() {
    return appendedRows;
  }

  /** Applies the decoded values to the rows at the start of {@code rowIndexes}, in order. */
  public void applyValues(RowStore rows, int[] rowIndexes) {
    int count = values.getRowCount();
    for (int start = 0; start < count; start += GROUP_SIZE) {
      int end = Math.min(count, start + GROUP_SIZE);
      rows.prefetchCells(rowIndexes, start, end);
      for (int column = 0; column < relativeMasks.length; column++) {
        rows.updateCells(
            keyFieldCount + column,
            relativeMasks[column],
            values.getColumn(column),
            rowIndexes,
            start,
            end);
      }
    }
    for (int column : stringColumns) {
      for (int index = 0; index < count; index++) {
        rows.setUtf8(keyFieldCount + column, rowIndexes[index], values.getUtf8(column, index));
      }
    }
  }

  private void decodeSlots(StateStep step) {
    gaps.clear();
    RowCodec.appendRows(step.getSlotGaps(), gaps);
    if (slots.length < gaps.getRowCount()) {
      slots = new int[2 * gaps.getRowCount()];
    }
    long[] column = gaps.getColumn(0);
    int nextSlot = 0;
    for (int index = 0; index < gaps.getRowCount(); index++) {
      slots[index] =
          nextSlot + checkIndex("slot gap", column[index], step.getRowCount() - nextSlot);
      nextSlot = slots[index] + 1;
    }
  }

  private static int checkIndex(String name, long index, int limit) {
    if (index < 0 || index >= limit) {
      throw new MalformedDataException(
          "%s=%d must be between 0 and %d".formatted(name, index, limit - 1));
    }
    return (int) index;
  }
}
