package io.tallystream.worker.storage;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.BlockInterval;
import io.tallystream.protocol.proto.CheckpointRef;
import io.tallystream.protocol.proto.StorageCommands;
import io.tallystream.protocol.proto.StorageInventory;
import java.io.IOException;
import java.util.List;

/** A worker's durable data, as its executor and the leader see it. Used on the main event loop. */
public interface WorkerStorage {
  /** Reads stored data in a compute task. */
  interface Reader {
    /**
     * Returns the blocks or chunks in order.
     *
     * @throws IOException if one is absent, deleted or damaged; a damaged one leaves the inventory
     */
    List<ByteSlice> readAll() throws IOException;

    /**
     * Like {@link #readAll}, but each access may read its element and throw {@link
     * java.io.UncheckedIOException}.
     */
    default List<ByteSlice> readLazily() throws IOException {
      return readAll();
    }
  }

  Reader createBlockReader(BlockInterval blocks);

  Reader createCheckpointReader(CheckpointRef checkpoint);

  /**
   * Sends a new checkpoint to {@code holders}, which may include this worker. Best effort: each
   * holder's inventory lists it once all chunks are synced there.
   */
  void storeCheckpoint(CheckpointImage image, List<String> holders);

  /** Returns whether a responsive holder has yet to store a new {@code checkpoint}. */
  boolean isReplicating(CheckpointRef checkpoint);

  /** Returns the heap that the new checkpoints take until their holders have stored them. */
  long getOfferedCheckpointBytes();

  /** Starts to carry out {@code commands} and returns the inventory with the requested runs. */
  StorageInventory applyCommands(StorageCommands commands);
}
