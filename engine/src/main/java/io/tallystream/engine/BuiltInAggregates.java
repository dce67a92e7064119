package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Aggregate.Operation;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.table.RowStore;
import java.util.Arrays;
import java.util.List;

/** Evaluates sum, count, min and max on state rows. */
final class BuiltInAggregates {
  /** One aggregate; a count has no input field. */
  private record Binding(Operation operation, int inputField, int stateField) {}

  private final Columns input;
  private final Binding[] bindings;

  /** The sums and counts. */
  private final Binding[] sums;

  /** The amounts of a count. */
  private long[] ones = new long[0];

  private long[] zeros = new long[0];

  BuiltInAggregates(List<Aggregate> aggregates, StateLayout layout, Columns input) {
    this.input = input;
    bindings =
        aggregates.stream()
            .filter(Aggregate.BuiltIn.class::isInstance)
            .map(aggregate -> bindFields((Aggregate.BuiltIn) aggregate, layout, input))
            .toArray(Binding[]::new);
    sums =
        Arrays.stream(bindings)
            .filter(
                binding ->
                    binding.operation() == Operation.SUM || binding.operation() == Operation.COUNT)
            .toArray(Binding[]::new);
  }

  /** Sets the fields of a row of zeros to each operation's identity. */
  void initializeRow(RowStore rows, int rowIndex) {
    for (Binding binding : bindings) {
      if (binding.operation() == Operation.MIN || binding.operation() == Operation.MAX) {
        long identity = binding.operation() == Operation.MIN ? Long.MAX_VALUE : Long.MIN_VALUE;
        rows.setLong(binding.stateField(), rowIndex, identity);
      }
    }
  }

  void initializeRows(RowStore rows, int firstRow) {
    for (int rowIndex = firstRow;
        sums.length < bindings.length && rowIndex < rows.getRowCount();
        rowIndex++) {
      initializeRow(rows, rowIndex);
    }
  }

  /** Applies one input row. On overflow it throws, and the caller restores the state row. */
  void updateRow(long[] page, int offset, int inputRow) {
    for (Binding binding : bindings) {
      int cell = offset + binding.stateField();
      long value = binding.inputField() < 0 ? 1 : input.getLong(binding.inputField(), inputRow);
      page[cell] =
          switch (binding.operation()) {
            case SUM, COUNT -> addOrReject(page[cell], value);
            case MIN -> Math.min(page[cell], value);
            case MAX -> Math.max(page[cell], value);
          };
    }
  }

  /** Applies all input rows and returns true or, if any step overflows, changes nothing. */
  boolean tryUpdateAll(RowStore rows, int[] rowIndexes) {

    long overflowBits = 0;
    for (int first = 0; first < sums.length; first += 3) {
      overflowBits |= addThreeColumns(first, rows, rowIndexes);
    }
    if (overflowBits < 0) {
      undoSums(rows, rowIndexes);
      return false;
    }
    for (Binding binding : bindings) {
      if (binding.operation() == Operation.MIN || binding.operation() == Operation.MAX) {
        updateExtremes(binding, rows, rowIndexes);
      }
    }
    return true;
  }

  /**
   * Applies all input rows to the rows of {@code copy} at {@code ranks}. On overflow it returns
   * false, and the copy is invalid.
   */
  boolean tryUpdateCopy(Columns copy, int[] ranks) {
    for (Binding binding : bindings) {
      long[] totals = copy.getColumn(binding.stateField());
      if (binding.operation() == Operation.COUNT) {
        countRows(totals, ranks);
      } else if (binding.operation() != Operation.SUM) {
        updateExtremes(binding, totals, ranks);
      } else if (addColumn(input.getColumn(binding.inputField()), totals, ranks) < 0) {
        return false;
      }
    }
    return true;
  }

  /** A count cannot overflow: 2^63 records take centuries. */
  private void countRows(long[] totals, int[] ranks) {
    for (int index = 0; index < input.getRowCount(); index++) {
      totals[ranks[index]]++;
    }
  }

  private long addColumn(long[] amounts, long[] totals, int[] ranks) {
    long overflowBits = 0;
    for (int index = 0; index < input.getRowCount(); index++) {
      overflowBits |= addToCell(totals, ranks[index], amounts[index]);
    }
    return overflowBits;
  }

  static long addOrReject(long total, long amount) {
    long sum = total + amount;
    if (((total ^ sum) & (amount ^ sum)) < 0) {
      throw new RecordRejectedException("total_overflow");
    }
    return sum;
  }

  /** Updates the sums from index {@code first} in one pass. The result is negative on overflow. */
  private long addThreeColumns(int first, RowStore rows, int[] rowIndexes) {
    int rowCount = input.getRowCount();
    int field0 = sums[first].stateField();
    int field1 = sums[Math.min(first + 1, sums.length - 1)].stateField();
    int field2 = sums[Math.min(first + 2, sums.length - 1)].stateField();
    long[] amounts0 = getAmounts(first);
    long[] amounts1 = getAmounts(first + 1);
    long[] amounts2 = getAmounts(first + 2);
    long overflowBits = 0;
    for (int index = 0; index < rowCount; index++) {
      long[] page = rows.getPage(rowIndexes[index]);
      int offset = rows.getOffset(rowIndexes[index]);
      overflowBits |=
          addToCell(page, offset + field0, amounts0[index])
              | addToCell(page, offset + field1, amounts1[index])
              | addToCell(page, offset + field2, amounts2[index]);
    }
    return overflowBits;
  }

  private static long addToCell(long[] page, int cell, long amount) {
    long total = page[cell];
    long sum = total + amount;
    page[cell] = sum;
    return (total ^ sum) & (amount ^ sum);
  }

  /** Wrapping addition is reversible. */
  private void undoSums(RowStore rows, int[] rowIndexes) {
    for (int sumIndex = 0; sumIndex < sums.length; sumIndex++) {
      long[] amounts = getAmounts(sumIndex);
      for (int index = 0; index < input.getRowCount(); index++) {
        int rowIndex = rowIndexes[index];
        rows.getPage(rowIndex)[rows.getOffset(rowIndex) + sums[sumIndex].stateField()] -=
            amounts[index];
      }
    }
  }

  private long[] getAmounts(int sumIndex) {
    if (ones.length < input.getRowCount()) {
      ones = new long[2 * input.getRowCount()];
      zeros = new long[ones.length];
      Arrays.fill(ones, 1);
    }
    if (sumIndex >= sums.length) {
      return zeros;
    }
    return sums[sumIndex].inputField() < 0 ? ones : input.getColumn(sums[sumIndex].inputField());
  }

  private void updateExtremes(Binding binding, long[] extremes, int[] ranks) {
    long[] values = input.getColumn(binding.inputField());
    boolean minimum = binding.operation() == Operation.MIN;
    for (int index = 0; index < input.getRowCount(); index++) {
      long current = extremes[ranks[index]];
      extremes[ranks[index]] =
          minimum ? Math.min(current, values[index]) : Math.max(current, values[index]);
    }
  }

  private void updateExtremes(Binding binding, RowStore rows, int[] rowIndexes) {
    long[] values = input.getColumn(binding.inputField());
    boolean minimum = binding.operation() == Operation.MIN;
    for (int index = 0; index < input.getRowCount(); index++) {
      long current = rows.getLong(binding.stateField(), rowIndexes[index]);
      long next = minimum ? Math.min(current, values[index]) : Math.max(current, values[index]);
      rows.setLong(binding.stateField(), rowIndexes[index], next);
    }
  }

  private static Binding bindFields(
      Aggregate.BuiltIn aggregate, StateLayout layout, Columns input) {
    int[] inputFields = Program.getFieldIndexes(input.getSchema(), aggregate.inputFields());
    return new Binding(
        aggregate.operation(),
        inputFields.length == 0 ? -1 : inputFields[0],
        layout.stateSchema.getFieldIndex(aggregate.outputField().name()));
  }
}
