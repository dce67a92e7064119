package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.FetchRequest;
import io.tallystream.protocol.proto.FetchResponse;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the missing images of one checkpoint, latest first. A partial copy is deleted when the
 * transfer ends.
 */
final class CheckpointTransfer implements Transfer {
  private final CheckpointRef checkpoint;
  private final String source;
  private final CheckpointStore checkpoints;
  private final LongPredicate admitsBytes;
  private final Runnable onFinished;

  CheckpointTransfer(
      CheckpointRef checkpoint,
      String source,
      CheckpointStore checkpoints,
      LongPredicate admitsBytes,
      Runnable onFinished) {
    this.checkpoint = checkpoint;
    this.source = source;
    this.checkpoints = checkpoints;
    this.admitsBytes = admitsBytes;
    this.onFinished = onFinished;
  }

  @Override
  public CheckpointRef getKey() {
    return checkpoint;
  }

  @Override
  public String getSource() {
    return source;
  }

  /** Checkpoints of one chain would fetch the same images. */
  @Override
  public Object getExclusionKey() {
    return checkpoint.toBuilder().clearBatch().build();
  }

  @Override
  public FetchRequest.@Nullable Builder createRequest() {
    CheckpointRef image = checkpoints.findMissingImage(checkpoint);
    return image == null
        ? null
        : FetchRequest.newBuilder()
            .setCheckpoint(image)
            .setFirstChunk(checkpoints.getNextChunkIndex(image));
  }

  @Override
  public boolean storePage(
      FetchRequest request, FetchResponse response, List<ByteSlice> items, Runnable onSynced) {
    CheckpointRef image = request.getCheckpoint();

    // The index differs if an earlier chunk was found damaged, which deletes the partial copy.
    if (request.getFirstChunk() != checkpoints.getNextChunkIndex(image)
        || response.getParentBatch() >= image.getBatch()
        || !admitsBytes.test(Transfer.sumLengths(items))) {
      return false;
    }
    checkpoints.appendChunks(
        image, response.getParentBatch(), items, response.getChunkCount(), onSynced);
    return true;
  }

  @Override
  public void finishTransfer() {
    checkpoints.deleteIncompleteImages(checkpoint);
    onFinished.run();
  }
}
