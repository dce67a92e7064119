package io.tallystream.engine.operator;

import io.tallystream.api.job.KeyBound;

/** Rejects the rows of the keys that a {@link KeyBound} has closed. */
final class ClosedKeyGuard extends Operator {
  private final int fieldIndex;
  private final long lastClosedValue;

  ClosedKeyGuard(RowBatch rows, KeyBound bound) {
    super("closeBy", rows, rows);
    fieldIndex = rows.getColumns().getSchema().getFieldIndex(bound.keyField().name());
    lastClosedValue = bound.lastClosedValue();
  }

  @Override
  void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
    long[] values = input.getColumns().getColumn(fieldIndex);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (values[rowIndex] <= lastClosedValue) {
        rejections.rejectOrigin(origins[rowIndex], Rejections.KEY_FINALIZED);
      }
    }
  }
}
