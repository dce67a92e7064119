package io.tallystream.postgresql;

import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import java.sql.SQLException;
import java.util.Map;

/**
 * The columns of {@code reject_chunks} for input fields that job upgrades have added. They follow
 * all others, and are NULL in earlier chunks, so that an upgrade rewrites no row.
 */
final class RejectColumns {
  private RejectColumns() {}

  /** Returns the reject fields in the order of their column numbers. */
  static Schema getStoredSchema(JobSchemas schemas) {
    Schema rejects = schemas.getRejectSchema();
    return rejects
        .getInitialFields()
        .appendFields(rejects.fields().stream().filter(Field::added).toList());
  }

  /** Returns the statements that add the columns that the table lacks. */
  static String formatMissingColumns(Session session, JobSchemas schemas) throws SQLException {
    Schema stored = getStoredSchema(schemas);
    StringBuilder script = new StringBuilder();
    for (int index = stored.getInitialFields().getFieldCount();
        index < stored.getFieldCount();
        index++) {
      if (session
          .findLong(
              "SELECT 1 FROM pg_attribute WHERE attrelid = 'reject_chunks'::regclass AND attname = ?",
              "f" + index)
          .isEmpty()) {
        script.append(
            "ALTER TABLE reject_chunks ADD f%s %s[];"
                .formatted(index, SqlFields.getMapping(stored.getField(index)).storedType()));
      }
    }
    return script.toString();
  }

  /** A restore that cannot drop the table still puts back the trigger function of its dump. */
  static boolean isTriggerOutdated(Session session, JobSchemas schemas) throws SQLException {
    return getStoredSchema(schemas).fields().stream().anyMatch(Field::added)
        && session
            .findLong(
                "SELECT 1 FROM pg_proc WHERE oid = to_regproc('set_reject_checksums') AND strpos(prosrc, ?) > 0",
                ChunkChecksums.forRejects(schemas).formatHashes("new"))
            .isEmpty();
  }

  /** Returns the arrays of a chunk in the order of the reject schema. */
  static String formatArrays(JobSchemas schemas) {
    Schema stored = getStoredSchema(schemas);
    Schema rejects = schemas.getRejectSchema();
    return SqlFields.joinFields(
        rejects.getFieldCount(),
        index -> formatArray(stored, stored.getFieldIndex(rejects.getField(index).name())));
  }

  static void putPlaceholders(Map<String, String> values, JobSchemas schemas) {
    Schema stored = getStoredSchema(schemas);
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
