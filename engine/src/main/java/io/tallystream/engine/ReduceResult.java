package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.SchemaVersion;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * The result of one batch for one partition, independent of later changes to the state. The shuffle
 * carries only the fields that the reducer uses, so a record that the reducer rejects is fetched
 * from its block afterwards.
 */
public interface ReduceResult {
  /**
   * Returns the records that the reducer rejected, by range index; usually none. Each is a record
   * index or a reference of {@link RecordRanks}.
   */
  SortedMap<Integer, int[]> getRejectedRecordIndexes();

  /** Returns the input fields with which {@link CompiledJob#extractRecords} resolves references. */
  SchemaVersion getRankSchema();

  /**
   * Returns the output.
   *
   * @param recordsByRange {@link CompiledJob#extractRecords} for each entry of {@link
   *     #getRejectedRecordIndexes}
   */
  PartitionOutput completeOutput(Map<Integer, ByteSlice> recordsByRange);

  /** Returns roughly the heap that this result and its output take. */
  long getRetainedBytes();

  /** Returns roughly the peak heap of the events, the forwarded rows and the reducer's rejects. */
  long estimateEmittedBytes();

  /** Returns the size of the cells of the state rows that the batch added or updated. */
  long getTouchedBytes();

  /** Returns one opaque block for each partition of the next stage; none in the last stage. */
  List<ByteSlice> getForwardedBlocks();
}
