package io.tallystream.engine.operator;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.LookupTable;
import io.tallystream.api.job.Window;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.table.RowHashTable;
import io.tallystream.table.RowStore;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** The operators that call no function of the job. */
final class BuiltInOperators {
  static final String LATE_REASON = "late";

  private BuiltInOperators() {}

  /** Rejects every origin if {@code table} is required and has no content in this batch. */
  static void rejectIfNotLoaded(
      LookupTable table,
      int rowCount,
      int[] origins,
      OperatorContext context,
      Rejections rejections) {
    if (!table.optional()
        && !context.getHeader().getLoadedTableNamesList().contains(table.name())) {
      String reason = "lookup_table_not_loaded: " + table.name();
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        rejections.rejectOrigin(origins[rowIndex], reason);
      }
    }
  }

  /**
   * Returns whether a row is the last of a group that makes its record late if none of the group's
   * windows is open. The group is the whole record, or before plan version 3 each row.
   */
  static boolean endsLatenessGroup(int rowIndex, int rowCount, int[] origins, PlanRules rules) {
    return rowIndex + 1 == rowCount
        || origins[rowIndex + 1] != origins[rowIndex]
        || !rules.isAtLeast(PlanRules.VERSION_3);
  }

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
    private final String absentReason;

    /** One row of the value fields, with 0 or the empty string where no default is stated. */
    private final Columns defaults;

    private int[] matches = new int[0];

    Join(String stepName, RowBatch input, Schema outputSchema, LookupTable definition) {
      super(stepName, input, new RowBatch(outputSchema));
      this.definition = definition;
      absentReason = "lookup_key_absent: " + definition.name();
      defaults = LookupDefaults.createRow(definition);
    }

    @Override
    void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
      output.copyFrom(input, rowCount);
      boolean version1 = context.getPlanRules() == PlanRules.VERSION_1;
      if (!version1) {
        rejectIfNotLoaded(definition, rowCount, origins, context, rejections);
      }
      RowHashTable table = context.getLookupTable(definition.name());
      matches = RowBatch.ensureLength(matches, rowCount);
      table.findRows(input.getColumns(), matches);
      RowStore rows = table.getRows();
      Columns target = output.getColumns();
      for (int index = 0; index < definition.valueFields().size(); index++) {
        Field field = definition.valueFields().get(index);
        boolean isString = field.type() == FieldType.STRING;
        boolean hasDefault =
            version1 ? field.isInRange(0) : definition.defaultValues().containsKey(field.name());
        int sourceField = definition.keyFields().size() + index;
        int targetField = input.getColumns().getSchema().getFieldCount() + index;
        if (isString) {
          rows.prefetchStrings(sourceField, matches, 0, rowCount);
        }
        for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
          int match = matches[rowIndex];
          if (match == RowHashTable.ABSENT) {
            if (version1) {
              target.setLong(targetField, rowIndex, 0);
            } else {
              target.copyCell(targetField, rowIndex, defaults, index, 0);
            }
            if (!hasDefault) {
              rejections.rejectOrigin(origins[rowIndex], absentReason);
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

  /** Emits each row once per open window or adjustment row, with the window's start appended. */
  static final class AssignWindows extends Operator {
    private final Window window;
    private final int timeField;
    private long[] missedStarts = new long[0];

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
      PlanRules rules = context.getPlanRules();
      Columns source = input.getColumns();
      Columns target = output.getColumns();
      int startField = source.getSchema().getFieldCount();
      target.clear();
      int firstRowOfGroup = 0;
      int missedCount = 0;
      long minStart = Long.MIN_VALUE;
      long endStart = Long.MAX_VALUE;
      long minCountedStart = Long.MAX_VALUE;
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        if (rowIndex == 0 || origins[rowIndex] != origins[rowIndex - 1]) {
          int skipCount = context.getMissedWindowCount(origins[rowIndex]);
          minStart = skipCount == 0 ? Long.MIN_VALUE : findMinStart(rowIndex, skipCount);
          int windowCount =
              CompletionIds.getWindowCount(context.getCompletionStreamId(origins[rowIndex]));
          endStart = windowCount == 0 ? Long.MAX_VALUE : findMinStart(rowIndex, windowCount);
        }
        long time = source.getLong(timeField, rowIndex);
        long start = window.getLastStart(time);
        for (; start + window.sizeMillis() > time; start -= window.slideMillis()) {
          if (start >= endStart) {
            continue;
          }
          boolean isClosed =
              window.isClosed(start, watermarkMillis) || context.hasWindowLeft(start);
          if (start < minStart || (isClosed && !context.adjustsClosedWindows(origins[rowIndex]))) {
            missedStarts = RowBatch.ensureLength(missedStarts, missedCount + 1);
            missedStarts[missedCount++] = start;
            continue;
          }
          minCountedStart = Math.min(minCountedStart, start);
          int targetRow = target.addRows(1);
          for (int fieldIndex = 0; fieldIndex < startField; fieldIndex++) {
            target.copyCell(fieldIndex, targetRow, source, fieldIndex, rowIndex);
          }
          if (!Window.START.accepts(start)) {
            rejections.rejectOrigin(origins[rowIndex], "invalid_value: " + Window.START.name());
          }
          target.setLong(
              startField, targetRow, isClosed ? window.getAdjustmentStart(start) : start);
          output.getOrigins()[targetRow] = origins[rowIndex];
        }
        if (endsLatenessGroup(rowIndex, rowCount, origins, rules)) {
          if (target.getRowCount() == firstRowOfGroup) {
            rejections.rejectOrigin(origins[rowIndex], LATE_REASON);
          } else if (missedCount > 0 && rules != PlanRules.VERSION_1) {
            LongSummaryStatistics missed =
                Arrays.stream(missedStarts, 0, missedCount).distinct().summaryStatistics();
            rejections.reportMissedWindows(
                origins[rowIndex],
                (int) missed.getCount(),
                rules.isAtLeast(PlanRules.VERSION_5) && minCountedStart < missed.getMax());
          }
          minCountedStart = Long.MAX_VALUE;
          firstRowOfGroup = target.getRowCount();
          missedCount = 0;
        }
      }
    }

    /**
     * Returns the start that follows {@code skipCount} windows of the record at {@code firstRow}.
     */
    private long findMinStart(int firstRow, int skipCount) {
      return IntStream.range(firstRow, input.findOriginEnd(firstRow))
          .mapToLong(row -> input.getColumns().getLong(timeField, row))
          .flatMap(
              time ->
                  LongStream.iterate(
                      window.getLastStart(time),
                      start -> start + window.sizeMillis() > time,
                      start -> start - window.slideMillis()))
          .sorted()
          .distinct()
          .skip(skipCount)
          .findFirst()
          .orElse(Long.MAX_VALUE);
    }
  }
}
