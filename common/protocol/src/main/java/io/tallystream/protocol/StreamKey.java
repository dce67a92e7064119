package io.tallystream.protocol;

import io.tallystream.api.data.Columns;
import org.jspecify.annotations.Nullable;

/** Names a stream. */
public record StreamKey(long siteId, long streamId) {
  /** Returns the first two fields of a row of records, rejects or runs. */
  public static StreamKey fromRow(Columns rows, int row) {
    return new StreamKey(rows.getLong(0, row), rows.getLong(1, row));
  }

  // The generated methods go through method handles, which only the C2 compiler inlines.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof StreamKey key && siteId == key.siteId && streamId == key.streamId;
  }

  @Override
  public int hashCode() {
    return Long.hashCode(siteId * 0x9E3779B97F4A7C15L + streamId);
  }
}
