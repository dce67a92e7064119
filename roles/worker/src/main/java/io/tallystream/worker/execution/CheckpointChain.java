package io.tallystream.worker.execution;

import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.worker.storage.CheckpointImage;
import java.util.List;

/**
 * An attempt's last full image and the increments after it; see journal/incremental-checkpoints.md.
 *
 * @param latest the last image
 * @param replicas the workers that all images were sent to
 */
record CheckpointChain(
    CheckpointRef latest,
    List<String> replicas,
    long fullImageBytes,
    long incrementBytes,
    int incrementCount) {
  /** Bounds the reads and fetches of one checkpoint when little state changes. */
  private static final int MAX_INCREMENT_COUNT = 15;

  static CheckpointChain startChain(CheckpointImage fullImage, List<String> replicas) {
    return new CheckpointChain(fullImage.checkpoint(), replicas, fullImage.getByteCount(), 0, 0);
  }

  CheckpointChain addIncrement(CheckpointImage increment) {
    return new CheckpointChain(
        increment.checkpoint(),
        replicas,
        fullImageBytes,
        incrementBytes + increment.getByteCount(),
        incrementCount + 1);
  }

  /** A new replica would have to fetch the whole chain, which is larger than a full image. */
  boolean acceptsIncrement(long batch, List<String> nextReplicas, long maxIncrementPercent) {
    return batch > latest.getBatch()
        && replicas.containsAll(nextReplicas)
        && incrementCount < MAX_INCREMENT_COUNT
        && 100 * incrementBytes < maxIncrementPercent * fullImageBytes;
  }
}
