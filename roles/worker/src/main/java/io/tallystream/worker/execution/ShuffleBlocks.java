package io.tallystream.worker.execution;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteReader;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.ByteWriter;
import io.tallystream.protocol.ByteStrings;
import io.tallystream.protocol.transport.Messenger;
import java.util.Arrays;

/**
 * The encoding of {@code ShuffleMessage.shuffle_blocks}. Two encodings concatenate to a valid one.
 */
final class ShuffleBlocks {
  /** Receives decoded shuffle blocks. */
  interface Visitor {
    void visitShuffleBlock(int rangeIndex, int partition, ByteSlice shuffleBlock);
  }

  private static final int MAX_RANGE_INDEX = 1 << 22;

  private ShuffleBlocks() {}

  /** Encodes the shuffle blocks of one range for {@code partitions}, in that order. */
  static ByteString encodeShuffleBlocks(
      int rangeIndex, int[] partitions, ByteSlice[] shuffleBlocksByPartition) {
    long capacity = 10;
    for (int partition : partitions) {
      capacity += 12L + shuffleBlocksByPartition[partition].length();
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
      output.writeVarLong(shuffleBlocksByPartition[partition].length());
      output.writeBytes(shuffleBlocksByPartition[partition]);
    }
    return ByteStrings.wrapSlice(output.asSlice());
  }

  /**
   * Distributes the shuffle blocks of {@code encoded} round-robin, {@code shuffleBlockCounts[i]} to
   * output i.
   */
  static ByteString[] splitShuffleBlocks(ByteString encoded, int[] shuffleBlockCounts) {
    ByteSlice source = ByteStrings.toSlice(encoded);
    ByteWriter[] outputs = new ByteWriter[shuffleBlockCounts.length];
    Arrays.setAll(outputs, index -> new ByteWriter(source.length() / outputs.length));
    ByteReader input = new ByteReader(source);
    for (int index = 0; input.getRemaining() > 0; index = (index + 1) % outputs.length) {
      int start = source.length() - input.getRemaining();
      for (int count = 0; count < shuffleBlockCounts[index]; count++) {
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

  static void decodeShuffleBlocks(ByteString encoded, Visitor visitor) {
    ByteReader input = new ByteReader(ByteStrings.toSlice(encoded));
    while (input.getRemaining() > 0) {
      int rangeIndex = input.readCount(MAX_RANGE_INDEX);
      int partition = input.readCount(Integer.MAX_VALUE);
      visitor.visitShuffleBlock(
          rangeIndex, partition, input.readSlice(input.readCount(Integer.MAX_VALUE)));
    }
  }
}
