package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.Schema;
import it.unimi.dsi.fastutil.ints.IntArrays;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Reads input records with their ids and groups them into runs. Errors are {@link RowReader}'s. */
public final class RecordReader {
  /** The fields of a record's id. */
  public static final List<Field> ID_FIELDS =
      Stream.of("site_id", "stream_id", "sequence")
          .map(name -> Field.ofInteger(name, 0, Long.MAX_VALUE))
          .toList();

  /** Rows {@code firstRow} onwards of a chunk, with consecutive sequences of one stream. */
  public record Run(long siteId, long streamId, long firstSequence, int firstRow, int rowCount) {}

  /** Records in the input schema, ordered by id, and runs that cover each row once. */
  public record Chunk(Columns records, List<Run> runs) {}

  private final Schema inputSchema;
  private final RowReader reader;
  private final Columns rows;
  private final int siteField;
  private final int streamField;
  private final int sequenceField;

  /** Reads the id fields and those of {@code inputSchema}. The caller closes {@code input}. */
  public RecordReader(TextFormat format, InputStream input, Schema inputSchema) throws IOException {
    this.inputSchema = inputSchema;
    Schema schema = appendIdFields(inputSchema);
    reader = format.openReader(input, schema);
    rows = new Columns(schema, 64);
    siteField = inputSchema.getFieldCount();
    streamField = siteField + 1;
    sequenceField = siteField + 2;
  }

  /** Returns {@code inputSchema} followed by {@link #ID_FIELDS}. */
  public static Schema appendIdFields(Schema inputSchema) {
    return new Schema(Stream.concat(inputSchema.fields().stream(), ID_FIELDS.stream()).toList());
  }

  /**
   * Reads up to {@code maxRowCount} records into a new chunk, which has no runs only at the end of
   * the input. Records with equal ids keep their input order.
   */
  public Chunk readChunk(int maxRowCount, int maxRunLength) throws IOException {
    rows.clear();
    int rowCount = reader.readRows(rows, maxRowCount);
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
    return order;
  }

  private int compareIds(int leftRow, int rightRow) {
    int order = 0;
    for (int fieldIndex = siteField; order == 0 && fieldIndex <= sequenceField; fieldIndex++) {
      order = Long.compare(rows.getLong(fieldIndex, leftRow), rows.getLong(fieldIndex, rightRow));
    }
    return order;
  }

  private boolean isSuccessor(int row, int nextRow) {
    return rows.getLong(siteField, row) == rows.getLong(siteField, nextRow)
        && rows.getLong(streamField, row) == rows.getLong(streamField, nextRow)
        && rows.getLong(sequenceField, nextRow) - rows.getLong(sequenceField, row) == 1;
  }
}
