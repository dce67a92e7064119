package io.tallystream.worker.storage;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import java.util.function.LongPredicate;

/**
 * The positions of frames, in about 6 bytes each: the block's ordinal and the first sequence as
 * differences from the previous frame, the record count, and the first record's index in the block,
 * all as varints. A list that several streams share also has the differences of their ids.
 */
final class FrameList {
  interface Visitor {
    void visitFrame(
        long siteId, long streamId, long ordinal, int recordIndex, long firstSequence, int count);
  }

  private final ByteWriter encoded = new ByteWriter(16);
  private final boolean shared;
  private long lastSiteId;
  private long lastStreamId;
  private long lastOrdinal;
  private long nextSequence;

  FrameList(boolean shared) {
    this.shared = shared;
  }

  int getByteCount() {
    return encoded.getLength();
  }

  void addFrame(
      long siteId, long streamId, long ordinal, int recordIndex, long firstSequence, int count) {
    if (shared) {
      writeDifference(siteId - lastSiteId);
      writeDifference(streamId - lastStreamId);
    }
    writeDifference(ordinal - lastOrdinal);
    writeDifference(firstSequence - nextSequence);
    encoded.writeVarLong(count);
    encoded.writeVarLong(recordIndex);
    lastSiteId = siteId;
    lastStreamId = streamId;
    lastOrdinal = ordinal;
    nextSequence = firstSequence + count;
  }

  int loadLastByte() {
    ByteSlice bytes = encoded.asSlice();
    return bytes.array()[Math.max(0, bytes.length() - 1)];
  }

  void visitFrames(Visitor visitor) {
    ByteReader input = new ByteReader(encoded.asSlice());
    long siteId = shared ? 0 : lastSiteId;
    long streamId = shared ? 0 : lastStreamId;
    long ordinal = 0;
    long sequence = 0;
    while (input.getRemaining() > 0) {
      if (shared) {
        siteId += readDifference(input);
        streamId += readDifference(input);
      }
      ordinal += readDifference(input);
      sequence += readDifference(input);
      int count = (int) input.readVarLong();
      visitor.visitFrame(siteId, streamId, ordinal, (int) input.readVarLong(), sequence, count);
      sequence += count;
    }
  }

  /** Returns a new list of the frames whose block's ordinal satisfies {@code isKept}. */
  FrameList filterFrames(LongPredicate isKept) {
    FrameList kept = new FrameList(shared);
    visitFrames(
        (siteId, streamId, ordinal, recordIndex, firstSequence, count) -> {
          if (isKept.test(ordinal)) {
            kept.addFrame(siteId, streamId, ordinal, recordIndex, firstSequence, count);
          }
        });
    return kept;
  }

  private void writeDifference(long difference) {
    encoded.writeVarLong(CodedOutputStream.encodeZigZag64(difference));
  }

  private static long readDifference(ByteReader input) {
    return CodedInputStream.decodeZigZag64(input.readVarLong());
  }
}
