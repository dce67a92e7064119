package io.tallystream.formats;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads input records with their ids and groups them into runs. Errors are {@link RowReader}'s. */
public final class RecordReader {
  /** The fields of a record's id. */
  public static final List<Field> ID_FIELDS =
      Stream.of("site_id", "stream_id", "sequence")
          .map(name -> Field.ofInteger(name, 0, Long.MAX_VALUE))
          .toList();

  /** The site id and stream id of records that have none; see {@link #allowMissingIds}. */
  public static final long NO_ID = FieldNames.OMITTED;

  /** Input with this field is refused if it has any other field that the schema lacks. */
  public static final String STRICT_MARKER_FIELD = "tallystream_strict";

  public static final int MAX_CHUNK_STRING_BYTES = 32 << 20;
  private static final int MAX_CHUNK_CELL_COUNT = 6 << 20;

  /** Rows {@code firstRow} onwards of a chunk, with consecutive sequences of one stream. */
  public record Run(long siteId, long streamId, long firstSequence, int firstRow, int rowCount) {}

  /** Records in the input schema, grouped by stream, and runs that cover each row once. */
  public record Chunk(Columns records, List<Run> runs) {
    /** Returns this chunk with {@code schema}, which is a prefix of its own. */
    public Chunk selectFields(Schema schema) {
      if (schema.getFieldCount() == records.getSchema().getFieldCount()) {
        return this;
      }
      Columns selected = new Columns(schema, records.getRowCount());
      for (int row = 0; row < records.getRowCount(); row++) {
        selected.appendRow(records, row);
      }
      return new Chunk(selected, runs);
    }
  }

  /**
   * Rows with their id fields in input order, and the line on which each starts.
   *
   * @param namedSchema the input schema without the last added fields that the input so far has not
   *     named. A frame must omit those, or a resend would be compared on values that it never had.
   */
  public record Lines(Columns rows, LongList lineNumbers, Schema namedSchema) {}

  /** The ids of a row of a reject export: its own, and the one under which it was rejected. */
  public record Correction(
      long siteId,
      long streamId,
      long sequence,
      long rejectedStreamId,
      long rejectedSequence,
      String reason) {}

  /** Receives each row without a complete id, before its id fields are overwritten. */
  public interface MissingIdListener {
    void addRow(Columns rows, int rowIndex) throws IOException;
  }

  private final Schema inputSchema;
  private final FieldNames names;
  private final RowReader reader;
  private final Schema schema;
  private final int siteField;
  private final int streamField;
  private final int sequenceField;
  private final int[] stringFields;
  private Schema initialSchema;
  private @Nullable MissingIdListener missingIdListener;
  private Consumer<Correction> correctionListener = correction -> {};
  private long nextAssignedSequence;
  private long skippedRejectCount;
  private int previousRowCount;
  private int maxChunkStringBytes = MAX_CHUNK_STRING_BYTES;

  /** Reads the id fields and those of {@code inputSchema}. The caller closes {@code input}. */
  public RecordReader(TextFormat format, InputStream input, Schema inputSchema) throws IOException {
    this.inputSchema = inputSchema;
    initialSchema = inputSchema;
    schema = appendIdFields(inputSchema);
    names = new FieldNames(schema, inputSchema.getFieldCount());
    reader = format.openReader(input, names);
    siteField = inputSchema.getFieldCount();
    streamField = siteField + 1;
    sequenceField = siteField + 2;
    stringFields =
        IntStream.range(0, siteField)
            .filter(fieldIndex -> schema.getField(fieldIndex).type() == FieldType.STRING)
            .toArray();
  }

  /**
   * Accepts records without a complete id, instead of refusing them. They get {@link #NO_ID} and
   * consecutive sequences from 0.
   */
  public void allowMissingIds(MissingIdListener listener) {
    missingIdListener = listener;
  }

  /**
   * Sets the input schema of job version 0, by whose ranges an unfilled source error is recognized.
   */
  public void setInitialSchema(Schema initialSchema) {
    this.initialSchema = initialSchema;
  }

  /** Sets the size of the strings at which a chunk ends early. */
  public void setMaxChunkStringBytes(int byteCount) {
    maxChunkStringBytes = byteCount;
  }

  public void setCorrectionListener(Consumer<Correction> listener) {
    correctionListener = listener;
  }

  /**
   * Returns how many rows were left out as rejects under their own ids, or as source errors without
   * values.
   */
  public long getSkippedRejectCount() {
    return skippedRejectCount;
  }

  /** Returns whether the input so far has a field that the schema lacks. */
  public boolean hasUnknownField() {
    return names.getUnknownNameCount() > 0;
  }

  /** Returns {@code inputSchema} followed by {@link #ID_FIELDS}. */
  public static Schema appendIdFields(Schema inputSchema) {
    return new Schema(Stream.concat(inputSchema.fields().stream(), ID_FIELDS.stream()).toList());
  }

  /**
   * Reads up to {@code maxRowCount} records into a new chunk, which has no runs only at the end of
   * the input. Two different records with one id in a chunk are refused. The chunk has the {@link
   * Lines#namedSchema}.
   */
  public Chunk readChunk(int maxRowCount, int maxRunLength) throws IOException {
    Lines lines = readLines(maxRowCount);
    return RunGrouper.groupLines(lines, inputSchema, maxRunLength)
        .selectFields(lines.namedSchema());
  }

  /**
   * Returns up to {@code maxRowCount} new rows for {@link RunGrouper}, and none only at the end.
   */
  public Lines readLines(int maxRowCount) throws IOException {
    int rowLimit = Math.min(maxRowCount, MAX_CHUNK_CELL_COUNT / schema.getFieldCount());
    Columns rows = new Columns(schema, previousRowCount == rowLimit ? rowLimit : 64);
    LongList lineNumbers = new LongArrayList();
    long stringBytes = 0;
    while (rows.getRowCount() < rowLimit
        && stringBytes < maxChunkStringBytes
        && reader.readRow(rows)) {
      int rowIndex = rows.getRowCount() - 1;
      boolean isUnfilled =
          names.isRejectExport()
              && names.getRejectedId().isUnfilled(rows, rowIndex, siteField, initialSchema);
      if (names.isRejectExport() && !isUnfilled) {
        names
            .getRejectedId()
            .findCorrection(
                rows.getLong(siteField, rowIndex),
                rows.getLong(streamField, rowIndex),
                rows.getLong(sequenceField, rowIndex))
            .ifPresent(correctionListener);
      }
      if (names.isRejectExport()
          && (names
                  .getRejectedId()
                  .matchAndClear(
                      rows.getLong(streamField, rowIndex), rows.getLong(sequenceField, rowIndex))
              || isUnfilled)) {
        rows.truncateRows(rowIndex);
        skippedRejectCount++;
        continue;
      }
      lineNumbers.add(reader.getLineNumber());
      if ((rows.getLong(siteField, rowIndex)
              | rows.getLong(streamField, rowIndex)
              | rows.getLong(sequenceField, rowIndex))
          == NO_ID) {
        handleMissingId(rows, rowIndex);
      }
      for (int fieldIndex : stringFields) {
        stringBytes += rows.getUtf8(fieldIndex, rowIndex).length();
      }
    }
    previousRowCount = rows.getRowCount();
    return new Lines(
        rows, lineNumbers, new Schema(inputSchema.fields().subList(0, names.getNamedFieldCount())));
  }

  private void handleMissingId(Columns rows, int rowIndex) throws IOException {
    if (missingIdListener == null) {
      String missingNames =
          IntStream.rangeClosed(siteField, sequenceField)
              .filter(fieldIndex -> rows.getLong(fieldIndex, rowIndex) == NO_ID)
              .mapToObj(fieldIndex -> rows.getSchema().getField(fieldIndex).name())
              .collect(Collectors.joining(", "));
      throw FieldNames.createLineError(
          reader.getLineNumber(),
          "missing %s; every record needs an id, which 'tally send --assign-ids' can derive"
              .formatted(missingNames));
    }
    missingIdListener.addRow(rows, rowIndex);
    rows.setLong(siteField, rowIndex, NO_ID);
    rows.setLong(streamField, rowIndex, NO_ID);
    rows.setLong(sequenceField, rowIndex, nextAssignedSequence++);
  }
}
