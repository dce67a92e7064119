package io.tallystream.client;

import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.site.Placeholder;

/** A spooled frame that the cluster refused, and its answer. */
public record RefusedFrame(Frame frame, String reason) {
  /** Returns the frame's records; none if it only accounts for ids. */
  public Columns decodeRecords(Schema schema) {
    Columns records = new Columns(schema, frame.recordCount());
    ByteReader body = new ByteReader(frame.body());
    if (Placeholder.readIfPresent(body) == null) {
      records.addRows(frame.recordCount());
      // A frame from before an upgrade lacks the last fields, which stay 0 or empty.
      for (int field = 0; field < schema.getFieldCount() && body.getRemaining() > 0; field++) {
        Columns column = new Columns(Schema.of(schema.getField(field)), frame.recordCount());
        column.readRows(body, frame.recordCount());
        for (int row = 0; row < frame.recordCount(); row++) {
          records.copyCell(field, row, column, 0, row);
        }
      }
    }
    return records;
  }
}
