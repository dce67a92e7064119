package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.job.KeyBound;
import io.tallystream.api.job.Pipeline;
import io.tallystream.api.job.Window;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.LookupChange;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.table.RowHashTable;
import java.util.List;

/**
 * The command that makes a partition reject the keys that an earlier release evicted without a
 * tombstone. Only the ledger knows them, so the command lists the ledger's keys, and each partition
 * remembers those that its state lacks.
 */
public final class SealedKeys {
  /** The type of a command whose payload is a {@link LookupChunk} with rows of key fields. */
  public static final String COMMAND_TYPE = "seal_keys";

  public static final int MAX_KEY_COUNT = 1 << 17;

  private SealedKeys() {}

  /** {@code keys} has the job's key schema, and at most {@link #MAX_KEY_COUNT} rows. */
  public static ControlCommand createCommand(
      String commandId,
      long jobVersionNumber,
      JobSchemas schemas,
      Columns keys,
      int partitionCount) {
    LookupChunk chunk =
        LookupChunks.groupRows(keys, schemas.partitionFieldCount(), partitionCount)
            .setJobVersionNumber(jobVersionNumber)
            .build();
    return ControlCommand.newBuilder()
        .setId(commandId)
        .setType(COMMAND_TYPE)
        .setPayload(chunk.toByteString())
        .build();
  }

  /** Throws {@link MalformedDataException} if {@code pipeline} has no keys that need sealing. */
  public static void checkSealable(Pipeline pipeline) {
    checkSingleStage(pipeline);
    if (evictsOnlyOnPurpose(pipeline)) {
      throw new MalformedDataException(
          "a job with windows, restartAfter or restartWhen evicts its keys on purpose, so they cannot be sealed");
    }
  }

  /** Throws {@link MalformedDataException} unless the workers can apply {@code command}. */
  public static void checkCommand(ControlCommand command, Pipeline pipeline) {
    checkSingleStage(pipeline);
    Columns keys = new Columns(pipeline.getSchemas().getKeySchema(), 0);
    for (LookupChunk.PartitionRows part :
        JobCommands.parseLookupChunk(command).getPartitionsList()) {
      if (keys.getRowCount() + Integer.toUnsignedLong(part.getRows().getRowCount())
          > MAX_KEY_COUNT) {
        throw new MalformedDataException("a command has at most %d keys".formatted(MAX_KEY_COUNT));
      }
      RowCodec.appendRows(part.getRows(), keys);
    }
  }

  private static void checkSingleStage(Pipeline pipeline) {
    if (pipeline.nextStage().isPresent()) {
      throw new MalformedDataException(
          "no earlier release ran a job with several stages, so it has no keys to seal");
    }
  }

  /** Returns whether {@code pipeline} evicts keys, and did so in every release only on purpose. */
  public static boolean evictsOnlyOnPurpose(Pipeline pipeline) {
    boolean finalizesKeys = pipeline.finalPredicate().isPresent() && !pipeline.restartsFinalKeys();
    boolean expiresKeys = pipeline.timeToLive().isPresent() && !pipeline.restartsOutput();
    return !finalizesKeys
        && !expiresKeys
        && (pipeline.window().isPresent()
            || pipeline.restartsOutput()
            || pipeline.restartsFinalKeys());
  }

  /** Returns the tombstones that the commands of {@code header} add to {@code state}. */
  static List<LookupChange> createChanges(Program program, StateTables state, BatchHeader header) {
    return header.getCommandsList().stream()
        .filter(command -> command.getType().equals(COMMAND_TYPE))
        .flatMap(command -> JobCommands.parseLookupChunk(command).getPartitionsList().stream())
        .filter(part -> part.getPartition() == state.partition)
        .map(part -> selectEvictedKeys(program, state, header, part))
        .filter(keys -> keys.getRowCount() > 0)
        .map(keys -> new KeyTombstones(program.pipeline.keyFields()).createExactChange(keys))
        .toList();
  }

  /** Leaves out the closed keys, which their bound or the watermark rejects. */
  private static Columns selectEvictedKeys(
      Program program, StateTables state, BatchHeader header, LookupChunk.PartitionRows part) {
    Columns keys = new Columns(program.schemas.getKeySchema(), 0);
    RowCodec.appendRows(part.getRows(), keys);
    int[] rowIndexes = new int[keys.getRowCount()];
    state.table.findRows(keys, rowIndexes);
    KeyBound bound = program.pipeline.keyBound().orElse(null);
    int boundField = bound == null ? -1 : keys.getSchema().getFieldIndex(bound.keyField().name());
    Window window = header.hasWatermarkMillis() ? program.pipeline.window().orElse(null) : null;
    int windowField = keys.getSchema().getFieldCount() - 1;
    Columns evictedKeys = new Columns(keys.getSchema(), 0);
    for (int index = 0; index < rowIndexes.length; index++) {
      if (rowIndexes[index] == RowHashTable.ABSENT
          && (bound == null || keys.getLong(boundField, index) > bound.lastClosedValue())
          && (window == null
              || !window.isClosed(keys.getLong(windowField, index), header.getWatermarkMillis()))) {
        evictedKeys.appendRow(keys, index);
      }
    }
    return evictedKeys;
  }
}
