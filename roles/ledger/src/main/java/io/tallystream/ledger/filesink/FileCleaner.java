package io.tallystream.ledger.filesink;

import io.tallystream.ledger.store.DataLog;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.StoredSnapshot;
import java.io.IOException;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Deletes the files that the index does not refer to. Used by the compaction thread only. */
final class FileCleaner {
  /** What the index refers to in one log of snapshots. */
  private final class Usage {
    final DataLog log;
    final long firstOpenFileId;
    final Set<Long> fileIds = new HashSet<>();
    long firstMovableFileId = Long.MAX_VALUE;
    long byteCount;

    Usage(DataLog log, long firstPendingFileId) {
      this.log = log;
      firstOpenFileId = Math.min(log.getActiveFileId(), firstPendingFileId);
    }

    void addSnapshot(LayerStack stack, boolean movable) {
      byteCount += stack.getSnapshotBytes();
      streamFileIds(stack.getSnapshot())
          .forEach(
              fileId -> {
                fileIds.add(fileId);
                firstMovableFileId =
                    movable ? Math.min(firstMovableFileId, fileId) : firstMovableFileId;
              });
    }

    /** Returns the file whose snapshots should be rewritten, if the log is mostly garbage, or 0. */
    long deleteFiles(long keptFileId) throws IOException {
      for (long fileId : log.listFileIds()) {
        if (fileId < firstOpenFileId && fileId != keptFileId && !fileIds.contains(fileId)) {
          log.deleteFile(fileId);
        }
      }
      boolean sparse = fileIds.size() > 4 + 3 * byteCount / fileBytes;
      return sparse && firstMovableFileId < firstOpenFileId ? firstMovableFileId : 0;
    }
  }

  private final SinkFiles files;
  private final long fileBytes;
  private final LongSupplier firstPendingStateFileId;
  private long sparseSnapshotFileId;
  private long sparseStateFileId;

  FileCleaner(SinkFiles files, long fileBytes, LongSupplier firstPendingStateFileId) {
    this.firstPendingStateFileId = firstPendingStateFileId;
    this.files = files;
    this.fileBytes = fileBytes;
  }

  /** Returns whether keyed rows should be rewritten, so that a file can be deleted. */
  boolean pinsSnapshotFile(StoredSnapshot snapshot) {
    return usesFile(snapshot, sparseSnapshotFileId);
  }

  /** As {@link #pinsSnapshotFile}, for the image of a state. */
  boolean pinsStateFile(StoredSnapshot image) {
    return usesFile(image, sparseStateFileId);
  }

  void deleteUnreferencedFiles() throws IOException {
    SinkIndex index = files.index;
    long firstCommitFileId;
    Usage snapshots;
    Usage states;
    // Under the write lock, no write is between appending its records and storing their references.
    synchronized (files) {
      firstCommitFileId =
          index.history.isEmpty()
              ? files.commitLog.getActiveFileId()
              : index.history.firstEntry().getValue().getFirstFileId();
      snapshots = new Usage(files.snapshotLog, Long.MAX_VALUE);
      states =
          new Usage(
              files.stateLog,
              Math.min(firstPendingStateFileId.getAsLong(), files.getFirstStagedFileId()));
      for (PartitionIndex partition : index.listPartitions()) {
        firstCommitFileId = Math.min(firstCommitFileId, partition.getFirstCommitFileId());
        snapshots.addSnapshot(partition.keyed, /* movable= */ true);
        states.addSnapshot(partition.state, /* movable= */ true);
        partition.retiredStates.forEach(
            retired -> states.addSnapshot(retired, /* movable= */ false));
      }
    }
    files.commitLog.deleteFilesBefore(firstCommitFileId);
    sparseSnapshotFileId = snapshots.deleteFiles(files.getImageFileId());
    sparseStateFileId = states.deleteFiles(0);
  }

  void deleteRecycledFiles() throws IOException {
    for (DataLog log : List.of(files.commitLog, files.snapshotLog, files.stateLog)) {
      log.deleteRecycledFiles();
    }
  }

  private static boolean usesFile(StoredSnapshot snapshot, long fileId) {
    return fileId != 0 && streamFileIds(snapshot).anyMatch(usedId -> usedId == fileId);
  }

  private static Stream<Long> streamFileIds(StoredSnapshot snapshot) {
    return Stream.concat(
        snapshot.getChunksList().stream().map(RecordReference::getFileId),
        snapshot.getRunsList().stream().flatMap(run -> run.getFileIdsList().stream()));
  }
}
