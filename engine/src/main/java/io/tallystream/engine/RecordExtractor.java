package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.Schema;
import io.tallystream.engine.operator.RowBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/**
 * Copies the records that reducers rejected out of their range, which it decodes once. A group is
 * encoded as rows of the reject schema without its reason. See journal/reducer-rejects.md.
 */
final class RecordExtractor {
  private final Program program;
  private final Schema inputSchema;
  private final RangeReader reader;
  private final Columns records;

  /** The requested records: by their index, and for each partition by their rank. */
  private final BitSet recordIndexes = new BitSet();

  private final BitSet[] ranksByPartition;

  /** By record index, the row of {@link #records}. */
  private int[] rowsByIndex = new int[0];

  /** By partition and then rank, the row of {@link #records}. */
  private final int[][] rowsByRank;

  private RecordExtractor(Program program, Schema inputSchema) {
    this.program = program;
    this.inputSchema = inputSchema;
    reader = new RangeReader(inputSchema);
    records =
        new Columns(new Schema(JobSchemas.RECORD_ID_FIELDS).appendFields(inputSchema.fields()), 0);
    rowsByRank = new int[program.partitionCount][0];
    ranksByPartition = new BitSet[program.partitionCount];
    Arrays.setAll(ranksByPartition, partition -> new BitSet(0));
  }

  static Schema getRecordSchema(Schema rejectSchema) {
    return new Schema(rejectSchema.fields().subList(0, rejectSchema.getFieldCount() - 1));
  }

  static List<ByteSlice> extractGroups(
      Program program, Schema inputSchema, List<ByteSlice> blocks, List<int[]> groups) {
    return extractGroups(new RecordExtractor(program, inputSchema), blocks, groups);
  }

  private static List<ByteSlice> extractGroups(
      RecordExtractor extractor, List<ByteSlice> blocks, List<int[]> groups) {
    Program program = extractor.program;
    for (int[] group : groups) {
      for (int index : group) {
        if (RecordRanks.isReference(index)) {
          extractor.ranksByPartition[RecordRanks.getPartition(index, program.partitionCount)].set(
              RecordRanks.getRank(index, program.partitionCount));
        } else {
          extractor.recordIndexes.set(index);
        }
      }
    }
    extractor.readRecords(blocks);
    List<Field> addedFields = extractor.reader.getSkippedFields();
    if (!addedFields.isEmpty()) {
      // A holder of the blocks may lack the job version that added these fields.
      Schema schema = extractor.inputSchema.appendFields(addedFields);
      return extractGroups(new RecordExtractor(extractor.program, schema), blocks, groups);
    }
    List<ByteSlice> encodedGroups = new ArrayList<>();
    Columns selected = new Columns(extractor.records.getSchema(), 0);
    for (int[] group : groups) {
      encodedGroups.add(extractor.encodeGroup(group, selected));
    }
    return encodedGroups;
  }

  private void readRecords(List<ByteSlice> blocks) {
    int referenceCount = Arrays.stream(ranksByPartition).mapToInt(BitSet::cardinality).sum();
    RecordRanks ranks = referenceCount == 0 ? null : new RecordRanks(program, inputSchema);
    int[] nextRanks = new int[program.partitionCount];
    int missingCount = recordIndexes.cardinality() + referenceCount;
    records.addRows(missingCount); // Reserves the space.
    records.clear();
    Columns chunk = new Columns(inputSchema, 0);
    reader.openRange(blocks);
    while (missingCount > 0) {
      if (!reader.readRecords(chunk)) {
        throw new IllegalArgumentException(
            "%d requested records are past the end of the range".formatted(missingCount));
      }
      if (ranks != null) {
        ranks.startChunk(chunk);
      }
      rowsByIndex = RowBatch.ensureLength(rowsByIndex, reader.getEndRecordIndex());
      for (int origin = 0; origin < chunk.getRowCount(); origin++) {
        int recordIndex = reader.getFirstRecordIndex() + origin;
        if (recordIndexes.get(recordIndex)) {
          rowsByIndex[recordIndex] = reader.appendRecord(chunk, origin, records);
          missingCount--;
        }
        if (ranks != null) {
          int partition = ranks.getPartitions()[origin];
          int rank = nextRanks[partition]++;
          if (ranksByPartition[partition].get(rank)) {
            rowsByRank[partition] = RowBatch.ensureLength(rowsByRank[partition], rank + 1);
            rowsByRank[partition][rank] = reader.appendRecord(chunk, origin, records);
            missingCount--;
          }
        }
      }
    }
  }

  private ByteSlice encodeGroup(int[] group, Columns selected) {
    int[] rows = new int[group.length];
    for (int position = 0; position < group.length; position++) {
      int index = group[position];
      rows[position] =
          RecordRanks.isReference(index)
              ? rowsByRank[RecordRanks.getPartition(index, program.partitionCount)][
                  RecordRanks.getRank(index, program.partitionCount)]
              : rowsByIndex[index];
    }
    selected.clear();
    selected.addRows(rows.length);
    // Column by column, so that the cache misses of scattered rows overlap.
    for (int field = 0; field < selected.getSchema().getFieldCount(); field++) {
      if (selected.getSchema().getField(field).type() == FieldType.STRING) {
        for (int position = 0; position < rows.length; position++) {
          selected.copyCell(field, position, records, field, rows[position]);
        }
      } else {
        long[] source = records.getColumn(field);
        long[] target = selected.getColumn(field);
        for (int position = 0; position < rows.length; position++) {
          target[position] = source[rows[position]];
        }
      }
    }
    ByteWriter output =
        new ByteWriter(selected.getSchema().getFieldCount() * (3 * group.length + 20));
    selected.writeRows(0, group.length, output);
    return output.asSlice();
  }
}
