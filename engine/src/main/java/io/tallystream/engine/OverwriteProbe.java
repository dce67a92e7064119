package io.tallystream.engine;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.job.KeyedState;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.table.RowStore;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Repeats a call that has read reset state on variants of its row, to find out whether it restarts
 * a total. The result of a repetition is one output's value, a Long or a String, or null if it
 * threw.
 */
final class OverwriteProbe {
  /** Exceeds the unit to which a job may round a total, and leaves room to multiply by a rate. */
  private static final long LARGE_VALUE = 1L << 40;

  private final StateLayout layout;
  private final int firstPrivateField;
  private final Consumer<KeyedState> functions;
  private final StateRow state;
  private final long[] cellsBeforeCall;
  private final long[] cellsAfterCall;
  private RowStore rows;
  private int rowIndex;

  /** {@code functions} applies the current input row to its argument. */
  OverwriteProbe(Program program, RowStore rows, Consumer<KeyedState> functions) {
    layout = program.layout;
    firstPrivateField = layout.outputSchema.getFieldCount();
    this.functions = functions;
    this.rows = rows;
    state = new StateRow(program, rows);
    cellsBeforeCall = new long[layout.tableSchema.getFieldCount()];
    cellsAfterCall = cellsBeforeCall.clone();
  }

  void startChunk(RowStore rows, OperatorContext context) {
    this.rows = rows;
    state.setRows(rows);
    state.setContext(context);
  }

  void startCall(int rowIndex) {
    this.rowIndex = rowIndex;
    saveCells(cellsBeforeCall);
  }

  /** Rejects the record of the call that {@code guard} has observed if it may restart a total. */
  void checkTotals(OverwriteGuard guard) {
    if (!guard.hasReadResetState() || guard.getSuspectFields().isEmpty()) {
      return;
    }
    saveCells(cellsAfterCall);
    for (int field : guard.getSuspectFields().stream().toArray()) {
      loadCells(cellsBeforeCall);
      Object previous = readValue(field);
      loadCells(cellsAfterCall);
      Object next = readValue(field);
      boolean keepsTotal =
          isEmptyValue(previous)
              || isAddition(field, previous, next)
              || next.equals(repeatWithoutReset(field))
              || (guard.hasReadField(field)
                  && extendsValue(previous, next)
                  && ignoresPrivateFields(field));
      if (!keepsTotal) {
        throw new RecordRejectedException(
            JobSchemas.RESTART_REASON + ": " + layout.outputSchema.getField(field).name());
      }
    }
    loadCells(cellsAfterCall);
  }

  /** Returns whether the call makes the same change to another value of the output. */
  private boolean isAddition(int field, Object previous, Object next) {
    if (previous instanceof Long total && next instanceof Long nextTotal) {
      long amount = nextTotal - total;
      // A start next to the total keeps the repetition within the job's own limits.
      long start = amount == 0 ? 0 : total - Long.signum(amount);
      return Objects.equals(
          start + amount, repeatCall(replaceCell(cellsBeforeCall, field, start), field));
    }
    String prefix = previous.toString();
    return next.toString().startsWith(prefix)
        && repeatCall(replaceCell(cellsBeforeCall, field, 0), field) instanceof String suffix
        && next.toString().substring(prefix.length()).endsWith(suffix);
  }

  /** Returns the result with {@code isNew} false, or null if that needs a dropped value. */
  private @Nullable Object repeatWithoutReset(int field) {
    loadCells(createCellsWithState());
    OverwriteGuard guard = state.startGuard(cellsBeforeCall[layout.statusField], true);
    Object result = callFunctions(field);
    return guard.hasReadResetState() ? null : result;
  }

  /**
   * Tries empty private fields, those that the call has left, and a large value in each integer.
   */
  private boolean ignoresPrivateFields(int field) {
    for (long outputCell : new long[] {cellsBeforeCall[field], 0}) {
      long[] emptyCells = replaceCell(cellsBeforeCall, field, outputCell);
      Object expected = repeatCall(emptyCells, field);
      Arrays.fill(emptyCells, firstPrivateField, layout.statusField, 0);
      emptyCells[layout.statusField] &= ~StateLayout.HAS_STATE;
      long[] cells = replaceCell(createCellsWithState(), field, outputCell);
      long[] updatedCells = cells.clone();
      int privateCount = layout.statusField - firstPrivateField;
      System.arraycopy(
          cellsAfterCall, firstPrivateField, updatedCells, firstPrivateField, privateCount);
      if (!Objects.equals(expected, repeatCall(emptyCells, field))
          || !Objects.equals(expected, repeatCall(updatedCells, field))
          || !ignoresLargeValues(cells, field, expected)) {
        return false;
      }
    }
    return true;
  }

  private boolean ignoresLargeValues(long[] cells, int field, @Nullable Object expected) {
    for (int index = firstPrivateField; index < layout.statusField; index++) {
      Field privateField = layout.stateSchema.getField(index);
      if (privateField.type() == FieldType.INTEGER) {
        long value = Math.min(LARGE_VALUE, privateField.maximum() / 2);
        Object result = repeatCall(replaceCell(cells, index, value), field);
        // The job need not handle a value that it never stores.
        if (result != null && !result.equals(expected)) {
          return false;
        }
      }
    }
    return true;
  }

  private @Nullable Object repeatCall(long[] cells, int field) {
    loadCells(cells);
    return callFunctions(field);
  }

  private @Nullable Object callFunctions(int field) {
    try {
      functions.accept(state);
      return readValue(field);
    } catch (Exception | AssertionError exception) {
      return null;
    }
  }

  private Object readValue(int fieldIndex) {
    Field field = layout.outputSchema.getField(fieldIndex);
    return field.type() == FieldType.STRING ? state.getString(field) : state.getLong(field);
  }

  private long[] createCellsWithState() {
    long status = cellsBeforeCall[layout.statusField];
    return replaceCell(cellsBeforeCall, layout.statusField, status | StateLayout.HAS_STATE);
  }

  private void saveCells(long[] cells) {
    System.arraycopy(rows.getPage(rowIndex), rows.getOffset(rowIndex), cells, 0, cells.length);
  }

  private void loadCells(long[] cells) {
    System.arraycopy(cells, 0, rows.getPage(rowIndex), rows.getOffset(rowIndex), cells.length);
    state.moveTo(rowIndex);
  }

  /** The cell 0 is also the empty string. */
  private static long[] replaceCell(long[] cells, int field, long cell) {
    long[] copy = cells.clone();
    copy[field] = cell;
    return copy;
  }

  private static boolean isEmptyValue(Object value) {
    return value.equals(0L) || value.equals("");
  }

  private static boolean extendsValue(Object previous, Object next) {
    if (previous instanceof Long total && next instanceof Long nextTotal) {
      return total > 0 ? nextTotal >= total : nextTotal <= total;
    }
    return next.toString().startsWith(previous.toString());
  }
}
