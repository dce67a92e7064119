package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.FetchRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fetches one checkpoint. A partial copy is deleted when the transfer ends. */
final class CheckpointTransfer implements Transfer {
  private final CheckpointRef checkpoint;
  private final String source;
  private final CheckpointStore checkpoints;
  private final DiskSpace diskSpace;
  private final Runnable onStored;

  CheckpointTransfer(
      CheckpointRef checkpoint,
      String source,
      CheckpointStore checkpoints,
      DiskSpace diskSpace,
      Runnable onStored) {
    this.checkpoint = checkpoint;
    this.source = source;
    this.checkpoints = checkpoints;
    this.diskSpace = diskSpace;
    this.onStored = onStored;
  }

  @Override
  public CheckpointRef getKey() {
    return checkpoint;
  }

  @Override
  public String getSource() {
    return source;
  }

  @Override
  public FetchRequest.@Nullable Builder createRequest() {
    return checkpoints.containsCheckpoint(checkpoint)
        ? null
        : FetchRequest.newBuilder().setCheckpoint(checkpoint).setFirstChunk(getStoredChunkCount());
  }

  @Override
  public boolean storePage(
      FetchRequest request, List<ByteSlice> items, int chunkCount, Runnable onSynced) {
    // The count differs if an earlier chunk was found damaged, which deletes the partial copy.
    if (request.getFirstChunk() != getStoredChunkCount()
        || !diskSpace.canWriteCheckpoint(Transfer.sumLengths(items))) {
      return false;
    }
    checkpoints.appendChunks(checkpoint, items, chunkCount, onSynced);
    return true;
  }

  @Override
  public void finishTransfer() {
    if (checkpoints.containsCheckpoint(checkpoint)) {
      onStored.run();
    } else {
      checkpoints.deleteCheckpoint(checkpoint);
    }
  }

  private int getStoredChunkCount() {
    return checkpoints.listChunks(checkpoint).size();
  }
}
