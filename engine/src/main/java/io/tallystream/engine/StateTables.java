package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.job.LookupTable;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.protocol.proto.StateImageHeader;
import io.tallystream.table.RowHashTable;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Everything that a partition carries from one batch to the next. */
final class StateTables {
  /** A partition's part of a lookup table, and of the version that is being loaded. */
  record Lookup(RowHashTable current, RowHashTable staged) {}

  final int partition;
  final RowHashTable table;
  final SortedMap<String, Lookup> lookups = new TreeMap<>();
  final ImageChanges imageChanges = new ImageChanges();
  long batch;
  long outputHash;
  long sweepTrigger;
  int sweepRemainingRows;
  StateImageHeader.@Nullable Expiry expiry;

  StateTables(int partition, RowHashTable table) {
    this.partition = partition;
    this.table = table;
  }

  static StateTables createEmpty(Program program, int partition) {
    Objects.checkIndex(partition, program.partitionCount);
    return new StateTables(
        partition, new RowHashTable(program.layout.tableSchema, program.layout.keyFieldCount));
  }

  RowHashTable getLookupTable(String name) {
    return Objects.requireNonNull(lookups.get(name)).current();
  }

  /** Keeps the lookup tables that are loaded or joined, and applies the batch's chunks. */
  void updateLookups(Program program, BatchHeader header) {
    boolean tableRemoved =
        lookups
            .keySet()
            .removeIf(
                name ->
                    !header.getLoadedTableNamesList().contains(name)
                        && program.lookupTables.stream()
                            .noneMatch(table -> table.name().equals(name)));
    if (tableRemoved
        || !program.lookupTables.stream().allMatch(table -> lookups.containsKey(table.name()))) {
      imageChanges.requireFullImage();
    }
    for (LookupTable definition : program.lookupTables) {
      lookups.computeIfAbsent(
          definition.name(), name -> new Lookup(createTable(definition), createTable(definition)));
      for (ControlCommand command : header.getCommandsList()) {
        if (command.getType().equals(JobCommands.LOOKUP_TABLE)) {
          LookupChunk chunk = JobCommands.parseLookupChunk(command);
          if (chunk.getTableName().equals(definition.name())) {
            applyChunk(definition, chunk);
            imageChanges.requireFullImage();
          }
        }
      }
    }
  }

  /** The coordinator plans only chunks that are valid and that continue the current load. */
  private void applyChunk(LookupTable definition, LookupChunk chunk) {
    Lookup lookup = Objects.requireNonNull(lookups.get(definition.name()));
    RowHashTable staged = chunk.getChunkIndex() == 0 ? createTable(definition) : lookup.staged();
    Columns rows = new Columns(definition.getSchema(), 0);
    for (LookupChunk.PartitionRows part : chunk.getPartitionsList()) {
      if (part.getPartition() == partition) {
        RowCodec.appendRows(part.getRows(), rows);
      }
    }
    staged.putRows(rows, new int[rows.getRowCount()]);
    RowHashTable current = lookup.current();
    if (chunk.getLast()) {
      if (chunk.getMerge()) {
        rows.clear();
        staged.getRows().exportRows(0, staged.getRowCount(), rows);
        current.putRows(rows, new int[rows.getRowCount()]);
      } else {
        current = staged;
      }
      staged = createTable(definition);
    }
    lookups.put(definition.name(), new Lookup(current, staged));
  }

  private static RowHashTable createTable(LookupTable definition) {
    return new RowHashTable(definition.getSchema(), definition.keyFields().size());
  }
}
