package io.tallystream.ledger.filesink;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.sink.SinkSpec;
import io.tallystream.protocol.changelog.StateContent;
import io.tallystream.protocol.changelog.StateImage;
import io.tallystream.protocol.proto.ImageHeader;
import io.tallystream.protocol.proto.SinkChange;
import io.tallystream.protocol.proto.StateChanges;
import io.tallystream.protocol.proto.StateStep;
import io.tallystream.protocol.proto.StoredSnapshot;
import io.tallystream.runtime.Metrics;
import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Stores reducers' images chunk by chunk, and lets them replace the changes up to their batch. That
 * saves a merge, and nothing depends on it. Used by the compaction thread only; see
 * journal/one-image.md.
 */
final class ImageReceiver {
  /** The compaction steps without a chunk after which an image is abandoned; a minute if idle. */
  private static final int MAX_IDLE_STEP_COUNT = 240;

  private static final class PendingImage {
    final ImageHeader header;
    final long generation;
    final long firstFileId;
    final StoredSnapshot.Builder snapshot;
    int nextChunkIndex;
    int idleStepCount;
    boolean complete;

    /** Whether the sink has published the image's batch with the image's output hash. */
    boolean verified;

    PendingImage(ImageHeader header, long generation, long firstFileId) {
      this.header = header;
      this.generation = generation;
      this.firstFileId = firstFileId;
      snapshot =
          StoredSnapshot.newBuilder()
              .setPartition(header.getPartition())
              .setBatch(header.getBatch());
    }
  }

  private final SinkSpec spec;
  private final SinkFiles files;
  private final SinkIndex index;
  private final Metrics.Metric imageCount;
  private final Map<Integer, PendingImage> imagesByPartition = new TreeMap<>();
  private final BitSet offeredPartitions = new BitSet();

  ImageReceiver(SinkSpec spec, SinkFiles files, Metrics metrics) {
    this.spec = spec;
    this.files = files;
    index = files.index;
    imageCount =
        metrics.getMetric(
            "ledger_received_images_total", "Reducers' images that replaced a merge.");
  }

  /**
   * Returns whether it stored the chunk. An image starts only if its header passes {@code isDue}.
   */
  boolean storeChunk(ByteSlice encoded, Predicate<ImageHeader> isDue) throws IOException {
    StateChanges chunk = StateImage.decodeChunk(encoded);
    ImageHeader header = chunk.getImageHeader();
    if (chunk.getChunkIndex() == 0 && header.getHasChangelog()) {
      offeredPartitions.set(header.getPartition());
      synchronized (index) {
        if (!index.isRebuilding()
            && !hasCompleteImage(header.getPartition())
            && isDue.test(header)) {
          imagesByPartition.put(
              header.getPartition(),
              new PendingImage(
                  header, index.getToken().generation(), files.stateLog.getActiveFileId()));
        }
      }
    }
    PendingImage image = imagesByPartition.get(header.getPartition());
    if (image == null
        || !image.header.equals(header)
        || image.nextChunkIndex != chunk.getChunkIndex()) {
      return false;
    }
    for (StateStep step : chunk.getStepsList()) {
      image.snapshot.addChunks(files.stateLog.appendBytes(StateContent.encodeStep(step)));
    }
    if (chunk.getLastChunk()) {
      files.stateLog.sync();
    }
    image.nextChunkIndex++;
    image.idleStepCount = 0;
    image.complete = chunk.getLastChunk();
    return true;
  }

  /** Makes the complete and verified images up to {@code maxBatch} current. */
  void installImages(long maxBatch) throws IOException {
    for (PendingImage image : List.copyOf(imagesByPartition.values())) {
      synchronized (files) {
        if (!verifyImage(image)) {
          imagesByPartition.remove(image.header.getPartition());
        } else if (image.complete && image.verified && image.header.getBatch() <= maxBatch) {
          imagesByPartition.remove(image.header.getPartition());
          files.writeChange(SinkChange.newBuilder().setCompactedState(image.snapshot));
          imageCount.increment();
        }
      }
    }
  }

  /** Returns whether a reducer has offered an image since the last {@link #recordMerge}. */
  boolean expectsImage(int partition) {
    return offeredPartitions.get(partition);
  }

  void recordMerge(int partition) {
    offeredPartitions.clear(partition);
  }

  /** Returns the first file of the state log that a pending image may use. */
  long getFirstFileId() {
    return imagesByPartition.values().stream()
        .mapToLong(image -> image.firstFileId)
        .min()
        .orElse(Long.MAX_VALUE);
  }

  private boolean hasCompleteImage(int partition) {
    PendingImage image = imagesByPartition.get(partition);
    return image != null && image.complete;
  }

  /** Returns false if {@code image} can never be installed. */
  private boolean verifyImage(PendingImage image) {
    ImageHeader header = image.header;
    if (image.generation != index.getToken().generation()
        || header.getBatch()
            <= index.getPartition(header.getPartition()).state.getSnapshot().getBatch()
        || (!image.complete && ++image.idleStepCount > MAX_IDLE_STEP_COUNT)) {
      return false;
    }
    if (image.verified || header.getBatch() > index.getPublishedBatch()) {
      return true;
    }
    SinkIndex.Hashes hashes = index.recentHashes.get(header.getBatch());
    image.verified =
        hashes != null
            && hashes.outputHashes().get(spec.getLocalIndex(header.getPartition()))
                == header.getOutputHash();
    return image.verified;
  }
}
