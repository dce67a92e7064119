package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import java.util.List;

/** Decodes a block outside a task. */
public final class BlockRecords {
  private BlockRecords() {}

  /** Returns the block's records in the reject schema, with an empty reason and no placeholders. */
  public static Columns decodeRecords(ByteSlice block, JobSchemas schemas) {
    RangeReader reader = new RangeReader();
    reader.openRange(List.of(block));
    Columns chunk = new Columns(schemas.inputSchema(), 0);
    Columns records = new Columns(schemas.getRejectSchema(), 0);
    while (reader.readRecords(chunk)) {
      for (int row = 0; row < chunk.getRowCount(); row++) {
        if (!reader.getPlaceholderRows().get(row)) {
          reader.appendReject(chunk, row, "", records);
        }
      }
    }
    return records;
  }
}
