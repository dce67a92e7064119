package io.tallystream.protocol;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.runtime.Checksums;
import java.util.HexFormat;
import java.util.List;

/** The control commands that change a job or its lookup tables. */
public final class JobCommands {
  /** The type of a command whose payload is a {@link LookupChunk}. */
  public static final String LOOKUP_TABLE = "lookup_table";

  /** The type of a command whose payload is a {@link JobUpgrade}. */
  public static final String UPGRADE = "job_upgrade";

  /** The type of a command, without payload, that sets plan time to the coordinators' clocks. */
  public static final String ACCEPT_CLOCKS = "accept_clocks";

  /** The batch that a coordinator reports for a command that a concurrent one invalidated. */
  public static final long REFUSED_BATCH = 0;

  /** The limit on a payload, which must fit one entry of the metadata log. */
  public static final int MAX_PAYLOAD_BYTES = 8 << 20;

  /** The path at which a worker serves its partitions of a lookup table. */
  public static final String LOOKUP_TABLE_PATH = "/v1/lookup-table";

  private JobCommands() {}

  public static ControlCommand createUpgrade(String commandId, JobUpgrade upgrade) {
    return ControlCommand.newBuilder()
        .setId(commandId)
        .setType(UPGRADE)
        .setPayload(upgrade.toByteString())
        .build();
  }

  public static ControlCommand createLookupChunk(LookupChunk chunk) {
    return ControlCommand.newBuilder()
        .setId(chunk.getLoadId() + "/" + chunk.getChunkIndex())
        .setType(LOOKUP_TABLE)
        .setPayload(chunk.toByteString())
        .build();
  }

  /** Returns the command that drops the rows of the incomplete load {@code loadId}. */
  public static ControlCommand createLoadAbort(
      String tableName, String loadId, long jobVersionNumber) {
    return createLookupChunk(
        LookupChunk.newBuilder()
            .setTableName(tableName)
            .setJobVersionNumber(jobVersionNumber)
            .setLoadId("abort-%d-%s".formatted(jobVersionNumber, loadId))
            .setAbortedLoadId(loadId)
            .build());
  }

  /** Returns the table of each chunk in {@code commands} that belongs to a load. */
  public static List<String> listLoadedTableNames(List<ControlCommand> commands) {
    return commands.stream()
        .filter(command -> command.getType().equals(LOOKUP_TABLE))
        .map(JobCommands::parseLookupChunk)
        .filter(chunk -> chunk.getAbortedLoadId().isEmpty())
        .map(LookupChunk::getTableName)
        .toList();
  }

  public static boolean closesPeriod(ControlCommand command) {
    return command.getType().equals(UPGRADE) && parseUpgrade(command).getClosesPeriod();
  }

  public static boolean changesSchema(ControlCommand command) {
    return command.getType().equals(UPGRADE) && parseUpgrade(command).hasSchemas();
  }

  public static JobUpgrade parseUpgrade(ControlCommand command) {
    return ByteStrings.parseMessage(JobUpgrade.parser(), ByteStrings.toSlice(command.getPayload()));
  }

  /**
   * Returns whether {@code command} is an upgrade that may replace planned batches. The close of a
   * period may not, since it would reject the records that were planned before it.
   */
  public static boolean canReplan(ControlCommand command) {
    return command.getType().equals(UPGRADE) && !parseUpgrade(command).getClosesPeriod();
  }

  public static LookupChunk parseLookupChunk(ControlCommand command) {
    return ByteStrings.parseMessage(
        LookupChunk.parser(), ByteStrings.toSlice(command.getPayload()));
  }

  /** Returns the {@code jar_hash} of a JAR file's content. */
  public static String computeJarHash(ByteSlice jar) {
    return HexFormat.of().formatHex(Checksums.computeSha256(jar));
  }
}
