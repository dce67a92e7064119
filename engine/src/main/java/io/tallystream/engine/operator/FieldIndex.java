package io.tallystream.engine.operator;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.RecordRejectedException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Finds a field's index by name, on every access by a job's function. */
final class FieldIndex {
  /** Sparse enough that names rarely collide. */
  private static final int SLOTS_PER_FIELD = 16;

  private final Map<String, Integer> indexesByName;

  // The schema's leading fields, or null for those of the other kind. Unlike a loop over an array,
  // comparisons with them are moved out of an operator's loop by the JIT compiler.
  private final @Nullable Field field0;
  private final @Nullable Field field1;
  private final @Nullable Field field2;
  private final @Nullable Field field3;
  private final @Nullable Field field4;
  private final @Nullable Field field5;
  private final @Nullable Field field6;
  private final @Nullable Field field7;

  /** Indexes either the string fields of {@code schema} or the others. */
  FieldIndex(Schema schema, boolean strings) {
    indexesByName = new HashMap<>(schema.getFieldCount() * SLOTS_PER_FIELD);
    field0 = findField(schema, strings, 0);
    field1 = findField(schema, strings, 1);
    field2 = findField(schema, strings, 2);
    field3 = findField(schema, strings, 3);
    field4 = findField(schema, strings, 4);
    field5 = findField(schema, strings, 5);
    field6 = findField(schema, strings, 6);
    field7 = findField(schema, strings, 7);
    for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
      Field field = schema.getField(fieldIndex);
      if ((field.type() == FieldType.STRING) == strings) {
        indexesByName.put(field.name(), fieldIndex);
      }
    }
  }

  /** Returns the index of the field with the name of {@code field}, or rejects the record. */
  @SuppressWarnings("ReferenceEquality") // A job usually passes the schema's own constants.
  int resolveField(Field field) {
    Objects.requireNonNull(field);
    if (field == field0) {
      return 0;
    } else if (field == field1) {
      return 1;
    } else if (field == field2) {
      return 2;
    } else if (field == field3) {
      return 3;
    } else if (field == field4) {
      return 4;
    } else if (field == field5) {
      return 5;
    } else if (field == field6) {
      return 6;
    } else if (field == field7) {
      return 7;
    }
    return resolveName(field);
  }

  private static @Nullable Field findField(Schema schema, boolean strings, int index) {
    return index < schema.getFieldCount()
            && (schema.getField(index).type() == FieldType.STRING) == strings
        ? schema.getField(index)
        : null;
  }

  private int resolveName(Field field) {
    Integer fieldIndex = indexesByName.get(field.name());
    if (fieldIndex == null) {
      throw new RecordRejectedException(
          "job_error: the row has no field \"%s\" of the requested type".formatted(field.name()));
    }
    return fieldIndex;
  }
}
