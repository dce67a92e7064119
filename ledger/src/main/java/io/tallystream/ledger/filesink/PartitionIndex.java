package io.tallystream.ledger.filesink;

import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.StoredCommit;
import io.tallystream.protocol.proto.StoredDelta;
import io.tallystream.protocol.proto.StoredPartition;
import io.tallystream.protocol.proto.StoredSnapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Where one partition's rows are: a snapshot, the published deltas after it, and later commits. */
final class PartitionIndex {
  /** The records that hold the totals as of one batch. Deltas are in batch order. */
  record Version(StoredSnapshot snapshot, List<RecordReference> deltas) {}

  final Deque<StoredDelta> deltas = new ArrayDeque<>();
  final Deque<StoredCommit> unpublished = new ArrayDeque<>();
  private @Nullable StoredSnapshot snapshot;
  private long outputHash;
  private long snapshotBytes;
  private long deltaBytes;

  PartitionIndex(StoredPartition stored) {
    if (stored.hasSnapshot()) {
      replaceSnapshot(stored.getSnapshot());
    }
    outputHash = stored.getOutputHash();
    stored.getDeltasList().forEach(delta -> addDelta(delta.getBatch(), delta.getRows()));
    unpublished.addAll(stored.getUnpublishedList());
  }

  StoredPartition toStored() {
    StoredPartition.Builder stored =
        StoredPartition.newBuilder()
            .setOutputHash(outputHash)
            .addAllDeltas(deltas)
            .addAllUnpublished(unpublished);
    return snapshot == null ? stored.build() : stored.setSnapshot(snapshot).build();
  }

  boolean isSeeded() {
    return snapshot != null;
  }

  StoredSnapshot getSnapshot() {
    return Objects.requireNonNull(snapshot, "the partition has no seed");
  }

  List<RecordReference> listSnapshotChunks() {
    return snapshot == null ? List.of() : snapshot.getChunksList();
  }

  long getOutputHash() {
    return outputHash;
  }

  long getSnapshotBytes() {
    return snapshotBytes;
  }

  long getDeltaBytes() {
    return deltaBytes;
  }

  Version getVersion(long batch) {
    return new Version(
        getSnapshot(),
        deltas.stream()
            .takeWhile(delta -> delta.getBatch() <= batch)
            .map(StoredDelta::getRows)
            .toList());
  }

  /** Returns the first file of the commit log that this partition needs. */
  long getFirstCommitFileId() {
    if (!deltas.isEmpty()) {
      return deltas.getFirst().getRows().getFileId();
    }
    return unpublished.isEmpty() ? Long.MAX_VALUE : unpublished.getFirst().getFirstFileId();
  }

  void publishCommits(long batch) {
    while (!unpublished.isEmpty() && unpublished.getFirst().getBatch() <= batch) {
      StoredCommit commit = unpublished.removeFirst();
      outputHash = commit.getOutputHash();
      addDelta(commit.getBatch(), commit.getRows());
      addDelta(commit.getBatch(), commit.getFinalRows());
    }
  }

  void replaceSnapshot(StoredSnapshot replacement) {
    snapshot = replacement;
    snapshotBytes = sumLengths(replacement.getChunksList());
    while (!deltas.isEmpty() && deltas.getFirst().getBatch() <= replacement.getBatch()) {
      deltaBytes -= deltas.removeFirst().getRows().getLength();
    }
  }

  static long sumLengths(List<RecordReference> references) {
    return references.stream().mapToLong(RecordReference::getLength).sum();
  }

  private void addDelta(long batch, RecordReference rows) {
    if (rows.getRowCount() > 0) {
      deltas.add(StoredDelta.newBuilder().setBatch(batch).setRows(rows).build());
      deltaBytes += rows.getLength();
    }
  }
}
