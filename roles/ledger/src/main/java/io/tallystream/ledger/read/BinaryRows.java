package io.tallystream.ledger.read;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.sink.PackedRows;
import io.tallystream.runtime.Checksums;
import java.io.IOException;
import java.io.InputStream;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The binary form of the ledger's row responses: a sequence of frames. A frame is the row count,
 * the byte count and the CRC32C of the bytes (4 bytes each, little-endian), then the packed rows.
 */
public final class BinaryRows {
  public static final String MEDIA_TYPE = "application/vnd.tallystream.rows.v1";

  /** The response header with the batch as of which the rows were read. */
  public static final String BATCH_HEADER = "Tally-Batch";

  /** The response header with the rows' fields, as {@link #formatSchema} writes them. */
  public static final String SCHEMA_HEADER = "Tally-Schema";

  /** The response header with the position after a page of events. */
  public static final String CURSOR_HEADER = "Tally-Cursor";

  /** The response header with the last batch whose events are no longer retained, or 0. */
  public static final String EXPIRED_BATCH_HEADER = "Tally-Expired-Batch";

  /** In an export of rejects: the batch from which they keep their own ids, if there is one. */
  public static final String UNARCHIVED_BATCH_HEADER = "Tally-Unarchived-Batch";

  private static final int HEADER_BYTES = 12;

  private BinaryRows() {}

  /** Returns {@code name:TYPE} for each field, separated by commas. */
  public static String formatSchema(Schema schema) {
    return schema.fields().stream()
        .map(field -> field.name() + ":" + field.type())
        .collect(Collectors.joining(","));
  }

  public static Schema parseSchema(String text) {
    return new Schema(
        Stream.of(text.split(",", -1))
            .map(field -> field.split(":", 2))
            .map(
                parts ->
                    new Field(
                        parts[0],
                        FieldType.valueOf(parts[1]),
                        Long.MIN_VALUE,
                        Long.MAX_VALUE,
                        false))
            .toList());
  }

  public static void writeFrame(PackedRows rows, ByteWriter output) {
    output.writeInt(rows.rowCount());
    output.writeInt(rows.bytes().length());
    output.writeInt(Checksums.computeCrc32c(rows.bytes()));
    output.writeBytes(rows.bytes());
  }

  /** Returns the next frame, or empty at the end of {@code input}. */
  public static Optional<PackedRows> readFrame(InputStream input) throws IOException {
    ByteReader header = new ByteReader(ByteSlice.wrap(input.readNBytes(HEADER_BYTES)));
    if (header.getRemaining() == 0) {
      return Optional.empty();
    }
    int rowCount = header.readInt();
    int byteCount = header.readInt();
    ByteSlice bytes = ByteSlice.wrap(input.readNBytes(Math.max(0, byteCount)));
    if (bytes.length() != byteCount || Checksums.computeCrc32c(bytes) != header.readInt()) {
      throw new MalformedDataException(
          "frame of byteCount=%d is truncated or damaged".formatted(byteCount));
    }
    return Optional.of(new PackedRows(rowCount, bytes));
  }
}
