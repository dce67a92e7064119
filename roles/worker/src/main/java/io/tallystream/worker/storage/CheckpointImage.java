package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.CheckpointRef;
import java.util.List;

/**
 * An image that is offered to its holders.
 *
 * @param parentBatch the batch of the image that this one extends; 0 for a full image
 */
public record CheckpointImage(CheckpointRef checkpoint, long parentBatch, List<ByteSlice> chunks) {
  public CheckpointImage {
    if (chunks.isEmpty()) {
      throw new IllegalArgumentException("chunks must not be empty");
    }
    chunks = List.copyOf(chunks);
  }

  public long getByteCount() {
    return Transfer.sumLengths(chunks);
  }
}
