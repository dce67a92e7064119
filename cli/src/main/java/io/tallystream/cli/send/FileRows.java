package io.tallystream.cli.send;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.KeyHash;
import io.tallystream.api.data.Schema;
import io.tallystream.cli.send.ChunkSpool.AssignedIds;
import io.tallystream.formats.RecordReader;
import io.tallystream.formats.RecordReader.Chunk;
import io.tallystream.formats.RecordReader.Run;
import io.tallystream.formats.RowDigest;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.HashedSites;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.FileVersion;
import io.tallystream.protocol.proto.IgnoredColumns;
import io.tallystream.runtime.Checksums;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * Hashes the rows of a spooled file, which are its records without a complete id. A hash covers
 * parsed values, so it does not depend on their spelling. The hashes must never change, because
 * record ids and registry keys derive from them.
 */
final class FileRows implements Closeable {
  private static final Schema ID_SCHEMA = new Schema(RecordReader.ID_FIELDS);
  private static final int CHUNK_ROW_COUNT = 1 << 14;

  private interface RowVisitor {
    /** Returns whether to continue. */
    boolean visitRow(long rowIndex, Columns values, int valueIndex, Columns ids, int idIndex);
  }

  private final ChunkSpool records;

  /** The id fields as the file has them. The spool of records lacks a partial id. */
  private final ChunkSpool partialIds;

  private final Columns pendingIds = new Columns(ID_SCHEMA, CHUNK_ROW_COUNT);
  private boolean hasUnknownField;
  private boolean hasRowWithTwoIdFields;

  FileRows(ChunkSpool records) throws IOException {
    this.records = records;
    partialIds = new ChunkSpool(ID_SCHEMA);
  }

  static StreamKey deriveNameStream(String sourceName) {
    byte[] text = ("name:" + sourceName).getBytes(StandardCharsets.UTF_8);
    return deriveStream(ByteBuffer.wrap(Checksums.computeSha256(ByteSlice.wrap(text))));
  }

  /** Adds a row whose last fields are the id fields. All calls precede the first hash. */
  void addRow(Columns rows, int rowIndex) throws IOException {
    int firstIdField = rows.getSchema().getFieldCount() - ID_SCHEMA.getFieldCount();
    int pendingIndex = pendingIds.addRows(1);
    int absentCount = 0;
    for (int field = 0; field < ID_SCHEMA.getFieldCount(); field++) {
      long value = rows.getLong(firstIdField + field, rowIndex);
      pendingIds.setLong(field, pendingIndex, value);
      absentCount += value == RecordReader.NO_ID ? 1 : 0;
    }
    hasRowWithTwoIdFields |= absentCount == 1;
    if (pendingIds.getRowCount() == CHUNK_ROW_COUNT) {
      flushIds();
    }
  }

  void markUnknownField() {
    hasUnknownField = true;
  }

  /** Returns whether an unknown field may be the only id field that a row lacks. */
  boolean mayHaveMisspelledIdField() {
    return hasUnknownField && hasRowWithTwoIdFields;
  }

  /** Returns what an entry must store about this version, if the file has unknown columns. */
  Optional<IgnoredColumns> describeIgnoredColumns() {
    return Optional.of(
            IgnoredColumns.newBuilder()
                .setRowCount(getRowCount())
                .setFieldCount(records.getSchema().getFieldCount())
                .build())
        .filter(columns -> hasUnknownField);
  }

  /** Includes the records that have an id. */
  long getRecordCount() {
    return records.getRecordCount();
  }

  long getRowCount() {
    return partialIds.getRecordCount() + pendingIds.getRowCount();
  }

  /** Returns the stream of a file without a name. Its site id is the first row's hash. */
  StreamKey deriveFirstRowStream() throws IOException {
    RowDigest digest = new RowDigest();
    digestRows(0, 1, /* includesIds= */ true, digest, rowCount -> {});
    return deriveStream(digest.finishHash());
  }

  /** Visits the 63-bit hash of each row from {@code startIndex} to before {@code endIndex}. */
  void visitRowHashes(long startIndex, long endIndex, LongConsumer visitor) throws IOException {
    RowDigest digest = new RowDigest();
    digestRows(
        startIndex,
        endIndex,
        /* includesIds= */ true,
        digest,
        rowCount -> visitor.accept(digest.finishHash().getLong() & Long.MAX_VALUE));
  }

  /** Visits the nonempty prefixes of the file whose row counts pass {@code filter}, ascending. */
  void visitPrefixes(boolean includesIds, LongPredicate filter, Consumer<FileVersion> visitor)
      throws IOException {
    visitPrefixes(includesIds, List.of(), filter, visitor);
  }

  private void visitPrefixes(
      boolean includesIds,
      List<IgnoredColumns> ignoredColumns,
      LongPredicate filter,
      Consumer<FileVersion> visitor)
      throws IOException {
    RowDigest digest = new RowDigest();
    long[] addedHash = {0};
    visitRows(
        0,
        getRowCount(),
        (rowIndex, values, valueIndex, ids, idIndex) -> {
          digest.addRow(values, valueIndex);
          if (includesIds) {
            digest.addRow(ids, idIndex);
          }
          addedHash[0] += hashAddedValues(rowIndex, values, valueIndex, ignoredColumns);
          long rowCount = rowIndex + 1;
          if (filter.test(rowCount)) {
            visitor.accept(
                FileVersion.newBuilder()
                    .setRowCount(rowCount)
                    .setSha256(ByteString.copyFrom(digest.computeHash()))
                    .setAddedValuesHash(addedHash[0])
                    .build());
          }
          return true;
        });
  }

  /** Returns the file's prefixes with the row counts of {@code versions}, and last the whole. */
  List<FileVersion> hashPrefixes(
      Collection<FileVersion> versions, List<IgnoredColumns> ignoredColumns) throws IOException {
    Set<Long> rowCounts =
        versions.stream().map(FileVersion::getRowCount).collect(Collectors.toSet());
    List<FileVersion> prefixes = new ArrayList<>();
    visitPrefixes(
        /* includesIds= */ true,
        ignoredColumns,
        rowCount -> rowCount == getRowCount() || rowCounts.contains(rowCount),
        prefixes::add);
    return prefixes;
  }

  /**
   * Visits the cells of each row from {@code startIndex} on, while {@code visitor} returns true. A
   * string counts as its hash, and digits count without the leading zeros that a spreadsheet drops.
   */
  void visitCells(long startIndex, Predicate<long[]> visitor) throws IOException {
    int fieldCount = records.getSchema().getInitialFields().getFieldCount();
    long[] cells = new long[fieldCount + ID_SCHEMA.getFieldCount()];
    visitRows(
        startIndex,
        getRowCount(),
        (rowIndex, values, valueIndex, ids, idIndex) -> {
          Arrays.setAll(
              cells,
              field ->
                  field < fieldCount
                      ? normalizeCell(values, field, valueIndex)
                      : ids.getLong(field - fieldCount, idIndex));
          return visitor.test(cells);
        });
  }

  /**
   * As {@link #visitCells}, for the records that have a complete id. It omits corrections and ids
   * that were assigned, under which exports rightly repeat the rows of a registered file.
   */
  void visitIdentifiedCells(Predicate<long[]> visitor) throws IOException {
    int fieldCount = records.getSchema().getInitialFields().getFieldCount();
    long[] cells = new long[fieldCount + ID_SCHEMA.getFieldCount()];
    records.startReading(AssignedIds.NONE);
    while (records.hasNextChunk()) {
      Chunk chunk = records.readChunk();
      for (Run run : chunk.runs()) {
        boolean hasWriterIds =
            run.siteId() != RecordReader.NO_ID
                && !CorrectionIds.isCorrectionStream(run.streamId())
                && !HashedSites.isHashedSite(run.siteId(), run.streamId());
        int runLength = hasWriterIds ? run.rowCount() : 0;
        for (int offset = 0; offset < runLength; offset++) {
          for (int field = 0; field < fieldCount; field++) {
            cells[field] = normalizeCell(chunk.records(), field, run.firstRow() + offset);
          }
          cells[fieldCount] = run.siteId();
          cells[fieldCount + 1] = run.streamId();
          cells[fieldCount + 2] = run.firstSequence() + offset;
          if (!visitor.test(cells)) {
            return;
          }
        }
      }
    }
  }

  /** Returns the least event time from {@code startIndex} on, if the schema has an event time. */
  OptionalLong findMinEventMillis(long startIndex) throws IOException {
    int fieldIndex = records.getSchema().findEventTimeIndex();
    if (fieldIndex < 0) {
      return OptionalLong.empty();
    }
    LongSummaryStatistics times = new LongSummaryStatistics();
    visitRows(
        startIndex,
        getRowCount(),
        (rowIndex, values, valueIndex, ids, idIndex) -> {
          times.accept(values.getLong(fieldIndex, valueIndex));
          return true;
        });
    return OptionalLong.of(times.getMin());
  }

  @Override
  public void close() throws IOException {
    partialIds.close();
  }

  private static long hashAddedValues(
      long rowIndex, Columns values, int valueIndex, List<IgnoredColumns> ignoredColumns) {
    Schema schema = values.getSchema();
    int fieldCount = schema.getFieldCount();
    for (IgnoredColumns ignored : ignoredColumns) {
      if (rowIndex < ignored.getRowCount()) {
        fieldCount = Math.min(fieldCount, ignored.getFieldCount());
      }
    }
    long sum = 0;
    for (int field = fieldCount - 1; schema.getField(field).added(); field--) {
      boolean isString = schema.getField(field).type() == FieldType.STRING;
      long value =
          isString ? values.getUtf8(field, valueIndex).length() : values.getLong(field, valueIndex);
      long seed = KeyHash.combineHash(KeyHash.combineHash(KeyHash.PARTITION_SEED, rowIndex), field);
      if (value != 0) {
        sum +=
            isString
                ? KeyHash.combineBytes(seed, values.getUtf8(field, valueIndex))
                : KeyHash.combineHash(seed, value);
      }
    }
    return sum;
  }

  private static long normalizeCell(Columns values, int field, int rowIndex) {
    return switch (values.getSchema().getField(field).type()) {
      case STRING -> KeyHash.combineBytes(0, values.getUtf8(field, rowIndex));
      case DIGITS -> {
        long encoded = values.getLong(field, rowIndex);
        yield Digits.isValid(encoded) ? Long.parseLong(Digits.decodeDigits(encoded)) : encoded;
      }
      default -> values.getLong(field, rowIndex);
    };
  }

  private static StreamKey deriveStream(ByteBuffer hash) {
    return new StreamKey(hash.getLong(0) & Long.MAX_VALUE, hash.getLong(8) & 0xFFFF_FFFFL);
  }

  /** Adds each selected row to {@code digest}, and then passes its index plus 1 to a listener. */
  private void digestRows(
      long startIndex, long endIndex, boolean includesIds, RowDigest digest, LongConsumer listener)
      throws IOException {
    visitRows(
        startIndex,
        endIndex,
        (rowIndex, values, valueIndex, ids, idIndex) -> {
          digest.addRow(values, valueIndex);
          if (includesIds) {
            digest.addRow(ids, idIndex);
          }
          listener.accept(rowIndex + 1);
          return true;
        });
  }

  private void visitRows(long startIndex, long endIndex, RowVisitor visitor) throws IOException {
    flushIds();
    records.startReading(AssignedIds.NONE);
    partialIds.restartReading();
    Columns ids = new Columns(ID_SCHEMA, 0);
    int idIndex = 0;
    long rowIndex = 0;
    while (rowIndex < endIndex) {
      Chunk chunk = records.readChunk();
      for (Run run : chunk.runs()) {
        int runLength = run.siteId() == RecordReader.NO_ID ? run.rowCount() : 0;
        for (int offset = 0; offset < runLength && rowIndex < endIndex; offset++) {
          if (idIndex == ids.getRowCount()) {
            ids = partialIds.readChunk().records();
            idIndex = 0;
          }
          if (rowIndex >= startIndex
              && !visitor.visitRow(
                  rowIndex, chunk.records(), run.firstRow() + offset, ids, idIndex)) {
            return;
          }
          idIndex++;
          rowIndex++;
        }
      }
    }
  }

  private void flushIds() throws IOException {
    if (pendingIds.getRowCount() > 0) {
      Run run = new Run(0, 0, partialIds.getRecordCount(), 0, pendingIds.getRowCount());
      partialIds.writeChunk(new Chunk(pendingIds, List.of(run)));
      pendingIds.clear();
    }
  }
}
