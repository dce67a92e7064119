package io.tallystream.engine;

import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.job.MutableRow;
import io.tallystream.api.job.RecordRejectedException;
import io.tallystream.engine.operator.ColumnsRow;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The rows that one partition forwards to the next stage in one batch. Those of the current record
 * are pending.
 *
 * <p>Block layout: row count (varint), the next stage's input fields, and the range indexes and the
 * record indexes as packed columns. If a row belongs to a completion, a packed column follows with
 * the stream ids of those rows, and 0 for the others. A block without rows has no bytes.
 */
final class ForwardBuffer {
  private static final int MAX_RECORD_ROW_COUNT = 1024;

  private final Program target;
  private final Columns rows;
  private final ColumnsRow view;
  private final int[] partitionFields;
  private long[] recordKeys = new long[0];
  private long[] completionStreamIds = new long[0];
  private int acceptedCount;

  ForwardBuffer(Program target) {
    this.target = target;
    rows = new Columns(target.pipeline.source().getInputSchema(), 0);
    view = new ColumnsRow(rows);
    partitionFields = Program.getFieldIndexes(rows.getSchema(), target.partitionFields);
  }

  void startBatch(OperatorContext context) {
    rows.clear();
    acceptedCount = 0;
    view.setContext(context);
  }

  MutableRow addRow() {
    if (rows.getRowCount() - acceptedCount == MAX_RECORD_ROW_COUNT) {
      throw new RecordRejectedException("too_many_rows: forwardRow");
    }
    return view.appendEmptyRow();
  }

  /**
   * Rejects the record unless its rows are complete and go to one partition, which accepts all or
   * none.
   */
  void checkPending() {
    for (int row = acceptedCount; row < rows.getRowCount(); row++) {
      view.moveTo(row).checkRequiredFields(0, rows.getSchema().getFieldCount());
      for (int field : partitionFields) {
        if (row > acceptedCount
            && CellOrder.compareCells(rows, field, acceptedCount, rows, field, row) != 0) {
          throw new RecordRejectedException(
              "job_error: the forwarded rows of one record differ in "
                  + rows.getSchema().getField(field).name());
        }
      }
    }
  }

  boolean hasPendingRows() {
    return acceptedCount < rows.getRowCount();
  }

  void acceptPending(long recordKey, long completionStreamId) {
    completionStreamIds = RowBatch.ensureLength(completionStreamIds, rows.getRowCount());
    recordKeys = RowBatch.ensureLength(recordKeys, rows.getRowCount());
    while (acceptedCount < rows.getRowCount()) {
      completionStreamIds[acceptedCount] = completionStreamId;
      recordKeys[acceptedCount++] = recordKey;
    }
  }

  void discardPending() {
    rows.truncateRows(acceptedCount);
  }

  /** Returns one block per partition of the next stage, and adds them to the control totals. */
  List<ByteSlice> encodeBlocks(BatchSummary summary) {
    int[] partitions = new int[acceptedCount];
    KeyHash.computePartitions(
        rows,
        partitionFields,
        0,
        acceptedCount,
        target.partitionCount,
        new long[acceptedCount],
        partitions);
    int[] counts = new int[target.partitionCount];
    for (int partition : partitions) {
      counts[partition]++;
    }
    int[][] rowsByPartition = Arrays.stream(counts).mapToObj(int[]::new).toArray(int[][]::new);
    for (int row = acceptedCount - 1; row >= 0; row--) {
      rowsByPartition[partitions[row]][--counts[partitions[row]]] = row;
    }
    List<ByteSlice> blocks = new ArrayList<>();
    for (int[] rowIndexes : rowsByPartition) {
      ByteSlice block = rowIndexes.length == 0 ? ByteSlice.EMPTY : encodeBlock(rowIndexes);
      summary.shuffleChecksum +=
          ShuffleBlockWriter.computeChecksum(target.firstPartition + blocks.size(), block);
      blocks.add(block);
    }
    summary.emittedRowCount += acceptedCount;
    return blocks;
  }

  private ByteSlice encodeBlock(int[] rowIndexes) {
    int count = rowIndexes.length;
    Columns selected = new Columns(rows.getSchema(), count);
    ForwardedRows.gatherRows(
        rows, IntStream.range(0, rows.getSchema().getFieldCount()).toArray(), rowIndexes, selected);
    long[] rangeIndexes = new long[count];
    long[] recordIndexes = new long[count];
    for (int index = 0; index < count; index++) {
      rangeIndexes[index] = recordKeys[rowIndexes[index]] >>> 32;
      recordIndexes[index] = (int) recordKeys[rowIndexes[index]];
    }
    ByteWriter output = new ByteWriter(0);
    output.writeVarLong(count);
    selected.writeRows(0, count, /* compact= */ true, output);
    BitPacking.writeColumn(rangeIndexes, 0, count, output);
    BitPacking.writeColumn(recordIndexes, 0, count, output);
    if (Arrays.stream(rowIndexes).anyMatch(row -> completionStreamIds[row] != 0)) {
      long[] streamIds =
          Arrays.stream(rowIndexes).mapToLong(row -> completionStreamIds[row]).toArray();
      BitPacking.writeColumn(streamIds, 0, count, output);
    }
    return ByteSlice.wrap(output.asSlice().toByteArray());
  }
}
