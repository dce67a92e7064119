package io.tallystream.worker.execution;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.proto.Routes;

/** The encoding of {@code Slice.sections}. Two encodings concatenate to a valid one. */
final class Sections {
  /** Receives decoded sections. */
  interface Visitor {
    void visitSection(int rangeIndex, int partition, ByteSlice section);
  }

  private static final int MAX_RANGE_INDEX = 1 << 22;

  private Sections() {}

  /** Encodes the sections of one range that {@code destination} needs. */
  static ByteString encodeSections(
      int rangeIndex, Routes.Destination destination, ByteSlice[] sectionsByPartition) {
    int capacity = 10;
    for (int index = 0; index < destination.getPartitionsCount(); index++) {
      capacity += 12 + sectionsByPartition[destination.getPartitions(index)].length();
    }
    ByteWriter output = new ByteWriter(capacity);
    for (int index = 0; index < destination.getPartitionsCount(); index++) {
      int partition = destination.getPartitions(index);
      output.writeVarLong(rangeIndex);
      output.writeVarLong(partition);
      output.writeVarLong(sectionsByPartition[partition].length());
      output.writeBytes(sectionsByPartition[partition]);
    }
    return ByteStrings.wrapSlice(output.asSlice());
  }

  static void decodeSections(ByteString encoded, Visitor visitor) {
    ByteReader input = new ByteReader(ByteStrings.toSlice(encoded));
    while (input.getRemaining() > 0) {
      int rangeIndex = input.readCount(MAX_RANGE_INDEX);
      int partition = input.readCount(Integer.MAX_VALUE);
      visitor.visitSection(
          rangeIndex, partition, input.readSlice(input.readCount(Integer.MAX_VALUE)));
    }
  }
}
