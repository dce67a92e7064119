package io.tallystream.engine;

import io.tallystream.api.data.AddedColumns;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Digits;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.FieldType;
import io.tallystream.api.data.JobSchemas;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.api.data.Utf8;
import io.tallystream.engine.operator.RowBatch;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.CompletionIds;
import io.tallystream.protocol.CorrectionIds;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.site.Placeholder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Decodes the blocks of a range in chunks of whole frames that fit the CPU cache. */
final class RangeReader {
  private static final int MAX_RUN_LENGTH = 1 << 20;
  private static final int TARGET_CHUNK_ROWS = 1024;

  private final RunList runs = new RunList();
  private final BitSet placeholderRows = new BitSet();
  private final Map<Integer, String> reasonsByPlaceholderRow = new HashMap<>();
  private List<ByteSlice> blocks = List.of();
  private ByteReader frameBodies = new ByteReader(ByteSlice.EMPTY);

  /** The record index at which each decoded run starts, followed by the end of the last one. */
  private int[] runStarts = new int[1];

  private String latestReason = "";
  private ByteSlice latestReasonBytes = ByteSlice.EMPTY;
  private int nextBlock;
  private int nextRun;
  private int firstRunOfChunk;

  private final Schema storedSchema;
  private List<Field> skippedFields = List.of();

  RangeReader(Schema storedSchema) {
    this.storedSchema = storedSchema;
  }

  /** Returns the fields beyond {@code storedSchema} that any frame so far has had. */
  List<Field> getSkippedFields() {
    return skippedFields;
  }

  void openRange(List<ByteSlice> blocks) {
    this.blocks = blocks;
    frameBodies = new ByteReader(ByteSlice.EMPTY);
    runs.clear();
    nextBlock = 0;
    nextRun = 0;
    firstRunOfChunk = 0;
  }

  /** Replaces {@code records} by the next chunk, and returns false at the end of the range. */
  boolean readRecords(Columns records) {
    records.clear();
    placeholderRows.clear();
    reasonsByPlaceholderRow.clear();
    firstRunOfChunk = nextRun;
    while (records.getRowCount() < TARGET_CHUNK_ROWS) {
      if (nextRun < runs.getRunCount()) {
        int count = getRunLength(nextRun);
        Placeholder placeholder = Placeholder.readIfPresent(frameBodies);
        if (placeholder == null) {
          records.readRows(frameBodies, count, storedSchema);
          List<Field> skipped =
              AddedColumns.skipColumns(frameBodies, count, storedSchema.getFieldCount());
          skippedFields = skipped.size() > skippedFields.size() ? skipped : skippedFields;
        } else {
          addPlaceholderRows(records, count, placeholder.reason());
        }
        runStarts[nextRun + 1] = runStarts[nextRun] + count;
        nextRun++;
      } else if (nextBlock < blocks.size()) {
        Block block = Block.decodeBlock(blocks.get(nextBlock++));
        if (block.encodedRuns().length() > 0) {
          runs.readRuns(new ByteReader(block.encodedRuns()));
        }
        runStarts = RowBatch.ensureLength(runStarts, runs.getRunCount() + 1);
        frameBodies = new ByteReader(block.frameBodies());
      } else {
        break;
      }
    }
    return records.getRowCount() > 0;
  }

  /** Returns the index in the range of the chunk's first record. */
  int getFirstRecordIndex() {
    return runStarts[firstRunOfChunk];
  }

  /** Returns the index in the range after the chunk's last record. */
  int getEndRecordIndex() {
    return runStarts[nextRun];
  }

  /** Returns the indexes of the chunk's rows that stand for an id without a record. */
  BitSet getPlaceholderRows() {
    return placeholderRows;
  }

  /** Returns why the source rejected a placeholder row, or null if it declared the id empty. */
  @Nullable String findPlaceholderReason(int chunkIndex) {
    return reasonsByPlaceholderRow.get(chunkIndex);
  }

  long getSiteId(int chunkIndex) {
    return runs.getSiteId(findRun(chunkIndex));
  }

  /** Returns 0 for an original, the stream id for a completion, and 1 for another correction. */
  long getCorrectionCode(int chunkIndex) {
    long streamId = runs.getStreamId(findRun(chunkIndex));
    if (CompletionIds.isCompletionStream(streamId)) {
      return streamId;
    }
    return CorrectionIds.isCorrectionStream(streamId) ? 1 : 0;
  }

  /** Writes the id of the chunk's record at {@code chunkIndex} to three consecutive fields. */
  void writeRecordId(int chunkIndex, Columns target, int firstField, int rowIndex) {
    int run = findRun(chunkIndex);
    int offset = getFirstRecordIndex() + chunkIndex - runStarts[run];
    target.setLong(firstField, rowIndex, runs.getSiteId(run));
    target.setLong(firstField + 1, rowIndex, runs.getStreamId(run));
    target.setLong(firstField + 2, rowIndex, runs.getFirstSequence(run) + offset);
  }

  /** Appends a record of the unmodified chunk {@code records} to a table of the reject schema. */
  void appendReject(Columns records, int chunkIndex, String reason, Columns rejects) {
    int rowIndex = appendRecord(records, chunkIndex, rejects);
    if (!reason.equals(latestReason)) {
      latestReasonBytes = Utf8.encodeText(reason);
      latestReason = reason;
    }
    rejects.setUtf8(rejects.getSchema().getFieldCount() - 1, rowIndex, latestReasonBytes);
  }

  /** Appends a record's id and fields to {@code rejects}, and returns its row index. */
  int appendRecord(Columns records, int chunkIndex, Columns rejects) {
    int rowIndex = rejects.addRows(1);
    int firstField = JobSchemas.RECORD_ID_FIELDS.size();
    int fieldCount = records.getSchema().getFieldCount();
    writeRecordId(chunkIndex, rejects, 0, rowIndex);
    for (int fieldIndex = 0; fieldIndex < fieldCount; fieldIndex++) {
      rejects.copyCell(firstField + fieldIndex, rowIndex, records, fieldIndex, chunkIndex);
    }
    return rowIndex;
  }

  /** Each field gets its valid value nearest to zero, since the ledger checks rejected rows too. */
  private void addPlaceholderRows(Columns records, int count, String reason) {
    int firstRow = records.addRows(count);
    for (int fieldIndex = 0; fieldIndex < records.getSchema().getFieldCount(); fieldIndex++) {
      Field field = records.getSchema().getField(fieldIndex);
      long value =
          field.type() == FieldType.DIGITS
              ? Digits.encodeDigits("0")
              : Math.max(field.minimum(), Math.min(field.maximum(), 0));
      Arrays.fill(records.getColumn(fieldIndex), firstRow, firstRow + count, value);
    }
    placeholderRows.set(firstRow, firstRow + count);
    if (!reason.isEmpty()) {
      reasonsByPlaceholderRow.put(firstRow, Placeholder.REASON_PREFIX + reason);
    }
  }

  private int getRunLength(int runIndex) {
    long count = runs.getCount(runIndex);
    if (count < 1 || count > MAX_RUN_LENGTH) {
      throw new MalformedDataException(
          "run count=%d must be between 1 and %d".formatted(count, MAX_RUN_LENGTH));
    }
    return (int) count;
  }

  private int findRun(int chunkIndex) {
    int recordIndex = getFirstRecordIndex() + chunkIndex;
    int found = Arrays.binarySearch(runStarts, firstRunOfChunk, nextRun, recordIndex);
    return found >= 0 ? found : -found - 2;
  }
}
