package io.tallystream.engine;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.changelog.DecodedStep;
import io.tallystream.protocol.changelog.StateContent;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.LookupChange;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.protocol.proto.SweepState;
import io.tallystream.table.RowStore;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Describes what one batch does to a partition's state, as steps of the changelog. Its buffers are
 * reused by all partitions. Not thread-safe.
 */
final class ChangeRecorder {
  /** A digest of the whole state is recorded so rarely that it reads this many rows per batch. */
  private static final int DIGEST_ROWS_PER_BATCH = 64;

  /** The rows by which a column's form is chosen. */
  private static final int SAMPLE_COUNT = 32;

  private final StateLayout layout;
  private final int keyFieldCount;
  private final Columns gaps = new Columns(DecodedStep.GAP_SCHEMA, 0);
  private final Columns values;
  private final Columns appendedRows;
  private final int valueCount;

  /** Backs the encoded updates of {@link #steps}. */
  private final ByteWriter encodedUpdates = new ByteWriter(0);

  /** The rows that the batch has looked up, and in the same order their values before it. */
  private final RowSet savedRows = new RowSet();

  private final Columns savedValues;
  private final RowSet reportedRows = new RowSet();
  private int[] slots = new int[0];
  private int[] savedIndexes = new int[0];

  /** Null while nothing is recorded. */
  private StateChanges.@Nullable Builder steps;

  private SweepState previousSweep = SweepState.getDefaultInstance();

  ChangeRecorder(StateLayout layout) {
    this.layout = layout;
    keyFieldCount = layout.keyFieldCount;
    values = new Columns(TableLayouts.getValueSchema(layout.tableSchema, keyFieldCount), 0);
    savedValues = new Columns(values.getSchema(), 0);
    appendedRows = new Columns(layout.tableSchema, 0);
    valueCount = values.getSchema().getFieldCount();
  }

  /** Starts to record a batch. Call it before {@code state} changes. */
  void startBatch(StateTables state) {
    steps = StateChanges.newBuilder();
    encodedUpdates.clear();
    previousSweep = state.getSweepState();
    if (!state.hasChangelog) {
      steps.addAllSteps(state.getContent(layout).listImageSteps());
    }
  }

  void recordLookupChanges(List<LookupChange> changes) {
    if (steps != null && !changes.isEmpty()) {
      steps.addSteps(StateStep.newBuilder().addAllLookups(changes));
    }
  }

  /** Returns the batch's encoded {@link StateChanges}; empty if none are recorded. */
  ByteString finishBatch(StateTables state) {
    StateChanges.Builder changes = steps;
    steps = null;
    if (changes == null) {
      return ByteString.EMPTY;
    }
    StateContent content = state.getContent(layout);
    if (!content.sweep().equals(previousSweep)) {
      changes.addSteps(StateStep.newBuilder().setSweep(content.sweep()));
    }
    long digestPeriod = 1 + content.countRows() / DIGEST_ROWS_PER_BATCH;
    if (changes.getStepsCount() > 0 && (state.batch + state.partition) % digestPeriod == 0) {
      changes.setStateDigest(content.computeDigest());
    }
    return changes.build().toByteString();
  }

  /** Saves the values of rows that are about to change. */
  void saveRows(RowStore rows, int[] rowIndexes, int count) {
    if (steps == null) {
      return;
    }
    int firstIndex = savedRows.getSize();
    savedRows.reserveRows(rows.getRowCount(), count);
    savedRows.addRows(rowIndexes, count);
    savedValues.truncateRows(firstIndex);
    rows.gatherCells(
        savedRows.getMembers(), firstIndex, savedRows.getSize(), keyFieldCount, savedValues);
  }

  /**
   * Records the saved rows and those from {@code firstNewRow} on. The batch's output has the first
   * {@code reportedCount} of {@code reported}.
   */
  void recordBatchRows(RowStore rows, int firstNewRow, int[] reported, int reportedCount) {
    if (steps == null || savedRows.getSize() == 0) {
      return;
    }
    int updatedCount = sortSavedRows(rows, firstNewRow);
    values.clear();
    rows.gatherTrailingFields(slots, updatedCount, values);
    addBatchStep(
        subtractSavedValues(),
        rows,
        firstNewRow,
        slots,
        reportedCount == 0 ? null : findUnreportedRows(rows, reported, reportedCount));
  }

  /**
   * Appends {@code changedRows} to {@code output}, which has all fields of the table, and records
   * the batch as {@link #recordBatchRows} does. Usually one pass over the rows serves both.
   */
  void gatherAndRecordRows(RowStore rows, int firstNewRow, RowSet changedRows, Columns output) {
    int count = changedRows.getSize();
    if (steps == null || count == 0 || count != savedRows.getSize()) {
      rows.gatherRows(changedRows.getMembers(), count, output);
      recordBatchRows(rows, firstNewRow, changedRows.getMembers(), count);
      return;
    }
    int updatedCount = sortSavedRows(rows, firstNewRow);
    int firstRow = output.getRowCount();
    rows.gatherRows(slots, count, output);
    copyValues(output, firstRow, updatedCount);
    addBatchStep(subtractSavedValues(), rows, firstNewRow, slots, ByteString.EMPTY);
  }

  /** Saves the values of a {@link SortedRows} copy that is about to change. */
  void saveCopy(Columns copy) {
    if (steps != null) {
      copyValues(copy, 0, copy.getRowCount());
    }
  }

  /** Records a batch that has changed and reported exactly the rows of the saved {@code copy}. */
  void recordCopy(RowStore rows, int firstNewRow, int[] sortedRows, Columns copy) {
    if (steps == null) {
      return;
    }
    int count = copy.getRowCount() - (rows.getRowCount() - firstNewRow);
    StateStep.Builder step = StateStep.newBuilder();
    values.truncateRows(count);
    for (int column = 0; count > 0 && column < valueCount; column++) {
      long[] current = copy.getColumn(keyFieldCount + column);
      long[] saved = values.getColumn(column);
      if (isDifferenceNarrower(current, count, index -> saved[index])) {
        replaceByDifferences(current, saved, count);
        step.addRelativeColumns(column);
      } else {
        System.arraycopy(current, 0, saved, 0, count);
      }
    }
    addBatchStep(step, rows, firstNewRow, sortedRows, ByteString.EMPTY);
  }

  private static void replaceByDifferences(long[] current, long[] saved, int count) {
    for (int index = 0; index < count; index++) {
      saved[index] = current[index] - saved[index];
    }
  }

  private void copyValues(Columns source, int firstRow, int count) {
    values.clear();
    values.addRows(count);
    for (int column = 0; column < valueCount; column++) {
      System.arraycopy(
          source.getColumn(keyFieldCount + column), firstRow, values.getColumn(column), 0, count);
    }
  }

  /** Fills {@link #slots}, and returns how many of them existed before the batch. */
  private int sortSavedRows(RowStore rows, int firstNewRow) {
    slots = RowBatch.ensureLength(slots, savedRows.getSize());
    savedIndexes = RowBatch.ensureLength(savedIndexes, savedRows.getSize());
    savedRows.sortMembers(rows.getRowCount(), slots, savedIndexes);
    // Every new row was saved too, and they are last.
    return savedRows.getSize() - (rows.getRowCount() - firstNewRow);
  }

  /** {@code unreportedRows} is null if the batch reports no row. */
  private void addBatchStep(
      StateStep.Builder step,
      RowStore rows,
      int firstNewRow,
      int[] sortedRows,
      @Nullable ByteString unreportedRows) {
    int appendedCount = rows.getRowCount() - firstNewRow;
    addUpdates(step.setRowCount(firstNewRow), sortedRows);
    if (appendedCount > 0) {
      appendedRows.clear();
      rows.exportRows(firstNewRow, appendedCount, appendedRows);
      step.setAppendedRows(RowCodec.encodeRows(appendedRows));
    }
    if (unreportedRows != null) {
      step.setUnreportedRows(unreportedRows);
    }
    Objects.requireNonNull(steps).addSteps(step);
    savedRows.clear();
  }

  /** Records the present values of {@code changedRows}, which were added in ascending order. */
  void recordSweptRows(RowStore rows, RowSet changedRows) {
    if (steps != null && changedRows.getSize() > 0) {
      StateStep.Builder step = StateStep.newBuilder().setRowCount(rows.getRowCount());
      values.clear();
      rows.gatherTrailingFields(changedRows.getMembers(), changedRows.getSize(), values);
      addUpdates(step, changedRows.getMembers());
      steps.addSteps(step);
    }
  }

  /** Records that the first {@code count} of {@code rowIndexes} will be removed, last first. */
  void recordRemovals(RowStore rows, int[] rowIndexes, int count) {
    if (steps != null && count > 0) {
      StateStep.Builder step = StateStep.newBuilder().setRowCount(rows.getRowCount());
      for (int index = count - 1; index >= 0; index--) {
        step.addRemovedSlots(rowIndexes[index]);
      }
      steps.addSteps(step);
    }
  }

  private ByteString findUnreportedRows(RowStore rows, int[] reported, int reportedCount) {
    if (reportedCount == savedRows.getSize()) {
      return ByteString.EMPTY;
    }
    reportedRows.reserveRows(rows.getRowCount(), reportedCount);
    for (int index = 0; index < reportedCount; index++) {
      reportedRows.addRow(reported[index]);
    }
    BitSet unreported = new BitSet();
    for (int index = 0; index < savedRows.getSize(); index++) {
      unreported.set(index, !reportedRows.containsRow(slots[index]));
    }
    reportedRows.clear();
    return ByteString.copyFrom(unreported.toByteArray());
  }

  /** Adds {@link #values}, which are those of the rows at {@code rowIndexes}. */
  private void addUpdates(StateStep.Builder step, int[] rowIndexes) {
    int count = values.getRowCount();
    if (count == 0) {
      return;
    }
    gaps.clear();
    gaps.addRows(count);
    long[] gapColumn = gaps.getColumn(0);
    for (int index = 0, nextSlot = 0; index < count; nextSlot = rowIndexes[index++] + 1) {
      gapColumn[index] = (long) rowIndexes[index] - nextSlot;
    }
    step.setSlotGaps(encodeUpdates(gaps)).setUpdatedValues(encodeUpdates(values));
  }

  private EncodedRows encodeUpdates(Columns rows) {
    int start = encodedUpdates.getLength();
    rows.writeRows(0, rows.getRowCount(), /* compact= */ true, encodedUpdates);
    return EncodedRows.newBuilder()
        .setRowCount(rows.getRowCount())
        .setColumns(
            ByteStrings.wrapSlice(
                encodedUpdates.asSlice(start, encodedUpdates.getLength() - start)))
        .build();
  }

  /** Returns a step that lists the columns of {@link #values} which now hold differences. */
  private StateStep.Builder subtractSavedValues() {
    StateStep.Builder step = StateStep.newBuilder();
    int count = values.getRowCount();
    for (int column = 0; count > 0 && column < valueCount; column++) {
      long[] current = values.getColumn(column);
      long[] saved = savedValues.getColumn(column);
      if (values.getSchema().getField(column).type() != FieldType.STRING
          && isDifferenceNarrower(current, count, index -> saved[savedIndexes[index]])) {
        for (int index = 0; index < count; index++) {
          current[index] -= saved[savedIndexes[index]];
        }
        step.addRelativeColumns(column);
      }
    }
    return step;
  }

  /** A sum changes by less than it is, but the latest times of all rows are near each other. */
  private static boolean isDifferenceNarrower(long[] current, int count, IntToLongFunction saved) {
    long firstDifference = current[0] - saved.applyAsLong(0);
    long valueBitCount = 0;
    long differenceBitCount = 0;
    for (int index = 0; index < count; index += 1 + count / SAMPLE_COUNT) {
      long difference = current[index] - saved.applyAsLong(index);
      valueBitCount -= Long.numberOfLeadingZeros(Math.abs(current[index] - current[0]));
      differenceBitCount -= Long.numberOfLeadingZeros(Math.abs(difference - firstDifference));
    }
    return differenceBitCount <= valueBitCount;
  }
}
