package io.tallystream.engine.operator;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;

/** A movable view of one row of a table. */
public final class ColumnsRow extends RowView {
  private final Columns columns;
  private int rowIndex;

  public ColumnsRow(Columns columns) {
    super(columns.getSchema());
    this.columns = columns;
  }

  public ColumnsRow moveTo(int rowIndex) {
    this.rowIndex = rowIndex;
    return this;
  }

  /** Appends a row of zeros and empty strings, and moves to it. */
  public ColumnsRow appendEmptyRow() {
    rowIndex = columns.addRows(1);
    for (int fieldIndex = 0; fieldIndex < columns.getSchema().getFieldCount(); fieldIndex++) {
      setCell(fieldIndex, 0);
    }
    return this;
  }

  @Override
  protected int getRowIndex() {
    return rowIndex;
  }

  @Override
  protected long getCell(int fieldIndex) {
    return columns.getLong(fieldIndex, rowIndex);
  }

  @Override
  protected void setCell(int fieldIndex, long value) {
    columns.setLong(fieldIndex, rowIndex, value);
  }

  @Override
  protected ByteSlice getUtf8(int fieldIndex) {
    return columns.getUtf8(fieldIndex, rowIndex);
  }

  @Override
  protected void setUtf8(int fieldIndex, ByteSlice text) {
    columns.setUtf8(fieldIndex, rowIndex, text);
  }
}
