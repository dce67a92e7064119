package io.tallystream.ledger.filesink;

import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.SortedRun;
import io.tallystream.protocol.proto.StoredDelta;
import io.tallystream.protocol.proto.StoredLayers;
import io.tallystream.protocol.proto.StoredSnapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A snapshot and the published deltas after it. */
final class LayerStack {
  /** The records that hold one version. Deltas are in batch order. */
  record Layers(List<Layer> chunks, List<Layer> deltas, List<SortedRun> runs) {
    static final Layers NONE = new Layers(List.of(), List.of());

    Layers(List<Layer> chunks, List<Layer> deltas) {
      this(chunks, deltas, List.of());
    }

    boolean isEmpty() {
      return chunks.isEmpty() && deltas.isEmpty() && runs.isEmpty();
    }

    long countRows() {
      return Layer.countRows(chunks)
          + Layer.countRows(deltas)
          + runs.stream().mapToLong(SortedRun::getRowCount).sum();
    }

    long countBytes() {
      return Layer.sumLengths(chunks)
          + Layer.sumLengths(deltas)
          + runs.stream().mapToLong(SortedRun::getByteCount).sum();
    }
  }

  final Deque<Layer> deltas = new ArrayDeque<>();

  /** No delta of a later batch stands for rows that its commit omitted. */
  long lastOmittedBatch;

  private StoredSnapshot snapshot = StoredSnapshot.getDefaultInstance();
  private List<Layer> chunks = List.of();
  private long snapshotBytes;
  private long deltaBytes;

  LayerStack(StoredSnapshot snapshot, List<StoredDelta> storedDeltas, long lastOmittedBatch) {
    replaceSnapshot(snapshot);
    storedDeltas.forEach(delta -> addDelta(delta.getBatch(), delta.getRows()));
    this.lastOmittedBatch = lastOmittedBatch;
  }

  static long sumLengths(List<RecordReference> references) {
    return references.stream().mapToLong(RecordReference::getLength).sum();
  }

  /** Copies the references now, and builds the message when the result is called. */
  Supplier<StoredLayers> captureState() {
    StoredLayers.Builder stored =
        StoredLayers.newBuilder().setSnapshot(snapshot).setLastOmittedBatch(lastOmittedBatch);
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

  StoredSnapshot getSnapshot() {
    return snapshot;
  }

  long getSnapshotBytes() {
    return snapshotBytes;
  }

  long getDeltaBytes() {
    return deltaBytes;
  }

  Layers getLayers(long batch) {
    return new Layers(
        chunks,
        deltas.stream().takeWhile(delta -> delta.batch <= batch).toList(),
        snapshot.getRunsList());
  }

  /** Puts the deltas after {@code baseBatch} up to {@code batch} before those in {@code target}. */
  void prependDeltas(long baseBatch, long batch, Deque<Layer> target) {
    for (Iterator<Layer> newestFirst = deltas.descendingIterator(); newestFirst.hasNext(); ) {
      Layer delta = newestFirst.next();
      if (delta.batch <= baseBatch) {
        return;
      }
      if (delta.batch <= batch) {
        target.addFirst(delta);
      }
    }
  }

  /** Returns the first file of the commit log that the deltas need. */
  long getFirstCommitFileId() {
    return deltas.isEmpty() ? Long.MAX_VALUE : deltas.getFirst().rows.getFileId();
  }

  void addDelta(long batch, RecordReference rows) {
    deltas.add(new Layer(batch, rows));
    deltaBytes += rows.getLength();
  }

  /** Returns the present snapshot with the deltas up to {@code batch}. */
  LayerStack copyUpTo(long batch) {
    LayerStack copy = new LayerStack(snapshot, List.of(), Math.min(lastOmittedBatch, batch));
    getLayers(batch).deltas().forEach(delta -> copy.addDelta(delta.batch, delta.rows));
    return copy;
  }

  /** Drops the deltas that {@code replacement} includes. A chunk that stays keeps its filter. */
  void replaceSnapshot(StoredSnapshot replacement) {
    Map<RecordReference, Layer> keptChunks = new HashMap<>();
    chunks.forEach(chunk -> keptChunks.put(chunk.rows, chunk));
    snapshot = replacement;
    chunks =
        replacement.getChunksList().stream()
            .map(chunk -> keptChunks.getOrDefault(chunk, new Layer(0, chunk)))
            .toList();
    snapshotBytes = new Layers(chunks, List.of(), replacement.getRunsList()).countBytes();
    while (!deltas.isEmpty() && deltas.getFirst().batch <= replacement.getBatch()) {
      deltaBytes -= deltas.removeFirst().rows.getLength();
    }
  }
}
