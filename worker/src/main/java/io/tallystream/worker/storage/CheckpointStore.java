package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.worker.storage.WorkerStorage.Reader;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The checkpoints that a worker holds, with one log record per chunk. A checkpoint is listed once
 * all its chunks are synced, and leaves the list as a whole if one of them is damaged.
 */
final class CheckpointStore implements RecordStore.Owner {
  static final Comparator<CheckpointRef> CHECKPOINT_ORDER =
      Comparator.comparingInt(CheckpointRef::getPartition)
          .thenComparingLong(CheckpointRef::getBatch)
          .thenComparingLong(CheckpointRef::getImageId);

  private record ChunkKey(CheckpointRef checkpoint, int chunkIndex, int chunkCount) {
    static final int BYTES = 3 * Integer.BYTES + 2 * Long.BYTES;

    static ChunkKey decodeKey(ByteSlice encoded) {
      ByteReader input = new ByteReader(encoded);
      CheckpointRef checkpoint =
          CheckpointRef.newBuilder()
              .setPartition(input.readInt())
              .setBatch(input.readLong())
              .setImageId(input.readLong())
              .build();
      return new ChunkKey(checkpoint, input.readInt(), input.readInt());
    }

    ByteSlice encodeKey() {
      ByteWriter output = new ByteWriter(BYTES);
      output.writeInt(checkpoint.getPartition());
      output.writeLong(checkpoint.getBatch());
      output.writeLong(checkpoint.getImageId());
      output.writeInt(chunkIndex);
      output.writeInt(chunkCount);
      return output.asSlice();
    }
  }

  private static final class Image {
    final NavigableMap<Integer, StoredRecord> chunksByIndex = new TreeMap<>();
    boolean complete;
  }

  private final WorkerContext context;
  private final NavigableMap<CheckpointRef, Image> images = new TreeMap<>(CHECKPOINT_ORDER);
  private final RecordStore store;

  /** Recovers the log and deletes the checkpoints of which a chunk is missing. */
  CheckpointStore(WorkerContext context) throws IOException {
    this.context = context;
    store = new RecordStore(context, "checkpoint", ChunkKey.BYTES, 0, this);
    store.replayRecords();
    List.copyOf(images.keySet()).stream()
        .filter(checkpoint -> !containsCheckpoint(checkpoint))
        .forEach(this::deleteCheckpoint);
  }

  RecordStore getStore() {
    return store;
  }

  boolean containsCheckpoint(CheckpointRef checkpoint) {
    Image image = images.get(checkpoint);
    return image != null && image.complete;
  }

  /**
   * Appends the next {@code chunks} of a checkpoint, and runs {@code onSynced} once they are
   * synced. A caller that stops before the last chunk deletes the checkpoint.
   */
  void appendChunks(
      CheckpointRef checkpoint, List<ByteSlice> chunks, int chunkCount, Runnable onSynced) {
    Image image = images.computeIfAbsent(checkpoint, key -> new Image());
    for (ByteSlice chunk : chunks) {
      ChunkKey key = new ChunkKey(checkpoint, image.chunksByIndex.size(), chunkCount);
      image.chunksByIndex.put(key.chunkIndex(), store.appendRecord(key.encodeKey(), chunk));
    }
    boolean lastChunkAppended = image.chunksByIndex.size() == chunkCount;
    store.runAfterSync(
        () -> {
          image.complete |= lastChunkAppended;
          onSynced.run();
        });
  }

  /** Returns the chunks of {@code checkpoint} that were appended so far, in order. */
  List<StoredRecord> listChunks(CheckpointRef checkpoint) {
    Image image = images.get(checkpoint);
    return image == null ? List.of() : List.copyOf(image.chunksByIndex.values());
  }

  void deleteCheckpoint(CheckpointRef checkpoint) {
    Image image = images.remove(checkpoint);
    if (image != null) {
      image.chunksByIndex.values().forEach(store::deleteRecord);
    }
  }

  List<CheckpointRef> listCheckpoints() {
    List<CheckpointRef> checkpoints = new ArrayList<>(images.size());
    images.forEach(
        (checkpoint, image) -> {
          if (image.complete) {
            checkpoints.add(checkpoint);
          }
        });
    return checkpoints;
  }

  /** Returns the size of each partition's latest checkpoint, summed. */
  long getLatestCheckpointBytes() {
    long byteCount = 0;
    int lastPartition = -1;
    for (Map.Entry<CheckpointRef, Image> entry : images.descendingMap().entrySet()) {
      if (entry.getKey().getPartition() != lastPartition) {
        lastPartition = entry.getKey().getPartition();
        for (StoredRecord chunk : entry.getValue().chunksByIndex.values()) {
          byteCount += chunk.getStoredBytes();
        }
      }
    }
    return byteCount;
  }

  Reader createReader(CheckpointRef checkpoint) {
    if (containsCheckpoint(checkpoint)) {
      return createReader(listChunks(checkpoint));
    }
    return () -> {
      throw new IOException(
          "The checkpoint of partition %d at batch %d is not stored on %s"
              .formatted(checkpoint.getPartition(), checkpoint.getBatch(), context.node().name()));
    };
  }

  Reader createReader(List<StoredRecord> chunks) {
    StoredRecordReader reader = new StoredRecordReader(store);
    chunks.forEach(chunk -> reader.addRecord(chunk, null));
    return reader;
  }

  @Override
  public void recoverRecord(StoredRecord record) {
    ChunkKey key = ChunkKey.decodeKey(record.key);
    Image image = images.computeIfAbsent(key.checkpoint(), checkpoint -> new Image());
    StoredRecord earlierCopy = image.chunksByIndex.put(key.chunkIndex(), record);
    if (earlierCopy != null) {
      store.deleteRecord(earlierCopy);
    }
    image.complete = image.chunksByIndex.size() == key.chunkCount();
  }

  @Override
  public void handleDamage(StoredRecord record) {
    deleteCheckpoint(ChunkKey.decodeKey(record.key).checkpoint());
  }
}
