package io.tallystream.ledger.http;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.formats.RowWriter;
import io.tallystream.formats.TextFormat;
import io.tallystream.http.HttpResponse;
import io.tallystream.ledger.read.BinaryRows;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The encodings of a row response, chosen by the {@code format} parameter. */
enum RowFormat {
  JSON(TextFormat.JSON_LINES.getMediaType()),
  CSV(TextFormat.CSV.getMediaType() + "; charset=utf-8"),
  BINARY(BinaryRows.MEDIA_TYPE);

  private static final class PageBuffer extends ByteArrayOutputStream {
    PageBuffer(int capacity) {
      super(capacity);
    }

    synchronized ByteSlice sliceFrom(int offset) {
      return new ByteSlice(buf, offset, count - offset);
    }
  }

  private final String contentType;

  RowFormat(String contentType) {
    this.contentType = contentType;
  }

  static Optional<RowFormat> findFormat(String name) {
    return Arrays.stream(values())
        .filter(format -> format.name().equalsIgnoreCase(name))
        .findFirst();
  }

  static RowFormat parseFormat(String name) {
    return findFormat(name)
        .orElseThrow(
            () ->
                new MalformedDataException(
                    "format=\"%s\" must be json, csv or binary".formatted(name)));
  }

  /** Returns the start of a streamed response, which precedes the first page. */
  HttpResponse createHead(long batch, Schema schema) {
    return createResponse(batch, new Columns(schema, 0));
  }

  HttpResponse createResponse(long batch, Columns rows) {
    Schema schema = rows.getSchema();
    List<PackedRows> chunks =
        rows.getRowCount() == 0 ? List.of() : List.of(PackedRows.encodeRows(rows));
    return HttpResponse.createBytes(
            200,
            contentType,
            this == BINARY ? encodePage(schema, chunks) : encodeText(schema, chunks, true))
        .withHeader(BinaryRows.BATCH_HEADER, Long.toString(batch))
        .withHeader(BinaryRows.SCHEMA_HEADER, BinaryRows.formatSchema(schema));
  }

  ByteSlice encodePage(Schema schema, List<PackedRows> chunks) {
    if (this != BINARY) {
      return encodeText(schema, chunks, false);
    }
    ByteWriter output =
        new ByteWriter(chunks.stream().mapToInt(chunk -> 16 + chunk.bytes().length()).sum());
    chunks.forEach(chunk -> BinaryRows.writeFrame(encodePlainRows(schema, chunk), output));
    return output.asSlice();
  }

  /** A reader knows only the names and types, so every field gets a column without a marker. */
  private static PackedRows encodePlainRows(Schema schema, PackedRows chunk) {
    if (schema.fields().stream().noneMatch(Field::added)) {
      return chunk.toPlainLayout(schema);
    }
    Columns rows =
        new Columns(
            new Schema(schema.fields().stream().map(field -> field.withAdded(false)).toList()), 0);
    Columns stored = new Columns(schema, 0);
    chunk.decodeInto(stored);
    rows.addRows(stored.getRowCount());
    for (int field = 0; field < schema.getFieldCount(); field++) {
      for (int row = 0; row < stored.getRowCount(); row++) {
        rows.copyCell(field, row, stored, field, row);
      }
    }
    return PackedRows.encodeRows(rows);
  }

  private ByteSlice encodeText(Schema schema, List<PackedRows> chunks, boolean withHeader) {
    PageBuffer output =
        new PageBuffer(
            chunks.stream().mapToInt(PackedRows::rowCount).sum() * schema.getFieldCount() * 28);
    Columns rows = new Columns(schema, 0);
    try {
      RowWriter writer =
          (this == CSV ? TextFormat.CSV : TextFormat.JSON_LINES).openWriter(output, schema);
      writer.flush();
      int headerLength = withHeader ? 0 : output.size();
      for (PackedRows chunk : chunks) {
        chunk.decodeInto(rows);
        writer.writeRows(rows);
      }
      writer.flush();
      return output.sliceFrom(headerLength);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
