package io.tallystream.coordinator.metadata.jobs;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.JobCommands;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.ControlCommand;
import io.tallystream.protocol.proto.JobJar;
import io.tallystream.protocol.proto.JobRegistrySnapshot;
import io.tallystream.protocol.proto.JobUpgrade;
import io.tallystream.protocol.proto.JobVersion;
import io.tallystream.protocol.proto.LookupChunk;
import io.tallystream.protocol.proto.LookupTableState;
import io.tallystream.protocol.proto.SchemaVersion;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The job's current version, the JAR files that retained plans need, and the progress of lookup
 * table loads. A command's content is validated before it is submitted; this class decides, in log
 * order, whether it still follows the state that it was validated against.
 */
public final class JobRegistry {
  private static final int JAR_CHUNK_FORMAT_VERSION = 5;

  private final SortedMap<String, ByteString> jarsByHash = new TreeMap<>();
  private final NavigableMap<String, LookupTableState> tablesByName = new TreeMap<>();

  /** The schema that each change has replaced, by the change's batch. Not in snapshots. */
  private final NavigableMap<Long, SchemaVersion> replacedSchemasByBatch = new TreeMap<>();

  private JobVersion version = JobVersion.getDefaultInstance();
  private SchemaVersion schemas = SchemaVersion.getDefaultInstance();
  private long firstBatch = 1;
  private long periodCloseBatch;

  /** Returns the latest planned version; number 0 stands for the configured job. */
  public JobVersion getVersion() {
    return version;
  }

  /** Returns the fields of {@link #getVersion}, unless they are those of the configured job. */
  public Optional<SchemaVersion> findSchemas() {
    return schemas.getNumber() == 0 ? Optional.empty() : Optional.of(schemas);
  }

  /**
   * Returns the schema of {@code batch}. It can be a later one if the next change precedes the
   * snapshot from which this registry was read.
   */
  public SchemaVersion getSchemas(long batch) {
    Map.Entry<Long, SchemaVersion> nextChange = replacedSchemasByBatch.higherEntry(batch);
    return nextChange == null ? schemas : nextChange.getValue();
  }

  /** Returns the first batch that {@link #getVersion} processes. */
  public long getFirstBatch() {
    return firstBatch;
  }

  public Optional<ByteString> findJar(String jarHash) {
    return Optional.ofNullable(jarsByHash.get(jarHash));
  }

  public List<ByteString> listJars() {
    return List.copyOf(jarsByHash.values());
  }

  /** Returns the size of the JAR files of earlier versions, which a release frees. */
  public long measureSupersededJarBytes() {
    return jarsByHash.entrySet().stream()
        .filter(jar -> !jar.getKey().equals(version.getJarHash()))
        .mapToLong(jar -> jar.getValue().size())
        .sum();
  }

  public LookupTableState getTableState(String tableName) {
    return tablesByName.getOrDefault(
        tableName, LookupTableState.newBuilder().setTableName(tableName).build());
  }

  /** Returns the tables that have content, whether or not the current version joins them. */
  public List<LookupTableState> listLoadedTables() {
    return tablesByName.values().stream().filter(table -> table.getVersionBatch() > 0).toList();
  }

  /** Returns the tables for which the workers hold the rows of an incomplete load. */
  public List<LookupTableState> listIncompleteLoads() {
    return tablesByName.values().stream().filter(table -> !table.getLoadId().isEmpty()).toList();
  }

  /** Returns the version that the batch of {@code header} gets if it has {@code commands}. */
  public JobVersion predictVersion(List<ControlCommand> commands, BatchHeader.Builder header) {
    JobRegistry copy = new JobRegistry();
    List<ByteSlice> chunks = new ArrayList<>();
    copy.readSnapshot(writeSnapshot(JAR_CHUNK_FORMAT_VERSION, chunks), chunks);
    commands.forEach(command -> copy.planCommand(command, header));
    return copy.version;
  }

  /** Applies {@code command} to the batch of {@code header}, or returns false to refuse it. */
  public boolean planCommand(ControlCommand command, BatchHeader.Builder header) {
    if (command.getType().equals(JobCommands.UPGRADE)) {
      // The header gets the version without the JAR, which a worker fetches once.
      return planUpgrade(JobCommands.parseUpgrade(command), header);
    }
    if (command.getType().equals(JobCommands.LOOKUP_TABLE)) {
      LookupChunk chunk = JobCommands.parseLookupChunk(command);
      if (chunk.hasJointChunk()) {
        return planJointChunks(chunk, header);
      }
      if (!canPlanChunk(chunk)) {
        return false;
      }
      applyChunk(chunk, header.getBatch());
    }
    header.addCommands(command);
    return true;
  }

  /** Names the job version and the loaded tables in {@code header}, after its commands. */
  public void completeHeader(BatchHeader.Builder header) {
    if (version.getNumber() > 0) {
      header.setJobVersion(version);
    }
    if (header.getPlanVersion() > 0) {
      listLoadedTables().forEach(table -> header.addLoadedTableNames(table.getTableName()));
    }
  }

  /** Makes {@code upgrade} the version from {@code batch} on, or returns false to refuse it. */
  public boolean applyUpgrade(JobUpgrade upgrade, long batch) {
    JobVersion next = upgrade.getVersion();
    boolean jarAvailable =
        !upgrade.getJar().isEmpty()
            || next.getJarHash().isEmpty()
            || next.getJarHash().equals(version.getJarHash());
    if (next.getNumber() != version.getNumber() + 1
        || !jarAvailable
        // A replan must not move a close of periods before the records that were planned first.
        || batch < periodCloseBatch) {
      return false;
    }
    if (!upgrade.getJar().isEmpty()) {
      jarsByHash.put(next.getJarHash(), upgrade.getJar());
    }
    upgrade.getDroppedTableNamesList().forEach(tablesByName::remove);
    for (LookupTableState previous : upgrade.getPreviousTablesList()) {
      tablesByName.computeIfPresent(
          previous.getTableName(),
          (name, table) -> table.toBuilder().setDefinition(previous.getDefinition()).build());
    }
    tablesByName.replaceAll((name, table) -> table.toBuilder().clearNextChunkIndex().build());
    version = next;
    if (upgrade.hasSchemas()) {
      // A replan also replaces the version of the later batches.
      SchemaVersion replaced = getSchemas(batch - 1);
      replacedSchemasByBatch.tailMap(batch).clear();
      replacedSchemasByBatch.put(batch, replaced);
      schemas = upgrade.getSchemas();
    }
    firstBatch = batch;
    if (upgrade.getClosesPeriod()) {
      periodCloseBatch = batch;
    }
    return true;
  }

  /** Drops the JAR files that none of {@code retainedHashes} names. */
  public void retainJars(Collection<String> retainedHashes) {
    jarsByHash.keySet().retainAll(retainedHashes);
  }

  /** From format 5, appends each JAR to {@code chunks}, so that all snapshots share its array. */
  public JobRegistrySnapshot writeSnapshot(int formatVersion, List<ByteSlice> chunks) {
    JobRegistrySnapshot.Builder snapshot =
        JobRegistrySnapshot.newBuilder()
            .setVersion(version)
            .setFirstBatch(firstBatch)
            .setPeriodCloseBatch(periodCloseBatch)
            .addAllTables(tablesByName.values());
    findSchemas().ifPresent(snapshot::setSchemas);
    jarsByHash.forEach(
        (hash, content) -> {
          if (formatVersion >= JAR_CHUNK_FORMAT_VERSION) {
            snapshot.addChunkJarHashes(hash);
            chunks.add(ByteStrings.toSlice(content));
          } else {
            snapshot.addJars(JobJar.newBuilder().setJarHash(hash).setContent(content));
          }
        });
    return snapshot.build();
  }

  /** Reads the JAR files from the end of {@code chunks}, and returns the chunks before them. */
  public List<ByteSlice> readSnapshot(JobRegistrySnapshot snapshot, List<ByteSlice> chunks) {
    int jarCount = snapshot.getChunkJarHashesCount();
    if (jarCount > chunks.size()) {
      throw new MalformedDataException(
          "job registry has jarCount=%d but chunkCount=%d".formatted(jarCount, chunks.size()));
    }
    int firstJarIndex = chunks.size() - jarCount;
    for (int index = 0; index < jarCount; index++) {
      jarsByHash.put(
          snapshot.getChunkJarHashes(index),
          ByteStrings.wrapSlice(chunks.get(firstJarIndex + index)));
    }
    version = snapshot.getVersion();
    schemas = snapshot.getSchemas();
    firstBatch = snapshot.getFirstBatch();
    periodCloseBatch = snapshot.getPeriodCloseBatch();
    snapshot.getJarsList().forEach(jar -> jarsByHash.put(jar.getJarHash(), jar.getContent()));
    snapshot.getTablesList().forEach(table -> tablesByName.put(table.getTableName(), table));
    return chunks.subList(0, firstJarIndex);
  }

  /** A batch takes one upgrade, so that workers see every version and drop tables as it does. */
  private boolean planUpgrade(JobUpgrade upgrade, BatchHeader.Builder header) {
    long batch = header.getBatch();
    if ((version.getNumber() > 0 && firstBatch == batch)
        // Workers apply a batch's chunks with its job version, which must join their table.
        || (header.getPlanVersion() > 0 && hasChunkOfUnjoinedTable(header, upgrade))
        || !applyUpgrade(upgrade, batch)) {
      return false;
    }
    if (header.getPlanVersion() == 0) {
      tablesByName.keySet().retainAll(upgrade.getLookupTableNamesList());
    }
    return true;
  }

  private static boolean hasChunkOfUnjoinedTable(BatchHeader.Builder header, JobUpgrade upgrade) {
    return JobCommands.listLoadedTableNames(header.getCommandsList()).stream()
        .anyMatch(name -> !upgrade.getLookupTableNamesList().contains(name));
  }

  private boolean planJointChunks(LookupChunk first, BatchHeader.Builder header) {
    List<LookupChunk> chunks =
        List.of(first.toBuilder().clearJointChunk().build(), first.getJointChunk());
    if (header.getPlanVersion() < 5 || !chunks.stream().allMatch(this::canPlanChunk)) {
      return false;
    }
    for (LookupChunk chunk : chunks) {
      applyChunk(chunk, header.getBatch());
      header.addCommands(JobCommands.createLookupChunk(chunk));
    }
    return true;
  }

  private boolean canPlanChunk(LookupChunk chunk) {
    LookupTableState table = getTableState(chunk.getTableName());
    boolean abortsLoad = !chunk.getAbortedLoadId().isEmpty();
    boolean continuesLoad =
        chunk.getLoadId().equals(table.getLoadId())
            && chunk.getChunkIndex() == table.getNextChunkIndex();
    return chunk.getJobVersionNumber() == version.getNumber()
        && (chunk.getChunkIndex() == 0 || continuesLoad)
        && (!abortsLoad || chunk.getAbortedLoadId().equals(table.getLoadId()))
        && chunk.getExpectedTablesList().stream().allMatch(this::hasTableVersion);
  }

  private void applyChunk(LookupChunk chunk, long batch) {
    LookupTableState.Builder next = getTableState(chunk.getTableName()).toBuilder();
    if (chunk.getLast()) {
      next.setVersionBatch(batch).clearLoadId().clearNextChunkIndex();
    } else if (!chunk.getAbortedLoadId().isEmpty()) {
      next.clearLoadId().clearNextChunkIndex();
    } else {
      next.setLoadId(chunk.getLoadId()).setNextChunkIndex(chunk.getChunkIndex() + 1);
    }
    tablesByName.put(chunk.getTableName(), next.build());
  }

  private boolean hasTableVersion(LookupTableState expected) {
    return getTableState(expected.getTableName()).getVersionBatch() == expected.getVersionBatch();
  }
}
