package io.tallystream.protocol.events;

import io.tallystream.api.data.Columns;
import io.tallystream.api.data.EventOutput;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.protocol.RowCodec;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.EventChunk;

/** Decodes {@link EventChunk}s. */
public final class EventChunks {
  /** Equal events take no bits, so a chunk's size does not bound its row count. */
  private static final int MAX_ROW_COUNT = 1 << 16;

  private EventChunks() {}

  /** Throws {@link MalformedDataException} if the chunk's row count is out of range. */
  public static EncodedRows getRows(EventChunk chunk) {
    if (chunk.getRowCount() < 1 || chunk.getRowCount() > MAX_ROW_COUNT) {
      throw new MalformedDataException(
          "row_count=%d of an event chunk must be between 1 and %d"
              .formatted(chunk.getRowCount(), MAX_ROW_COUNT));
    }
    return EncodedRows.newBuilder()
        .setRowCount(chunk.getRowCount())
        .setColumns(chunk.getColumns())
        .build();
  }

  public static Columns decodeRows(EventChunk chunk, EventOutput output) {
    Columns rows = new Columns(output.schema(), 0);
    RowCodec.appendRows(getRows(chunk), rows);
    return rows;
  }
}
