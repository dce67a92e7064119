package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Sorts rows by their record ids and groups them into runs. */
public final class RunGrouper {
  private final Columns rows;
  private final int siteField;
  private final int streamField;
  private final int sequenceField;

  private RunGrouper(Columns rows, int siteField) {
    this.rows = rows;
    this.siteField = siteField;
    streamField = siteField + 1;
    sequenceField = siteField + 2;
  }

  /**
   * Groups {@code rows}, whose schema is {@link RecordReader#appendIdFields} of {@code
   * inputSchema}. Rows with equal ids keep their order.
   */
  public static Chunk groupRows(Columns rows, Schema inputSchema, int maxRunLength) {
    return new RunGrouper(rows, inputSchema.getFieldCount()).createChunk(inputSchema, maxRunLength);
  }

  private Chunk createChunk(Schema inputSchema, int maxRunLength) {
    int rowCount = rows.getRowCount();
    int[] order = sortRowsById();
    Columns records = new Columns(inputSchema, rowCount);
    List<Run> runs = new ArrayList<>();
    int runStart = 0;
    for (int index = 0; index < rowCount; index++) {
      records.appendRow(rows, order[index]);
      int runLength = index + 1 - runStart;
      if (index + 1 == rowCount
          || runLength == maxRunLength
          || !isSuccessor(order[index], order[index + 1])) {
        int first = order[runStart];
        runs.add(
            new Run(
                rows.getLong(siteField, first),
                rows.getLong(streamField, first),
                rows.getLong(sequenceField, first),
                runStart,
                runLength));
        runStart = index + 1;
      }
    }
    return new Chunk(records, runs);
  }

  private int[] sortRowsById() {
    int[] order = IntStream.range(0, rows.getRowCount()).toArray();
    IntArrays.mergeSort(order, this::compareIds);
    int streamStart = 0;
    boolean hasReusedId = false;
    for (int index = 1; index <= order.length; index++) {
      if (index < order.length && isSameStream(order[index - 1], order[index])) {
        hasReusedId |= isReusedId(order[index - 1], order[index]);
        continue;
      }
      if (hasReusedId) {
        sortBetweenRestarts(order, streamStart, index);
      }
      streamStart = index;
      hasReusedId = false;
    }
    return order;
  }

  /**
   * Orders one stream's rows, {@code order[start, end)}, so that none moves across a restart of the
   * sequence. Otherwise a later record would be accepted first, and its event time would make the
   * reused ids look like resends.
   */
  private void sortBetweenRestarts(int[] order, int start, int end) {
    Arrays.sort(order, start, end);
    int partStart = start;
    while (partStart < end) {
      LongSet sequences = new LongOpenHashSet();
      int partEnd = partStart;
      while (partEnd < end && sequences.add(rows.getLong(sequenceField, order[partEnd]))) {
        partEnd++;
      }
      IntArrays.mergeSort(order, partStart, partEnd, this::compareIds);
      partStart = partEnd;
    }
  }

  /** Returns whether two rows of one stream have the same sequence and different timestamps. */
  private boolean isReusedId(int row, int otherRow) {
    return rows.getLong(sequenceField, row) == rows.getLong(sequenceField, otherRow)
        && IntStream.range(0, siteField)
            .filter(field -> rows.getSchema().getField(field).type() == FieldType.TIMESTAMP)
            .anyMatch(field -> rows.getLong(field, row) != rows.getLong(field, otherRow));
  }

  private boolean isSameStream(int row, int otherRow) {
    return rows.getLong(siteField, row) == rows.getLong(siteField, otherRow)
        && rows.getLong(streamField, row) == rows.getLong(streamField, otherRow);
  }

  private int compareIds(int leftRow, int rightRow) {
    int order = 0;
    for (int fieldIndex = siteField; order == 0 && fieldIndex <= sequenceField; fieldIndex++) {
      order = Long.compare(rows.getLong(fieldIndex, leftRow), rows.getLong(fieldIndex, rightRow));
    }
    return order;
  }

  private boolean isSuccessor(int row, int nextRow) {
    return isSameStream(row, nextRow)
        && rows.getLong(sequenceField, nextRow) - rows.getLong(sequenceField, row) == 1;
  }
}
