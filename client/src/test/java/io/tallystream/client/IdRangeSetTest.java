package io.tallystream.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.site.IdRange;
import java.util.List;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class IdRangeSetTest {
  @ParameterizedTest
  @ValueSource(longs = {0, Long.MAX_VALUE - 499})
  void equalsASetOfSingleIds(long minSequence) {
    Random random = new Random(1);
    IdRangeSet set = new IdRangeSet();
    List<TreeSet<Long>> expectedByStream = List.of(new TreeSet<>(), new TreeSet<>());
    for (int step = 0; step < 20_000; step++) {
      int streamId = random.nextInt(2);
      int offset = random.nextInt(500);
      IdRange range =
          new IdRange(
              1, streamId, minSequence + offset, Math.min(500 - offset, 1 + random.nextInt(4)));
      TreeSet<Long> expected = expectedByStream.get(streamId);

      assertThat(
              set.listOverlaps(range).stream().flatMap(overlap -> listSequences(overlap).stream()))
          .containsExactlyElementsOf(
              expected.subSet(range.firstSequence(), true, range.getLastSequence(), true));
      set.addRange(range);
      expected.addAll(listSequences(range));
    }

    assertThat(set.listRanges())
        .containsExactly(new IdRange(1, 0, minSequence, 500), new IdRange(1, 1, minSequence, 500));
  }

  private static List<Long> listSequences(IdRange range) {
    return LongStream.rangeClosed(range.firstSequence(), range.getLastSequence()).boxed().toList();
  }
}
