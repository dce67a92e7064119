package io.tallystream.postgresql;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import java.sql.SQLException;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * The columns of {@code reject_chunks} for input fields that job upgrades have added. They follow
 * all others, and are NULL in earlier chunks, so that an upgrade rewrites no row.
 *
 * <p>Adding a column waits for readers, so from feature level 5 on the table has spare ones. The
 * spare columns of field N are {@code fN} for a number and {@code sN} for a string.
 */
final class RejectColumns {
  private static final int SPARE_FIELD_COUNT = 16;

  private final JobSchemas schemas;

  /** The types of the table's columns, such as {@code bigint[]}. */
  private final Map<String, String> typesByName;

  RejectColumns(JobSchemas schemas, Map<String, String> typesByName) {
    this.schemas = schemas;
    this.typesByName = typesByName;
  }

  static RejectColumns readColumns(Session session, JobSchemas schemas) throws SQLException {
    return new RejectColumns(
        schemas,
        session
            .queryRows(
                row -> Map.entry(row.getString(1), row.getString(2)),
                "SELECT attname, format_type(atttypid, NULL) FROM pg_attribute WHERE attrelid = 'reject_chunks'::regclass")
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue)));
  }

  /** Returns the reject fields in the order of their column numbers. */
  Schema getStoredSchema() {
    Schema rejects = schemas.getRejectSchema();
    return rejects
        .getInitialFields()
        .appendFields(rejects.fields().stream().filter(Field::added).toList());
  }

  /** Returns the column of a field of {@link #getStoredSchema}. */
  String getColumnName(int index) {
    boolean isSpareString =
        getStoredSchema().getField(index).type() == FieldType.STRING
            && "bigint[]".equals(typesByName.get("f" + index));
    return (isSpareString ? "s" : "f") + index;
  }

  /** Returns the table and its columns, in the order of {@link AuditLog#addRejects}. */
  String formatCopyTarget() {
    return "reject_chunks (shard, batch, partition, %s)"
        .formatted(SqlFields.joinFields(getStoredSchema().getFieldCount(), this::getColumnName));
  }

  /** Returns the statements that add the columns that the table lacks. */
  String formatMissingColumns() {
    Schema stored = getStoredSchema();
    StringBuilder script = new StringBuilder();
    for (int index = stored.getInitialFields().getFieldCount();
        index < stored.getFieldCount();
        index++) {
      script.append(
          formatAddition(
              getColumnName(index), SqlFields.getMapping(stored.getField(index)).storedType()));
    }
    return script.toString();
  }

  /** Returns the statements that add the spare columns that the table lacks. */
  String formatMissingSpareColumns() {
    int fieldCount = getStoredSchema().getFieldCount();
    return IntStream.range(fieldCount, fieldCount + SPARE_FIELD_COUNT)
        .mapToObj(
            index -> formatAddition("f" + index, "bigint") + formatAddition("s" + index, "bytea"))
        .collect(Collectors.joining());
  }

  private String formatAddition(String name, String elementType) {
    return typesByName.containsKey(name)
        ? ""
        : "ALTER TABLE reject_chunks ADD %s %s[];".formatted(name, elementType);
  }

  /** A restore that cannot drop the table still puts back the trigger function of its dump. */
  boolean isTriggerOutdated(Session session) throws SQLException {
    return getStoredSchema().fields().stream().anyMatch(Field::added)
        && session
            .findLong(
                "SELECT 1 FROM pg_proc WHERE oid = to_regproc('set_reject_checksums') AND strpos(prosrc, ?) > 0",
                ChunkChecksums.forRejects(this).formatHashes("new"))
            .isEmpty();
  }

  /** Returns whether the view {@code rejects} lacks an added field. */
  boolean isViewOutdated(Session session) throws SQLException {
    return session
            .findLong(
                "SELECT count(*) FROM pg_attribute WHERE attrelid = to_regclass('rejects') AND attname NOT IN ('_batch', '_partition')")
            .orElseThrow()
        < getStoredSchema().getFieldCount();
  }

  /** Returns the arrays of a chunk in the order of the reject schema. */
  String formatArrays() {
    Schema stored = getStoredSchema();
    Schema rejects = schemas.getRejectSchema();
    return SqlFields.joinFields(
        rejects.getFieldCount(),
        index -> formatArray(stored, stored.getFieldIndex(rejects.getField(index).name())));
  }

  void putPlaceholders(Map<String, String> values) {
    Schema stored = getStoredSchema();
    StringBuilder unnested = new StringBuilder();
    StringBuilder decoded = new StringBuilder();
    for (int index = stored.getInitialFields().getFieldCount();
        index < stored.getFieldCount();
        index++) {
      Field field = stored.getField(index);
      unnested.append(", unnest(%s) AS f%s".formatted(formatArray(stored, index), index));
      decoded.append(
          ", %s AS \"%s\""
              .formatted(
                  SqlFields.getMapping(field).decoder().formatted("f" + index), field.name()));
    }
    values.put("added.unnested", unnested.toString());
    values.put("added.decoded", decoded.toString());
  }

  private static String formatArray(Schema stored, int index) {
    Field field = stored.getField(index);
    return field.added()
        ? "coalesce(f%s, array_fill(%s, ARRAY[cardinality(f0)]))"
            .formatted(index, field.type() == FieldType.STRING ? "''::bytea" : "0::bigint")
        : "f" + index;
  }
}
