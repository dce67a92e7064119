package io.tallystream.ledger.filesink;

import io.tallystream.protocol.proto.StoredCommit;
import io.tallystream.protocol.proto.StoredLayers;
import io.tallystream.protocol.proto.StoredPartition;
import io.tallystream.protocol.proto.StoredSnapshot;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Where one partition's rows are. Keyed layers hold whole rows: final ones, and those that release
 * 0.1 committed. The state's layers hold its image and its changelog.
 */
final class PartitionIndex {
  /** The records that hold the totals as of one batch. */
  record Version(int partition, LayerStack.Layers keyed, LayerStack.Layers state) {}

  /** A retired delta counts as at least this much history, which bounds the index's memory. */
  private static final long RETIRED_DELTA_BYTES = 2048;

  final LayerStack keyed;
  final LayerStack state;
  final Deque<StoredCommit> unpublished = new ArrayDeque<>();

  /** Earlier images of the state with their deltas, oldest first, while the history needs them. */
  final Deque<LayerStack> retiredStates = new ArrayDeque<>();

  private final boolean bootstrapped;
  private long outputHash;

  PartitionIndex(StoredPartition stored) {
    bootstrapped = stored.hasSnapshot();
    keyed = new LayerStack(stored.getSnapshot(), stored.getDeltasList(), 0);
    state = readStack(stored.getState());
    stored.getRetiredStatesList().forEach(retired -> retiredStates.add(readStack(retired)));
    outputHash = stored.getOutputHash();
    unpublished.addAll(stored.getUnpublishedList());
  }

  /** Copies the references now, and builds the message when the result is called. */
  Supplier<StoredPartition> captureState() {
    StoredPartition.Builder stored =
        StoredPartition.newBuilder().setOutputHash(outputHash).addAllUnpublished(unpublished);
    Supplier<StoredLayers> capturedKeyed = keyed.captureState();
    Supplier<StoredLayers> capturedState = state.captureState();
    List<Supplier<StoredLayers>> capturedRetired =
        retiredStates.stream().map(LayerStack::captureState).toList();
    return () -> {
      StoredLayers keyedLayers = capturedKeyed.get();
      if (bootstrapped) {
        stored.setSnapshot(keyedLayers.getSnapshot());
      }
      capturedRetired.forEach(retired -> stored.addRetiredStates(retired.get()));
      return stored.addAllDeltas(keyedLayers.getDeltasList()).setState(capturedState.get()).build();
    };
  }

  boolean isBootstrapped() {
    return bootstrapped;
  }

  long getOutputHash() {
    return outputHash;
  }

  /** Returns the oldest batch of which {@link #getVersion} has the totals. */
  long getFirstBatch() {
    return Math.max(keyed.getSnapshot().getBatch(), state.getSnapshot().getBatch());
  }

  Version getVersion(long batch) {
    return new Version(
        keyed.getSnapshot().getPartition(), keyed.getLayers(batch), state.getLayers(batch));
  }

  /** Returns the image before {@code batch} with all its deltas; no records if it is gone. */
  LayerStack.Layers findStateLayers(long batch) {
    return Stream.concat(retiredStates.stream(), Stream.of(state))
        .filter(stack -> stack.getSnapshot().getBatch() < batch)
        .reduce((older, newer) -> newer)
        .map(stack -> stack.getLayers(Long.MAX_VALUE))
        .orElse(LayerStack.Layers.NONE);
  }

  /** Returns the state's deltas after {@code baseBatch} up to {@code batch}, if none is gone. */
  Optional<List<Layer>> findStateDeltas(long baseBatch, long batch) {
    Deque<Layer> found = new ArrayDeque<>();
    state.prependDeltas(baseBatch, batch, found);
    long imageBatch = state.getSnapshot().getBatch();
    if (imageBatch > baseBatch) {
      // The last retired state serves only if it ends where the present image begins.
      LayerStack retired = retiredStates.peekLast();
      if (retired == null
          || retired.getSnapshot().getBatch() > baseBatch
          || retired.deltas.getLast().batch != imageBatch) {
        return Optional.empty();
      }
      retired.prependDeltas(baseBatch, batch, found);
    }
    return Optional.of(List.copyOf(found));
  }

  /** Returns what the retired states add to the size of the history. */
  long getRetiredBytes() {
    long byteCount = 0;
    for (LayerStack retired : retiredStates) {
      byteCount +=
          Math.max(retired.getSnapshotBytes(), RETIRED_DELTA_BYTES * retired.deltas.size());
    }
    return byteCount;
  }

  /** Returns the first file of the commit log that this partition needs. */
  long getFirstCommitFileId() {
    return Math.min(
        Math.min(
            keyed.getFirstCommitFileId(),
            (retiredStates.isEmpty() ? state : retiredStates.getFirst()).getFirstCommitFileId()),
        unpublished.isEmpty() ? Long.MAX_VALUE : unpublished.getFirst().getFirstFileId());
  }

  void publishCommits(long batch) {
    while (!unpublished.isEmpty() && unpublished.getFirst().getBatch() <= batch) {
      StoredCommit commit = unpublished.removeFirst();
      outputHash = commit.getOutputHash();
      if (commit.hasStateChanges()) {
        state.addDelta(commit.getBatch(), commit.getStateChanges());
      } else if (commit.getRows().getRowCount() > 0) {
        keyed.addDelta(commit.getBatch(), commit.getRows());
      }
      if (commit.getFinalRows().getRowCount() > 0) {
        keyed.addDelta(commit.getBatch(), commit.getFinalRows());
      }
      if (commit.getRowsOmitted()) {
        state.lastOmittedBatch = commit.getBatch();
      }
    }
  }

  /** Retires the present image if the history from {@code firstHistoryBatch} on needs it. */
  void replaceStateImage(StoredSnapshot image, long firstHistoryBatch) {
    LayerStack retired = state.copyUpTo(image.getBatch());
    if (!retired.deltas.isEmpty()
        && retired.lastOmittedBatch
            >= Math.max(firstHistoryBatch, retired.deltas.getFirst().batch)) {
      retiredStates.add(retired);
    }
    state.replaceSnapshot(image);
  }

  void dropRetiredStates(long firstHistoryBatch) {
    while (!retiredStates.isEmpty()
        && retiredStates.getFirst().lastOmittedBatch < firstHistoryBatch) {
      retiredStates.removeFirst();
    }
  }

  private static LayerStack readStack(StoredLayers stored) {
    return new LayerStack(
        stored.getSnapshot(), stored.getDeltasList(), stored.getLastOmittedBatch());
  }
}
