package io.tallystream.api.sink;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import java.util.List;

/**
 * Selects the rows that have given values in some key fields.
 *
 * @param fieldIndexes the key fields to compare, ascending; empty selects every row
 * @param values one row of the output schema, in which only those fields are meaningful
 */
public record KeyFilter(List<Integer> fieldIndexes, Columns values) {
  /** Returns whether the filter compares all of the first {@code fieldCount} fields. */
  public boolean bindsPrefix(int fieldCount) {
    return fieldIndexes.size() >= fieldCount && fieldIndexes.get(fieldCount - 1) == fieldCount - 1;
  }

  /**
   * Returns the index of the first selected row of {@code rows} from {@code firstRow} on, or -1.
   */
  public int findMatch(Columns rows, int firstRow) {
    boolean numeric = !fieldIndexes.isEmpty() && !isString(fieldIndexes.get(0));
    int leadingField = numeric ? fieldIndexes.get(0) : 0;
    long[] column = rows.getColumn(leadingField);
    long expected = numeric ? values.getLong(leadingField, 0) : 0;
    for (int rowIndex = firstRow; rowIndex < rows.getRowCount(); rowIndex++) {
      if ((!numeric || column[rowIndex] == expected) && matchesRow(rows, rowIndex)) {
        return rowIndex;
      }
    }
    return -1;
  }

  private boolean matchesRow(Columns rows, int rowIndex) {
    for (int fieldIndex : fieldIndexes) {
      boolean equal =
          isString(fieldIndex)
              ? rows.getUtf8(fieldIndex, rowIndex)
                  .asByteBuffer()
                  .equals(values.getUtf8(fieldIndex, 0).asByteBuffer())
              : rows.getLong(fieldIndex, rowIndex) == values.getLong(fieldIndex, 0);
      if (!equal) {
        return false;
      }
    }
    return true;
  }

  private boolean isString(int fieldIndex) {
    return values.getSchema().getField(fieldIndex).type() == FieldType.STRING;
  }
}
