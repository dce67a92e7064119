package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.job.Aggregate;
import io.tallystream.api.job.Aggregate.Operation;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.table.RowStore;
import java.util.List;

/** Evaluates sum, count, min and max on state rows. */
final class BuiltInAggregates {
  /** One aggregate; a count has no input field. */
  private record Binding(Operation operation, int inputField, int stateField) {}

  private final Columns input;
  private final Binding[] bindings;

  BuiltInAggregates(List<Aggregate> aggregates, StateLayout layout, Columns input) {
    this.input = input;
    bindings =
        aggregates.stream()
            .filter(Aggregate.BuiltIn.class::isInstance)
            .map(aggregate -> bindFields((Aggregate.BuiltIn) aggregate, layout, input))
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
    for (Binding binding : bindings) {
      overflowBits |= addColumn(binding, rows, rowIndexes, 1);
    }
    for (Binding binding : bindings) {
      if (overflowBits < 0) {
        // Wrapping addition is reversible.
        addColumn(binding, rows, rowIndexes, -1);
      } else if (binding.operation() == Operation.MIN || binding.operation() == Operation.MAX) {
        updateExtremes(binding, rows, rowIndexes);
      }
    }
    return overflowBits >= 0;
  }

  static long addOrReject(long total, long amount) {
    long sum = total + amount;
    if (((total ^ sum) & (amount ^ sum)) < 0) {
      throw new RecordRejectedException("total_overflow");
    }
    return sum;
  }

  /** Adds {@code sign} times each value, and returns a negative number if a sum overflowed. */
  private long addColumn(Binding binding, RowStore rows, int[] rowIndexes, long sign) {
    int rowCount = input.getRowCount();
    int stateField = binding.stateField();
    long overflowBits = 0;
    if (binding.operation() == Operation.COUNT) {
      // A count cannot overflow: 2^63 records take centuries.
      for (int index = 0; index < rowCount; index++) {
        rows.getPage(rowIndexes[index])[rows.getOffset(rowIndexes[index]) + stateField] += sign;
      }
    } else if (binding.operation() == Operation.SUM) {
      long[] values = input.getColumn(binding.inputField());
      for (int index = 0; index < rowCount; index++) {
        long[] page = rows.getPage(rowIndexes[index]);
        int cell = rows.getOffset(rowIndexes[index]) + stateField;
        long amount = sign * values[index];
        long sum = page[cell] + amount;
        overflowBits |= (page[cell] ^ sum) & (amount ^ sum);
        page[cell] = sum;
      }
    }
    return overflowBits;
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
