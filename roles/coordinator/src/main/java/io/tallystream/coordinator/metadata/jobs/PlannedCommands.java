package io.tallystream.coordinator.metadata.jobs;

import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.MetadataSnapshot;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.OptionalLong;

/** The batches of the latest control commands, so that a repeated command is applied once. */
public final class PlannedCommands {
  private static final int REMEMBERED_COMMAND_COUNT = 4096;

  private final Map<String, Long> batchesByCommandId = new LinkedHashMap<>();

  public boolean containsCommand(ControlCommand command) {
    return batchesByCommandId.containsKey(command.getId());
  }

  /** Returns the batch of a recently planned command, or {@link JobCommands#REFUSED_BATCH}. */
  public OptionalLong findCommandBatch(String commandId) {
    Long batch = batchesByCommandId.get(commandId);
    return batch == null ? OptionalLong.empty() : OptionalLong.of(batch);
  }

  public void addCommand(ControlCommand command, boolean accepted, long batch) {
    batchesByCommandId.put(command.getId(), accepted ? batch : JobCommands.REFUSED_BATCH);
    if (batchesByCommandId.size() > REMEMBERED_COMMAND_COUNT) {
      batchesByCommandId.remove(batchesByCommandId.keySet().iterator().next());
    }
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    batchesByCommandId.forEach(
        (id, batch) ->
            snapshot.addPlannedCommands(
                MetadataSnapshot.PlannedCommand.newBuilder().setId(id).setBatch(batch)));
  }

  public void readSnapshot(MetadataSnapshot snapshot) {
    snapshot
        .getPlannedCommandsList()
        .forEach(command -> batchesByCommandId.put(command.getId(), command.getBatch()));
  }
}
