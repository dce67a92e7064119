package io.tallystream.coordinator.log;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotChunk;
import io.microraft.model.persistence.RaftEndpointPersistentState;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.RaftStore;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.RaftEntry;
import io.tallystream.protocol.proto.RaftLogRecord;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.protocol.proto.RaftTermState;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.log.CorruptDataException;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import io.tallystream.runtime.log.UnreadableDataException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A member's durable state. MicroRaft's calls only buffer changes; {@link RaftReplica} calls {@link
 * #syncChanges} before any effect that depends on them leaves the node. So a disk failure is never
 * swallowed by the library's exception handlers, and a step costs at most one fsync.
 */
final class LogStore implements RaftStore {
  private static final int FILES_PER_SNAPSHOT_INTERVAL = 4;

  /**
   * What a start found on disk.
   *
   * @param readFailure present if the lost entries may be intact behind a bad sector
   */
  record Recovered(
      LogStore store,
      RaftTermState termState,
      Snapshot snapshot,
      List<RaftEntry> entries,
      boolean damaged,
      Optional<UnreadableDataException> readFailure) {
    RaftPosition getLastEntry() {
      return entries.isEmpty()
          ? snapshot.position()
          : entries.get(entries.size() - 1).getPosition();
    }
  }

  private final RecordLog files;
  private final SnapshotStore snapshots;
  private final NavigableMap<Long, Long> maxIndexByFileId;
  private final List<RaftLogRecord.Builder> pendingRecords = new ArrayList<>();
  private @Nullable Snapshot pendingSnapshot;
  private RaftTermState termState;
  private long lastSequence;
  private boolean syncRequested;

  private LogStore(RecordLog files, SnapshotStore snapshots, LogRecovery recovery) {
    this.files = files;
    this.snapshots = snapshots;
    this.maxIndexByFileId = recovery.getMaxIndexByFileId();
    this.termState = recovery.getTermState();
    this.lastSequence = recovery.getLastSequence();
  }

  /**
   * @param replicated whether other members can replace entries that were lost to damage
   * @throws CorruptDataException if entries were lost and the log is not replicated
   */
  static Recovered recoverStore(
      Disk disk, long snapshotIntervalBytes, boolean replicated, long randomSeed)
      throws IOException {
    SnapshotStore.Recovered snapshots = SnapshotStore.recoverStore(disk, randomSeed);
    Snapshot snapshot = snapshots.snapshot();
    LogRecovery recovery = new LogRecovery();
    RecordLog.Options options =
        new RecordLog.Options(
            "metadata-log",
            snapshotIntervalBytes / FILES_PER_SNAPSHOT_INTERVAL,
            FILES_PER_SNAPSHOT_INTERVAL);
    RecordLog files = RecordLog.openLog(disk, options, ~randomSeed, recovery);
    boolean damaged = recovery.hasLostEntries(snapshot.position());
    Optional<UnreadableDataException> readFailure =
        recovery.findReadFailure().or(snapshots::readFailure).filter(failure -> damaged);
    if (readFailure.isPresent() && !replicated) {
      throw readFailure.get();
    }
    if (damaged && !replicated) {
      throw new CorruptDataException(
          "the metadata log is damaged after index %d, and no other coordinator has a copy"
              .formatted(snapshot.getIndex()));
    }
    LogStore store = new LogStore(files, snapshots.store(), recovery);
    Optional<List<RaftEntry>> entries = recovery.findEntriesAfter(snapshot.position());
    if (entries.isEmpty()) {
      store.pendingRecords.add(RaftLogRecord.newBuilder().setReset(snapshot.position()));
      if (readFailure.isEmpty()) {
        store.syncChanges();
      }
    }
    return new Recovered(
        store, store.termState, snapshot, entries.orElse(List.of()), damaged, readFailure);
  }

  /** Renames the files of the log and of its snapshots, so that the next recovery finds none. */
  static void abandonFiles(Disk disk) throws IOException {
    for (String name : disk.listFiles()) {
      if (name.startsWith("metadata-")) {
        disk.renameFile(name, "abandoned-" + name);
      }
    }
    disk.syncDirectory();
  }

  SnapshotStore getSnapshotStore() {
    return snapshots;
  }

  void persistTermState(RaftTermState newTermState) {
    termState = newTermState;
    pendingRecords.add(RaftLogRecord.newBuilder().setTermState(termState));
    syncRequested = true;
  }

  /** Replaces the whole log by a snapshot from the leader. */
  void installSnapshot(Snapshot snapshot) {
    pendingSnapshot = snapshot;
    pendingRecords.add(RaftLogRecord.newBuilder().setReset(snapshot.position()));
    syncRequested = true;
  }

  boolean isSyncRequested() {
    return syncRequested;
  }

  /** Makes all buffered changes durable. */
  void syncChanges() throws IOException {
    Snapshot installed = pendingSnapshot;
    pendingSnapshot = null;
    if (installed != null) {
      snapshots.writeSnapshot(installed);
    }
    for (RaftLogRecord.Builder builder : pendingRecords) {
      RaftLogRecord record = builder.setSequence(++lastSequence).build();
      RecordLocation location = files.appendRecord(ByteSlice.wrap(record.toByteArray()));
      maxIndexByFileId.merge(location.fileId(), LogRecovery.getIndex(record), Math::max);
    }
    pendingRecords.clear();
    files.sync();
    syncRequested = false;
    if (installed != null) {
      deleteFilesBefore(installed.getIndex());
    }
  }

  /** Deletes the files that precede the entry of the durable snapshot at {@code snapshotIndex}. */
  void deleteFilesBefore(long snapshotIndex) throws IOException {
    persistTermState(termState);
    long termFileId = files.getActiveFileId();
    syncChanges();
    for (long fileId : files.listFileIds()) {
      if (fileId >= termFileId || maxIndexByFileId.getOrDefault(fileId, 0L) >= snapshotIndex) {
        return;
      }
      files.deleteFile(fileId);
      maxIndexByFileId.remove(fileId);
    }
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    RaftEndpoint votedFor = state.getVotedFor();
    persistTermState(
        RaftTermState.newBuilder()
            .setTerm(state.getTerm())
            .setVotedFor(votedFor == null ? "" : RaftGroup.getName(votedFor))
            .build());
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    for (LogEntry entry : entries) {
      pendingRecords.add(RaftLogRecord.newBuilder().setEntry(RaftCodec.encodeEntry(entry)));
    }
  }

  @Override
  public void flush() {
    syncRequested = true;
  }

  // A truncation is followed, in the same step, by an entry or a reset that implies it.
  @Override
  public void truncateLogEntriesFrom(long index) {}

  // Snapshots are stored whole, and files are deleted once a snapshot is durable.
  @Override
  public void persistSnapshotChunk(SnapshotChunk chunk) {}

  @Override
  public void deleteSnapshotChunks(long index, int chunkCount) {}

  @Override
  public void truncateLogEntriesUntil(long index) {}

  // The membership comes from the configuration.
  @Override
  public void persistAndFlushLocalEndpoint(RaftEndpointPersistentState state) {}

  @Override
  public void persistAndFlushInitialGroupMembers(RaftGroupMembersView members) {}
}
