package io.tallystream.engine;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.protocol.proto.EventChunk;
import io.tallystream.protocol.proto.PartitionOutput;
import io.tallystream.protocol.proto.SchemaVersion;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/**
 * A partition's output before the records that its reducer rejected have been fetched.
 *
 * @param rows the output without the parts that {@code summary} holds
 */
record PendingOutput(
    PartitionOutput rows,
    BatchSummary summary,
    ReducerRejects reducerRejects,
    SchemaVersion rankSchema,
    List<ByteSlice> forwardedBlocks,
    long touchedBytes)
    implements ReduceResult {
  /** A decoded row in a buffer that grows by doubling. Equal values take no encoded bytes. */
  private static final int HEAP_BYTES_PER_ROW = 48;

  /** An encoded byte is also in the decoded row and in a message. */
  private static final int HEAP_BYTES_PER_ENCODED_BYTE = 3;

  @Override
  public List<ByteSlice> getForwardedBlocks() {
    return forwardedBlocks;
  }

  @Override
  public long getRetainedBytes() {
    return rows.getSerializedSize()
        + forwardedBlocks.stream().mapToLong(ByteSlice::length).sum()
        + reducerRejects.estimateHeapBytes();
  }

  @Override
  public long estimateEmittedBytes() {
    long byteCount = reducerRejects.estimateHeapBytes();
    for (EventChunk chunk : rows.getEventsList()) {
      byteCount += estimateRowBytes(chunk.getRowCount(), chunk.getColumns().size());
    }
    for (ByteSlice block : forwardedBlocks) {
      if (block.length() > 0) {
        byteCount += estimateRowBytes(new ByteReader(block).readVarLong(), block.length());
      }
    }
    return byteCount;
  }

  @Override
  public long getTouchedBytes() {
    return touchedBytes;
  }

  private static long estimateRowBytes(long rowCount, long encodedBytes) {
    return HEAP_BYTES_PER_ROW * rowCount + HEAP_BYTES_PER_ENCODED_BYTE * encodedBytes;
  }

  @Override
  public SchemaVersion getRankSchema() {
    return rankSchema;
  }

  @Override
  public SortedMap<Integer, int[]> getRejectedRecordIndexes() {
    return reducerRejects.listRecordIndexes();
  }

  @Override
  public PartitionOutput completeOutput(Map<Integer, ByteSlice> recordsByRange) {
    PartitionOutput.Builder output = summary.toBuilder(PlanRules.VERSION_3).mergeFrom(rows);
    if (reducerRejects.isEmpty()) {
      return output.build();
    }
    RejectBuffer rejects = new RejectBuffer(summary.getRejectSchema());
    if (output.hasRejects()) {
      rejects.addRows(output.getRejects());
    }
    reducerRejects.appendRejects(recordsByRange, rejects);
    return output.setRejects(rejects.encodeRows(PlanRules.VERSION_3)).build();
  }
}
