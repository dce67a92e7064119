package io.tallystream.engine.operator;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.LookupTable;

/** The values that a join gives a key that its table lacks. */
public final class LookupDefaults {
  private LookupDefaults() {}

  /** Returns one row of the value fields of {@code definition}; a field without a default is 0. */
  public static Columns createRow(LookupTable definition) {
    Columns defaults = new Columns(new Schema(definition.valueFields()), 1);
    defaults.addRows(1);
    definition
        .defaultValues()
        .forEach(
            (name, value) -> {
              int fieldIndex = defaults.getSchema().getFieldIndex(name);
              if (value instanceof String text) {
                defaults.setString(fieldIndex, 0, text);
              } else {
                defaults.setLong(fieldIndex, 0, (Long) value);
              }
            });
    return defaults;
  }
}
