package io.tallystream.worker.execution;

import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.Envelope;
import io.tallystream.protocol.proto.ImageChunk;
import io.tallystream.protocol.transport.Priority;
import io.tallystream.protocol.transport.Requests;
import io.tallystream.worker.storage.CheckpointImage;

/**
 * Sends checkpoint images to ledger nodes. It repeats nothing, since a ledger node can merge its
 * own.
 */
final class ImageSender {
  /** No image starts while those in transit take this fraction of the heap. */
  private static final int HEAP_DIVISOR = 16;

  private final ExecutorContext context;
  private long retainedBytes;

  ImageSender(ExecutorContext context) {
    this.context = context;
  }

  long getRetainedBytes() {
    return retainedBytes;
  }

  /** The first chunk has no rows, so a refusal costs little. */
  void offerImage(String node, CheckpointImage image) {
    if (retainedBytes < context.environment().getMaxHeapBytes() / HEAP_DIVISOR) {
      retainedBytes += image.getByteCount();
      sendChunk(node, image, 0);
    }
  }

  private void sendChunk(String node, CheckpointImage image, int chunkIndex) {
    Runnable onEnded = () -> retainedBytes -= image.getByteCount();
    context
        .messenger()
        .getRequests()
        .sendRequest(
            new Requests.Target(node, Priority.CHECKPOINT, Requests.Deadline.LONG),
            Envelope.newBuilder()
                .setImageChunk(
                    ImageChunk.newBuilder()
                        .setPartition(image.checkpoint().getPartition())
                        .setContent(ByteStrings.wrapSlice(image.chunks().get(chunkIndex)))),
            response -> {
              if (response.getImageChunkStored() && chunkIndex + 1 < image.chunks().size()) {
                sendChunk(node, image, chunkIndex + 1);
              } else {
                onEnded.run();
              }
            },
            onEnded);
  }
}
