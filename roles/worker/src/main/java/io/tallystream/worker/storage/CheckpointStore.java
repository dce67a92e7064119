package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.worker.blob.BlobStore;
import io.tallystream.worker.blob.StoredBlob;
import io.tallystream.worker.context.StorageSettings;
import io.tallystream.worker.context.WorkerContext;
import io.tallystream.worker.storage.WorkerStorage.Reader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The checkpoints that a worker holds, with one log record per chunk. A checkpoint is a full image
 * or, in formats 1 to 3, a chain of increments that starts with one. It is listed once all chunks
 * of its chain are synced, and leaves the list as a whole if one of them is damaged or unreadable.
 */
final class CheckpointStore implements BlobStore.Owner {
  static final Comparator<CheckpointRef> CHECKPOINT_ORDER =
      Comparator.comparingInt(CheckpointRef::getPartition)
          .thenComparingLong(CheckpointRef::getBatch)
          .thenComparingLong(CheckpointRef::getImageId);

  /** {@code parentBatch} is the batch of the image that this one extends; 0 for a full image. */
  record ChunkKey(CheckpointRef checkpoint, long parentBatch, int chunkIndex, int chunkCount) {
    static final int BYTES = 3 * Integer.BYTES + 3 * Long.BYTES;

    static ChunkKey decodeKey(ByteSlice encoded) {
      ByteReader input = new ByteReader(encoded);
      CheckpointRef checkpoint =
          CheckpointRef.newBuilder()
              .setPartition(input.readInt())
              .setBatch(input.readLong())
              .setImageId(input.readLong())
              .build();
      return new ChunkKey(checkpoint, input.readLong(), input.readInt(), input.readInt());
    }

    ByteSlice encodeKey() {
      ByteWriter output = new ByteWriter(BYTES);
      output.writeInt(checkpoint.getPartition());
      output.writeLong(checkpoint.getBatch());
      output.writeLong(checkpoint.getImageId());
      output.writeLong(parentBatch);
      output.writeInt(chunkIndex);
      output.writeInt(chunkCount);
      return output.asSlice();
    }
  }

  private static final class Image {
    final CheckpointRef checkpoint;
    final long parentBatch;
    final NavigableMap<Integer, StoredBlob> chunksByIndex = new TreeMap<>();
    final NavigableSet<Integer> unreadableIndexes = new TreeSet<>();

    /** Whether all of its own chunks are synced. */
    boolean synced;

    /** Whether it and all images that it extends are synced and readable. */
    boolean complete;

    /** Whether it is kept only for the increments that extend it. */
    boolean obsolete;

    Image(CheckpointRef checkpoint, long parentBatch) {
      this.checkpoint = checkpoint;
      this.parentBatch = parentBatch;
    }

    boolean isReadable() {
      return unreadableIndexes.isEmpty();
    }

    /** Returns the index of the first chunk that is unreadable or yet to be appended. */
    int getNextChunkIndex() {
      return isReadable() ? chunksByIndex.size() : unreadableIndexes.first();
    }

    CheckpointRef getParent() {
      return checkpoint.toBuilder().setBatch(parentBatch).build();
    }
  }

  private final WorkerContext context;
  private final NavigableMap<CheckpointRef, Image> images = new TreeMap<>(CHECKPOINT_ORDER);
  private final BlobStore store;

  /** The complete images that are not obsolete, in order. Every report copies it. */
  private final List<CheckpointRef> listed = new ArrayList<>();

  /** The images that would be listed, were it not for a read error in their chain. */
  private final NavigableSet<CheckpointRef> unreadable = new TreeSet<>(CHECKPOINT_ORDER);

  private long fullImageBytes;

  /** Recovers the log and deletes the checkpoints of which a chunk is missing. */
  CheckpointStore(WorkerContext context) throws IOException {
    this.context = context;
    store =
        new BlobStore(
            context,
            "checkpoint",
            ChunkKey.BYTES,
            context.getSetting(StorageSettings.SYNC_DELAY_MILLIS),
            this);
    store.replayRecords();
    for (Image image : images.values()) {
      updateListing(image);
    }
    List.copyOf(images.values()).stream()
        .filter(image -> !image.complete)
        .forEach(this::removeImage);
  }

  BlobStore getStore() {
    return store;
  }

  boolean containsCheckpoint(CheckpointRef checkpoint) {
    Image image = images.get(checkpoint);
    return image != null && image.complete;
  }

  /** Returns the latest image in the chain of {@code checkpoint} that needs chunks, or null. */
  @Nullable CheckpointRef findMissingImage(CheckpointRef checkpoint) {
    Image image = images.get(checkpoint);
    if (image == null || !image.synced || !image.isReadable()) {
      return checkpoint;
    }
    return image.parentBatch == 0 ? null : findMissingImage(image.getParent());
  }

  /**
   * Appends the next {@code chunks} of an image, and runs {@code onSynced} once they are synced. A
   * caller that stops before the chain is complete calls {@link #deleteIncompleteImages}.
   */
  void appendChunks(
      CheckpointRef checkpoint,
      long parentBatch,
      List<ByteSlice> chunks,
      int chunkCount,
      Runnable onSynced) {
    Image image = images.computeIfAbsent(checkpoint, key -> new Image(key, parentBatch));
    int chunkIndex = image.getNextChunkIndex();
    for (ByteSlice chunk : chunks) {
      ChunkKey key = new ChunkKey(checkpoint, parentBatch, chunkIndex++, chunkCount);
      StoredBlob stored = image.chunksByIndex.get(key.chunkIndex());
      if (stored == null) {
        putChunk(image, key.chunkIndex(), store.appendRecord(key.encodeKey(), chunk));
      } else if (stored.readFailed) {
        store.rewriteRecord(stored, chunk);
      }
    }
    boolean lastChunkAppended = image.chunksByIndex.size() == chunkCount;
    store.runAfterSync(
        () -> {
          image.synced |= lastChunkAppended;
          updateChain(checkpoint);
          onSynced.run();
        });
  }

  /** Returns the index of the chunk with which the next {@link #appendChunks} must start. */
  int getNextChunkIndex(CheckpointRef checkpoint) {
    Image image = images.get(checkpoint);
    return image == null ? 0 : image.getNextChunkIndex();
  }

  /** Returns the chunks of one image that were appended so far, in order. */
  List<StoredBlob> listChunks(CheckpointRef checkpoint) {
    Image image = images.get(checkpoint);
    return image == null ? List.of() : List.copyOf(image.chunksByIndex.values());
  }

  /** Returns the batch of the image that a stored one extends; 0 for a full image. */
  long getParentBatch(CheckpointRef checkpoint) {
    return Objects.requireNonNull(images.get(checkpoint)).parentBatch;
  }

  /** Removes {@code checkpoint} from the list. Its chunks stay while an increment extends it. */
  void deleteCheckpoint(CheckpointRef checkpoint) {
    Image image = images.get(checkpoint);
    if (image != null) {
      image.obsolete = true;
      updateChain(checkpoint);
    }
  }

  /** Deletes the images that share a chain with {@code checkpoint} and cannot be loaded. */
  void deleteIncompleteImages(CheckpointRef checkpoint) {
    listRelatedImages(checkpoint).stream()
        .filter(image -> !isChainSynced(image))
        .forEach(this::removeImage);
    updateChain(checkpoint);
  }

  List<CheckpointRef> listCheckpoints() {
    return List.copyOf(listed);
  }

  List<CheckpointRef> listUnreadableCheckpoints() {
    return List.copyOf(unreadable);
  }

  /** Returns the size of the stored images that are not increments. */
  long getFullImageBytes() {
    return fullImageBytes;
  }

  /** Reads the chunks of the whole chain, beginning with the full image. */
  Reader createReader(CheckpointRef checkpoint) {
    if (containsCheckpoint(checkpoint)) {
      context
          .getMetric("checkpoint_chains_read_total", "Checkpoints read with their increments.")
          .add(getParentBatch(checkpoint) == 0 ? 0 : 1);
      return createReader(listChainChunks(checkpoint));
    }
    return () -> {
      throw new IOException(
          "The checkpoint of partition %d at batch %d is not stored on %s"
              .formatted(checkpoint.getPartition(), checkpoint.getBatch(), context.node().name()));
    };
  }

  Reader createReader(List<StoredBlob> chunks) {
    StoredBlobReader reader = new StoredBlobReader(store);
    chunks.forEach(chunk -> reader.addRecord(chunk, null));
    return reader;
  }

  @Override
  public void recoverRecord(StoredBlob record) {
    ChunkKey key = ChunkKey.decodeKey(record.key);
    Image image =
        images.computeIfAbsent(
            key.checkpoint(), checkpoint -> new Image(checkpoint, key.parentBatch()));
    putChunk(image, key.chunkIndex(), record);
    image.synced = image.chunksByIndex.size() == key.chunkCount();
  }

  @Override
  public void handleDamage(StoredBlob record) {
    CheckpointRef checkpoint = ChunkKey.decodeKey(record.key).checkpoint();
    Image image = images.get(checkpoint);
    if (image != null) {
      removeImage(image);
      deleteIncompleteImages(checkpoint);
    }
  }

  @Override
  public void updateReadability(StoredBlob record) {
    ChunkKey key = ChunkKey.decodeKey(record.key);
    Image image = Objects.requireNonNull(images.get(key.checkpoint()));
    if (record.readFailed) {
      image.unreadableIndexes.add(key.chunkIndex());
    } else {
      image.unreadableIndexes.remove(key.chunkIndex());
    }
    updateChain(key.checkpoint());
  }

  private List<StoredBlob> listChainChunks(CheckpointRef checkpoint) {
    Image image = Objects.requireNonNull(images.get(checkpoint));
    List<StoredBlob> chunks =
        image.parentBatch == 0 ? new ArrayList<>() : listChainChunks(image.getParent());
    chunks.addAll(image.chunksByIndex.values());
    return chunks;
  }

  private boolean isChainSynced(Image image) {
    if (!image.synced || image.parentBatch == 0) {
      return image.synced;
    }
    Image parent = images.get(image.getParent());
    return parent != null && isChainSynced(parent);
  }

  /** Marks the complete images of a chain, and deletes the obsolete ones that nothing extends. */
  private void updateChain(CheckpointRef checkpoint) {
    Set<Long> extendedBatches = new HashSet<>();
    for (Image image : listRelatedImages(checkpoint)) {
      if (image.obsolete && !extendedBatches.contains(image.checkpoint.getBatch())) {
        removeImage(image);
      } else {
        updateListing(image);
        extendedBatches.add(image.parentBatch);
      }
    }
  }

  /** Returns the images with the partition and the id of {@code checkpoint}, latest first. */
  private List<Image> listRelatedImages(CheckpointRef checkpoint) {
    return images
        .subMap(
            checkpoint.toBuilder().setBatch(0).build(), true,
            checkpoint.toBuilder().setBatch(Long.MAX_VALUE).build(), true)
        .descendingMap()
        .values()
        .stream()
        .filter(image -> image.checkpoint.getImageId() == checkpoint.getImageId())
        .toList();
  }

  private void updateListing(Image image) {
    image.complete = findMissingImage(image.checkpoint) == null;
    if (!image.complete && !image.obsolete && isChainSynced(image)) {
      unreadable.add(image.checkpoint);
    } else {
      unreadable.remove(image.checkpoint);
    }
    int index = Collections.binarySearch(listed, image.checkpoint, CHECKPOINT_ORDER);
    boolean usable = image.complete && !image.obsolete;
    if (usable && index < 0) {
      listed.add(-index - 1, image.checkpoint);
    } else if (!usable && index >= 0) {
      listed.remove(index);
    }
  }

  private void putChunk(Image image, int chunkIndex, StoredBlob chunk) {
    fullImageBytes += image.parentBatch == 0 ? chunk.getStoredBytes() : 0;
    StoredBlob earlierCopy = image.chunksByIndex.put(chunkIndex, chunk);
    if (earlierCopy != null) {
      deleteChunk(image, earlierCopy);
    }
  }

  private void deleteChunk(Image image, StoredBlob chunk) {
    fullImageBytes -= image.parentBatch == 0 ? chunk.getStoredBytes() : 0;
    store.deleteRecord(chunk);
  }

  private void removeImage(Image image) {
    images.remove(image.checkpoint);
    image.obsolete = true;
    updateListing(image);
    image.chunksByIndex.values().forEach(chunk -> deleteChunk(image, chunk));
  }
}
