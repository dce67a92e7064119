package io.tallystream.engine.operator;

import io.tallystream.api.job.KeyBound;
import io.tallystream.api.job.Pipeline;

/** Rejects the rows of the keys that a {@link KeyBound} has closed. */
final class ClosedKeyGuard extends Operator {
  private final int fieldIndex;
  private final int stateFieldIndex;
  private final long lastClosedValue;
  private final WindowKeyMapper keyMapper;

  ClosedKeyGuard(RowBatch rows, Pipeline pipeline, KeyBound bound) {
    super("closeBy", rows, rows);
    fieldIndex = rows.getColumns().getSchema().getFieldIndex(bound.keyField().name());
    stateFieldIndex = pipeline.getStateSchema().getFieldIndex(bound.keyField().name());
    lastClosedValue = bound.lastClosedValue();
    keyMapper = new WindowKeyMapper(pipeline);
  }

  @Override
  void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
    long[] values = input.getColumns().getColumn(fieldIndex);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (keyMapper.mapCell(stateFieldIndex, values[rowIndex]) <= lastClosedValue
          && !context.isRecomputation(origins[rowIndex])) {
        rejections.rejectOrigin(origins[rowIndex], Rejections.KEY_FINALIZED);
      }
    }
  }
}
