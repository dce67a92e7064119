package io.tallystream.engine;

import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.engine.operator.PlanRules;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.runtime.Checksums;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Groups a range's rows by partition, in their order, and encodes one section per partition.
 *
 * <p>Section layout: row count (varint); if it is not 0, the shuffle fields, the record indexes
 * and, if the {@link Program} needs them, the site ids and the splits, each as a packed column; in
 * the home partition, the range's {@link BatchSummary} up to the end. A row's split is 0 if all
 * rows of its record have one partition, and otherwise the number of their partitions times the
 * job's partition count, plus the partition of the first row. If the program shuffles ranks, a byte
 * precedes the record indexes; if it is 1, the counts of {@link RecordRanks} replace them.
 */
final class SectionWriter {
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
  private boolean mayWriteRanks;

  /** Present if {@link #recordIndexes} holds counts of dropped records instead. */
  private @Nullable RecordRanks ranks;

  private boolean writesSiteIds;
  private boolean writesSplits;

  /** The output hash covers the bytes of a section, so the plan decides their layout. */
  private boolean compact;

  SectionWriter(Program program, RowBatch source) {
    this.program = program;
    this.source = source;
    sourceFields =
        Program.getFieldIndexes(source.getColumns().getSchema(), program.shuffleSchema.fields());
    rows = new Columns(program.shuffleSchema, 0);
    boundaries = new int[program.partitionCount + 1];
  }

  /** {@code inputRanks} is present if the program partitions by input fields. */
  void startRange(PlanRules rules, long recordCount, @Nullable RecordRanks inputRanks) {
    mayWriteRanks = program.shufflesRanks(rules);
    ranks =
        mayWriteRanks && RecordRanks.hasReferences(recordCount, program.partitionCount)
            ? inputRanks
            : null;
    writesSiteIds = program.shufflesSiteIds(rules);
    compact = rules != PlanRules.VERSION_1;
    writesSplits = program.shufflesSplits(rules);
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
  }

  /** Returns the requested sections, which share one array. */
  ByteSlice[] writeSections(BitSet requested, int homePartition, BatchSummary summary) {
    sortRows();
    int partitionCount = program.partitionCount;
    int[] starts = new int[partitionCount];
    int[] ends = new int[partitionCount];
    // The home section comes last, because its summary covers all sections.
    for (int step = 1; step <= partitionCount; step++) {
      int partition =
          homePartition + step - (homePartition + step < partitionCount ? 0 : partitionCount);
      int firstRow = partition == 0 ? 0 : boundaries[partition - 1];
      int count = boundaries[partition] - firstRow;
      if (count == 0 && partition != homePartition) {
        continue;
      }
      int start = output.getLength();
      writeRows(firstRow, count);
      summary.shuffleChecksum +=
          computeChecksum(partition, output.asSlice(start, output.getLength() - start));
      if (partition == homePartition) {
        summary.emittedRowCount = rows.getRowCount();
        output.writeBytes(ByteSlice.wrap(summary.toBuilder().build().toByteArray()));
      }
      if (requested.get(partition)) {
        starts[partition] = start;
        ends[partition] = output.getLength();
      } else {
        output.truncate(start);
      }
    }
    byte[] array = output.asSlice().toByteArray();
    ByteSlice[] sections = new ByteSlice[partitionCount];
    for (int partition = 0; partition < partitionCount; partition++) {
      int length = ends[partition] - starts[partition];
      sections[partition] =
          length == 0 ? ByteSlice.EMPTY : new ByteSlice(array, starts[partition], length);
    }
    return sections;
  }

  /** Returns a section's term in the shuffle checksum, from its bytes up to the summary. */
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
      long split = partCount == 1 ? 0 : partCount * program.partitionCount + partitions[start];
      Arrays.fill(splits, firstRow + start, firstRow + end, split);
      recordPartitions.clear();
    }
  }

  private void writeRows(int firstRow, int count) {
    output.writeVarLong(count);
    if (count > 0) {
      rows.writeRows(firstRow, count, compact, output);
      if (mayWriteRanks) {
        output.writeByte(ranks != null ? 1 : 0);
      }
      BitPacking.writeColumn(recordIndexes, firstRow, count, output);
      if (writesSiteIds) {
        BitPacking.writeColumn(siteIds, firstRow, count, output);
      }
      if (writesSplits) {
        BitPacking.writeColumn(splits, firstRow, count, output);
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
