package io.tallystream.engine;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.JobSchemas;
import java.util.ArrayList;
import java.util.List;

/**
 * A block that is decoded outside a task.
 *
 * @param rows in the reject schema, with an empty reason and no placeholders
 * @param recordIndexes the index of each row in the block
 * @param sourceErrors the rejects that the placeholders with a reason become
 * @param skippedFieldCount how many appended fields the block has beyond the schema
 */
public record BlockRecords(
    Columns rows, List<Integer> recordIndexes, Columns sourceErrors, int skippedFieldCount) {

  public static BlockRecords decodeRecords(ByteSlice block, JobSchemas schemas) {
    RangeReader reader = new RangeReader(schemas.inputSchema());
    reader.openRange(List.of(block));
    Columns chunk = new Columns(schemas.inputSchema(), 0);
    Columns records = new Columns(schemas.getRejectSchema(), 0);
    Columns sourceErrors = new Columns(schemas.getRejectSchema(), 0);
    List<Integer> recordIndexes = new ArrayList<>();
    int firstIndex = 0;
    while (reader.readRecords(chunk)) {
      for (int row = 0; row < chunk.getRowCount(); row++) {
        String reason = reader.findPlaceholderReason(row);
        if (reason != null) {
          reader.appendReject(chunk, row, reason, sourceErrors);
        } else if (!reader.getPlaceholderRows().get(row)) {
          reader.appendReject(chunk, row, "", records);
          recordIndexes.add(firstIndex + row);
        }
      }
      firstIndex += chunk.getRowCount();
    }
    return new BlockRecords(records, recordIndexes, sourceErrors, reader.getSkippedFields().size());
  }
}
