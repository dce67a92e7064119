package io.tallystream.postgresql;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** Builds the input of {@code COPY ... FROM STDIN (FORMAT binary)}. */
public final class CopyBuffer {
  private static final byte[] HEADER =
      "PGCOPY\n\377\r\n\0\0\0\0\0\0\0\0\0".getBytes(StandardCharsets.ISO_8859_1);

  /** The size at which a buffer is sent before it takes more rows. */
  static final int FULL_BYTES = 4 << 20;

  private ByteBuffer buffer;

  public CopyBuffer(int expectedBytes) {
    buffer = ByteBuffer.allocate(HEADER.length + expectedBytes).put(HEADER);
  }

  public boolean isEmpty() {
    return buffer.position() == HEADER.length;
  }

  boolean isFull() {
    return buffer.position() >= FULL_BYTES;
  }

  void clearRows() {
    buffer.position(HEADER.length);
  }

  public CopyBuffer startRow(int columnCount) {
    reserveBytes(Short.BYTES).putShort((short) columnCount);
    return this;
  }

  public CopyBuffer addInt(int value) {
    reserveBytes(2 * Integer.BYTES).putInt(Integer.BYTES).putInt(value);
    return this;
  }

  public CopyBuffer addLong(long value) {
    reserveBytes(Integer.BYTES + Long.BYTES).putInt(Long.BYTES).putLong(value);
    return this;
  }

  CopyBuffer addNull() {
    reserveBytes(Integer.BYTES).putInt(-1);
    return this;
  }

  public CopyBuffer addBytes(ByteSlice value) {
    reserveBytes(Integer.BYTES + value.length())
        .putInt(value.length())
        .put(value.array(), value.offset(), value.length());
    return this;
  }

  /** Adds one array for each of the first {@code fieldCount} fields. */
  public CopyBuffer addArrays(Columns rows, int fieldCount) {
    for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
      if (!rows.getSchema().getField(fieldIndex).added()) {
        addArray(rows, fieldIndex);
      }
    }
    return this;
  }

  /** Appends the arrays that {@link #addArrays} leaves out; see {@link RejectColumns}. */
  void addArraysOfAddedFields(Columns rows) {
    for (int fieldIndex = 0; fieldIndex < rows.getSchema().getFieldCount(); fieldIndex++) {
      if (rows.getSchema().getField(fieldIndex).added()) {
        addArray(rows, fieldIndex);
      }
    }
  }

  private void addArray(Columns rows, int fieldIndex) {
    int byteCount = ArrayCodec.getEncodedBytes(rows, fieldIndex);
    ArrayCodec.writeArray(
        rows, fieldIndex, reserveBytes(Integer.BYTES + byteCount).putInt(byteCount));
  }

  /** Appends the trailer and returns the whole stream. */
  public ByteSlice finishStream() {
    startRow(-1);
    return new ByteSlice(buffer.array(), 0, buffer.position());
  }

  private ByteBuffer reserveBytes(int byteCount) {
    if (buffer.remaining() < byteCount) {
      int capacity = Math.max(Math.addExact(buffer.position(), byteCount), 2 * buffer.capacity());
      buffer = ByteBuffer.allocate(capacity).put(buffer.flip());
    }
    return buffer;
  }
}
