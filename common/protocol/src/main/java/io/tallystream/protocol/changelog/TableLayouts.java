package io.tallystream.protocol.changelog;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.proto.TableLayout;
import io.tallystream.table.RowHashTable;
import java.util.ArrayList;
import java.util.List;

/** Converts between a table's schema and its stored description, which has no field names. */
public final class TableLayouts {
  private TableLayouts() {}

  /** Returns a layout without a row count. */
  public static TableLayout describeSchema(Schema schema, int keyFieldCount) {
    return TableLayout.newBuilder()
        .addAllStringFields(
            schema.fields().stream().map(field -> field.type() == FieldType.STRING).toList())
        .setKeyFieldCount(keyFieldCount)
        .build();
  }

  /** Returns a schema whose fields have generic names. */
  public static Schema createSchema(TableLayout layout) {
    if (layout.getKeyFieldCount() < 1
        || layout.getKeyFieldCount() > layout.getStringFieldsCount()) {
      throw new MalformedDataException(
          "key_field_count=%d must be between 1 and the field count=%d"
              .formatted(layout.getKeyFieldCount(), layout.getStringFieldsCount()));
    }
    List<Field> fields = new ArrayList<>();
    for (boolean isString : layout.getStringFieldsList()) {
      String name = "field_" + fields.size();
      fields.add(isString ? Field.ofString(name) : Field.ofInteger(name));
    }
    return new Schema(fields);
  }

  public static RowHashTable createTable(TableLayout layout) {
    return new RowHashTable(createSchema(layout), layout.getKeyFieldCount());
  }

  /** Returns the fields after the key. */
  public static Schema getValueSchema(Schema schema, int keyFieldCount) {
    return new Schema(schema.fields().subList(keyFieldCount, schema.getFieldCount()));
  }
}
