package io.tallystream.worker.ingest;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.RunList;
import io.tallystream.worker.context.WorkerContext;
import java.util.function.BooleanSupplier;

/** Collects the frames of one block, within the limits on its bytes, records and runs. */
final class BlockBuilder {
  /** A batch cannot divide a block, so that of a job which expands records has fewer of them. */
  private static final long MAX_EXPANDED_RECORD_COUNT = 4_096;

  private final long maxBytes;
  private final long maxRecordCount;
  private final long maxRunCount;
  private final BooleanSupplier expandsRecords;
  private final RunList runs = new RunList();
  private final ByteWriter encodedRuns = new ByteWriter(0);
  private final ByteWriter bodies = new ByteWriter(0);
  private int recordCount;

  BlockBuilder(WorkerContext context, BooleanSupplier expandsRecords) {
    this.expandsRecords = expandsRecords;
    maxBytes = context.getSetting(IngestSettings.MAX_BLOCK_BYTES);
    maxRecordCount = context.getSetting(IngestSettings.MAX_BLOCK_RECORDS);
    maxRunCount = context.getSetting(IngestSettings.MAX_BLOCK_RUNS);
  }

  boolean isEmpty() {
    return recordCount == 0;
  }

  int getRecordCount() {
    return recordCount;
  }

  /** Returns whether {@code frame} fits. Any frame fits an empty block. */
  boolean canAddFrame(ValidFrame frame) {
    return isEmpty()
        || (runs.getRunCount() < maxRunCount
            && recordCount + frame.recordCount() <= maxRecordCount
            && (recordCount + frame.recordCount() <= MAX_EXPANDED_RECORD_COUNT
                || !expandsRecords.getAsBoolean())
            && bodies.getLength() + frame.body().length() <= maxBytes);
  }

  void addFrame(ValidFrame frame) {
    runs.addRun(
        frame.siteId(),
        frame.streamId(),
        frame.firstSequence(),
        frame.recordCount(),
        frame.maxEventTime());
    runs.setMinEventTime(frame.minEventTime());
    bodies.writeBytes(frame.body());
    recordCount += frame.recordCount();
  }

  /** Returns the encoded block and starts an empty one. */
  ByteSlice finishBlock() {
    runs.writeRuns(encodedRuns);
    runs.writeTimeSpans(encodedRuns);
    ByteSlice block = new Block(encodedRuns.asSlice(), bodies.asSlice()).encodeBlock();
    runs.clear();
    encodedRuns.clear();
    bodies.clear();
    recordCount = 0;
    return block;
  }
}
