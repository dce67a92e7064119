package io.tallystream.engine;

import io.tallystream.api.data.BitPacking;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Merges the blocks of {@link ForwardBuffer} into the plan order of their records, so that no
 * result depends on the partition count.
 */
final class ForwardedRows {
  private static final class Cursor {
    final Columns rows;
    final long[] recordKeys;
    int position;

    Cursor(Schema schema, ByteSlice block, int rangeCount) {
      ByteReader reader = new ByteReader(block);
      int count =
          reader.readCount(
              (int)
                  Math.min(
                      Integer.MAX_VALUE,
                      Math.max(ReduceTask.MAX_EQUAL_ROW_COUNT, 8L * block.length())));
      if (count == 0) {
        throw new MalformedDataException("a forwarded block has bytes, but rowCount=0");
      }
      rows = new Columns(schema, 0);
      rows.readRows(reader, count);
      long[] rangeIndexes = new long[count];
      recordKeys = new long[count];
      BitPacking.readColumn(reader, rangeIndexes, 0, count);
      BitPacking.readColumn(reader, recordKeys, 0, count);
      for (int index = 0; index < count; index++) {
        if (rangeIndexes[index] < 0
            || rangeIndexes[index] >= rangeCount
            || recordKeys[index] < 0
            || recordKeys[index] > Integer.MAX_VALUE) {
          throw new MalformedDataException(
              "a forwarded row has rangeIndex=%d and recordIndex=%d, with rangeCount=%d"
                  .formatted(rangeIndexes[index], recordKeys[index], rangeCount));
        }
        recordKeys[index] |= rangeIndexes[index] << 32;
      }
    }

    long getRecordKey() {
      return recordKeys[position];
    }
  }

  private final PriorityQueue<Cursor> cursors =
      new PriorityQueue<>(Comparator.comparingLong(Cursor::getRecordKey));
  private final int[] shuffleFields;

  ForwardedRows(Program stage, List<ByteSlice> blocks, int rangeCount) {
    Schema schema = stage.pipeline.source().getInputSchema();
    shuffleFields = Program.getFieldIndexes(schema, stage.shuffleSchema.fields());
    blocks.stream()
        .filter(block -> block.length() > 0)
        .forEach(block -> cursors.add(new Cursor(schema, block, rangeCount)));
  }

  boolean hasRecord() {
    return !cursors.isEmpty();
  }

  /**
   * Appends the next record's rows to {@code target}, in the shuffle schema, and returns its record
   * key.
   */
  long readRecord(Columns target) {
    Cursor cursor = cursors.remove();
    long recordKey = cursor.getRecordKey();
    for (; cursor.position < cursor.recordKeys.length; cursor.position++) {
      if (cursor.getRecordKey() != recordKey) {
        cursors.add(cursor);
        break;
      }
      int row = target.addRows(1);
      for (int field = 0; field < shuffleFields.length; field++) {
        target.copyCell(field, row, cursor.rows, shuffleFields[field], cursor.position);
      }
    }
    return recordKey;
  }
}
