package io.tallystream.engine;

import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.runtime.Checksums;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Groups a range's rows by partition, in their order, and encodes one shuffle block per partition.
 *
 * <p>Shuffle block layout: row count (varint); if it is not 0, the shuffle fields, the record
 * indexes and, if the {@link Program} needs them, the site ids and the splits, each as a packed
 * column; in the home partition, the range's {@link BatchSummary} up to the end. A row's split is 0
 * if all rows of its record have one partition, and otherwise the number of their partitions. If
 * the program shuffles ranks, a byte precedes the record indexes; if it is 1, the counts of {@link
 * RecordRanks} replace them.
 *
 * <p>A flatMap has no bound on its rows, so they are encoded in pieces as they arrive. A shuffle
 * block with splits is a sequence of such pieces, each from the row count to the splits; in the
 * home partition, a row count of 0 precedes the summary.
 */
final class ShuffleBlockWriter {
  private static final int TARGET_PIECE_ROWS = 1 << 18;
  private static final int TARGET_PIECE_STRING_BYTES = 8 << 20;

  private final Program program;
  private final RowBatch source;
  private final int[] sourceFields;
  private final Columns rows;

  /** Element p + 1 counts the rows of partition p; after sorting, element p is their end. */
  private final int[] boundaries;

  private final ByteWriter output = new ByteWriter(0);
  private final RowSet recordPartitions = new RowSet();
  private int[] targets = new int[0];
  private long[] recordIndexes = new long[0];
  private long[] siteIds = new long[0];
  private long[] splits = new long[0];
  private long[] sorted = new long[0];

  /** By partition, the encoded pieces of a range with splits. */
  private ByteWriter[] pieces = new ByteWriter[0];

  private long pieceRowCount;
  private long pieceByteCount;
  private boolean mayWriteRanks;

  /** Present if {@link #recordIndexes} holds counts of dropped records instead. */
  private @Nullable RecordRanks ranks;

  private boolean writesSiteIds;
  private boolean writesSplits;

  /** Up to plan version 3, the output hash covers the bytes of a shuffle block. */
  private boolean compact;

  private PlanRules planRules = PlanRules.VERSION_3;

  ShuffleBlockWriter(Program program, RowBatch source) {
    this.program = program;
    this.source = source;
    sourceFields =
        Program.getFieldIndexes(source.getColumns().getSchema(), program.shuffleSchema.fields());
    rows = new Columns(program.shuffleSchema, 0);
    boundaries = new int[program.partitionCount + 1];
  }

  /** {@code inputRanks} is present if the program partitions by input fields. */
  void startRange(OperatorContext context, long recordCount, @Nullable RecordRanks inputRanks) {
    PlanRules rules = context.getPlanRules();
    mayWriteRanks = program.shufflesRanks(rules);
    ranks =
        mayWriteRanks
                && context.getHeader().getLateRecordsCount() == 0
                && RecordRanks.hasReferences(recordCount, program.partitionCount)
            ? inputRanks
            : null;
    writesSiteIds =
        program.shufflesSiteIds(rules) || Expiry.dependsOnSite(program, context.getHeader());
    planRules = rules;
    compact = rules != PlanRules.VERSION_1;
    writesSplits = program.shufflesSplits(rules);
    pieces = new ByteWriter[writesSplits ? program.partitionCount : 0];
    Arrays.setAll(pieces, partition -> new ByteWriter(0));
    pieceRowCount = 0;
    pieceByteCount = 0;
    rows.clear();
    output.clear();
    Arrays.fill(boundaries, 0);
  }

  /** Appends the source's rows, which derive from the current chunk of {@code reader}. */
  void appendRows(int[] partitions, RangeReader reader) {
    int firstRow = rows.getRowCount();
    int count = source.getRowCount();
    RowBatch.appendProjection(source.getColumns(), sourceFields, rows);
    targets = RowBatch.ensureLength(targets, firstRow + count);
    recordIndexes = RowBatch.ensureLength(recordIndexes, firstRow + count);
    System.arraycopy(partitions, 0, targets, firstRow, count);
    int[] origins = source.getOrigins();
    int firstRecordIndex = reader.getFirstRecordIndex();
    for (int index = 0; index < count; index++) {
      boundaries[partitions[index] + 1]++;
    }
    if (ranks != null) {
      ranks.countDropped(source, recordIndexes, firstRow);
    } else {
      for (int index = 0; index < count; index++) {
        recordIndexes[firstRow + index] = (long) firstRecordIndex + origins[index];
      }
    }
    if (writesSplits) {
      appendSplits(partitions, firstRow);
    }
    if (writesSiteIds) {
      siteIds = RowBatch.ensureLength(siteIds, firstRow + count);
      for (int index = 0; index < count; index++) {
        siteIds[firstRow + index] = reader.getSiteId(origins[index]);
      }
    }
    if (writesSplits
        && (rows.getRowCount() >= TARGET_PIECE_ROWS
            || rows.getStringByteCount() >= TARGET_PIECE_STRING_BYTES)) {
      writePieces();
    }
  }

  /**
   * Returns the rows that a further record may have: any number below {@code limitBytes}, and then
   * its share of the limit, so that a range's output stays near twice the limit.
   */
  int computeRowAllowance(long limitBytes, long recordCount) {
    if (pieceByteCount < limitBytes) {
      return Integer.MAX_VALUE;
    }
    double limitRowCount = (double) limitBytes / (double) pieceByteCount * (double) pieceRowCount;
    return (int) Math.max(1, limitRowCount / (double) recordCount);
  }

  /** Returns the requested shuffle blocks. */
  ByteSlice[] writeShuffleBlocks(BitSet requested, int homePartition, BatchSummary summary) {
    if (writesSplits) {
      return finishPieces(requested, homePartition, summary);
    }
    sortRows();
    int partitionCount = program.partitionCount;
    int[] starts = new int[partitionCount];
    int[] ends = new int[partitionCount];
    // The home shuffle block comes last, because its summary covers all shuffle blocks.
    for (int step = 1; step <= partitionCount; step++) {
      int partition =
          homePartition + step - (homePartition + step < partitionCount ? 0 : partitionCount);
      int firstRow = partition == 0 ? 0 : boundaries[partition - 1];
      int count = boundaries[partition] - firstRow;
      if (count == 0 && partition != homePartition) {
        continue;
      }
      int start = output.getLength();
      writeRows(firstRow, count, output);
      summary.shuffleChecksum +=
          computeChecksum(partition, output.asSlice(start, output.getLength() - start));
      if (partition == homePartition) {
        summary.emittedRowCount = rows.getRowCount();
        writeSummary(summary, output);
      }
      if (requested.get(partition)) {
        starts[partition] = start;
        ends[partition] = output.getLength();
      } else {
        output.truncate(start);
      }
    }
    byte[] array = output.asSlice().toByteArray();
    ByteSlice[] shuffleBlocks = new ByteSlice[partitionCount];
    for (int partition = 0; partition < partitionCount; partition++) {
      int length = ends[partition] - starts[partition];
      shuffleBlocks[partition] =
          length == 0 ? ByteSlice.EMPTY : new ByteSlice(array, starts[partition], length);
    }
    return shuffleBlocks;
  }

  /** Returns a shuffle block's term in the shuffle checksum, from its bytes up to the summary. */
  static long computeChecksum(int partition, ByteSlice encodedRows) {
    return Integer.toUnsignedLong(Checksums.computeCrc32c(encodedRows) * (2 * partition + 1));
  }

  private void appendSplits(int[] partitions, int firstRow) {
    int count = source.getRowCount();
    splits = RowBatch.ensureLength(splits, firstRow + count);
    recordPartitions.reserveRows(program.partitionCount, program.partitionCount);
    for (int start = 0, end; start < count; start = end) {
      end = source.findOriginEnd(start);
      for (int index = start; index < end; index++) {
        recordPartitions.addRow(partitions[index]);
      }
      long partCount = recordPartitions.getSize();
      long split = partCount == 1 ? 0 : partCount;
      Arrays.fill(splits, firstRow + start, firstRow + end, split);
      recordPartitions.clear();
    }
  }

  private void writePieces() {
    sortRows();
    for (int partition = 0; partition < pieces.length; partition++) {
      int firstRow = partition == 0 ? 0 : boundaries[partition - 1];
      if (boundaries[partition] > firstRow) {
        pieceByteCount -= pieces[partition].getLength();
        writeRows(firstRow, boundaries[partition] - firstRow, pieces[partition]);
        pieceByteCount += pieces[partition].getLength();
      }
    }
    pieceRowCount += rows.getRowCount();
    rows.clear();
    Arrays.fill(boundaries, 0);
  }

  private ByteSlice[] finishPieces(BitSet requested, int homePartition, BatchSummary summary) {
    writePieces();
    pieces[homePartition].writeVarLong(0);
    for (int partition = 0; partition < pieces.length; partition++) {
      summary.shuffleChecksum += computeChecksum(partition, pieces[partition].asSlice());
    }
    summary.emittedRowCount = pieceRowCount;
    writeSummary(summary, pieces[homePartition]);
    ByteSlice[] shuffleBlocks = new ByteSlice[pieces.length];
    Arrays.setAll(
        shuffleBlocks,
        partition ->
            requested.get(partition) && pieces[partition].getLength() > 0
                ? pieces[partition].asSlice()
                : ByteSlice.EMPTY);
    pieces = new ByteWriter[0];
    return shuffleBlocks;
  }

  private void writeSummary(BatchSummary summary, ByteWriter target) {
    target.writeBytes(ByteSlice.wrap(summary.toBuilder(planRules).build().toByteArray()));
  }

  private void writeRows(int firstRow, int count, ByteWriter target) {
    target.writeVarLong(count);
    if (count > 0) {
      rows.writeRows(firstRow, count, compact, target);
      if (mayWriteRanks) {
        target.writeByte(ranks != null ? 1 : 0);
      }
      BitPacking.writeColumn(recordIndexes, firstRow, count, target);
      if (writesSiteIds) {
        BitPacking.writeColumn(siteIds, firstRow, count, target);
      }
      if (writesSplits) {
        BitPacking.writeColumn(splits, firstRow, count, target);
      }
    }
  }

  /** A stable counting sort by partition. */
  private void sortRows() {
    int rowCount = rows.getRowCount();
    for (int partition = 1; partition < boundaries.length; partition++) {
      boundaries[partition] += boundaries[partition - 1];
    }
    for (int index = 0; index < rowCount; index++) {
      targets[index] = boundaries[targets[index]]++;
    }
    sorted = RowBatch.ensureLength(sorted, rowCount);
    for (int fieldIndex = 0; fieldIndex < sourceFields.length; fieldIndex++) {
      permuteColumn(rows.getColumn(fieldIndex), rowCount);
    }
    permuteColumn(recordIndexes, rowCount);
    if (writesSiteIds) {
      permuteColumn(siteIds, rowCount);
    }
    if (writesSplits) {
      permuteColumn(splits, rowCount);
    }
  }

  private void permuteColumn(long[] column, int rowCount) {
    for (int index = 0; index < rowCount; index++) {
      sorted[targets[index]] = column[index];
    }
    System.arraycopy(sorted, 0, column, 0, rowCount);
  }
}
