package io.tallystream.api.job;

import io.tallystream.api.data.Field;
import java.util.List;
import java.util.function.BiConsumer;

/** A running value per key. Records reach it in plan order. */
public sealed interface Aggregate {
  /** Returns the fields that this aggregate adds to the output row. */
  List<Field> getOutputFields();

  /** Sums an integer field, under the same name. A record that would overflow it is rejected. */
  static BuiltIn sum(Field field) {
    return new BuiltIn(Operation.SUM, List.of(field), Field.ofInteger(field.name()));
  }

  static BuiltIn count(String outputName) {
    return new BuiltIn(Operation.COUNT, List.of(), Field.ofInteger(outputName));
  }

  /** Keeps the least value of a field, as {@code min_NAME}. */
  static BuiltIn min(Field field) {
    return new BuiltIn(Operation.MIN, List.of(field), field).withName("min_" + field.name());
  }

  /** Keeps the greatest value of a field, as {@code max_NAME}. */
  static BuiltIn max(Field field) {
    return new BuiltIn(Operation.MAX, List.of(field), field).withName("max_" + field.name());
  }

  /**
   * Returns an aggregate whose {@code function} folds each row into the key's state.
   *
   * @param privateFields accumulators that are kept in state and are not part of the output
   */
  static Aggregate ofFunction(
      List<Field> outputFields, List<Field> privateFields, BiConsumer<Row, KeyedState> function) {
    return new UserDefined(List.copyOf(outputFields), List.copyOf(privateFields), function);
  }

  /** The function of a {@link BuiltIn} aggregate. */
  enum Operation {
    SUM,
    COUNT,
    MIN,
    MAX
  }

  /** An aggregate that the engine evaluates on whole columns. */
  record BuiltIn(Operation operation, List<Field> inputFields, Field outputField)
      implements Aggregate {
    public BuiltIn withName(String name) {
      // An optional input field may be 0 whatever its range.
      Field renamed =
          new Field(
              name,
              outputField.type(),
              outputField.minimum(),
              outputField.maximum(),
              !outputField.isInRange(0));
      return new BuiltIn(operation, inputFields, renamed);
    }

    @Override
    public List<Field> getOutputFields() {
      return List.of(outputField);
    }
  }

  /** See {@link #ofFunction}. */
  record UserDefined(
      List<Field> outputFields, List<Field> privateFields, BiConsumer<Row, KeyedState> function)
      implements Aggregate {
    @Override
    public List<Field> getOutputFields() {
      return outputFields;
    }
  }
}
