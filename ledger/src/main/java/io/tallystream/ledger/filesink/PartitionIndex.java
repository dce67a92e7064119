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
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Where one partition's rows are: a snapshot, the published deltas after it, and later commits. */
final class PartitionIndex {
  /** The records that hold the totals as of one batch. Deltas are in batch order. */
  record Version(int partition, List<Layer> chunks, List<Layer> deltas) {}

  final Deque<Layer> deltas = new ArrayDeque<>();
  final Deque<StoredCommit> unpublished = new ArrayDeque<>();
  private @Nullable StoredSnapshot snapshot;
  private List<Layer> chunks = List.of();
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

  /** Copies the references now, and builds the message when the result is called. */
  Supplier<StoredPartition> captureState() {
    StoredPartition.Builder stored =
        StoredPartition.newBuilder().setOutputHash(outputHash).addAllUnpublished(unpublished);
    if (snapshot != null) {
      stored.setSnapshot(snapshot);
    }
    // A typed array would check, and so load, each of up to a million elements.
    Object[] capturedDeltas = deltas.toArray();
    return () -> {
      for (Object captured : capturedDeltas) {
        Layer delta = (Layer) captured;
        stored.addDeltas(StoredDelta.newBuilder().setBatch(delta.batch).setRows(delta.rows));
      }
      return stored.build();
    };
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
        getSnapshot().getPartition(),
        chunks,
        deltas.stream().takeWhile(delta -> delta.batch <= batch).toList());
  }

  /** Returns the first file of the commit log that this partition needs. */
  long getFirstCommitFileId() {
    if (!deltas.isEmpty()) {
      return deltas.getFirst().rows.getFileId();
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
    chunks =
        replacement.getChunksList().stream()
            .map(chunk -> new Layer(replacement.getBatch(), chunk))
            .toList();
    snapshotBytes = sumLengths(replacement.getChunksList());
    while (!deltas.isEmpty() && deltas.getFirst().batch <= replacement.getBatch()) {
      deltaBytes -= deltas.removeFirst().rows.getLength();
    }
  }

  static long sumLengths(List<RecordReference> references) {
    return references.stream().mapToLong(RecordReference::getLength).sum();
  }

  private void addDelta(long batch, RecordReference rows) {
    if (rows.getRowCount() > 0) {
      deltas.add(new Layer(batch, rows));
      deltaBytes += rows.getLength();
    }
  }
}
