package io.tallystream.engine.operator;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Window;
import io.tallystream.protocol.table.KeyedTable;
import io.tallystream.protocol.table.RowStore;
import java.util.List;

/** The operators that call no function of the job. */
final class BuiltInOperators {
  private BuiltInOperators() {}

  static final class WithRecordId extends Operator {
    WithRecordId(String stepName, RowBatch input, Schema outputSchema) {
      super(stepName, input, new RowBatch(outputSchema));
    }

    @Override
    void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
      output.copyFrom(input, rowCount);
      int firstField = input.getColumns().getSchema().getFieldCount();
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        context.writeRecordId(origins[rowIndex], output.getColumns(), firstField, rowIndex);
      }
    }
  }

  /** Joins rows that start with the table's key fields. */
  static final class Join extends Operator {
    private final LookupTable definition;
    private int[] matches = new int[0];

    Join(String stepName, RowBatch input, Schema outputSchema, LookupTable definition) {
      super(stepName, input, new RowBatch(outputSchema));
      this.definition = definition;
    }

    @Override
    void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
      output.copyFrom(input, rowCount);
      KeyedTable table = context.getLookupTable(definition.name());
      matches = RowBatch.ensureLength(matches, rowCount);
      table.findRows(input.getColumns(), matches);
      RowStore rows = table.getRows();
      Columns target = output.getColumns();
      for (int index = 0; index < definition.valueFields().size(); index++) {
        boolean isString = definition.valueFields().get(index).type() == FieldType.STRING;
        int sourceField = definition.keyFields().size() + index;
        int targetField = input.getColumns().getSchema().getFieldCount() + index;
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          int match = matches[rowIndex];
          if (match == KeyedTable.ABSENT) {
            target.setLong(targetField, rowIndex, 0);
            if (!target.getSchema().getField(targetField).accepts(0)) {
              rejections.rejectOrigin(origins[rowIndex], "lookup_key_absent: " + definition.name());
            }
          } else if (isString) {
            target.setUtf8(targetField, rowIndex, rows.getUtf8(sourceField, match));
          } else {
            target.setLong(targetField, rowIndex, rows.getLong(sourceField, match));
          }
        }
      }
    }
  }

  /** Emits each row once per open window, with the window's start appended. */
  static final class AssignWindows extends Operator {
    private final Window window;
    private final int timeField;

    AssignWindows(RowBatch input, Window window) {
      super(
          "window",
          input,
          new RowBatch(input.getColumns().getSchema().appendFields(List.of(Window.START))));
      this.window = window;
      timeField = input.getColumns().getSchema().getFieldIndex(window.timeField().name());
    }

    @Override
    void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
      long watermarkMillis = context.getBatchContext().watermarkMillis();
      Columns source = input.getColumns();
      Columns target = output.getColumns();
      int startField = source.getSchema().getFieldCount();
      target.clear();
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        long time = source.getLong(timeField, rowIndex);
        long start = time - Math.floorMod(time, window.slideMillis());
        if (window.isClosed(start, watermarkMillis)) {
          rejections.rejectOrigin(origins[rowIndex], "late");
        }
        while (start + window.sizeMillis() > time && !window.isClosed(start, watermarkMillis)) {
          int targetRow = target.addRows(1);
          for (int fieldIndex = 0; fieldIndex < startField; fieldIndex++) {
            target.copyCell(fieldIndex, targetRow, source, fieldIndex, rowIndex);
          }
          if (!Window.START.accepts(start)) {
            rejections.rejectOrigin(origins[rowIndex], "invalid_value: " + Window.START.name());
          }
          target.setLong(startField, targetRow, start);
          output.getOrigins()[targetRow] = origins[rowIndex];
          start -= window.slideMillis();
        }
      }
    }
  }
}
