package io.tallystream.engine.operator;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.RecordRejectedException;
import org.jspecify.annotations.Nullable;

/** Finds a field's index by name, usually with one probe, on every access by a job's function. */
final class FieldIndex {
  /** Sparse enough that names rarely collide. */
  private static final int SLOTS_PER_FIELD = 16;

  private final @Nullable String[] names;
  private final int[] fieldIndexes;

  /** Indexes either the string fields of {@code schema} or the others. */
  FieldIndex(Schema schema, boolean strings) {
    names = new String[Integer.highestOneBit((schema.getFieldCount() + 1) * SLOTS_PER_FIELD)];
    fieldIndexes = new int[names.length];
    for (int fieldIndex = 0; fieldIndex < schema.getFieldCount(); fieldIndex++) {
      Field field = schema.getField(fieldIndex);
      if ((field.type() == FieldType.STRING) == strings) {
        int slot = findSlot(field.name());
        names[slot] = field.name();
        fieldIndexes[slot] = fieldIndex;
      }
    }
  }

  /** Returns the index of the field with the name of {@code field}, or rejects the record. */
  @SuppressWarnings("ReferenceEquality") // A job usually passes the instance that it declared.
  int resolveField(Field field) {
    String name = field.name();
    int slot = name.hashCode() & (names.length - 1);
    return names[slot] == name ? fieldIndexes[slot] : resolveName(name);
  }

  private int resolveName(String name) {
    int slot = findSlot(name);
    if (names[slot] == null) {
      throw new RecordRejectedException(
          "job_error: the row has no field \"%s\" of the requested type".formatted(name));
    }
    return fieldIndexes[slot];
  }

  private int findSlot(String name) {
    int slot = name.hashCode() & (names.length - 1);
    while (names[slot] != null && !name.equals(names[slot])) {
      slot = (slot + 1) & (names.length - 1);
    }
    return slot;
  }
}
