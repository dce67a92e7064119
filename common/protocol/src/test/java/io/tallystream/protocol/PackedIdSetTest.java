package io.tallystream.protocol;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.api.data.MalformedDataException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class PackedIdSetTest {
  @Example
  void joinsAdjacentIntervalsAndListsThemInOrder() {
    PackedIdSet ids = new PackedIdSet();
    for (long first : new long[] {20, 0, 10}) {
      RunList runs = new RunList();
      runs.addRun(2, Long.MAX_VALUE, first, 10, 0);
      runs.addRun(1, 5, Long.MAX_VALUE - first, 1, 0);
      ids.addRuns(runs);
    }
    RunList expected = new RunList();
    for (long distance : new long[] {20, 10, 0}) {
      expected.addRun(1, 5, Long.MAX_VALUE - distance, 1, 0);
    }
    expected.addRun(2, Long.MAX_VALUE, 0, 30, 0);
    assertThat(ids.listRuns(0).encodeRuns()).isEqualTo(expected.encodeRuns());
    assertThat(ids.findLastSequence(1, 5)).isEqualTo(Long.MAX_VALUE);
    assertThat(ids.findLastSequence(1, 6)).isEqualTo(-1);
  }

  @Property(tries = 1_000, seed = "1")
  void readsOrRefusesMutatedLayer(@ForAll long seed) {
    Random random = new Random(seed);
    RunList runs = new RunList();
    for (int stream = 0; stream < 70; stream++) {
      runs.addRun(stream % 3, stream, random.nextInt(1_000), 1, 0);
    }
    PackedIdSet original = new PackedIdSet();
    original.addRuns(runs);
    List<ByteSlice> chunks = new ArrayList<>();
    List<Integer> layerCounts = original.exportLayers(chunks);
    byte[] bytes = chunks.get(0).toByteArray();
    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
    int length = random.nextBoolean() ? bytes.length : random.nextInt(bytes.length);
    List<ByteSlice> mutated = List.of(ByteSlice.wrap(Arrays.copyOf(bytes, length)));
    Throwable failure =
        catchThrowable(
            () -> {
              PackedIdSet ids = new PackedIdSet();
              ids.importLayers(layerCounts, mutated.iterator());
              ids.findOverlaps(1, 40, 0, ids.findLastSequence(1, 40));
              ids.listRuns(0);
            });
    if (failure != null) {
      assertThat(failure).isInstanceOf(MalformedDataException.class);
    }
  }
}
