package io.tallystream.coordinator.metadata.ids;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.protocol.PackedIdSet;
import io.tallystream.protocol.RunList;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.ToLongFunction;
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

  @Property(tries = 200, seed = "1")
  void reportsTheSamePartsWhateverIsPacked(@ForAll long seed, @ForAll boolean nearMaximum) {
    Random random = new Random(seed);
    long base = nearMaximum ? Long.MAX_VALUE - 299 : 0;
    SequenceIndex unpacked = new SequenceIndex();
    SequenceIndex packed = new SequenceIndex(new PackedIdSet(50), 5);
    for (int step = 1; step <= 600; step++) {
      long siteId = random.nextInt(3);
      long streamId = random.nextInt(2) * (Long.MAX_VALUE - random.nextInt(3));
      int offset = random.nextInt(300);
      int count = 1 + random.nextInt(Math.min(step % 20 == 0 ? 300 : 3, 300 - offset));
      RunList runs = new RunList();
      runs.addRun(siteId, streamId, base + offset, count, 0);
      assertThat(packed.countIds(siteId, streamId, base + offset, count))
          .isEqualTo(unpacked.countIds(siteId, streamId, base + offset, count));
      assertThat(listParts(packed, runs)).isEqualTo(listParts(unpacked, runs));
      packed.packIdsIfDue();
      long lastSequence = packed.findLastSequence(siteId, streamId);
      assertThat(unpacked.countIds(siteId, streamId, lastSequence, Long.MAX_VALUE)).isOne();
      if (step % 97 == 0) {
        List<ByteSlice> chunks = new ArrayList<>();
        List<Integer> layerCounts = packed.getPackedIds().exportLayers(chunks);
        SequenceIndex restored = new SequenceIndex(new PackedIdSet(50), 5);
        restored.getPackedIds().importLayers(layerCounts, chunks.iterator());
        packed.exportIntervals(7).forEach(restored::importIntervals);
        packed = restored;
      }
    }
    assertThat(packed.getPackedIds().getSegmentCount()).isGreaterThan(1);
  }

  @Example
  void keepsMillionClosedStreamsInSixteenBytesEachAndRecognizesTheirResends() {
    int streamCount = 1_000_000;
    SequenceIndex index = new SequenceIndex();
    for (boolean resend : new boolean[] {false, true}) {
      Random random = new Random(1);
      int acceptedCount = 0;
      for (int stream = 0; stream < streamCount; stream++) {
        RunList runs = new RunList();
        runs.addRun(stream % 40_000, random.nextLong() >>> 1, 0, 1, 0);
        acceptedCount += insertRun(index, runs).get(0).accepted() ? 1 : 0;
        index.packIdsIfDue();
      }
      assertThat(acceptedCount).isEqualTo(resend ? 0 : streamCount);
      assertThat(index.getIntervalCount()).isEqualTo(streamCount);
      assertThat(index.getRetainedBytes()).isLessThan(16L * streamCount);
    }
    RunList newStream = new RunList();
    newStream.addRun(1, 1, 0, 1, 0);
    assertThat(index.createWorkEstimator().applyAsLong(newStream)).isOne();
  }

  @Example
  void estimatesWorkByAddedAndOverlappedIntervals() {
    SequenceIndex index = new SequenceIndex();
    for (int sequence = 0; sequence < 20; sequence += 2) {
      insertRun(index, sequence, 1, 0);
    }
    ToLongFunction<RunList> estimator = index.createWorkEstimator();
    long[][] streamFirstCountAndWork = {
      {8, 19, 5, 0}, {8, 24, 5, 0}, {8, 30, 1, 1}, {9, 0, 1, 1}, {8, 0, 19, 10}
    };
    for (long[] row : streamFirstCountAndWork) {
      RunList runs = new RunList();
      runs.addRun(7, row[0], row[1], row[2], 0);
      assertThat(estimator.applyAsLong(runs)).isEqualTo(row[3]);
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

  private static List<String> listParts(SequenceIndex index, RunList runs) {
    List<String> parts = new ArrayList<>();
    index.insertRun(
        runs,
        0,
        new SequenceIndex.RunVisitor() {
          @Override
          public void visitAccepted(long first, long partCount) {
            parts.add("accepted %d+%d".formatted(first, partCount));
          }

          @Override
          public void visitExcluded(long first, long partCount, long intervalTime) {
            parts.add("excluded %d+%d".formatted(first, partCount));
          }
        });
    return parts;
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
