package io.tallystream.engine;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.changelog.DecodedStep;
import io.tallystream.protocol.changelog.StateContent;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.LookupChange;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.protocol.proto.SweepState;
import io.tallystream.table.RowStore;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Describes what one batch does to a partition's state, as steps of the changelog. Its buffers are
 * reused by all partitions. Not thread-safe.
 */
final class ChangeRecorder {
  /** A digest of the whole state is recorded so rarely that it reads this many rows per batch. */
  private static final int DIGEST_ROWS_PER_BATCH = 64;

  private final StateLayout layout;
  private final int keyFieldCount;
  private final Columns gaps = new Columns(DecodedStep.GAP_SCHEMA, 0);
  private final Columns values;
  private final Columns appendedRows;
  private final int valueCount;

  /** The rows that the batch has looked up, and in the same order their values before it. */
  private final RowSet savedRows = new RowSet();

  private long[] savedValues = new long[0];
  private final RowSet reportedRows = new RowSet();
  private int[] slots = new int[0];
  private int[] savedIndexes = new int[0];
  private long[] differences = new long[0];

  /** Null while nothing is recorded. */
  private StateChanges.@Nullable Builder steps;

  private SweepState previousSweep = SweepState.getDefaultInstance();

  ChangeRecorder(StateLayout layout) {
    this.layout = layout;
    keyFieldCount = layout.keyFieldCount;
    values = new Columns(TableLayouts.getValueSchema(layout.tableSchema, keyFieldCount), 0);
    appendedRows = new Columns(layout.tableSchema, 0);
    valueCount = values.getSchema().getFieldCount();
  }

  /** Starts to record a batch. Call it before {@code state} changes. */
  void startBatch(StateTables state) {
    steps = StateChanges.newBuilder();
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
    for (int index = 0; index < count; index++) {
      savedRows.addRow(rowIndexes[index]);
    }
    savedValues = RowBatch.ensureLength(savedValues, savedRows.getSize() * valueCount);
    int[] members = savedRows.getMembers();
    for (int index = firstIndex; index < savedRows.getSize(); index++) {
      long[] page = rows.getPage(members[index]);
      int offset = rows.getOffset(members[index]) + keyFieldCount;
      for (int column = 0; column < valueCount; column++) {
        savedValues[index * valueCount + column] = page[offset + column];
      }
    }
  }

  /**
   * Records the saved rows and those from {@code firstNewRow} on. The batch's output has the first
   * {@code reportedCount} of {@code reported}.
   */
  void recordBatchRows(RowStore rows, int firstNewRow, int[] reported, int reportedCount) {
    if (steps == null || savedRows.getSize() == 0) {
      return;
    }
    slots = RowBatch.ensureLength(slots, savedRows.getSize());
    savedIndexes = RowBatch.ensureLength(savedIndexes, savedRows.getSize());
    savedRows.sortMembers(rows.getRowCount(), slots, savedIndexes);
    // Every new row was saved too, and they are last.
    int appendedCount = rows.getRowCount() - firstNewRow;
    int updatedCount = savedRows.getSize() - appendedCount;
    StateStep.Builder step = StateStep.newBuilder().setRowCount(firstNewRow);
    addUpdates(step, rows, slots, updatedCount, /* saved= */ true);
    if (appendedCount > 0) {
      appendedRows.clear();
      rows.exportRows(firstNewRow, appendedCount, appendedRows);
      step.setAppendedRows(RowCodec.encodeRows(appendedRows));
    }
    if (reportedCount > 0) {
      step.setUnreportedRows(findUnreportedRows(rows, reported, reportedCount));
    }
    steps.addSteps(step);
    savedRows.clear();
  }

  /** Records the present values of {@code changedRows}, which were added in ascending order. */
  void recordSweptRows(RowStore rows, RowSet changedRows) {
    if (steps != null && changedRows.getSize() > 0) {
      StateStep.Builder step = StateStep.newBuilder().setRowCount(rows.getRowCount());
      addUpdates(step, rows, changedRows.getMembers(), changedRows.getSize(), /* saved= */ false);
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

  private void addUpdates(
      StateStep.Builder step, RowStore rows, int[] rowIndexes, int count, boolean saved) {
    if (count == 0) {
      return;
    }
    gaps.clear();
    gaps.addRows(count);
    long[] gapColumn = gaps.getColumn(0);
    for (int index = 0, nextSlot = 0; index < count; nextSlot = rowIndexes[index++] + 1) {
      gapColumn[index] = (long) rowIndexes[index] - nextSlot;
    }
    values.clear();
    rows.gatherTrailingFields(rowIndexes, count, values);
    for (int column = 0; saved && column < valueCount; column++) {
      if (values.getSchema().getField(column).type() != FieldType.STRING
          && subtractIfNarrower(column, count)) {
        step.addRelativeColumns(column);
      }
    }
    step.setSlotGaps(RowCodec.encodeRows(gaps)).setUpdatedValues(RowCodec.encodeRows(values));
  }

  /** A sum changes by less than it is, but the latest times of all rows are near each other. */
  private boolean subtractIfNarrower(int column, int count) {
    differences = RowBatch.ensureLength(differences, count);
    long[] current = values.getColumn(column);
    long valueBitCount = 0;
    long differenceBitCount = 0;
    for (int index = 0; index < count; index++) {
      differences[index] = current[index] - savedValues[savedIndexes[index] * valueCount + column];
      valueBitCount -= Long.numberOfLeadingZeros(Math.abs(current[index] - current[0]));
      differenceBitCount -=
          Long.numberOfLeadingZeros(Math.abs(differences[index] - differences[0]));
    }
    if (differenceBitCount > valueBitCount) {
      return false;
    }
    System.arraycopy(differences, 0, current, 0, count);
    return true;
  }
}
