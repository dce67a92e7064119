package io.tallystream.api.sink;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;

/**
 * The durable storage of one ledger shard.
 *
 * <p>The shard enforces the contract (first write wins, hash chain, well-formed rows, control
 * totals, gap-free publishing) and passes on only writes that satisfy it. A sink must make each
 * write atomic and durable before it returns, and must compare the write's {@link WriteToken} with
 * the stored one in the write's own transaction, which fences a second process on the same storage.
 *
 * <p>All calls block. Writes come from one thread at a time. Reads and {@link #compactStorage} run
 * on other threads, concurrently with writes. After an {@link IOException}, the outcome of a write
 * is unknown: the shard closes the sink, opens it again and calls {@link #loadState}.
 */
public interface Sink extends Closeable {
  /** Which rows of a {@link Commit} to read. */
  enum Output {
    ROWS,
    FINAL_ROWS,
    REJECTS
  }

  /** Opens a shard's storage, creating it if it does not exist. */
  @FunctionalInterface
  interface Factory {
    /**
     * Throws {@link IllegalStateException} if the storage has another {@link SinkSpec#getIdentity}.
     */
    Sink openSink(SinkSpec spec) throws IOException;
  }

  SinkState loadState() throws IOException;

  /** Stores {@code epoch}, or throws {@link StaleTokenException} if the stored one is greater. */
  void raiseEpoch(long epoch) throws IOException;

  /**
   * Stores commits without making them visible. Those of one partition are in batch order. The call
   * must be atomic for each partition, but need not be across partitions.
   */
  void commitPartitions(WriteToken token, List<Commit> commits) throws IOException;

  /**
   * Makes all commits up to {@code batch} visible at once. A key's total is its row in the latest
   * visible commit, where final rows are later than rows. {@code batch} is the successor of the
   * published batch, except while reseeding: then it is at least every seed's batch, the call ends
   * the reseed, and the history starts after {@code batch}.
   */
  void publishBatch(WriteToken token, long batch, long planHash, SinkManifest manifest)
      throws IOException;

  /**
   * Drops all unpublished commits and seeds, and raises the generation by 1.
   *
   * @param reseed also drops totals and history, resets the published batch to 0, and starts a
   *     reseed
   */
  void discardCommits(WriteToken token, boolean reseed) throws IOException;

  /** While reseeding, stores all rows of a partition that has no seed yet, as of {@code head}. */
  void seedPartition(WriteToken token, PartitionHead head, List<PackedRows> chunks)
      throws IOException;

  /**
   * While reseeding, adds to seeded partitions the rows whose keys they lack. Each list is newest
   * first, and older than the seed and than the rows of earlier calls. The call need not be atomic.
   */
  void restoreFinalRows(WriteToken token, SortedMap<Integer, List<PackedRows>> rowsByPartition)
      throws IOException;

  /** Returns a published batch, or empty if it is not in the history. */
  Optional<PublishedBatch> readBatch(long batch) throws IOException;

  /**
   * Returns rows of a published batch in the order of {@code partitions}, or empty if it is not in
   * the history.
   */
  Optional<List<PackedRows>> readOutput(long batch, List<Integer> partitions, Output output)
      throws IOException;

  /**
   * Returns the totals of {@code partition} that pass {@code filter} as of a published batch, in
   * chunks of at most about 1 MiB, or empty if that version has been compacted away.
   */
  Optional<List<PackedRows>> readTotals(long batch, int partition, KeyFilter filter)
      throws IOException;

  /**
   * Does one bounded step of background work, such as merging versions or deleting history.
   *
   * @return whether more work is due now
   */
  boolean compactStorage(Retention retention) throws IOException;
}
