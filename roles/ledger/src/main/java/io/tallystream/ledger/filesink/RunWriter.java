package io.tallystream.ledger.filesink;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.ledger.store.DataLog;
import io.tallystream.protocol.proto.RecordReference;
import io.tallystream.protocol.proto.RunIndex;
import io.tallystream.protocol.proto.SortedRun;
import java.io.IOException;
import java.time.LocalDate;
import java.time.temporal.ChronoField;
import java.util.Arrays;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Divides keyed rows by month, and appends them to a log as sorted runs. The caller syncs it. */
record RunWriter(JobSchemas schemas, DataLog log) {
  /** A lookup decodes the keys of one block of each run. */
  private static final int BLOCK_ROW_COUNT = 256;

  /** Groups rows by {@link SortedRun#getMonth}, which depends only on their key. */
  SortedMap<Long, Columns> groupByMonth(List<PackedRows> chunks) {
    int dateField =
        IntStream.range(0, schemas.keyFieldCount())
            .filter(field -> schemas.outputSchema().getField(field).type() == FieldType.DATE)
            .findFirst()
            .orElse(-1);
    SortedMap<Long, Columns> rowsByMonth = new TreeMap<>();
    Columns rows = new Columns(schemas.outputSchema(), 0);
    for (PackedRows chunk : chunks) {
      chunk.decodeInto(rows);
      for (int row = 0; row < rows.getRowCount(); row++) {
        long month =
            dateField < 0
                ? 0
                : LocalDate.ofEpochDay(rows.getLong(dateField, row) % Integer.MAX_VALUE)
                    .getLong(ChronoField.PROLEPTIC_MONTH);
        rowsByMonth
            .computeIfAbsent(month, absent -> new Columns(schemas.outputSchema(), 0))
            .appendRow(rows, row);
      }
    }
    return rowsByMonth;
  }

  /** {@code rows} are one group of {@link #groupByMonth}, and have distinct keys. */
  SortedRun writeRun(long month, Columns rows) throws IOException {
    int[] hashes = RunReader.hashPartitionKeys(rows, schemas.partitionFieldCount());
    long[] order = new long[hashes.length];
    Arrays.setAll(order, row -> (long) hashes[row] << Integer.SIZE | row);
    Arrays.sort(order);

    RunIndex.Builder index = RunIndex.newBuilder();
    Columns block = new Columns(schemas.outputSchema(), BLOCK_ROW_COUNT);
    long byteCount = 0;
    for (int position = 0; position < order.length; position++) {
      int row = (int) order[position];
      block.appendRow(rows, row);
      if (block.getRowCount() == BLOCK_ROW_COUNT || position == order.length - 1) {
        RecordReference stored = log.appendRows(PackedRows.encodeRows(block));
        index
            .addLastHashes(hashes[row])
            .addFileIds(stored.getFileId())
            .addOffsets(stored.getOffset())
            .addLengths(stored.getLength())
            .addRowCounts(stored.getRowCount());
        byteCount += stored.getLength();
        block.clear();
      }
    }
    RecordReference storedIndex = log.appendBytes(ByteSlice.wrap(index.build().toByteArray()));
    Set<Long> fileIds = new TreeSet<>(index.getFileIdsList());
    fileIds.add(storedIndex.getFileId());
    SortedRun.Builder run =
        SortedRun.newBuilder()
            .setIndex(storedIndex)
            .setRowCount(rows.getRowCount())
            .setByteCount(byteCount + storedIndex.getLength())
            .addAllFileIds(fileIds)
            .setMonth(month);
    for (int field = 0; field < schemas.keyFieldCount(); field++) {
      LongSummaryStatistics range =
          (rows.getSchema().getField(field).type() == FieldType.STRING
                  ? LongStream.of(0)
                  : Arrays.stream(rows.getColumn(field), 0, rows.getRowCount()))
              .summaryStatistics();
      run.addMinimums(range.getMin()).addMaximums(range.getMax());
    }
    return run.build();
  }
}
