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

  /** Beyond this, a search by identity takes longer than the hash lookup. */
  private static final int MAX_SCANNED_COUNT = 8;

  private final Map<String, Integer> indexesByName;

  /** The schema's leading fields, or null for those of the other kind. */
  private final @Nullable Field[] leadingFields;

  /** Indexes either the string fields of {@code schema} or the others. */
  FieldIndex(Schema schema, boolean strings) {
    indexesByName = new HashMap<>(schema.getFieldCount() * SLOTS_PER_FIELD);
    leadingFields = new Field[Math.min(MAX_SCANNED_COUNT, schema.getFieldCount())];
    for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
      Field field = schema.getField(fieldIndex);
      if ((field.type() == FieldType.STRING) == strings) {
        indexesByName.put(field.name(), fieldIndex);
        if (fieldIndex < leadingFields.length) {
          leadingFields[fieldIndex] = field;
        }
      }
    }
  }

  /** Returns the index of the field with the name of {@code field}, or rejects the record. */
  @SuppressWarnings("ReferenceEquality") // A job usually passes the schema's own constants.
  int resolveField(Field field) {
    Objects.requireNonNull(field);
    for (int index = 0; index < leadingFields.length; index++) {
      if (leadingFields[index] == field) {
        return index;
      }
    }
    return resolveName(field);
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
