package io.tallystream.engine;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import io.tallystream.engine.operator.RowBatch;
import java.util.Arrays;

/**
 * Identifies a record by its rank among those records of its range that have the same partition,
 * whether or not they reach the shuffle. A row's rank is its index in its shuffle block plus the
 * records dropped before it, so a shuffle block needs only that count, which is nearly always 0. A
 * record index would take a fifth of the shuffle block. Not thread-safe.
 *
 * <p>A <em>reference</em> combines a rank and a partition in a negative integer, which reducers use
 * in place of the record index.
 */
final class RecordRanks {
  private final Program program;
  private final int[] partitionFields;
  private final int[] droppedCounts;
  private long[] hashes = new long[0];

  /** The partition of each record of the current chunk. */
  private int[] partitions = new int[0];

  private int recordCount;
  private boolean hasDropped;

  /** {@code inputSchema} must have the partition fields of {@code program}. */
  RecordRanks(Program program, Schema inputSchema) {
    this.program = program;
    partitionFields = Program.getFieldIndexes(inputSchema, program.partitionFields);
    droppedCounts = new int[program.partitionCount];
  }

  /** Returns whether every record of a range has a reference. */
  static boolean hasReferences(long rangeRecordCount, int partitionCount) {
    return rangeRecordCount
        <= Math.min(ReduceTask.MAX_EQUAL_ROW_COUNT, Integer.MAX_VALUE / partitionCount);
  }

  static int createReference(long rank, int partition, int partitionCount) {
    return Integer.MIN_VALUE + (int) (rank * partitionCount + partition);
  }

  static int getRank(int reference, int partitionCount) {
    return (reference - Integer.MIN_VALUE) / partitionCount;
  }

  static int getPartition(int reference, int partitionCount) {
    return (reference - Integer.MIN_VALUE) % partitionCount;
  }

  static boolean isReference(int recordIndex) {
    return recordIndex < 0;
  }

  void startRange() {
    Arrays.fill(droppedCounts, 0);
    hasDropped = false;
  }

  /** Takes the next chunk, before any of its records is dropped. */
  void startChunk(Columns records) {
    recordCount = records.getRowCount();
    hashes = RowBatch.ensureLength(hashes, recordCount);
    partitions = RowBatch.ensureLength(partitions, recordCount);
    KeyHash.computePartitions(
        records, partitionFields, 0, recordCount, program.partitionCount, hashes, partitions);
  }

  /** Returns the partition of each record of the chunk, by origin. */
  int[] getPartitions() {
    return partitions;
  }

  /**
   * Writes to {@code target} how many records of its partition were dropped before each of {@code
   * rows}, which are what is left of the chunk. If the range has dropped none, it only returns
   * false.
   */
  boolean countDropped(RowBatch rows, long[] target) {
    hasDropped |= rows.getRowCount() < recordCount;
    if (!hasDropped) {
      return false;
    }
    int[] origins = rows.getOrigins();
    int nextOrigin = 0;
    for (int index = 0; index < rows.getRowCount(); index++) {
      while (nextOrigin < origins[index]) {
        droppedCounts[partitions[nextOrigin++]]++;
      }
      target[index] = droppedCounts[partitions[nextOrigin++]];
    }
    while (nextOrigin < recordCount) {
      droppedCounts[partitions[nextOrigin++]]++;
    }
    return true;
  }
}
