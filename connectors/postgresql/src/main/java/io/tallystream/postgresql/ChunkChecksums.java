package io.tallystream.postgresql;

import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import java.util.function.IntFunction;

/**
 * The SQL that computes and verifies the checksums of a table of chunks. The server does both, so
 * that the views are covered too. A checksum's seed is the chunk's position.
 *
 * @param orderColumn the {@code bigint} column that orders a partition's chunks
 * @param otherColumns the remaining columns that queries need
 * @param columnNames returns the table's column for a field index
 */
record ChunkChecksums(
    String table,
    String orderColumn,
    String otherColumns,
    Schema schema,
    IntFunction<String> columnNames) {
  static ChunkChecksums forTotals(JobSchemas schemas) {
    return new ChunkChecksums(
        "total_chunks", "precedence", "row_count", schemas.outputSchema(), index -> "f" + index);
  }

  static ChunkChecksums forRejects(RejectColumns columns) {
    return new ChunkChecksums(
        "reject_chunks", "batch", "shard", columns.getStoredSchema(), columns::getColumnName);
  }

  /** Returns the expression of the column {@code checksums} for the row named {@code alias}. */
  String formatChecksums(String alias) {
    return "ARRAY[" + formatHashes(alias) + "]";
  }

  /** Returns the elements of {@link #formatChecksums}. */
  String formatHashes(String alias) {
    return SqlFields.joinFields(schema.getFieldCount(), index -> formatHash(alias, index));
  }

  /**
   * Returns a subquery of the table whose arrays raise SQLSTATE XX001 when a damaged one is read.
   */
  String formatCheckedTable() {
    return "(SELECT partition, %s, %s, %s FROM %s stored)"
        .formatted(
            orderColumn,
            otherColumns,
            SqlFields.joinFields(
                schema.getFieldCount(),
                index ->
                    "CASE WHEN %s %s checksums[%s] THEN %s WHEN raise_damage(partition) THEN NULL END AS f%s"
                        .formatted(
                            formatHash("stored", index),
                            // A chunk from before an upgrade has neither the array nor its
                            // checksum.
                            schema.getField(index).added() ? "IS NOT DISTINCT FROM" : "=",
                            index + 1,
                            columnNames.apply(index),
                            index)),
            table);
  }

  private String formatHash(String alias, int fieldIndex) {
    return "hash_array_extended(%1$s.%2$s, %1$s.%3$s # (%1$s.partition::bigint << 40))"
        .formatted(alias, columnNames.apply(fieldIndex), orderColumn);
  }
}
