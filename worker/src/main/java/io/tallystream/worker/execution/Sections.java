package io.tallystream.worker.execution;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.Messenger;
import java.util.Arrays;

/** The encoding of {@code Slice.sections}. Two encodings concatenate to a valid one. */
final class Sections {
  /** Receives decoded sections. */
  interface Visitor {
    void visitSection(int rangeIndex, int partition, ByteSlice section);
  }

  private static final int MAX_RANGE_INDEX = 1 << 22;

  private Sections() {}

  /** Encodes the sections of one range for {@code partitions}, in that order. */
  static ByteString encodeSections(
      int rangeIndex, int[] partitions, ByteSlice[] sectionsByPartition) {
    long capacity = 10;
    for (int partition : partitions) {
      capacity += 12L + sectionsByPartition[partition].length();
    }
    if (capacity > Messenger.MAX_ENVELOPE_BYTES) {
      throw new IllegalStateException(
          "The map output of rangeIndex=%d for one worker has %d bytes, and must have at most %d"
              .formatted(rangeIndex, capacity, Messenger.MAX_ENVELOPE_BYTES));
    }
    ByteWriter output = new ByteWriter((int) capacity);
    for (int partition : partitions) {
      output.writeVarLong(rangeIndex);
      output.writeVarLong(partition);
      output.writeVarLong(sectionsByPartition[partition].length());
      output.writeBytes(sectionsByPartition[partition]);
    }
    return ByteStrings.wrapSlice(output.asSlice());
  }

  /**
   * Distributes the sections of {@code encoded} round-robin, {@code sectionCounts[i]} to output i.
   */
  static ByteString[] splitSections(ByteString encoded, int[] sectionCounts) {
    ByteSlice source = ByteStrings.toSlice(encoded);
    ByteWriter[] outputs = new ByteWriter[sectionCounts.length];
    Arrays.setAll(outputs, index -> new ByteWriter(source.length() / outputs.length));
    ByteReader input = new ByteReader(source);
    for (int index = 0; input.getRemaining() > 0; index = (index + 1) % outputs.length) {
      int start = source.length() - input.getRemaining();
      for (int count = 0; count < sectionCounts[index]; count++) {
        input.readVarLong();
        input.readVarLong();
        input.skip(input.readVarLong());
      }
      outputs[index].writeBytes(
          source.slice(start, source.length() - input.getRemaining() - start));
    }
    return Arrays.stream(outputs)
        .map(output -> ByteStrings.wrapSlice(output.asSlice()))
        .toArray(ByteString[]::new);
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
