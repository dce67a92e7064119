package io.tallystream.engine.operator;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.RecordRejectedException;
import java.util.HashMap;
import java.util.Map;

/** Finds a field's index by name, on every access by a job's function. */
final class FieldIndex {
  /** Sparse enough that names rarely collide. */
  private static final int SLOTS_PER_FIELD = 16;

  private final Map<String, Integer> indexesByName;

  /** Indexes either the string fields of {@code schema} or the others. */
  FieldIndex(Schema schema, boolean strings) {
    indexesByName = new HashMap<>(schema.getFieldCount() * SLOTS_PER_FIELD);
    for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
      Field field = schema.getField(fieldIndex);
      if ((field.type() == FieldType.STRING) == strings) {
        indexesByName.put(field.name(), fieldIndex);
      }
    }
  }

  /** Returns the index of the field with the name of {@code field}, or rejects the record. */
  int resolveField(Field field) {
    Integer fieldIndex = indexesByName.get(field.name());
    if (fieldIndex == null) {
      throw new RecordRejectedException(
          "job_error: the row has no field \"%s\" of the requested type".formatted(field.name()));
    }
    return fieldIndex;
  }
}
