package io.tallystream.api.sink;

import java.io.IOException;
import java.util.SortedMap;

/**
 * A sink that users also query directly, bypassing the shard. The shard tells it when its content
 * is current, and returns the manifests and rejects that a reseed dropped.
 */
public interface QueryableSink extends Sink {
  /**
   * States whether the published batch is at least every batch that a reader has seen. The sink
   * must fail direct queries while a shard is unconfirmed, and must drop the confirmation whenever
   * the storage may have lost writes, as in a failover or a restore. This call is a write.
   */
  void setConfirmed(WriteToken token, boolean confirmed) throws IOException;

  /**
   * Called several times a second while the shard is confirmed and a leader names it as the
   * primary. If the storage can be replaced while it still answers queries, as a former primary
   * does, the confirmation must expire without these calls. This call is a write.
   */
  default void renewConfirmation(WriteToken token) throws IOException {}

  /**
   * Returns the newest batch whose manifest and rejects a reseed dropped and the sink still needs,
   * or 0. This call and those below come from one thread, concurrently with writes.
   */
  long getMissingAuditBatch() throws IOException;

  /**
   * Stores a batch's manifest and rejects if it is the missing batch, whose predecessor is then the
   * missing one. {@link SinkManifest#encoded} is empty.
   *
   * @return the missing batch after the call
   */
  long restoreAudit(
      long batch, SinkManifest manifest, SortedMap<Integer, PackedRows> rejectsByPartition)
      throws IOException;

  /** If {@code batch} is the missing batch, notes that it and all earlier ones have expired. */
  void endAuditRestore(long batch) throws IOException;

  /**
   * Keeps rejects that may be open beyond the retention of their batch, and stores those of a
   * partition and batch that it lacks. It does nothing unless {@code keptBatch} is published.
   *
   * @param rejectsByBatch by their own batch, which is at most {@code keptBatch}, and partition
   */
  void keepRejects(long keptBatch, SortedMap<Long, SortedMap<Integer, PackedRows>> rejectsByBatch)
      throws IOException;

  /**
   * Allows the deletion of the rejects that neither belong to nor were kept at {@code
   * firstKeptBatch} or later.
   */
  void releaseRejects(long firstKeptBatch) throws IOException;
}
