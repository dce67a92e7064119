package io.tallystream.api.job;

import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.api.data.Utf8;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Reference data that an operator loads in versions and that a pipeline joins. Build it from {@link
 * #of}; the components are for the engine.
 *
 * @param defaultValues by field name, a {@code String} for a string field and otherwise a {@code
 *     Long}
 * @param optional whether the table counts as empty before its first load
 */
public record LookupTable(
    String name,
    List<Field> keyFields,
    List<Field> valueFields,
    Map<String, Object> defaultValues,
    boolean optional) {
  public LookupTable {
    keyFields = List.copyOf(keyFields);
    valueFields = List.copyOf(valueFields);
    defaultValues = Collections.unmodifiableSortedMap(new TreeMap<>(defaultValues));
    if (keyFields.isEmpty() || valueFields.isEmpty()) {
      throw new IllegalArgumentException(
          "lookup table name=\"%s\" needs a key field and a value field".formatted(name));
    }
  }

  /**
   * Links JAR files built for 0.1, in which a value range that includes 0 states a default.
   *
   * @deprecated use {@link #of(String, List, List)} and {@link #withDefault}
   */
  @Deprecated
  @SuppressWarnings("InlineMeSuggester")
  public LookupTable(String name, List<Field> keyFields, List<Field> valueFields) {
    this(name, keyFields, valueFields, createZeroDefaults(valueFields), false);
  }

  /**
   * Links JAR files built for 0.1, in which a value range that includes 0 states a default. The
   * same source code now compiles to the variable-arity overload.
   *
   * @deprecated use {@link #of(String, Field, Field, Field...)} and {@link #withDefault}
   */
  @Deprecated
  @SuppressWarnings("InlineMeSuggester")
  public static LookupTable of(String name, Field keyField, Field[] valueFields) {
    return new LookupTable(name, List.of(keyField), List.of(valueFields));
  }

  /** Returns a table without defaults: a record whose key it lacks is rejected. */
  public static LookupTable of(
      String name, Field keyField, Field valueField, Field... otherValueFields) {
    return of(
        name,
        List.of(keyField),
        Stream.concat(Stream.of(valueField), Stream.of(otherValueFields)).toList());
  }

  /** Returns a table without defaults whose key may have several fields. */
  public static LookupTable of(String name, List<Field> keyFields, List<Field> valueFields) {
    return new LookupTable(name, keyFields, valueFields, Map.of(), false);
  }

  /**
   * States the value of {@code field} for a key that the table lacks. Such a record is rejected
   * unless every value field has a default.
   */
  public LookupTable withDefault(Field field, long value) {
    return putDefault(field, value, field.type() != FieldType.STRING && field.accepts(value));
  }

  /** States the default of a string or digits field. */
  public LookupTable withDefault(Field field, String value) {
    if (field.type() == FieldType.DIGITS) {
      return withDefault(field, Digits.encodeDigits(value));
    }
    return putDefault(
        field,
        value,
        field.type() == FieldType.STRING && field.accepts(Utf8.encodeText(value).length()));
  }

  /**
   * Lets the job run before the table's first load, with the defaults for every key. Otherwise,
   * records are rejected until then.
   */
  public LookupTable asOptional() {
    return new LookupTable(name, keyFields, valueFields, defaultValues, true);
  }

  /** Returns the key fields followed by the value fields. */
  public Schema getSchema() {
    return new Schema(keyFields).appendFields(valueFields);
  }

  private LookupTable putDefault(Field field, Object value, boolean valid) {
    if (!valueFields.contains(field) || !valid) {
      throw new IllegalArgumentException(
          "default %s=%s must be a valid value of a value field of lookup table \"%s\""
              .formatted(field.name(), value, name));
    }
    Map<String, Object> values = new TreeMap<>(defaultValues);
    values.put(field.name(), value);
    return new LookupTable(name, keyFields, valueFields, values, optional);
  }

  private static Map<String, Object> createZeroDefaults(List<Field> valueFields) {
    Map<String, Object> values = new TreeMap<>();
    for (Field field : valueFields) {
      if (field.isInRange(0)) {
        values.put(field.name(), field.type() == FieldType.STRING ? (Object) "" : (Object) 0L);
      }
    }
    return values;
  }
}
