package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Aggregate.Operation;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.table.RowStore;
import java.util.Arrays;
import java.util.List;

/** Evaluates sum, count, min and max on state rows. */
final class BuiltInAggregates {
  /** One aggregate; a count has no input field. */
  private record Binding(Operation operation, int inputField, int stateField) {
    boolean isAdditive() {
      return operation == Operation.SUM || operation == Operation.COUNT;
    }
  }

  private final Columns input;
  private final Binding[] bindings;
  private final Binding[] sums;

  /** The amounts of a count. */
  private long[] ones = new long[0];

  BuiltInAggregates(List<Aggregate> aggregates, StateLayout layout, Columns input) {
    this.input = input;
    bindings =
        aggregates.stream()
            .filter(Aggregate.BuiltIn.class::isInstance)
            .map(aggregate -> bindFields((Aggregate.BuiltIn) aggregate, layout, input))
            .toArray(Binding[]::new);
    sums = Arrays.stream(bindings).filter(Binding::isAdditive).toArray(Binding[]::new);
  }

  /** Sets the fields of a row of zeros to each operation's identity. */
  void initializeRow(RowStore rows, int rowIndex) {
    for (Binding binding : bindings) {
      if (!binding.isAdditive()) {
        long identity = binding.operation() == Operation.MIN ? Long.MAX_VALUE : Long.MIN_VALUE;
        rows.setLong(binding.stateField(), rowIndex, identity);
      }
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
    if (addSums(rows, rowIndexes, 1) < 0) {
      // Wrapping addition is reversible.
      addSums(rows, rowIndexes, -1);
      return false;
    }
    for (Binding binding : bindings) {
      if (!binding.isAdditive()) {
        updateExtremes(binding, rows, rowIndexes);
      }
    }
    return true;
  }

  static long addOrReject(long total, long amount) {
    long sum = total + amount;
    if (((total ^ sum) & (amount ^ sum)) < 0) {
      throw new RecordRejectedException("total_overflow");
    }
    return sum;
  }

  /** Adds {@code sign} times each value, and returns a negative number if a sum overflowed. */
  private long addSums(RowStore rows, int[] rowIndexes, long sign) {
    if (ones.length < input.getRowCount()) {
      ones = RowBatch.ensureLength(ones, input.getRowCount());
      Arrays.fill(ones, 1);
    }
    long overflowBits = 0;
    for (int first = 0; first < sums.length; first += 3) {
      overflowBits |= addThreeSums(first, rows, rowIndexes, sign);
    }
    return overflowBits;
  }

  /** Finds each row once for three sums. If fewer remain, the last one repeats with factor 0. */
  private long addThreeSums(int first, RowStore rows, int[] rowIndexes, long sign) {
    Binding sum0 = sums[first];
    Binding sum1 = sums[Math.min(first + 1, sums.length - 1)];
    Binding sum2 = sums[Math.min(first + 2, sums.length - 1)];
    long factor1 = first + 1 < sums.length ? sign : 0;
    long factor2 = first + 2 < sums.length ? sign : 0;
    long[] values0 = getAmounts(sum0);
    long[] values1 = getAmounts(sum1);
    long[] values2 = getAmounts(sum2);
    int rowCount = input.getRowCount();
    long overflowBits = 0;
    for (int index = 0; index < rowCount; index++) {
      long[] page = rows.getPage(rowIndexes[index]);
      int offset = rows.getOffset(rowIndexes[index]);
      overflowBits |=
          addToCell(page, offset + sum0.stateField(), sign * values0[index])
              | addToCell(page, offset + sum1.stateField(), factor1 * values1[index])
              | addToCell(page, offset + sum2.stateField(), factor2 * values2[index]);
    }
    return overflowBits;
  }

  private long[] getAmounts(Binding sum) {
    return sum.inputField() < 0 ? ones : input.getColumn(sum.inputField());
  }

  private static long addToCell(long[] page, int cell, long amount) {
    long total = page[cell];
    long sum = total + amount;
    page[cell] = sum;
    return (total ^ sum) & (amount ^ sum);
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
