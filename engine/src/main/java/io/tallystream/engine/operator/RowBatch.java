package io.tallystream.engine.operator;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import java.util.Arrays;
import java.util.function.IntPredicate;

/** Rows and, for each, its origin: the index of the input record from which it derives. */
public final class RowBatch {
  private final Columns columns;
  private int[] origins = new int[0];
  private int[] selection = new int[0];

  public RowBatch(Schema schema) {
    columns = new Columns(schema, 0);
  }

  public Columns getColumns() {
    return columns;
  }

  public int getRowCount() {
    return columns.getRowCount();
  }

  /** Returns the origins, which never decrease. The array is valid until rows are added. */
  public int[] getOrigins() {
    origins = ensureLength(origins, getRowCount());
    return origins;
  }

  /** Returns the index after the last row that has the origin of {@code rowIndex}. */
  public int findOriginEnd(int rowIndex) {
    int end = rowIndex + 1;
    while (end < getRowCount() && origins[end] == origins[rowIndex]) {
      end++;
    }
    return end;
  }

  /** Makes each row its own origin. */
  public void resetOrigins() {
    int[] target = getOrigins();
    for (int rowIndex = 0; rowIndex < getRowCount(); rowIndex++) {
      target[rowIndex] = rowIndex;
    }
  }

  /** Replaces the rows by those of {@code source}, whose fields are the leading ones here. */
  public void copyFrom(RowBatch source, int rowCount) {
    columns.clear();
    columns.addRows(rowCount);
    for (int index = 0; index < source.columns.getSchema().getFieldCount(); index++) {
      copyColumn(source.columns, index, columns, index, 0, rowCount);
    }
    System.arraycopy(source.getOrigins(), 0, getOrigins(), 0, rowCount);
  }

  /** Replaces the rows by those of {@code source} from {@code start} to before {@code end}. */
  public void copySlice(RowBatch source, int start, int end) {
    columns.clear();
    columns.addRows(end - start);
    for (int index = 0; index < columns.getSchema().getFieldCount(); index++) {
      copyCells(source.columns, index, start, columns, index, 0, end - start);
    }
    System.arraycopy(source.getOrigins(), start, getOrigins(), 0, end - start);
  }

  /** Keeps the rows whose index matches. */
  public void retainRows(IntPredicate predicate) {
    int[] selected = getSelection();
    int count = 0;
    for (int rowIndex = 0; rowIndex < getRowCount(); rowIndex++) {
      selected[count] = rowIndex;
      count += predicate.test(rowIndex) ? 1 : 0;
    }
    retainSelection(count);
  }

  /** Returns an array in which to list ascending row indexes for {@link #retainSelection}. */
  public int[] getSelection() {
    selection = ensureLength(selection, getRowCount());
    return selection;
  }

  public void retainSelection(int count) {
    if (count == getRowCount()) {
      return;
    }
    int[] selected = selection;
    for (int fieldIndex = 0; fieldIndex < columns.getSchema().getFieldCount(); fieldIndex++) {
      long[] column = columns.getColumn(fieldIndex);
      for (int index = 0; index < count; index++) {
        column[index] = column[selected[index]];
      }
    }
    int[] target = getOrigins();
    for (int index = 0; index < count; index++) {
      target[index] = target[selected[index]];
    }
    columns.truncateRows(count);
  }

  /** Copies the first {@code count} cells of a field to existing rows from {@code targetRow}. */
  public static void copyColumn(
      Columns source, int sourceField, Columns target, int targetField, int targetRow, int count) {
    copyCells(source, sourceField, 0, target, targetField, targetRow, count);
  }

  private static void copyCells(
      Columns source,
      int sourceField,
      int sourceRow,
      Columns target,
      int targetField,
      int targetRow,
      int count) {
    if (source.getSchema().getField(sourceField).type() == FieldType.STRING) {
      for (int index = 0; index < count; index++) {
        target.copyCell(targetField, targetRow + index, source, sourceField, sourceRow + index);
      }
    } else {
      System.arraycopy(
          source.getColumn(sourceField),
          sourceRow,
          target.getColumn(targetField),
          targetRow,
          count);
    }
  }

  /** Appends the fields at {@code sourceFields} of every row of {@code source} to target. */
  public static void appendProjection(Columns source, int[] sourceFields, Columns target) {
    int count = source.getRowCount();
    int firstRow = target.addRows(count);
    for (int index = 0; index < sourceFields.length; index++) {
      copyColumn(source, sourceFields[index], target, index, firstRow, count);
    }
  }

  /** Returns {@code array}, or a longer copy if it has fewer than {@code length} elements. */
  public static int[] ensureLength(int[] array, int length) {
    return array.length >= length ? array : Arrays.copyOf(array, length + length / 2);
  }

  /** Returns {@code array}, or a longer copy if it has fewer than {@code length} elements. */
  public static long[] ensureLength(long[] array, int length) {
    return array.length >= length ? array : Arrays.copyOf(array, length + length / 2);
  }
}
