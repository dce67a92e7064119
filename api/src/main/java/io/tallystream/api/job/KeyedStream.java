package io.tallystream.api.job;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;

/** A stream whose rows are grouped by key. Each key has one state row and one output row. */
public final class KeyedStream {
  private final RecordStream source;
  private final List<Field> keyFields;
  private final int partitionFieldCount;

  KeyedStream(RecordStream source, List<Field> keyFields, int partitionFieldCount) {
    this.source = source;
    this.keyFields = keyFields;
    this.partitionFieldCount = partitionFieldCount;
  }

  /**
   * Keeps all keys with an equal first field in one partition, as a join does. The rows that one
   * record forwards to this stage may then differ in the other key fields.
   */
  public KeyedStream partitionByFirstField() {
    return new KeyedStream(source, keyFields, 1);
  }

  /** Keeps running aggregates. Each batch writes the rows of the keys that it changed. */
  public Pipeline aggregate(Aggregate... aggregates) {
    return createPipeline(keyFields, List.of(aggregates), Optional.empty(), false);
  }

  /**
   * Keeps running aggregates per key and window, with {@link Window#START} as the last key field. A
   * window's row is updated while the window is open, and is final once it closes.
   */
  public Pipeline aggregate(Window window, Aggregate... aggregates) {
    RecordStream.checkType(source.resolveField(window.timeField()), FieldType.TIMESTAMP);
    if (source.getInputSchema().findEventTimeIndex() < 0) {
      throw new IllegalArgumentException(
          "a window needs a timestamp field in the input schema, from which the watermark derives");
    }
    List<Field> windowKeyFields = new ArrayList<>(keyFields);
    windowKeyFields.add(Window.START);
    return createPipeline(windowKeyFields, List.of(aggregates), Optional.of(window), false);
  }

  /**
   * Calls {@code function} for each row, in plan order, with the state of the row's key. The key's
   * output row is written only in batches in which the function sets one of {@code outputFields}.
   * If the function throws, its changes are undone and the record is rejected.
   */
  public Pipeline process(
      List<Field> outputFields, List<Field> privateFields, BiConsumer<Row, KeyedState> function) {
    Aggregate aggregate = Aggregate.ofFunction(outputFields, privateFields, function);
    return createPipeline(keyFields, List.of(aggregate), Optional.empty(), true);
  }

  private Pipeline createPipeline(
      List<Field> outputKeyFields,
      List<Aggregate> aggregates,
      Optional<Window> window,
      boolean explicitOutput) {
    for (Aggregate aggregate : aggregates) {
      if (aggregate instanceof Aggregate.BuiltIn builtIn) {
        builtIn.inputFields().forEach(field -> checkInputField(builtIn.operation(), field));
      }
    }
    return new Pipeline(
        source,
        outputKeyFields,
        partitionFieldCount,
        aggregates,
        window,
        explicitOutput,
        Optional.empty(),
        false,
        Optional.empty(),
        false,
        List.of(),
        List.of(),
        Optional.empty(),
        Optional.empty(),
        List.of(),
        "",
        Optional.empty());
  }

  private void checkInputField(Aggregate.Operation operation, Field field) {
    Field resolved = source.resolveField(field);
    if (operation == Aggregate.Operation.SUM || resolved.type() == FieldType.STRING) {
      RecordStream.checkType(resolved, FieldType.INTEGER);
    } else if (resolved.minimum() < field.minimum() || resolved.maximum() > field.maximum()) {
      throw new IllegalArgumentException(
          "field=%s of %s must cover the range of %s".formatted(field, operation, resolved));
    }
  }
}
