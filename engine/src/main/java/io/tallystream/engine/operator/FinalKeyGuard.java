package io.tallystream.engine.operator;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Row;
import java.util.function.Predicate;

/**
 * Rejects the rows of a key that {@link Pipeline#finalizeWhen} matches by its key fields alone. The
 * key's total may have left the workers, and a new one would replace it in the ledger.
 */
final class FinalKeyGuard extends Operator {

  private final Predicate<Row> predicate;
  private final KeyRow keyRow;

  FinalKeyGuard(RowBatch rows, Pipeline pipeline) {
    super("finalizeWhen", rows, rows);
    predicate = pipeline.finalPredicate().orElseThrow();
    keyRow = new KeyRow(pipeline);
  }

  @Override
  void processRows(int rowCount, int[] origins, OperatorContext context, Rejections rejections) {
    if (context.getPlanRules() == PlanRules.VERSION_1) {
      return;
    }
    keyRow.setContext(context);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      inputRow.moveTo(rowIndex);
      try {
        if (isFinalKey(rowIndex) && !context.isRecomputation(origins[rowIndex])) {
          rejections.rejectOrigin(origins[rowIndex], Rejections.KEY_FINALIZED);
        }
      } catch (Error error) {
        rejections.rejectOrigin(origins[rowIndex], stepName, error);
      }
    }
  }

  private boolean isFinalKey(int rowIndex) {
    keyRow.rowIndex = rowIndex;
    keyRow.hasReadKey = false;
    keyRow.hasReadState = false;
    try {
      return predicate.test(keyRow) && keyRow.hasReadKey && !keyRow.hasReadState;
    } catch (Exception | AssertionError exception) {
      // Such a key does not leave either.
      return false;
    }
  }

  /** A state row with the key of an input row and no state, which notes what was read. */
  private final class KeyRow extends RowView {
    private final int[] inputFields;
    private final WindowKeyMapper keyMapper;
    int rowIndex;
    boolean hasReadKey;
    boolean hasReadState;

    KeyRow(Pipeline pipeline) {
      super(pipeline.getStateSchema());
      keyMapper = new WindowKeyMapper(pipeline);
      Schema inputSchema = input.getColumns().getSchema();
      inputFields =
          pipeline.keyFields().stream()
              .mapToInt(field -> inputSchema.getFieldIndex(field.name()))
              .toArray();
    }

    @Override
    protected int getRowIndex() {
      return rowIndex;
    }

    @Override
    protected long getCell(int fieldIndex) {
      return noteRead(fieldIndex)
          ? keyMapper.mapCell(
              fieldIndex, input.getColumns().getLong(inputFields[fieldIndex], rowIndex))
          : 0;
    }

    @Override
    protected ByteSlice getUtf8(int fieldIndex) {
      return noteRead(fieldIndex)
          ? input.getColumns().getUtf8(inputFields[fieldIndex], rowIndex)
          : ByteSlice.EMPTY;
    }

    @Override
    protected void setCell(int fieldIndex, long value) {
      throw new UnsupportedOperationException("the predicate's row is read-only");
    }

    @Override
    protected void setUtf8(int fieldIndex, ByteSlice text) {
      throw new UnsupportedOperationException("the predicate's row is read-only");
    }

    /** Returns whether {@code fieldIndex} is a key field. */
    private boolean noteRead(int fieldIndex) {
      boolean isKey = fieldIndex < inputFields.length;
      hasReadKey |= isKey;
      hasReadState |= !isKey;
      return isKey;
    }
  }
}
