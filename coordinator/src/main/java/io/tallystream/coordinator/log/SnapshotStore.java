package io.tallystream.coordinator.log;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.RaftPosition;
import io.tallystream.protocol.proto.RaftSnapshotChunk;
import io.tallystream.runtime.Disk;
import io.tallystream.runtime.log.RecordLocation;
import io.tallystream.runtime.log.RecordLog;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** Keeps the newest snapshot on disk, as one file with one record per chunk. Thread-safe. */
final class SnapshotStore {
  private final RecordLog files;
  private long storedIndex;

  /** A store and its newest complete snapshot, or {@link Snapshot#NONE}. */
  record Recovered(SnapshotStore store, Snapshot snapshot) {}

  private SnapshotStore(RecordLog files, long storedIndex) {
    this.files = files;
    this.storedIndex = storedIndex;
  }

  static Recovered recoverStore(Disk disk, long randomSeed) throws IOException {
    Recovery recovery = new Recovery();
    RecordLog.Options options = new RecordLog.Options("metadata-snapshot", Long.MAX_VALUE, 0);
    RecordLog files = RecordLog.openLog(disk, options, randomSeed, recovery);
    SnapshotStore store = new SnapshotStore(files, recovery.newest.getIndex());
    store.deleteFilesExcept(recovery.newestFileId);
    return new Recovered(store, recovery.newest);
  }

  /** Makes {@code snapshot} durable, unless a newer one already is. */
  synchronized void writeSnapshot(Snapshot snapshot) throws IOException {
    if (snapshot.getIndex() <= storedIndex) {
      return;
    }
    files.startNewFile();
    for (int chunkIndex = 0; chunkIndex < snapshot.chunks().size(); chunkIndex++) {
      files.appendRecord(ByteSlice.wrap(snapshot.getChunk(chunkIndex).toByteArray()));
    }
    files.sync();
    storedIndex = snapshot.getIndex();
    deleteFilesExcept(files.getActiveFileId());
  }

  private void deleteFilesExcept(long retainedFileId) throws IOException {
    for (long fileId : files.listFileIds()) {
      if (fileId != retainedFileId && fileId != files.getActiveFileId()) {
        files.deleteFile(fileId);
      }
    }
  }

  private static final class Recovery implements RecordLog.Visitor {
    private final List<ByteString> chunks = new ArrayList<>();
    private long currentFileId;
    private Snapshot newest = Snapshot.NONE;
    private long newestFileId;

    @Override
    public void visitRecord(RecordLocation location, ByteSlice payload) {
      RaftSnapshotChunk chunk = ByteStrings.parseMessage(RaftSnapshotChunk.parser(), payload);
      if (location.fileId() != currentFileId) {
        currentFileId = location.fileId();
        chunks.clear();
      }
      chunks.add(chunk.getData());
      RaftPosition position = chunk.getPosition();
      if (chunks.size() == chunk.getChunkCount() && position.getIndex() > newest.getIndex()) {
        newest = new Snapshot(position, List.copyOf(chunks));
        newestFileId = currentFileId;
      }
    }

    @Override
    public void handleDamage(RecordLog.Damage damage) {
      // A snapshot with a lost chunk never reaches its chunk count.
    }
  }
}
