package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.KeyHash;
import io.tallystream.engine.operator.OperatorContext;
import io.tallystream.engine.operator.Rejections;
import io.tallystream.engine.operator.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Joins the rows that the reducers of one batch apply with their input records. */
final class BilledRecordCollector {
  private final Program program;
  private final BilledLayout layout;
  private final Columns records;

  /** The fields of {@link #inputs} that {@link StoredColumns} copies. */
  private final int[] copiedFields;

  /** The id fields that an output may replace, and that have no copy. */
  private final int[] uncopiedIdFields;

  /** The ids and input fields of all ranges. */
  private final Columns inputs;

  private final List<Integer> firstRowsByRange = new ArrayList<>();

  /** By range, partition and {@link RecordRanks rank}, the row of {@link #inputs}. */
  private final Map<Integer, int[][]> rankedRowsByRange = new HashMap<>();

  private int[] inputRows = new int[0];
  private int[] appliedRows = new int[0];
  private boolean hasLostIds;

  BilledRecordCollector(Program program, int initialFieldCount, boolean copiesFields) {
    this.program = program;
    layout = new BilledLayout(program.pipeline);
    StoredColumns columns = new StoredColumns(layout);
    int[] replacedFields = columns.listCopiedFields(initialFieldCount);
    copiedFields = copiesFields ? replacedFields : new int[0];
    uncopiedIdFields =
        IntStream.of(replacedFields)
            .filter(field -> !copiesFields && field < JobSchemas.RECORD_ID_FIELDS.size())
            .toArray();
    records = new Columns(columns.createSchema(copiedFields), 0);
    inputs = new Columns(RecordExtractor.getRecordSchema(program.rejectSchema), 0);
  }

  Columns getRecords() {
    return records;
  }

  /** Returns whether an output has replaced a part of a record's id that has no copy. */
  boolean hasLostIds() {
    return hasLostIds;
  }

  void startBatch(List<List<ByteSlice>> blocksByRange) {
    inputs.clear();
    firstRowsByRange.clear();
    rankedRowsByRange.clear();
    RangeReader reader = new RangeReader(program.storedSchemas.inputSchema());
    Columns chunk = new Columns(program.schemas.inputSchema(), 0);
    for (List<ByteSlice> blocks : blocksByRange) {
      firstRowsByRange.add(inputs.getRowCount());
      reader.openRange(blocks);
      while (reader.readRecords(chunk)) {
        int firstRow = inputs.addRows(chunk.getRowCount());
        for (int row = 0; row < chunk.getRowCount(); row++) {
          reader.writeRecordId(row, inputs, 0, firstRow + row);
        }
        for (int field = 0; field < chunk.getSchema().getFieldCount(); field++) {
          RowBatch.copyColumn(
              chunk,
              field,
              inputs,
              JobSchemas.RECORD_ID_FIELDS.size() + field,
              firstRow,
              chunk.getRowCount());
        }
      }
    }
    firstRowsByRange.add(inputs.getRowCount());
  }

  void addReversal(Columns reversals, Columns ids, int row) {
    int targetRow = records.addRows(1);
    int firstCopyField = layout.getBatchFieldIndex();
    for (int field = 0; field < reversals.getSchema().getFieldCount(); field++) {
      int targetField = field < firstCopyField ? field : field + copiedFields.length;
      records.copyCell(targetField, targetRow, reversals, field, row);
    }
    // Of the copied fields, a reversal has only the id.
    for (int index = 0; index < copiedFields.length; index++) {
      if (copiedFields[index] < JobSchemas.RECORD_ID_FIELDS.size()) {
        records.copyCell(firstCopyField + index, targetRow, ids, copiedFields[index], row);
      } else {
        records.setLong(firstCopyField + index, targetRow, 0);
      }
    }
  }

  /** Adds those of a reducer's {@code rows} that it has not rejected. */
  void addRows(RowBatch rows, Rejections rejections, OperatorContext context) {
    inputRows = RowBatch.ensureLength(inputRows, rows.getRowCount());
    appliedRows = RowBatch.ensureLength(appliedRows, rows.getRowCount());
    int[] origins = rows.getOrigins();
    int count = 0;
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (!rejections.isRejected(origins[row])) {
        inputRows[count] = findInputRow(context.getRecordKey(origins[row]));
        appliedRows[count++] = row;
      }
    }
    int firstRow = records.addRows(count);
    Map<String, List<Field>> sourcesByName = new HashMap<>();
    program.pipeline.keyFields().forEach(field -> sourcesByName.put(field.name(), List.of(field)));
    layout.getSums().forEach(sum -> sourcesByName.put(sum.outputField().name(), sum.inputFields()));
    for (int field = 0; field < layout.getBatchFieldIndex(); field++) {
      List<Field> sources = sourcesByName.get(records.getSchema().getField(field).name());
      if (sources == null) {
        gatherCells(inputs, field, inputRows, field, firstRow);
      } else if (sources.isEmpty()) {
        fillCells(field, firstRow, 1);
      } else {
        Columns source = rows.getColumns();
        gatherCells(
            source,
            source.getSchema().getFieldIndex(sources.get(0).name()),
            appliedRows,
            field,
            firstRow);
      }
    }
    detectLostIds(firstRow);
    int field = layout.getBatchFieldIndex();
    for (int copiedField : copiedFields) {
      gatherCells(inputs, copiedField, inputRows, field++, firstRow);
    }
    fillCells(field, firstRow, context.getHeader().getBatch());
    fillCells(field + 1, firstRow, 1);
  }

  private void detectLostIds(int firstRow) {
    for (int field : uncopiedIdFields) {
      for (int row = firstRow; row < records.getRowCount(); row++) {
        hasLostIds |=
            records.getLong(field, row) != inputs.getLong(field, inputRows[row - firstRow]);
      }
    }
  }

  private void fillCells(int field, int firstRow, long value) {
    Arrays.fill(records.getColumn(field), firstRow, records.getRowCount(), value);
  }

  private void gatherCells(
      Columns source, int sourceField, int[] sourceRows, int field, int firstRow) {
    for (int row = firstRow; row < records.getRowCount(); row++) {
      records.copyCell(field, row, source, sourceField, sourceRows[row - firstRow]);
    }
  }

  private int findInputRow(long recordKey) {
    int rangeIndex = (int) (recordKey >>> 32);
    int index = (int) recordKey;
    if (!RecordRanks.isReference(index)) {
      return firstRowsByRange.get(rangeIndex) + index;
    }
    int[][] rankedRows = rankedRowsByRange.computeIfAbsent(rangeIndex, this::rankRows);
    return rankedRows[RecordRanks.getPartition(index, program.partitionCount)][
        RecordRanks.getRank(index, program.partitionCount)];
  }

  private int[][] rankRows(int rangeIndex) {
    int firstRow = firstRowsByRange.get(rangeIndex);
    int count = firstRowsByRange.get(rangeIndex + 1) - firstRow;
    int[] partitions = new int[count];
    int[] fields = Program.getFieldIndexes(inputs.getSchema(), program.partitionFields);
    KeyHash.computePartitions(
        inputs, fields, firstRow, count, program.partitionCount, new long[count], partitions);
    int[][] rankedRows = new int[program.partitionCount][count / program.partitionCount];
    int[] nextRanks = new int[program.partitionCount];
    for (int index = 0; index < count; index++) {
      int partition = partitions[index];
      if (nextRanks[partition] == rankedRows[partition].length) {
        rankedRows[partition] =
            RowBatch.ensureLength(rankedRows[partition], nextRanks[partition] + 1);
      }
      rankedRows[partition][nextRanks[partition]++] = firstRow + index;
    }
    return rankedRows;
  }
}
