package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import io.tallystream.api.job.LookupTable;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.changelog.LookupTables;
import io.tallystream.protocol.proto.LookupChange;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The keys that have left a partition during a load with {@code tracks_evicted_keys}. They are the
 * rows of an internal lookup table, with the key fields that {@link GuardedKeys} reads.
 */
final class EvictedKeys {
  private static final String TABLE_PREFIX = "\0evicted_keys:";

  private EvictedKeys() {}

  static String getTableName(LookupTable definition) {
    return TABLE_PREFIX + definition.name();
  }

  /**
   * Returns the changes that add the keys of {@code finalOutput} for each load that tracks them.
   */
  static List<LookupChange> createChanges(
      Program program, LookupTables lookups, Columns finalOutput) {
    if (finalOutput.getRowCount() == 0) {
      return List.of();
    }
    return program.lookupTables.stream()
        .filter(definition -> lookups.getTables().containsKey(getTableName(definition)))
        .map(definition -> createChange(program, definition, finalOutput))
        .toList();
  }

  /**
   * Returns the change that creates the table if it is absent, and adds the keys of {@code rows}.
   */
  static LookupChange createChange(Program program, LookupTable definition, Columns rows) {
    List<Field> fields =
        program.pipeline.keyFields().stream().limit(definition.keyFields().size() + 1L).toList();
    Columns keys = new Columns(new Schema(fields), 0);
    RowBatch.appendProjection(rows, IntStream.range(0, fields.size()).toArray(), keys);
    return KeyTombstones.createMerge(getTableName(definition), keys, fields.size());
  }
}
