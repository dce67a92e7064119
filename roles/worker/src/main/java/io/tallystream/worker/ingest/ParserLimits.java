package io.tallystream.worker.ingest;

import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.Schema;
import io.tallystream.formats.RecordReader;
import io.tallystream.http.HttpRequest;

/**
 * Divides a share of the heap among the parsers, each of which sorts one chunk of records into runs
 * at a time. A chunk shrinks only if the share is too small for one parser.
 */
record ParserLimits(int parserCount, int chunkRecordCount, int chunkStringBytes) {
  private static final int MAX_CHUNK_RECORDS = 1 << 17;

  /** A cell is in the parsed rows and in up to two sorted copies. */
  private static final int BYTES_PER_CELL = 3 * Long.BYTES;

  /** A row's line number, sort index and run. */
  private static final int ROW_OVERHEAD_BYTES = 64;

  /** The parsed and the sorted strings are in buffers that grow by doubling. */
  private static final int STRING_COPY_COUNT = 4;

  static ParserLimits computeLimits(Schema schema, long maxBytes) {
    long cellCount = (long) schema.getFieldCount() + RecordReader.ID_FIELDS.size();
    long chunkBytes = MAX_CHUNK_RECORDS * (ROW_OVERHEAD_BYTES + BYTES_PER_CELL * cellCount);
    if (schema.fields().stream().anyMatch(field -> field.type() == FieldType.STRING)) {
      chunkBytes += STRING_COPY_COUNT * HttpRequest.MAX_BODY_BYTES;
    }
    double scale = Math.min(1, (double) maxBytes / (double) chunkBytes);
    return new ParserLimits(
        (int) Math.max(1, maxBytes / chunkBytes),
        // The capacity of the rows is a power of two.
        Integer.highestOneBit(Math.max(1, (int) (scale * MAX_CHUNK_RECORDS))),
        Math.max(1, (int) (scale * HttpRequest.MAX_BODY_BYTES)));
  }
}
