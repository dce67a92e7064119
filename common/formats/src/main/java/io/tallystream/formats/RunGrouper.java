package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Lines;
import io.tallystream.formats.RecordReader.Run;
import it.unimi.dsi.fastutil.ints.IntArrays;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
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
    RunGrouper grouper = new RunGrouper(rows, inputSchema.getFieldCount());
    return grouper.createChunk(inputSchema, grouper.sortRowsById(), maxRunLength);
  }

  /**
   * As {@link #groupRows}, but the repetitions of ids follow all first occurrences, in own runs.
   */
  public static Chunk groupRowsByOccurrence(Columns rows, Schema inputSchema, int maxRunLength) {
    RunGrouper grouper = new RunGrouper(rows, inputSchema.getFieldCount());
    int[] order = grouper.sortRowsById();
    int[] occurrenceIndexes = new int[order.length];
    for (int index = 1; index < order.length; index++) {
      if (grouper.compareIds(order[index - 1], order[index]) == 0) {
        occurrenceIndexes[order[index]] = occurrenceIndexes[order[index - 1]] + 1;
      }
    }
    IntArrays.mergeSort(
        order, (left, right) -> Integer.compare(occurrenceIndexes[left], occurrenceIndexes[right]));
    return grouper.createChunk(inputSchema, order, maxRunLength);
  }

  /** As {@link #groupRows}, but refuses two rows with one id and different values. */
  public static Chunk groupLines(Lines lines, Schema inputSchema, int maxRunLength) {
    RunGrouper grouper = new RunGrouper(lines.rows(), inputSchema.getFieldCount());
    int[] order = grouper.sortRowsById();
    for (int index = 1; index < order.length; index++) {
      if (grouper.compareIds(order[index - 1], order[index]) == 0) {
        grouper.checkEqualValues(order[index - 1], order[index], lines.lineNumbers());
      }
    }
    return grouper.createChunk(inputSchema, order, maxRunLength);
  }

  private Chunk createChunk(Schema inputSchema, int[] order, int maxRunLength) {
    int rowCount = rows.getRowCount();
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
    return order;
  }

  private void checkEqualValues(int row, int laterRow, LongList lineNumbers) {
    for (int fieldIndex = 0; fieldIndex < siteField; fieldIndex++) {
      String value = FieldValues.formatCell(rows, fieldIndex, row);
      String laterValue = FieldValues.formatCell(rows, fieldIndex, laterRow);
      if (!value.equals(laterValue)) {
        throw FieldNames.createLineError(
            lineNumbers.getLong(laterRow),
            "site_id=%d, stream_id=%d, sequence=%d has %s=%s here and %s on line %d; different records need different ids"
                .formatted(
                    rows.getLong(siteField, row),
                    rows.getLong(streamField, row),
                    rows.getLong(sequenceField, row),
                    rows.getSchema().getField(fieldIndex).name(),
                    FieldValues.quoteText(laterValue),
                    FieldValues.quoteText(value),
                    lineNumbers.getLong(row)));
      }
    }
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
