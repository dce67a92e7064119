package io.tallystream.api.job;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import java.util.List;

/** Reference data that an operator loads in versions and that a pipeline joins. */
public record LookupTable(String name, List<Field> keyFields, List<Field> valueFields) {
  public LookupTable {
    keyFields = List.copyOf(keyFields);
    valueFields = List.copyOf(valueFields);
    if (keyFields.isEmpty() || valueFields.isEmpty()) {
      throw new IllegalArgumentException(
          "lookup table name=\"%s\" needs a key field and a value field".formatted(name));
    }
  }

  public static LookupTable of(String name, Field keyField, Field... valueFields) {
    return new LookupTable(name, List.of(keyField), List.of(valueFields));
  }

  /** Returns the key fields followed by the value fields. */
  public Schema getSchema() {
    return new Schema(keyFields).appendFields(valueFields);
  }
}
