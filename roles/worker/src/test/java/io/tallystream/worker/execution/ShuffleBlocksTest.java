package io.tallystream.worker.execution;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import io.tallystream.simulation.runtime.ByteMutator;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ShuffleBlocksTest {
  @Test
  void decodesOrRefusesMutatedBytes() {
    ByteSlice[] shuffleBlocks = {
      ByteSlice.wrap(new byte[200]), ByteSlice.EMPTY, ByteSlice.wrap(new byte[3])
    };
    byte[] valid =
        ShuffleBlocks.encodeShuffleBlocks(300, new int[] {0, 1, 2}, shuffleBlocks).toByteArray();
    assertThat(listLengths(valid)).containsExactly(200, 0, 3);
    SplittableRandom random = new SplittableRandom(1);
    int refusalCount = 0;
    for (int iteration = 0; iteration < 10_000; iteration++) {
      byte[] mutated = ByteMutator.mutateBytes(valid, random);
      try {
        assertThat(listLengths(mutated)).allMatch(length -> length < mutated.length);
      } catch (MalformedDataException expected) {
        refusalCount++;
      }
    }
    assertThat(refusalCount).isPositive();
  }

  @Test
  void splitsConcatenatedRangesByDestination() {
    ByteSlice[] shuffleBlocks = {
      ByteSlice.wrap(new byte[200]), ByteSlice.EMPTY, ByteSlice.wrap(new byte[3])
    };
    int[] partitions = {2, 0, 1};
    ByteString[] outputs =
        ShuffleBlocks.splitShuffleBlocks(
            ShuffleBlocks.encodeShuffleBlocks(7, partitions, shuffleBlocks)
                .concat(ShuffleBlocks.encodeShuffleBlocks(300, partitions, shuffleBlocks)),
            new int[] {1, 2});
    assertThat(listLengths(outputs[0].toByteArray())).containsExactly(3, 3);
    assertThat(listLengths(outputs[1].toByteArray())).containsExactly(200, 0, 200, 0);
  }

  private static List<Integer> listLengths(byte[] encoded) {
    List<Integer> lengths = new ArrayList<>();
    ShuffleBlocks.decodeShuffleBlocks(
        ByteString.copyFrom(encoded),
        (rangeIndex, partition, shuffleBlock) -> lengths.add(shuffleBlock.length()));
    return lengths;
  }
}
