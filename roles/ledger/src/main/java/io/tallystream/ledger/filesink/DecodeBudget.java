package io.tallystream.ledger.filesink;

import io.tallystream.ledger.filesink.LayerStack.Layers;
import io.tallystream.protocol.proto.RecordReference;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/**
 * The heap that the merges and lookups of all of a node's sinks share for decoded records. A task
 * blocks until its estimate is free, and one that exceeds the budget runs alone. Tasks must not
 * nest. Thread-safe.
 */
public final class DecodeBudget {
  /** The budget, relative to the heap for one merge. */
  private static final int BUDGET_RATIO = 3;

  /** Covers the record, its parsed copy, its decoded columns and the hashes of a filter. */
  private static final int HEAP_BYTES_PER_STORED_BYTE = 32;

  /** A lookup decodes a smaller record without a reservation. */
  private static final int MIN_RESERVED_RECORD_BYTES = 64 << 10;

  private static final int BYTES_PER_PERMIT = 64 << 10;

  interface Task<T> {
    T runTask() throws IOException;
  }

  private final long maxMergeBytes;
  private final int permitCount;

  /** Fair, so that a stream of lookups cannot starve a merge. */
  private final Semaphore permits;

  public DecodeBudget(long maxMergeBytes) {
    this.maxMergeBytes = maxMergeBytes;
    permitCount =
        (int) Math.min(Integer.MAX_VALUE, 1 + BUDGET_RATIO * (maxMergeBytes / BYTES_PER_PERMIT));
    permits = new Semaphore(permitCount, true);
  }

  /** Runs {@code task}, which decodes all of {@code record} and retains little of it. */
  <T> T runDecoding(RecordReference record, Task<T> task) throws IOException {
    return needsReservation(record)
        ? runReserved((long) HEAP_BYTES_PER_STORED_BYTE * record.getLength(), task)
        : task.runTask();
  }

  static boolean needsReservation(RecordReference record) {
    return record.getLength() >= MIN_RESERVED_RECORD_BYTES;
  }

  /** Runs {@code task}, which holds a range of {@code version} twice and decodes its records. */
  <T> T runMerge(PartitionIndex.Version version, Task<T> task) throws IOException {
    long storedBytes = version.keyed().countBytes() + version.state().countBytes();
    long maxRecordBytes =
        Math.max(findMaxRecordBytes(version.keyed()), findMaxRecordBytes(version.state()));
    return runReserved(
        2 * Math.min(maxMergeBytes, HEAP_BYTES_PER_STORED_BYTE * storedBytes)
            + HEAP_BYTES_PER_STORED_BYTE * maxRecordBytes,
        task);
  }

  private static long findMaxRecordBytes(Layers layers) {
    return Stream.concat(layers.chunks().stream(), layers.deltas().stream())
        .mapToLong(layer -> layer.rows.getLength())
        .max()
        .orElse(0);
  }

  private <T> T runReserved(long heapBytes, Task<T> task) throws IOException {
    int reservedCount = (int) Math.min(permitCount, 1 + heapBytes / BYTES_PER_PERMIT);
    permits.acquireUninterruptibly(reservedCount);
    try {
      return task.runTask();
    } finally {
      permits.release(reservedCount);
    }
  }
}
