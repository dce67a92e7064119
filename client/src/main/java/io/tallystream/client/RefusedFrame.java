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
      records.readRows(body, frame.recordCount());
    }
    return records;
  }
}
