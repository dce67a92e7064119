package io.tallystream.engine.operator;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.MutableRow;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.api.job.Row;
import io.tallystream.api.job.RowEmitter;
import io.tallystream.api.job.Transform;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/**
 * The operators that call a job's functions. Each has its own loop, so that each call site sees few
 * functions and the JIT compiler can inline them. An {@link Error} fails the task, except in an
 * isolated run.
 */
final class FunctionOperators {
  private FunctionOperators() {}

  static final class Filter extends Operator {
    private final Predicate<Row> predicate;

    Filter(String stepName, RowBatch input, Transform.Filter transform) {
      super(stepName, input, input);
      predicate = transform.predicate();
    }

    @Override
    void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
      int[] selection = input.getSelection();
      int selectedCount = 0;
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        try {
          selection[selectedCount] = rowIndex;
          selectedCount += predicate.test(inputRow.moveTo(rowIndex)) ? 1 : 0;
        } catch (Throwable exception) {
          rejections.rejectOrigin(origins[rowIndex], stepName, exception);
        }
      }
      input.retainSelection(selectedCount);
    }
  }

  static final class RejectIf extends Operator {
    private final Transform.RejectIf transform;

    RejectIf(String stepName, RowBatch input, Transform.RejectIf transform) {
      super(stepName, input, input);
      this.transform = transform;
    }

    @Override
    void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
      Predicate<Row> predicate = transform.predicate();
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        try {
          if (predicate.test(inputRow.moveTo(rowIndex))) {
            rejections.rejectOrigin(origins[rowIndex], transform.reason());
          }
        } catch (Throwable exception) {
          rejections.rejectOrigin(origins[rowIndex], stepName, exception);
        }
      }
    }
  }

  static final class WithLong extends Operator {
    private final Transform.WithLong transform;

    WithLong(String stepName, RowBatch input, Schema outputSchema, Transform.WithLong transform) {
      super(stepName, input, new RowBatch(outputSchema));
      this.transform = transform;
    }

    @Override
    void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
      output.copyFrom(input, rowCount);
      int fieldIndex = input.getColumns().getSchema().getFieldCount();
      long[] column = output.getColumns().getColumn(fieldIndex);
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        try {
          column[rowIndex] = transform.function().applyAsLong(inputRow.moveTo(rowIndex));
          outputRow.checkValue(fieldIndex, column[rowIndex]);
        } catch (Throwable exception) {
          rejections.rejectOrigin(origins[rowIndex], stepName, exception);
        }
      }
    }
  }

  static final class WithString extends Operator {
    private final Transform.WithString transform;

    WithString(
        String stepName, RowBatch input, Schema outputSchema, Transform.WithString transform) {
      super(stepName, input, new RowBatch(outputSchema));
      this.transform = transform;
    }

    @Override
    void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
      output.copyFrom(input, rowCount);
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        try {
          String value = transform.function().apply(inputRow.moveTo(rowIndex));
          outputRow.moveTo(rowIndex).setString(transform.field(), value);
        } catch (Throwable exception) {
          rejections.rejectOrigin(origins[rowIndex], stepName, exception);
        }
      }
    }
  }

  static final class MapRow extends Operator {
    private final BiConsumer<Row, MutableRow> function;

    MapRow(String stepName, RowBatch input, Transform.MapRow transform) {
      super(stepName, input, new RowBatch(transform.schema()));
      function = transform.function();
    }

    @Override
    void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
      Columns target = output.getColumns();
      int fieldCount = target.getSchema().getFieldCount();
      target.clear();
      target.addRows(rowCount);
      for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
        Arrays.fill(target.getColumn(fieldIndex), 0, rowCount, 0);
      }
      System.arraycopy(origins, 0, output.getOrigins(), 0, rowCount);
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        try {
          function.accept(inputRow.moveTo(rowIndex), outputRow.moveTo(rowIndex));
          outputRow.checkRequiredFields(0, fieldCount);
        } catch (Throwable exception) {
          rejections.rejectOrigin(origins[rowIndex], stepName, exception);
        }
      }
    }
  }

  static final class FlatMap extends Operator implements RowEmitter {
    private static final int MAX_ROWS_PER_CALL = 65_536;

    /** Further records are deferred once the output has this many rows or bytes of text. */
    private static final int TARGET_ROWS = 65_536;

    private static final int TARGET_STRING_BYTES = 4 << 20;

    private final BiConsumer<Row, RowEmitter> function;
    private int endRowOfCall;
    private long endRowOfAllowance;

    FlatMap(
        String stepName,
        RowBatch input,
        Schema outputSchema,
        BiConsumer<Row, RowEmitter> function) {
      super(stepName, input, new RowBatch(outputSchema));
      this.function = function;
    }

    @Override
    public MutableRow addRow() {
      if (output.getRowCount() == endRowOfCall) {
        throw new RecordRejectedException("too_many_rows: " + stepName);
      }
      if (output.getRowCount() == endRowOfAllowance) {
        throw new RecordRejectedException("output_limit: " + stepName);
      }
      try {
        return outputRow.appendEmptyRow();
      } catch (RuntimeException failure) {
        throw new EngineError(failure);
      }
    }

    private boolean isOutputFull() {
      return output.getRowCount() >= TARGET_ROWS
          || output.getColumns().getStringByteCount() >= TARGET_STRING_BYTES;
    }

    @Override
    void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
      output.getColumns().clear();
      boolean limitsRecords = context.getPlanRules() != PlanRules.VERSION_1;
      int rowAllowance = context.getRowAllowance();
      int firstRowOfRecord = 0;
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        int firstRowOfCall = output.getRowCount();
        boolean startsRecord = rowIndex == 0 || origins[rowIndex] != origins[rowIndex - 1];
        if (startsRecord && isOutputFull() && context.deferOrigins(origins[rowIndex])) {
          return;
        }
        if (!limitsRecords || startsRecord) {
          firstRowOfRecord = firstRowOfCall;
        }
        endRowOfAllowance = (long) firstRowOfRecord + rowAllowance;
        endRowOfCall =
            Math.min(
                firstRowOfCall + MAX_ROWS_PER_CALL,
                firstRowOfRecord + ShuffleGuard.MAX_ROWS_PER_RECORD);
        try {
          function.accept(inputRow.moveTo(rowIndex), this);
          int[] outputOrigins = output.getOrigins();
          for (int index = firstRowOfCall; index < output.getRowCount(); index++) {
            outputRow.moveTo(index).checkRequiredFields(0, Integer.MAX_VALUE);
            outputOrigins[index] = origins[rowIndex];
          }
        } catch (Throwable exception) {
          output.getColumns().truncateRows(firstRowOfCall);
          rejections.rejectOrigin(origins[rowIndex], stepName, exception);
        }
      }
    }
  }
}
