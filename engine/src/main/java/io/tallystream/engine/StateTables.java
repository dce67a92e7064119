package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.LookupTable;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.changelog.LookupTables;
import io.tallystream.protocol.changelog.StateContent;
import io.tallystream.protocol.changelog.TableLayouts;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.LookupChange;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.protocol.proto.StateImageHeader;
import io.tallystream.protocol.proto.SweepState;
import io.tallystream.table.RowHashTable;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Everything that a partition carries from one batch to the next. */
final class StateTables {
  final int partition;
  final RowHashTable table;
  final LookupTables lookups;
  final ClosedWindows closedWindows = new ClosedWindows();
  long batch;
  long outputHash;
  long sweepTrigger;
  int sweepRemainingRows;
  StateImageHeader.@Nullable Expiry expiry;

  /** False until a batch with a plan version, whose changes start with an image, is applied. */
  boolean hasChangelog;

  /** Present while a {@link BatchItemizer} applies a batch. */
  @Nullable BilledRecordCollector billedRecords;

  StateTables(int partition, RowHashTable table, LookupTables lookups) {
    this.partition = partition;
    this.table = table;
    this.lookups = lookups;
  }

  static StateTables createEmpty(Program program, int partition) {
    Objects.checkIndex(partition, program.jobPartitionCount);
    return new StateTables(
        partition,
        new RowHashTable(program.layout.tableSchema, program.layout.keyFieldCount),
        new LookupTables());
  }

  /** Takes over {@code content}. The caller sets the batch and its hash. */
  static StateTables adoptContent(Program program, int partition, StateContent content) {
    StateLayout layout = program.layout;
    if (!content.shape().equals(layout.getShape())) {
      throw new MalformedDataException(
          "the stored state of partition=%d does not match the job's state fields"
              .formatted(partition));
    }
    StateTables state =
        new StateTables(
            partition,
            new RowHashTable(layout.tableSchema, layout.keyFieldCount, content.rows()),
            content.lookups());
    state.sweepTrigger = content.sweep().getTrigger();
    state.sweepRemainingRows = content.sweep().getRemainingRows();
    state.expiry = content.sweep().hasExpiry() ? content.sweep().getExpiry() : null;
    state.closedWindows.setBounds(content.sweep().getClosedWindowBoundsList());
    state.hasChangelog = true;
    return state;
  }

  StateContent getContent(StateLayout layout) {
    return new StateContent(layout.getShape(), table.getRows(), getSweepState(), lookups);
  }

  SweepState getSweepState() {
    SweepState.Builder sweep =
        SweepState.newBuilder()
            .setTrigger(sweepTrigger)
            .setRemainingRows(sweepRemainingRows)
            .addAllClosedWindowBounds(closedWindows.listBounds());
    return (expiry == null ? sweep : sweep.setExpiry(expiry)).build();
  }

  RowHashTable getLookupTable(String name) {
    return Objects.requireNonNull(lookups.getTables().get(name)).current();
  }

  /**
   * Keeps the lookup tables that are loaded or joined, applies the batch's chunks, and returns what
   * has changed.
   */
  List<LookupChange> updateLookups(Program program, BatchHeader header) {
    List<LookupChange> changes = new ArrayList<>();
    for (String name : List.copyOf(lookups.getTables().keySet())) {
      if (!header.getLoadedTableNamesList().contains(name)
          && !KeyTombstones.isTombstoneTable(name)
          && program.lookupTables.stream()
              .noneMatch(
                  table ->
                      table.name().equals(name) || EvictedKeys.getTableName(table).equals(name))) {
        applyChange(LookupChange.newBuilder().setTableName(name).build(), changes);
      }
    }
    SealedKeys.createChanges(program, this, header).forEach(change -> applyChange(change, changes));
    for (LookupTable definition : program.lookupTables) {
      if (!lookups.getTables().containsKey(definition.name())) {
        applyChange(createChange(definition).build(), changes);
      }
      for (ControlCommand command : header.getCommandsList()) {
        if (command.getType().equals(JobCommands.LOOKUP_TABLE)) {
          LookupChunk chunk = JobCommands.parseLookupChunk(command);
          if (chunk.getTableName().equals(definition.name())) {
            applyChunk(program, definition, chunk, changes);
          }
        }
      }
    }
    return changes;
  }

  private void applyChunk(
      Program program, LookupTable definition, LookupChunk chunk, List<LookupChange> changes) {
    String evictedTableName = EvictedKeys.getTableName(definition);
    List<RowHashTable> keyTables = new ArrayList<>(List.of(table));
    boolean isFirst = chunk.getChunkIndex() == 0;
    if (lookups.getTables().containsKey(evictedTableName) && (isFirst || chunk.getLast())) {
      if (!isFirst) {
        keyTables.add(getLookupTable(evictedTableName));
      }
      applyChange(LookupChange.newBuilder().setTableName(evictedTableName).build(), changes);
    }
    List<UsedDefaults> usedDefaults = new ArrayList<>();
    List<EncodedRows> restoredRows = new ArrayList<>();
    RowHashTable present = getLookupTable(definition.name());
    for (RowHashTable keys : keyTables) {
      if (chunk.getLast() && chunk.getKeepsUsedDefaults()) {
        usedDefaults.add(new UsedDefaults(keys, definition, present));
      }
      restoredRows.addAll(GuardedKeys.encodeRestoredRows(keys, definition, present, chunk));
    }
    applyChange(describeChunk(program, definition, chunk), changes);
    if (chunk.getTracksEvictedKeys() && !chunk.getLast()) {
      applyChange(
          EvictedKeys.createChange(program, definition, new Columns(table.getSchema(), 0)),
          changes);
    }
    for (UsedDefaults defaults : usedDefaults) {
      restoredRows.addAll(defaults.encodeRestoredRows(getLookupTable(definition.name())));
    }
    if (!usedDefaults.isEmpty() || !restoredRows.isEmpty()) {
      applyChange(
          createChange(definition)
              .setFirst(true)
              .setLast(true)
              .setMerge(true)
              .addAllRows(restoredRows)
              .build(),
          changes);
    }
  }

  private void applyChange(LookupChange change, List<LookupChange> changes) {
    lookups.applyChange(change);
    changes.add(change);
  }

  /** The coordinator plans only chunks that are valid and that continue the current load. */
  private LookupChange describeChunk(Program program, LookupTable definition, LookupChunk chunk) {
    LookupChange.Builder change =
        createChange(definition)
            .setFirst(chunk.getChunkIndex() == 0)
            .setLast(chunk.getLast())
            .setMerge(chunk.getMerge());
    for (LookupChunk.PartitionRows part : chunk.getPartitionsList()) {
      if (program.partitionCount < program.jobPartitionCount) {
        LookupChunks.selectStageRows(part, definition, program, partition)
            .ifPresent(change::addRows);
      } else if (part.getPartition() == partition) {
        change.addRows(part.getRows());
      }
    }
    return change.build();
  }

  private static LookupChange.Builder createChange(LookupTable definition) {
    return LookupChange.newBuilder()
        .setTableName(definition.name())
        .setLayout(
            TableLayouts.describeSchema(definition.getSchema(), definition.keyFields().size()));
  }
}
