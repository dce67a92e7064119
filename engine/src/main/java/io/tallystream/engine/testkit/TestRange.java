package io.tallystream.engine.testkit;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.api.data.Columns;
import io.tallystream.protocol.Block;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.RunList;
import io.tallystream.protocol.StreamKey;
import io.tallystream.protocol.proto.PlanRange;
import java.util.ArrayList;
import java.util.List;

/** The input of one map task, for tests and benchmarks of the engine itself. */
public record TestRange(PlanRange plan, List<ByteSlice> blocks) {
  private static final int FRAMES_PER_BLOCK = 32;

  /** Encodes {@code records} as frames of stream 0 of one site, with consecutive sequences. */
  public static TestRange encodeRange(
      int rangeIndex, long siteId, long firstSequence, Columns records, int frameRecordCount) {
    return encodeRange(
        rangeIndex, new StreamKey(siteId, 0), firstSequence, records, frameRecordCount);
  }

  /** Encodes {@code records} as frames of {@code stream}, with consecutive sequences. */
  public static TestRange encodeRange(
      int rangeIndex, StreamKey stream, long firstSequence, Columns records, int frameRecordCount) {
    List<ByteSlice> blocks = new ArrayList<>();
    int rowCount = records.getRowCount();
    int start = 0;
    while (start < rowCount) {
      RunList runs = new RunList();
      ByteWriter bodies = new ByteWriter(0);
      while (start < rowCount && runs.getRunCount() < FRAMES_PER_BLOCK) {
        int count = Math.min(frameRecordCount, rowCount - start);
        runs.addRun(stream.siteId(), stream.streamId(), firstSequence + start, count, 0);
        records.writeRows(start, count, bodies);
        start += count;
      }
      blocks.add(new Block(ByteStrings.toSlice(runs.encodeRuns()), bodies.asSlice()).encodeBlock());
    }
    return new TestRange(
        PlanRange.newBuilder().setRangeIndex(rangeIndex).setRecordCount(rowCount).build(), blocks);
  }
}
