package io.tallystream.api.data;

import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * An ordered list of fields. An input schema omits the record id ({@code site_id}, {@code
 * stream_id}, {@code sequence}), which every record has; its first timestamp field, if any, is the
 * event time.
 */
public record Schema(List<Field> fields) {
  public Schema {
    fields = List.copyOf(fields);
    List<String> names = fields.stream().map(Field::name).toList();
    if (names.stream().distinct().count() != names.size()) {
      throw new IllegalArgumentException("field names=%s must be distinct".formatted(names));
    }
  }

  public static Schema of(Field... fields) {
    return new Schema(List.of(fields));
  }

  public int getFieldCount() {
    return fields.size();
  }

  public Field getField(int fieldIndex) {
    return fields.get(fieldIndex);
  }

  /** Returns the index of the field called {@code name}, or -1. */
  public int findFieldIndex(String name) {
    return fields.stream().map(Field::name).toList().indexOf(name);
  }

  /** Returns the index of the field called {@code name}, which must exist. */
  public int getFieldIndex(String name) {
    int fieldIndex = findFieldIndex(name);
    if (fieldIndex < 0) {
      throw new IllegalArgumentException(
          "field name=\"%s\" must be one of %s"
              .formatted(name, fields.stream().map(Field::name).toList()));
    }
    return fieldIndex;
  }

  /** Returns a schema of these fields followed by {@code addedFields}. */
  public Schema appendFields(List<Field> addedFields) {
    return new Schema(Stream.concat(fields.stream(), addedFields.stream()).toList());
  }

  /** Returns {@code later}, with each field beyond those of this schema {@link Field#added}. */
  public Schema evolveSchema(Schema later) {
    return new Schema(
        IntStream.range(0, later.getFieldCount())
            .mapToObj(index -> later.getField(index).withAdded(index >= fields.size()))
            .toList());
  }

  /** Returns the fields that are not {@link Field#added}. */
  public Schema getInitialFields() {
    return new Schema(fields.stream().filter(field -> !field.added()).toList());
  }

  /** Returns the index of the first timestamp field, or -1. */
  public int findEventTimeIndex() {
    return fields.stream().map(Field::type).toList().indexOf(FieldType.TIMESTAMP);
  }
}
