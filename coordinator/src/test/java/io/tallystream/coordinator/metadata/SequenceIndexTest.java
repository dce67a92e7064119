package io.tallystream.coordinator.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.protocol.RunList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;

class SequenceIndexTest {
  private record Decision(long sequence, boolean accepted, long intervalTime) {}

  @Property(tries = 300, seed = "1")
  void acceptsEachSequenceExactlyOnce(@ForAll long seed, @ForAll boolean nearMaximum) {
    Random random = new Random(seed);
    long base = nearMaximum ? Long.MAX_VALUE - 99 : 0;
    SequenceIndex index = new SequenceIndex();
    Set<Long> seen = new HashSet<>();
    for (int step = 0; step < 40; step++) {
      int offset = random.nextInt(100);
      int count = 1 + random.nextInt(Math.min(12, 100 - offset));
      List<Decision> decisions = insertRun(index, base + offset, count, 0);
      assertThat(decisions).hasSize(count);
      for (int position = 0; position < count; position++) {
        long sequence = base + offset + position;
        assertThat(decisions.get(position))
            .isEqualTo(new Decision(sequence, seen.add(sequence), 0));
      }
      assertThat(index.exportIntervals(2).stream().mapToLong(RunList::getRunCount).sum())
          .isEqualTo(seen.stream().filter(sequence -> !seen.contains(sequence - 1)).count());
      if (step % 10 == 0) {
        SequenceIndex restored = new SequenceIndex();
        index.exportIntervals(2).forEach(restored::importIntervals);
        index = restored;
      }
    }
  }

  @Example
  void excludedRunDoesNotRaiseTheIntervalTime() {
    SequenceIndex index = new SequenceIndex();
    insertRun(index, 0, 2, 1_000);
    assertThat(insertRun(index, 0, 1, 9_000)).containsExactly(new Decision(0, false, 1_000));
    assertThat(insertRun(index, 1, 1, 5_000)).containsExactly(new Decision(1, false, 1_000));
  }

  @Example
  void keepsStreamsApartAndInInsertionOrderWhileTheTableGrows() {
    SequenceIndex index = new SequenceIndex();
    RunList expected = new RunList();
    for (int sequence : new int[] {0, 2, 1}) {
      for (int id = 0; id < 3_000; id++) {
        RunList runs = new RunList();
        runs.addRun(id / 50, id % 50, id + sequence, 1, id);
        assertThat(insertRun(index, runs)).containsExactly(new Decision(id + sequence, true, 0));
        assertThat(insertRun(index, runs)).containsExactly(new Decision(id + sequence, false, id));
        if (sequence == 0) {
          expected.addRun(id / 50, id % 50, id, 3, id);
        }
      }
    }
    assertThat(index.exportIntervals(3_000))
        .map(RunList::encodeRuns)
        .containsExactly(expected.encodeRuns());
  }

  private static List<Decision> insertRun(
      SequenceIndex index, long firstSequence, int count, long maxEventTime) {
    RunList runs = new RunList();
    runs.addRun(7, 8, firstSequence, count, maxEventTime);
    return insertRun(index, runs);
  }

  private static List<Decision> insertRun(SequenceIndex index, RunList runs) {
    index.prefetchStreams(runs);
    List<Decision> decisions = new ArrayList<>();
    index.insertRun(
        runs,
        0,
        new SequenceIndex.RunVisitor() {
          @Override
          public void visitAccepted(long first, long partCount) {
            addDecisions(first, partCount, true, 0);
          }

          @Override
          public void visitExcluded(long first, long partCount, long intervalTime) {
            addDecisions(first, partCount, false, intervalTime);
          }

          private void addDecisions(
              long first, long partCount, boolean accepted, long intervalTime) {
            for (long offset = 0; offset < partCount; offset++) {
              decisions.add(new Decision(first + offset, accepted, intervalTime));
            }
          }
        });
    return decisions;
  }
}
