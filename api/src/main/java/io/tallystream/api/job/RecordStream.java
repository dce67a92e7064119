package io.tallystream.api.job;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/**
 * An immutable description of a stream of rows; each method returns a longer one. If a function
 * throws an exception, the record goes to the reject output and the batch continues.
 */
public final class RecordStream {
  private final Schema inputSchema;
  private final Schema schema;
  private final List<Transform> transforms;
  private final List<Field> joinKeyFields;

  RecordStream(Schema inputSchema) {
    this(inputSchema, inputSchema, List.of(), List.of());
  }

  private RecordStream(
      Schema inputSchema, Schema schema, List<Transform> transforms, List<Field> joinKeyFields) {
    this.inputSchema = inputSchema;
    this.schema = schema;
    this.transforms = List.copyOf(transforms);
    this.joinKeyFields = joinKeyFields;
  }

  /** Keeps the rows that match. A record without remaining rows counts as filtered. */
  public RecordStream filter(Predicate<Row> predicate) {
    return appendTransform(new Transform.Filter(predicate));
  }

  /** Sends the records that match to the reject output. */
  public RecordStream rejectIf(Predicate<Row> predicate, String reason) {
    return appendTransform(
        new Transform.RejectIf(predicate, new RecordRejectedException(reason).getReason()));
  }

  /** Appends {@code site_id}, {@code stream_id} and {@code sequence}. */
  public RecordStream withRecordId() {
    checkBeforeJoin("withRecordId");
    return appendTransform(new Transform.WithRecordId());
  }

  /** Appends a computed field of any type except string. */
  public RecordStream withLong(Field field, ToLongFunction<Row> function) {
    return appendTransform(new Transform.WithLong(field, function));
  }

  /** Appends a computed string or digits field. */
  public RecordStream withString(Field field, Function<Row, String> function) {
    return appendTransform(new Transform.WithString(field, function));
  }

  /** Replaces each row by one row of {@code outputSchema}. */
  public RecordStream map(Schema outputSchema, BiConsumer<Row, MutableRow> function) {
    checkBeforeJoin("map");
    return appendTransform(new Transform.MapRow(outputSchema, function));
  }

  /** Replaces each row by any number of rows of {@code outputSchema}. */
  public RecordStream flatMap(Schema outputSchema, BiConsumer<Row, RowEmitter> function) {
    checkBeforeJoin("flatMap");
    return appendTransform(new Transform.FlatMap(outputSchema, function));
  }

  /**
   * Appends the value fields of {@code table} as of the batch's plan. A record is rejected if the
   * table lacks its key and states no {@link LookupTable#withDefault defaults}, or if the table was
   * never loaded and is not {@link LookupTable#asOptional optional}. The table is partitioned with
   * the state, so all joins of a pipeline have the same key fields, and {@link #keyBy} starts with
   * them.
   */
  public RecordStream join(LookupTable table) {
    List<Field> keyFields = table.keyFields().stream().map(this::resolveField).toList();
    if (!joinKeyFields.isEmpty() && !joinKeyFields.equals(keyFields)) {
      throw new IllegalArgumentException(
          "key fields=%s of lookup table \"%s\" must equal those of the earlier join, %s"
              .formatted(getNames(keyFields), table.name(), getNames(joinKeyFields)));
    }
    return new RecordStream(inputSchema, schema, transforms, keyFields)
        .appendTransform(new Transform.Join(table));
  }

  /** Groups rows by {@code fields}, which become the first fields of the output. */
  public KeyedStream keyBy(Field... fields) {
    List<Field> keyFields = List.of(fields).stream().map(this::resolveField).toList();
    if (keyFields.isEmpty()) {
      throw new IllegalArgumentException("keyBy needs at least one field");
    }
    int prefixLength = Math.min(joinKeyFields.size(), keyFields.size());
    if (!keyFields.subList(0, prefixLength).equals(joinKeyFields)) {
      throw new IllegalArgumentException(
          "keyBy fields=%s must start with the join's key fields=%s"
              .formatted(getNames(keyFields), getNames(joinKeyFields)));
    }
    return new KeyedStream(this, keyFields, prefixLength > 0 ? prefixLength : keyFields.size());
  }

  public Schema getInputSchema() {
    return inputSchema;
  }

  /** Returns the schema of the rows after the last transform. */
  public Schema getSchema() {
    return schema;
  }

  public List<Transform> getTransforms() {
    return transforms;
  }

  /** Returns this stream's field with the name and type of {@code field}. */
  Field resolveField(Field field) {
    Field resolved = schema.getField(schema.getFieldIndex(field.name()));
    checkType(resolved, field.type());
    return resolved;
  }

  static void checkType(Field field, FieldType expectedType) {
    if (field.type() != expectedType) {
      throw new IllegalArgumentException(
          "field \"%s\" has type=%s, expected %s"
              .formatted(field.name(), field.type(), expectedType));
    }
  }

  private RecordStream appendTransform(Transform transform) {
    List<Transform> extended = new ArrayList<>(transforms);
    extended.add(transform);
    return new RecordStream(
        inputSchema, transform.getOutputSchema(schema), extended, joinKeyFields);
  }

  private void checkBeforeJoin(String methodName) {
    if (!joinKeyFields.isEmpty()) {
      throw new IllegalArgumentException(
          "%s must come before join; after it, use filter, rejectIf, withLong or withString"
              .formatted(methodName));
    }
  }

  private static List<String> getNames(List<Field> fields) {
    return fields.stream().map(Field::name).toList();
  }
}
