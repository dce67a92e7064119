package io.tallystream.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.IntervalSet.Interval;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class IntervalSetTest {
  @Property(tries = 200, seed = "1")
  void matchesBitSet(@ForAll long seed) {
    Random random = new Random(seed);
    IntervalSet set = new IntervalSet();
    BitSet expected = new BitSet();
    for (int step = 0; step < 50; step++) {
      int start = random.nextInt(60);
      int end = start + random.nextInt(12);
      boolean add = random.nextBoolean();
      expected.set(start, end, add);
      if (add) {
        set.addInterval(start, end);
      } else {
        set.removeInterval(start, end);
      }
      int queryStart = random.nextInt(60);
      int queryEnd = queryStart + 1 + random.nextInt(20);
      assertThat(set.listPresent(queryStart, queryEnd))
          .isEqualTo(listRuns(expected, true, queryStart, queryEnd));
      assertThat(set.listAbsent(queryStart, queryEnd))
          .isEqualTo(listRuns(expected, false, queryStart, queryEnd));
      assertThat(set.containsInterval(queryStart, queryEnd))
          .isEqualTo(expected.nextClearBit(queryStart) >= queryEnd);
    }
  }

  private static List<Interval> listRuns(BitSet bits, boolean value, int start, int end) {
    List<Interval> runs = new ArrayList<>();
    for (int index = start; index < end; index++) {
      int runStart = index;
      while (index < end && bits.get(index) == value) {
        index++;
      }
      if (index > runStart) {
        runs.add(new Interval(runStart, index));
      }
    }
    return runs;
  }
}
