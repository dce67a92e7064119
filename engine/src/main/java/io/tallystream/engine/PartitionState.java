package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.proto.BatchHeader;
import io.tallystream.protocol.proto.EncodedRows;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/** One partition's keyed state. One thread uses it at a time; if a call throws, it is discarded. */
public interface PartitionState {
  /** Returns the last applied batch; 0 for a new state. */
  long getBatch();

  /** Returns the chained hash of all outputs up to {@link #getBatch}. */
  long getOutputHash();

  long getKeyCount();

  long getRetainedBytes();

  /** Returns the heap to reserve beside {@link #getRetainedBytes} for the key index's doubling. */
  long getIndexReserveBytes();

  /**
   * Applies batch {@code getBatch() + 1}.
   *
   * @param shuffleBlocks this partition's shuffle block of every range, by range index; in a later
   *     stage, its forwarded block from every partition of the previous one
   */
  ReduceResult applyBatch(BatchHeader header, List<ByteSlice> shuffleBlocks);

  /**
   * As {@link #applyBatch}, for a sink that stores the state. Unless release 0.1 planned the batch,
   * the output has the state's changes, and omits the changed rows if they are a substantial part
   * of the state and at least {@code minOmittedRowCount}.
   */
  ReduceResult applyBatchWithChanges(
      BatchHeader header, List<ByteSlice> shuffleBlocks, int minOmittedRowCount);

  /**
   * Changes the state as {@link #applyBatch} does, for a batch whose output is not needed, and
   * returns {@link ReduceResult#getForwardedBlocks}.
   */
  List<ByteSlice> replayBatch(BatchHeader header, List<ByteSlice> shuffleBlocks);

  /**
   * In a later stage, returns for each of {@code shuffleBlocks} the ascending keys of its records:
   * the range index in the high half, and the record index. In the first stage, returns nothing.
   */
  List<long[]> listForwardedRecordKeys(BatchHeader header, List<ByteSlice> shuffleBlocks);

  /** Returns the chunks of the state's {@code StateImage}. */
  default List<ByteSlice> writeCheckpoint() {
    List<ByteSlice> chunks = new ArrayList<>();
    writeImage(chunks::add);
    return chunks;
  }

  /** Passes the chunks of {@link #writeCheckpoint} to {@code onChunk}, and retains none. */
  void writeImage(Consumer<ByteSlice> onChunk);

  /**
   * Returns the image with which a changelog can start here; empty if the changes of a later batch
   * will start with one.
   */
  List<ByteSlice> exportChangelogImage();

  /** Returns the latest output row of every key in the state, as one or more chunks. */
  List<EncodedRows> exportRows();

  /** Returns the number of this partition's rows of each lookup table, by name. */
  Map<String, Integer> getLookupRowCounts();

  /** Returns this partition's rows of a lookup table, in chunks. */
  List<EncodedRows> exportLookupRows(String tableName);
}
