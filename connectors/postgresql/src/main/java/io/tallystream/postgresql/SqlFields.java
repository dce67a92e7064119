package io.tallystream.postgresql;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The SQL fragments for the fields of a schema. Field names need quotes but no escapes. */
final class SqlFields {
  /**
   * How a field type appears in SQL.
   *
   * @param decoder an expression of the stored value {@code %s}, which has the type {@code
   *     visibleType}
   * @param encoder the inverse of {@code decoder}; NULL for a value that no field can have
   */
  record Mapping(String storedType, String visibleType, String decoder, String encoder) {}

  private static final String DIGITS_ENCODER =
      "('1' || substring(%1$s FROM '^[0-9]{1,18}$'))::bigint";

  private SqlFields() {}

  static Mapping getMapping(Field field) {
    return switch (field.type()) {
      case INTEGER -> new Mapping("bigint", "bigint", "%s", "%s");
      case TIMESTAMP ->
          new Mapping(
              "bigint",
              "timestamptz",
              "decode_timestamp(%s)",
              "CASE WHEN %1$s = date_trunc('milliseconds', %1$s) THEN (extract(epoch FROM %1$s) * 1000)::bigint END");
      case DATE ->
          new Mapping(
              "bigint",
              "date",
              "date '1970-01-01' + %s::integer",
              "(%s - date '1970-01-01')::bigint");
      case DIGITS ->
          new Mapping(
              "bigint",
              "text",
              "substr(%s::text, 2)",
              field.optional()
                  ? "CASE WHEN %1$s = '' THEN 0 ELSE " + DIGITS_ENCODER + " END"
                  : DIGITS_ENCODER);
      case STRING -> new Mapping("bytea", "text", "decode_string(%s)", "convert_to(%s, 'UTF8')");
    };
  }

  static String joinFields(int fieldCount, IntFunction<String> formatter) {
    return IntStream.range(0, fieldCount).mapToObj(formatter).collect(Collectors.joining(", "));
  }

  /** Adds the placeholders of the SQL scripts that start with {@code prefix}. */
  static void putPlaceholders(Map<String, String> values, String prefix, Schema schema) {
    int fieldCount = schema.getFieldCount();
    values.put(
        prefix + ".definitions",
        joinFields(
            fieldCount,
            index ->
                "f%d %s[] NOT NULL"
                    .formatted(index, getMapping(schema.getField(index)).storedType())));
    values.put(
        prefix + ".unnested",
        joinFields(fieldCount, index -> "unnest(f%1$d) AS f%1$d".formatted(index)));
    values.put(
        prefix + ".subscripted",
        joinFields(fieldCount, index -> "f%1$d[row_index] AS f%1$d".formatted(index)));
    values.put(
        prefix + ".decoded",
        joinFields(
            fieldCount,
            index -> {
              Field field = schema.getField(index);
              return getMapping(field).decoder().formatted("f" + index)
                  + " AS \""
                  + field.name()
                  + '"';
            }));
  }

  /** Adds the placeholders of {@code find_totals}, whose parameters are the partition fields. */
  static void putLookupPlaceholders(Map<String, String> values, JobSchemas schemas) {
    List<String> parameters = new ArrayList<>();
    List<String> encoded = new ArrayList<>();
    List<String> conditions = new ArrayList<>();
    String hash = "(%s)::bigint".formatted(KeyHash.PARTITION_SEED);
    for (int index = 0; index < schemas.partitionFieldCount(); index++) {
      Mapping mapping = getMapping(schemas.outputSchema().getField(index));
      String value = mapping.encoder().formatted("$" + (index + 1));
      parameters.add(mapping.visibleType());
      encoded.add(value + " AS k" + index);
      conditions.add("f%1$d = target.k%1$d".formatted(index));
      hash = "combine_hash(%s, %s)".formatted(hash, value);
    }
    values.put("lookup.parameters", String.join(", ", parameters));
    values.put("lookup.encoded", String.join(", ", encoded));
    values.put("lookup.conditions", String.join(" AND ", conditions));
    values.put("lookup.hash", hash);
  }
}
