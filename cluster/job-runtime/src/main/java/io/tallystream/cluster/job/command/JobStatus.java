package io.tallystream.cluster.job.command;

import io.tallystream.api.data.Field;
import io.tallystream.api.job.LookupTable;
import io.tallystream.cluster.process.Json;
import io.tallystream.protocol.proto.LookupTableState;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;

/**
 * The answer to {@code GET /v1/job}: the latest planned version.
 *
 * @param jarHash empty if the code is built in or comes from the configuration
 * @param firstBatch the first batch that this version processes
 * @param unjoinedTables the tables that an earlier version loaded and this one does not join
 * @param pendingCommands the type of each command that awaits a batch
 * @param stalled whether the next batch cannot be published until an upgrade reruns it
 */
public record JobStatus(
    long version,
    String job,
    String jarHash,
    Map<String, String> parameters,
    long firstBatch,
    List<Table> lookupTables,
    List<Table> unjoinedTables,
    List<String> pendingCommands,
    boolean stalled) {
  /**
   * A lookup table.
   *
   * @param version the batch in which its content took effect; 0 if it was never loaded
   */
  public record Table(String name, List<Field> keyFields, List<Field> valueFields, long version) {
    public LookupTable toDefinition() {
      return LookupTable.of(name, keyFields, valueFields);
    }

    public static Table describeTable(LookupTable table, long version) {
      return new Table(table.name(), table.keyFields(), table.valueFields(), version);
    }

    /** Returns the name and the definition under which the metadata log keeps {@code table}. */
    static LookupTableState formatState(LookupTable table) {
      return LookupTableState.newBuilder()
          .setTableName(table.name())
          .setDefinition(Json.formatJson(describeTable(table, 0)))
          .build();
    }

    public static Table parseState(LookupTableState state) {
      try {
        return describeTable(
            Json.convertJson(Json.parseJson(state.getDefinition()), Table.class).toDefinition(),
            state.getVersionBatch());
      } catch (IOException invalid) {
        throw new UncheckedIOException(invalid);
      }
    }
  }
}
