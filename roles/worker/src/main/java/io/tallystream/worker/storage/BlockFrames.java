package io.tallystream.worker.storage;

import io.tallystream.api.data.AddedColumns;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.api.data.Field;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.api.data.Schema;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.FrameRange;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.site.Placeholder;
import io.tallystream.protocol.site.SiteMessage;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Reads single frames of one block, without decoding the others. Thread-safe. */
final class BlockFrames {
  private static final int[] NO_ROWS = {};

  private final RunList runs = new RunList();
  private final ByteSlice bodies;
  private final ByteReader input;
  private final Columns rows;

  /** The index of each frame's first record, followed by the block's record count. */
  private final int[] recordIndexes;

  /** The offsets in {@link #bodies} of the frames up to {@link #scannedCount}. */
  private final int[] offsets;

  private int scannedCount;

  BlockFrames(Schema schema, ByteSlice encodedBlock) {
    Block block = Block.decodeBlock(encodedBlock);
    runs.readRuns(new ByteReader(block.encodedRuns()));
    bodies = block.frameBodies();
    input = new ByteReader(bodies);
    rows = new Columns(schema, 0);
    recordIndexes = new int[runs.getRunCount() + 1];
    offsets = new int[recordIndexes.length];
    for (int run = 0; run < runs.getRunCount(); run++) {
      long count = runs.getCount(run);
      if (count < 1 || count > SiteMessage.MAX_FRAME_RECORDS) {
        throw new MalformedDataException(
            "run count=%d must be between 1 and %d"
                .formatted(count, SiteMessage.MAX_FRAME_RECORDS));
      }
      recordIndexes[run + 1] = recordIndexes[run] + (int) count;
    }
  }

  int getBodyBytes() {
    return bodies.length();
  }

  /** Returns roughly the heap bytes of the block and of its decoded runs. */
  long getRetainedBytes() {
    return bodies.array().length + 64L * offsets.length;
  }

  /** Returns {@code records} as the body of a frame that has only them. */
  synchronized ByteSlice readBody(FrameRange records) {
    int found = Arrays.binarySearch(recordIndexes, records.recordIndex());
    int run = found >= 0 ? found : -found - 2;
    if (run < 0
        || run >= runs.getRunCount()
        || records.getEndIndex() > recordIndexes[run + 1]
        || records.siteId() != runs.getSiteId(run)
        || records.streamId() != runs.getStreamId(run)
        || records.firstSequence() - runs.getFirstSequence(run)
            != records.recordIndex() - recordIndexes[run]) {
      throw new MalformedDataException("the block has no frame with " + records);
    }
    scanFrames(run + 1);
    ByteSlice body = bodies.slice(offsets[run], offsets[run + 1] - offsets[run]);
    int frameCount = (int) runs.getCount(run);
    if (records.count() == frameCount || Placeholder.readIfPresent(new ByteReader(body)) != null) {
      return body;
    }
    int firstRow = records.recordIndex() - recordIndexes[run];
    int[] rowIndexes = IntStream.range(firstRow, firstRow + records.count()).toArray();
    List<Field> addedFields = skipFrame(new ByteReader(body), frameCount);
    Columns selected =
        addedFields.isEmpty() ? rows : new Columns(rows.getSchema().appendFields(addedFields), 0);
    selected.clear();
    selected.readSelectedRows(new ByteReader(body), frameCount, rowIndexes, rowIndexes.length);
    ByteWriter output = new ByteWriter(64);
    selected.writeRows(0, rowIndexes.length, output);
    return output.asSlice();
  }

  /** Returns the fields that the frame has beyond those of the configured job. */
  private List<Field> skipFrame(ByteReader frame, int recordCount) {
    rows.readSelectedRows(frame, recordCount, NO_ROWS, 0);
    return AddedColumns.skipColumns(frame, recordCount, rows.getSchema().getFieldCount());
  }

  private void scanFrames(int frameCount) {
    for (; scannedCount < frameCount; scannedCount++) {
      if (Placeholder.readIfPresent(input) == null) {
        skipFrame(input, (int) runs.getCount(scannedCount));
      }
      offsets[scannedCount + 1] = bodies.length() - input.getRemaining();
    }
  }
}
